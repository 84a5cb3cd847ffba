# K11: An acknowledged release left the retained hold

**Found by** the project's own records.

**How it showed.** With no fault, the release of a named producer, and a release after a failover, left another producer's hold in the state.

**Cause.** A possible resend replaced only its own producer's values, since the server's frontier may cover successors of an earlier copy.

**Fix.** A resend replaces its fixed token. For a named producer without one, the server takes its frontier, asks all servers, and delivers what they answer. If at most one is silent and no copy has appeared, the message is new and replaces that frontier. Each run has its own check: one for a whole session would let a stalled server bring back K5.

**Second fix.** With two servers out of reach, the message also replaces what was stable before the last query round that passed. Every server had those values before it
stored any copy that this one lacks. Stability alone is not enough, since such a copy could still be in a backlog.

**No fix for later values.** Site B is isolated and delivers a hold. A new process there sends a deletion that may be a resend, without a token. In one execution it is new, and R1
demands that the hold goes. In the other its first copy was stored at site A during the split, so the hold is concurrent and R2 demands that it stays. B's servers and the
outbox are the same in both, and P10 forbids waiting. The hold stays, since an extra one is safer than a missing one. A message behind a
[site barrier](ordering-8-failover-overtakes-cause.md) has the same pair, with a hold at its old site just before or just after the call of `publish`.

So B acts alike in both until the heal, and each choice breaks a promise:

| In the split, B | Result |
|---|---|
| Removes the hold | R2 breaks in the second execution. This was built. It passed the expected failures of K11 and record-5, and failed `possibleResendKeepsALaterHoldJustAfterACut`: a hold that nobody had released was gone for good. |
| Holds or refuses the deletion | P10 breaks in the first, for each named MQTT client of an isolated site. |
| Keeps the hold (chosen) | R1 breaks in the first, as soon as the deletion is delivered. |

A removal after the heal belongs to the last row, since the state is wrong for the whole split. It would shorten that error and add another: the state would change with no message, against R4
and as in [record-5](record-5-duplicate-changes-state.md), or with a second delivery, against P4. It was not built.

That stable frontier was at first only in memory, so a server that restarted in the split replaced only the producer's own values again. The journal now keeps it.

**Cost.** Such a retained run waits for a query round, and up to 3 s while a server of the view does not answer. While there are retained values and traffic,
each server starts a round every 0.25 s for each server of the roster, and writes a journal record after it.

**Test.** `ResendScenarioTest.possibleResend*` and `releaseRemovesTheHoldAlthoughOnlyItsResendIsStored`. `RetainedStateTest` and `RetainedMessageTest` had asserted the bug, and `RetainedScenarioTest` needed a real first transmission.
