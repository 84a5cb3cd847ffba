# A cut-off server's hold was stored after its release

**Found by** `QosOrderTest.cutOffServerStoresNoHoldOfAPersistentSessionAfterItsRelease`, which failed in about half of its runs. No release had it at that rate.

**How it showed.** A persistent MQTT session sent a large hold over a slow link, and its server was cut off. The client sent the hold and its release at another server.
After the heal a subscriber had hold, release, hold.

**Cause.** The first copy was still in the connection to the sequencer. The fix of [K13](K13-late-qos1-copy.md#runs-in-flight-of-a-persistent-session) relied, without saying so, on that connection being replaced
400 ms after the link failed. Since [timeouts follow the path](../path-timeouts.md), the slow link had an allowance of 2 s. The connection outlasted the cut, and the sequencer opened a route for its stale frame.

**Wrong turns.** A bisection told nothing: the test passed on a busy machine, where the takeover took longer than the allowance. Two lines of tracing showed the cause at the first failure.
Closing connections sooner would only have restored the race.

**Fix.** The sequencer is a witness, so it delivers the claim before any takeover without the owner. It then rejects all fenced runs that the owner has sent so far (`Sequencer.fenceRuns`).
A fenced run echoes the timestamp of the sequencer's latest ping, which tells whether it was sent afterwards. A failure of the link fences too, for a witness that delivers the claim before the session's state.
The owner sends a rejected run again under its id, if its lease is confirmed.

**Cost.** While the sessions that a server had before its restart are claimed, its other persistent sessions send some runs twice.
