# K13: A paused server stored a QoS 1 hold after its release

**Found by** the project's own records.

**How it showed.** The client resent a hold at another server and released it. The first server then continued, and stored the hold from its socket.

**Cause.** Nothing fenced a QoS 1 message, and its resend had another id.

**Fix.** In a persistent session, a QoS 1 run waits until a witness confirms the lease. In a clean session, runs wait after a pause until the server has what its previous view has (`PauseBarrier`).
That delivers the outcome of a later connection, and the run is then dropped. Stored ids for retained QoS 1 messages were tried and undone: see [mqttfix-1](mqttfix-1-older-value-returned.md).

**Cost.** A round trip to a witness before each QoS 1 run of a persistent session. One publisher with a window of 20 ran at 129 to 363 msg/s against 527 to 799 before, with the other changes to sessions, in one run on an overloaded machine.
After a pause of 0.4 s, the messages of clean sessions wait for the links and a round trip to the farthest site, and at most for 10 s.

**Test.** `QosOrderTest.persistentSessionStoresNoHoldAfterItsRelease` and `cleanSessionStoresNoHoldAfterItsRelease` fail without the fixes. `cutOffServersStoreNoHoldAfterItsRelease` is expected to fail.

**Open.** A clean session's run that was already being stored, and its message at a server that is cut off whose clock omits the pause, or that needs over 10 s to catch up. The late copy is a repeat, which QoS 1 allows, but it can follow the release.

**Why no id can end it.** Two servers that have stored a message B must deliver it (P2, P10), and the other side must deliver B's resend and its successor C. At the heal the first copy follows C there,
unless it is a duplicate by its id. Cancelling it by a record fails, since the first side has delivered it before that record (P7). So the resend needs the id of the first copy.

- In a clean session, nothing but the content identifies a resend, and equal content would merge two real messages.
- A persistent session could store each id first. Let A precede B, with A stored and its PUBACK sent. The client's resend of A has the bytes of an equal new message under the reused identifier, so it must be stored
  again (P2), and acknowledged before a client that resends one packet at a time shows B. If B's resend then has its old id, the first side delivers A, B, A and drops it. With a hold as A and its release as B, that is
  the same fault. It is what mqttfix-1 showed.

A clean session has no witnesses, so for it this argument is complete.

## Runs in flight of a persistent session

One cut showed it at each of three servers: the first server submitted the run again at the heal, or had it in its own stream. Such a producer now has a `Publisher.Fence`.

- Its runs go to the stream of another server of the site, also at the site's sequencer. That server is a witness, so no claim passes while both are cut off, and otherwise it stores the run at once.
- After any change of route, a run waits until a witness confirms the lease again. It is dropped, with no acknowledgement, if the session has a later claim.
- The other server [rejects the runs that were sent before a claim](late-hold-of-a-cut-off-server.md).

A prototype refused the runs at each failure of the route. It passed the test, but the client's resend would have a new id while a paused sequencer still had the first copy. Confirmed runs therefore keep their ids.

**Cost.** A site whose sequencer has such publishers writes a second stream, which adds an entry to tokens. A server that would sequence for itself forwards these runs uncompressed to the next one: one more hop, and
a lower highest rate, which we have not measured. A change of sequencer delays them by a round trip.

**Still open.** A held run goes to a side stream, and a server with no other of its site sequences for itself. One that reaches a second server and no witness stores the run after 5 s, so that a will and a Clean Start
do not wait for ever. A witness that is paused with the run can answer a claim just before it stores the run; the client must then resend and release within that time. After a crash of the owner it need not answer at all: see [fencefix-1](fencefix-1-paused-sequencer-stores-late-hold.md).

**Test.** `QosOrderTest.cutOffServerStoresNoHoldOfAPersistentSessionAfterItsRelease` fails without the fix. `persistentSessionsMessageOutlastsAPausedPeerAndIsStoredOnce` has the kept ids.
