# K8: a durable subscription lost its messages with one server

## Symptom

Found by the project's own records. After a move, a wipe, a retirement or a damaged spill file it got `CURSOR_TRIMMED`.

## Cause

Only the servers at which it had been attached kept its messages.

## Fix

- `CopyPlacement` gives each subscription a second copy.
- A copy publishes whether it is complete. An incomplete one answers `UNAVAILABLE` with the names of the complete ones.
- A server with the only complete copy is not audited and not retired. If it is leaving, it offers the copy to neighbours that still have the history.

An incomplete copy does not fetch spill files, so after a wipe there is one complete copy until the app catches up.

The second copy first broke `fullLogsSurviveSuccessiveWipesWhileOneServerIsAbsent`: a wiped server restored its pin, filled up and never caught up, so
its custody stayed at one copy. Such a copy now keeps nothing until the server is ready, if another is complete. It uses the stored state of an
exceeded limit for that. The list of such copies was first only in memory, so one stayed `limit_exceeded` after a restart. The end of a catch-up now resumes each that has a complete partner.

That test then still failed in some runs, for the [remainder of K2](K2-absent-custodian.md#the-remainder).

### MQTT sessions

A session pinned nothing. `SessionPins` now derives an unpublished filtered copy from each stored session whose cursor is in the older half of the history.
Every server does so, because a stock client may know only one. [sessionfix-2](sessionfix-2-unsubscribe-pins-everything.md) and
[sessionfix-3](sessionfix-3-added-filter-and-move.md) have the changes of filters, and [admin-9](admin-9-disk-replacement-ends-session.md) a server without the history.

Pins cost each server a scan of the subjects, and up to an eighth of its budget. A new or wiped server fetches no spill files.

**Open:** past that quota a session ends. A finite disk must do that or refuse sends.

- Exempting the owner's pin, as for a durable copy, was tried on four servers of 64 MiB. After 132 MiB the owner was full and had left the view, and another
  server refused sends too. The session was still lost in effect: a connection needs a write, so its only holder refused it with `budget_full`. That server stayed
  full and alone for the 15 s that we watched after a Clean Start elsewhere, since it had no space for the messages before that record.
- Refusing sends at every server once the quota is reached was built: each pin over the quota stopped the scan, so the logs filled. `keepsMoreMessagesThanTheQuota` then passed. But one abandoned client made all
  servers refuse unrelated sends, and `keepsItsMessagesAtEveryServerBesideAnAbandonedSession` failed since its release was never stored. Any user who may subscribe could so stop all sites for up to 7 days,
  with no command to end it. Refusing only the matching sends is no better for the filter `#`. We kept this rule only for a client that is [connected and reading](K7-reading-subscriber-trimmed.md#persistent-mqtt-sessions).
- A quota of half the budget was built too. Both tests and `MixedFullLogTest` passed, since their 12 MiB then fit. The same loss remains beyond it, as seven days of a busy filter exceed any budget. Meanwhile
  abandoned sessions would take up to half of the history of all other subscribers, and of the space for custody during an absence. We kept the eighth.

## Cost

Twice the pinned bytes and scans. An abandoned subscription without a limit fills two servers, so a cluster of three then refuses all sends. While the first server is absent and its app has not moved, the second fills too, which lowers the site's capacity for custody. A client must list the second server.

## Tests

`DurableFailureScenarioTest.messagesOutliveTheFirstServerAndOtherServersNameTheirHolder`, `lastCompleteCopyIsNotRetired`, `holdersThatLeaveTogetherHandTheirCopiesOver`,
`wipedServerCatchesUpAlthoughItsCopyWouldFillIt`
and `NoSilentGapTest`. `AbsentSessionTest` has the sessions, and its case past the quota is expected to fail.
