# latefix-2: A retirement waits for an MQTT client that it locks out (open)

**Found by** an independent tester of the latest fixes, a model.

**How it showed.** `roster retire` of the last server with a session's messages asked for the client to catch up. That server refused the client as draining, and the others sent it there.

**Cause.** `Drain.answer` drains first, and checks the sessions afterwards.

**Fix.** None was tried. The check could precede the drain.

**Cost.** None.

**Test.** None.
