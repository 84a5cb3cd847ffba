# backlogfix-5: A slow QoS 0 subscriber was trimmed although it read

**Found by** an independent tester of durable subscriptions, a model.

**How it showed.** A client that read 2 KB a second got `cursor_trimmed` after about 2,100 of 20,480 messages. At 8 KB a second, or at QoS 1, it got all.

**Cause.** At QoS 0 the server saw progress only when the socket took more, and TCP buffers hid the reading for the 30 s of [the stall timeout](K7-reading-subscriber-trimmed.md).

**Fix.** A PINGREQ behind a full socket counts as progress until the next one is due (`HiddenProgress`). A stopped process sends none, and a client that reads nothing misses its PINGRESP, after which MQTT tells it to close.
A connection that has had no QoS 0 message is still judged by its acknowledgements alone.

**Limit.** While the receiver's window is closed, a reader and a stuck client that ignores its missing PINGRESP send the same packets. One of the two must be misjudged, so pings count for at most 5 minutes after the
socket last took a byte. A reader that is slower than that, or that sends no ping within 30 s of such a gap's start and sent none in the Keep Alive before, is still trimmed.

**Cost.** A client with a stuck listener and a running ping thread is protected for up to 5.5 minutes in place of 30 s, and can stop its server for that long if the log turns over.

**Test.** `SlowReaderTest.qos0ReaderBehindAFullSocketMissesNothing`, and `HiddenProgressTest` for the bounds.
