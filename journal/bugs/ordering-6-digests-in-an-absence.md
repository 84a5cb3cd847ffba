# ordering-6 and storage-3: with named producers, an absent server fills every disk (reduced, still open)

## Symptom

Found by independent testers of ordering and of storage, both models. With one of 8 servers down, 64 MiB budgets refused all sends after
510,000 to 640,000 small named messages: about 85 bytes for each on every server. With unequal budgets, the smaller servers never converged,
since a returning server needs the space for the backlog's digests before any can expire.

## Cause

Every server keeps a digest of each named message until a whole view has made it stable. It took 24 bytes, and as much again for its merge
and in older checkpoints.

## Options

| Option | Assessment |
|---|---|
| Expire by stability alone | Drops an acknowledged message with other content that is still in the backlog. Nothing becomes stable in an absence anyway. |
| Expire while only one server is absent | A paused server can still bring a conflicting message, and the absence of a site is not covered. |
| Keep digests only for possible resends | The first copy cannot know that it will be resent, so the result depends on the order of delivery. |
| Keep digests only at custodians, and hold a late copy until they answer | Exact, and the only complete fix. A late copy sits in a shared stream, so an unreachable custodian would block that stream's other producers, against P5 and P10. It needs late copies in side streams, an index at the custodians, and its repair after a wipe. Not built. |
| Fewer baseline candidates, which each keep replaced runs | Tried. The metadata fell, but two full sides no longer merged, since custody is released only when a candidate becomes the baseline. |
| **Pack a name's consecutive digests, and bound them** | Built. |

## Fix

A digest takes 5 bytes in the files of marks. The sign bit of an entry's value marks the packed form, so earlier files read unchanged, and
they are rewritten after the upgrade. While a name cannot expire, its sends are refused once such digests take a 12th of the budget. That
leaves the log to unnamed sends and to the other side's digests.

## The argument, checked again

A pair that is cut off from all custodians can meet a late copy of any number, with other producers' messages behind it in its stream. To deliver each
content exactly once, it needs that number's digest, or must stop the stream. So a server keeps something for each message, or P10 and P11 are given up.

## The attempt for one absent server

A single absent server can acknowledge nothing alone, so a prototype expired digests as soon as all other servers were in the view. `absenceRefusesNoNamedSendWhileCustodyFits`
passed with it. But a sequencer that is cut off can have sealed a batch that only it has. On its return that message was acknowledged, and 8 of 9 servers dropped
it as a duplicate. The prototype was undone, and that case is now a test. These repairs of it were designed, and none was built:

| Repair | What remains |
|---|---|
| Keep the digests around each name's number at the start of the absence | The absent server can have sealed a held message of any higher number. Each later contact opens another range. |
| No server becomes the second copy of a batch with an expired number | The sequencer must give up an intact batch and all behind it, also after a restart, which needs an answer from every server. A wiped or added server knows no expired numbers, and would still acknowledge. |
| The returning side, which sees every digest, publishes which of its messages are duplicates | Its streams are held everywhere until it has delivered the whole backlog, and for ever if it is wiped first. |
| Publish old digests as a batch in custody, and fetch that for a late copy | That batch becomes stable before the late copy is delivered. Keeping it longer stops the release of custody that a merge of full logs needs. |

Each also needs expiry as a replicated record, or the returning server has no space for the backlog's digests. This is no proof that a fix is impossible. The second looks the most promising.

## Still open

The digests still grow on every server with the named traffic of an absence, at up to 20 bytes a message. A server whose budget is far below
its peers', or a merge of more than two full sides, can still lack the space; `log set-budget` ends that.

## Cost

0.2.0 cannot read the new files of marks. Named sends are refused after budget / 60 messages in an absence.

## Tests

`DigestStorageTest`, `DigestScenarioTest.digestsOfAnAbsenceStopOnlyNamedSends` and `sidesThatAreFullOfDigestsMerge`.
`messageThatOnlyAnAbsentServerSealedIsDeliveredBesideItsRival` fails with the prototype. `absenceRefusesNoNamedSendWhileCustodyFits` is expected to fail. `RefusalScenarioTest.spaceForMergingProducerMarksCausesNoRefusal` adds
marks of further producers, to reach the size that its digests had, and `SegmentedLogTest` expects 5 bytes for each dropped digest.
