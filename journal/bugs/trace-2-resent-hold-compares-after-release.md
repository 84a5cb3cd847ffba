# trace-2: The outcome of a resent hold compared as after its release

**Found by** an independent tester of recorded histories, a model.

**How it showed.** An app's connection lost the acknowledgement of a hold. Another app received the hold and released it. The client resent the hold, and the token of its outcome was `AFTER` the release.

**Cause.** As in [ordering-3](ordering-3-tokens-across-a-gap.md), a token names one copy. The resend is stored at the end of a stream, and its outcome had that position.

**Fix.** If any duplicate was delivered since a server accepted a run, it reads its journal backwards to the deliveries of the run's messages. The app gets the token of each first copy that precedes the resend.
The resend's own position stays in the outcome, since only that implies the client's context. A concurrent first copy is left out: the resend is after none of its successors, and the producer's later messages need not follow it.

On real processes (2 sites of 2 servers), each outcome that differed from the delivered token was compared with the delivered token of the producer's next message. One run each:

| Fault, load | `AFTER` before | With the fix |
|---|---|---|
| Replies lost for 250 ms every 2 s; 20 clients, 2,000 msg/s | 1,149 | 0 |
| The same; 100 clients, 10,000 msg/s | 7,174 | 0 |
| SIGKILL of each client's server in turn; 20 clients, 2,000 msg/s | 84 | 0 |

A second run of the first row, on an overloaded machine, had no `AFTER` either, but 231 of 48,190 outcomes were `CONCURRENT`. That is the symptom of the concurrent copies of ordering-3; the cause was not traced.

**A miss of the search.** A tester of this fix, a model, noticed that the search stopped at the first requested run that did not overlap a delivery. A longer run of the same producer in another session
then missed its first copies. It now visits every run that can overlap (`ResendTokenScenarioTest.overlappingResendsEachFindTheirFirstCopies`).

**Still open.** The outcome has the resend's position in these cases.

- The first copy is trimmed or came with a baseline. Its position is then recorded nowhere, and a record for each message would outgrow any budget.
- The search takes over 1 s, in sum for consecutive resends. The journal has no index by producer, and without a limit the resend of an old outbox would read the whole log. Behind 1.6 million messages and after a restart, 5,000 pipelined resends all got their first tokens in 0.6 s. Of 300 that each waited for the previous outcome, 4 did.
- The first copy is held itself. No journal record has it, and only the producer's own later messages can be between the copies, unless it has passed on an earlier outcome's token.
- The first copy does not follow the client's previous outcome ([copyfix-1](copyfix-1-outcomes-in-reverse-order.md)). So once a resend has its own position, the resends behind it have theirs.
- The client is of 0.2.0 or older, and has no frame for the first copy.

**Cost.** A new frame in version 3 of the client protocol. The outcome of a resend waits for a header read, and for up to 1 s if its first copy is old. While duplicates are being delivered, each other outcome reads the newest journal records.

**Test.** `ResendTokenTest` on real processes, `NamedProducerScenarioTest.outcomeOfAResendPrecedesTheSuccessorOfItsFirstCopy`, `MqttPublishTest.acknowledgementOfAResendHasTheTokenOfItsFirstCopy`, and `ResendTokenScenarioTest`, which has expected failures for the held copy and for an undeclared previous outcome.
