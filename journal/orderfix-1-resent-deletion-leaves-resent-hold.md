# orderfix-1: A resent deletion left the resent hold

**Found by** an independent tester of the ordering fixes, a model. It is a regression from the fix of retained-4.

**How it showed.** A persistent session resent a retained QoS 1 hold on one connection, and its deletion on the next. The hold stayed.

**Cause.** The hold's second copy has a new id, and each connection is a new producer. The deletion's stored token does not cover that copy.

**Fix.** A QoS 1 resend of a persistent session also replaces the client's own values in the server's retained state (`InboundFlow.computeOwnValuesToken`). A token covers its whole causal past, so it ends before the first value of another client or of an unreleased QoS 2 message. The reproduction on real processes and its control pass, and so does that of retained-4.

**Cost.** One lookup for each resend. A QoS 1 resend replaces the client's own later QoS 0 value, as in 0.2.0.

**Open.** The hold stays if the deletion has QoS 2, which the reproduction still shows, as on 0.2.0. By the code it also stays if another client's value precedes the second copy, or if the server's state does not yet have that copy.

**Test.** `RetainedResendTest.resendReplacesTheCopyThatAnEarlierConnectionResent` fails without the fix.
