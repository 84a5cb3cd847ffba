# backlogfix-5: a slow QoS 0 subscriber is trimmed although it reads (open)

**Found by** an independent tester of durable subscriptions, a model.

**How it showed.** A client that read 2 KB a second got `cursor_trimmed` after about 2,100 of 20,480 messages. At 8 KB a second, or at QoS 1, it got all.

**Cause.** At QoS 0 the server sees progress only when the socket takes more, and TCP buffers hid the reading for the 30 s of [the stall timeout](K7-reading-subscriber-trimmed.md).

**Fix.** None was tried. A ping is no progress, since a client whose listener is stuck sends those too.

**Test.** None.
