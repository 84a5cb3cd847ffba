# fencefix-2: A resend under a shared inferred name replaces a later value (open)

**Found by** an independent tester of the last MQTT fixes, a model.

**How it showed.** A persistent session's retained QoS 1 message had the app's own `producer` and `sequence`, and another client replaced the value. The first server crashed, a second session skipped a number under that name, and the resend replaced the later value.

**Cause.** The receipt of such a message is only in memory until the session's next write. It is the rest of leasefix-6.

**Fix.** A write before each such message prevents it, and was undone: it lowered the publisher's rate from 622 to 6 msg/s.

**Cost.** None.

**Test.** None. It needs a crash between the message and the session's next write.
