# sessionfix-3: An added filter and a move ended a session

**Found by** an independent tester of the fixes for MQTT sessions, a model.

**How it showed.** The session moved before it had acknowledged its backlog, and got `cursor_trimmed`.

**Cause.** A server other than the owner could not tell whether its scan had passed matches that follow the SUBACK, so it deleted the pin.

**Fix.** A filter that a pinned session adds gets a start, the owner's delivered frontier, which is stored with it. Each server extends its pin if that start covers
all that its scan has passed. The scan trails the head by a second, or at most an eighth of the budget, so that the record arrives first. A server whose scan was ahead, as
across a split, lacks the session and [sends its client elsewhere](admin-9-disk-replacement-ends-session.md).

Extending the pins without a stored start was rejected. One server would send older matches from its history or from another session's pin, and the next would
skip their successors.

**Cost.** In a pinned session an added filter gets no message from before its SUBSCRIBE but the retained values. Starts take up to 64 KiB of a session.

**Test.** `AbsentSessionTest.addedFilterStartsAtItsSubscribeAndKeepsTheBacklogAtEveryServer`.
