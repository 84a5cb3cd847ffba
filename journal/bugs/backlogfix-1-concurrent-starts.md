# backlogfix-1: Concurrent starts of one durable subscription skipped messages (partly fixed)

**Found by** an independent tester of the fixes for durable subscriptions, a model.

**How it showed.** Both sides of a split stored messages and then created one name at `latest`. After the heal, the app got 0 of 100 holds and all 100 releases.

**Cause.** The fix of api-1 replaced a start only by an earlier one. Neither of two concurrent starts is earlier.

**Fix.** A server continues after what both starts cover, if its history still has that. A first version kept each start otherwise, which still skipped messages silently. Now such a server sends the client to a copy that has
the messages. If both logs have turned over, each side has only the other's early messages, and no server could serve both in order. The app then got `CURSOR_TRIMMED`, or a gap event if it accepted one. The copies keep
their backlogs meanwhile: replacing them by copies at the common start would have dropped their spill files. [backlogfix-4](backlogfix-4-acknowledgement-covers-later-start.md) has the mechanism.

**Second fix.** No rule at the creation removes the rest. Only the copy that was created first in real time is complete, and clocks cannot prove which that is. The two copies together have everything.

| Design | Assessment |
|---|---|
| The client reads the other side's early messages at its own server, and is then sent to the other copy | An app that lists only its own site would be stuck for good, which is worse than the gap. |
| A copy stores what its start skipped, as spill files that precede its own | The first plan. It needs chunk ids before the first, space at a server that may be full, and spill files for unfiltered copies. |
| **The reader fetches those messages in pages, and stores nothing** | Built. The other copy keeps them until they are acknowledged anyway. |

`MatchFetcher` asks for the matches up to the local copy's cursor. `MatchScan` returns them in its own server's order, with cursors that are intersected with that limit, so a client can resume inside them.
With three creations, the part that the first source lacks becomes the limit for the next.

Three things were found by reasoning and by the tests:

- The source may have a message of the limit only as a resend outside it, and no cursor can name that. Skipping it would be a silent loss. The scan compares such messages with the duplicates that the limit covers, and the app then gets the old gap.
- If the skipped matches exceed the source's budget, the source waits for acknowledgements, and the reader for the source. That also ends in the gap. A full source is outside the view, so the first version never asked it.
- The first acknowledgement of the skipped messages joins the ranges of both sides, and the source releases what the earlier clients had acknowledged. The reader then continues at the joined cursor.

**Open.** The first two of those cases, and consumer groups, still get the gap. An acknowledgement inside the skipped messages is not stored, so an app that restarts there gets them again.

**Cost.** One round trip for each 256 KiB, during which a read slot of the spill files is taken.

**Test.** `DurableMergeScenarioTest.concurrentStartsSkipNoMessage` fails without the first version. In `DurableStartScenarioTest`, `concurrentStartsMissNoMessageAfterBothLogsTurnedOver` was the expected failure, and passes.
`gapBetweenTrimmedStartsIsReportedAndKeepsTheBacklog` now needs a resend to reach the gap. Three further tests resume inside the skipped messages, acknowledge on both sides, and fill the source.
On 12 real servers, an app that listed only its own site got all 12,000 messages in order, of which each side had trimmed 3,000.
