# namefix-3: A QoS 1 resend undoes a numbered retained QoS 2 message (open)

**Found by** an independent tester of the MQTT fixes, a model.

**How it showed.** A retained hold at QoS 1 and a retained release at QoS 2 were resent in order. The log had hold, release, hold, and the retained value was the hold. The release had `producer` and `sequence`, and the hold had none or a marked name.

**Cause.** A named producer's run gets no retained receipt, so `findQos2Successor` finds none. With the app's own numbers the receipt is only in memory, where a crash loses it, and an unnamed run ignores `hasQos2Successor`.

**Fix.** None was tried, for lack of time.

**Test.** `QosOrderTest.unnumberedResendDoesNotUndoANamedQos2Message` is expected to fail. No test shows the case with a crash.
