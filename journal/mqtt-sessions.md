# MQTT sessions across servers

**Problem.** In 0.1.0 a persistent session lived in one server's memory. A stock client that reconnected elsewhere, or after
a restart, got Session Present 0, subscribed again, and received a release without its hold. Through a crash a QoS 2
subscriber got 72 of 100 messages. `mqtt-semantics.md` had called Session Present "the truth", but Paho Java and Paho Python
do nothing with it.

## Where the state lives

| Option | Why not |
|---|---|
| A file on the owner, fetched by the next server | It fails at exactly the crash that it is for. |
| A durable subscription for each session | It pins the log, so any reader could fill it. It has no place for packet identifiers, and its cursor spreads lazily. |
| Hidden application messages | Each server would decompress all traffic to find them, outside the state that checkpoints cover. |
| **Control records** | Chosen. They already have two disks, causal order, checkpoints and baselines. |

The updates inside a record stay encoded, because each reader of the journal decodes its control records.

## What must be written, from the clients' source

| Client | Gives a QoS 2 message to the app | On a repeated PUBLISH |
|---|---|---|
| Paho Java 3.1.1, Paho Python 1.6 | at PUBREL | replaces its copy |
| libmosquitto 2.0.11 | at PUBREL | queues a second copy, which the next use of that identifier releases |
| HiveMQ | at PUBLISH | drops it, and disconnects unless DUP is set |
| Paho Java MQTT 5 | at PUBLISH | delivers it again, which no server can prevent |

- For the first kind it would be enough to store the release. HiveMQ needs the identifier stored before the PUBLISH, since
  another message under the same identifier would be dropped. It cannot be computed: servers order concurrent messages differently.
- For the same reason a resumed session reads twice: first only for its unfinished exchanges, then from its cursor. In one
  pass, a new message can precede an unfinished one and need a slot of Receive Maximum that the unfinished one holds.
- HiveMQ reuses the lowest free identifier at once. So PUBCOMP waits until the PUBREL is stored; otherwise two equal messages
  in a row would be one after a crash.
- An inbound message gets its id first, and any server publishes a resend under that id. No server needs to know whether the
  first copy was stored. QoS 2 has a producer of its own, since a lost QoS 0 message would leave a gap in a shared one.
- A paused server wakes with unread packets in its socket. No timeout fences that safely. Both servers instead give the n-th
  unrecorded message the same id.

## Cursors at QoS 0 and 1

| Option | Bytes a second at each server, for 10,000 sessions and 60 streams (computed) |
|---|---|
| A record for each acknowledgement, at 150,000 msg/s | 120 MB |
| A record for each session and second | 8 MB |
| One watermark for each server, and a flag on each session that keeps up with it | under 0.3 MB, but overload turns all sessions into writers, and compact frontiers have no minimum |
| **One compressed report for each server and second** | about 1 byte for an idle session, and a cursor's differences for a busy one |

## Ownership

The first sketch let the claimant write a state with a higher epoch. A claim that waited in a paused server would then roll a
session back. So a claim carries no state, and the owner passes the state on. That also decides splits by data: only the
owner's side gets an answer.

A crashed owner cannot be told from one on the other side of a split. "At most one server of the roster is absent" is exact, and
never true for long with 320 servers. `TakeoverRule` asks instead whether the owner left the view alone.

Session Present 0 across a split was rejected. It destroys a session on a flapping link, and Paho would go on to publish the release.
A refusal costs time and nothing else, and Clean Start or a short expiry give an app the other choice.

### The owner's half of the rule

Two double faults repeated QoS 2 messages. An owner that was cut off alone lost a session to a takeover, joined a side that had not heard
of it, and resumed its own old state. And a second server that paused before the first new message after a takeover woke, stored its write
under a superseded epoch, and published the message under a producer that the third server did not know.

Both are one kind: a server acts as the owner although it could have been replaced. `OwnershipGuard` mirrors `TakeoverRule`. After a start,
a pause or the loss of all companions, the sessions so far are suspect. They are not resumed or handed over, and their writes do not complete,
until the server has caught up in a view that overlaps every possible taker's. Sessions with later epochs are not affected.

| Option | Why not |
|---|---|
| Close the connection after the first write of a new producer | One more reconnect after every takeover, and only for the second fault |
| Derive the id from the message's content | The third server cannot tell whether a DUP was first sent to the first or the second |
| Wait for the whole component | A restart during a merge would lock its sessions for minutes |

The first version passed for a killed and an isolated owner, and failed for a paused one: its view still listed the servers that had
dropped it. The view now counts only servers from which a ping has arrived since the pause.

## The barrier

`ComponentBarrier` passed after 3 s. Refusing at that timeout alone would have locked clients out in two cases:

- A stream's known prefix outlives the server that reported it. After a crash or a split inside a site it is never delivered.
  The timeout now passes if no reachable server has the rest.
- A merge lasts minutes. A new session must wait, since it may follow a message in the backlog. A resumed one need not.

These ways to admit new sessions during a long merge were judged by reasoning:

| Option | Why not |
|---|---|
| Treat a site as cut off until its backlog is delivered | A hold there, a heal and a release here is the fault that the barrier prevents. |
| Accept, and make the barrier's target a dependency | Subscribers connect, but no message of a publisher is delivered before the merge ends. |
| Ask each site for the last token of the client identifier | It needs a record for each clean connection, and a table that outlives restarts. |
| Ask every server of the other side about its own connections | Of 320 servers, one has always restarted or is down, and cannot tell. |
| Take the claims in the log as the record of presence | A refused claim would mark the client on both sides, and lock it out of both. |
| **Ask each merging site whether the identifier was there during the split** | Chosen. A server records its clients' hashes only when a site leaves its view, and while one is absent. |

A site that only lags, and was never unreachable, gets no such exemption: two runs of `mosquitto_pub` with different identifiers keep their order.

## Memory

Netty's MQTT encoder copies each payload, and a connection took 256 KiB before it counted as unwritable: 750 MiB for 3,000
stalled subscribers. Writing a shared direct buffer would not help under TLS, which copies too. Payloads now go to the socket in
chunks of 8 KiB while it takes them. An exchange holds no payload, because MQTT resends only after a reconnect.

## A message that can never be accepted

| Option | Result with Paho |
|---|---|
| Close the connection | It reconnects and resends for ever. |
| Negative PUBACK | Paho Python 1.6 calls `on_publish` and ignores the code. MQTT 3.1.1 has none. |
| End the session | Paho resends whatever Session Present says. |
| Leave it and its followers unacknowledged | Followers that were still queued look new and pass, so the hole only grows. |
| Close once, then leave only that message unacknowledged | It stays pending and later messages flow, but so does a release that was pipelined behind it. |
| The same, but a second resend behind it blocks the connection's publishing | With an in-flight window of 1, or if the app publishes while disconnected, the release has no DUP and passes. Bridges were exempt. |
| **Close once, then store nothing behind the unanswered message** | No packet shows whether the app has learnt of the failure, so only the end of the resends can. The app discards its pending messages, as a native one must resume, or the operator makes the message valid and all are stored in order. |

A default Mosquitto bridge failed for three reasons in turn: protocol level 0x84, a retained will on a `$SYS` topic, and a
retained notification on the same topic at each connect.

## Measurements and wrong guesses

- A batch holds either control records or messages, and each change of kind cost a seal interval. With 8 simulated servers writing
  sessions continuously, the median message latency rose from 3 to 32 ms. Runs now pass those of the other kind, which gives at most 6 ms.
  Reordering freely would have been wrong: a route matches receipts to runs by their order.
- The cursor report could pass a QoS 2 message whose release was not yet stored. A session now reports only while no write is pending.
- With 10,000 apps on 8 cores, both kinds of session passed 90,000 msg/s at QoS 1, with CPU times within 3%. That is one pair of runs,
  and neither reached its limit. Earlier series that began at 35,000 and 44,000 msg/s had a p99 of 908 and 1,117 ms with persistent
  sessions, against 714 and 755 ms; 0.1.0 had 1,383 ms at 44,000 with clean sessions. Later, higher rates of the clean series had a lower
  p99, so compilation is the likely cause. A clean series with steps of 6 s failed at 60,000.
- QoS 2 misses the target of 10%. Clean sessions passed 30,000 msg/s, and persistent ones failed at 20,000, with 19% more CPU time.
  Each message takes up to four writes of a whole session, which every server decodes. Deltas, and records inside data batches, are not tried.
- Killing one of three servers under 10,000 sessions at 10,000 msg/s lost and misordered nothing. On overloaded shared cores the p99 was
  16.7 s at QoS 1 and 6.8 s at QoS 2. Each resumed session reads the log by itself until it reaches the head.


## The cost of QoS 2

10,000 sessions, three servers and the generator on the same cores. Each figure is one run with steps of 8 s, and each row includes those above.

| Change | Cores | p50 and p99 in ms |
|---|---|---|
| Whole states, one record in flight | 16 | 930 and 1,416 at 30,000 msg/s |
| A write of an attached session has only its exchanges, under a lease id; full records are pipelined | 16 | 151 and 349 at 30,000; 585 and 1,099 at 40,000 |
| Checkpoints keep the encoded updates. Encoding them was 14% of the node's thread. Not measured alone. | 12 | 310 and 652 at 24,000; 479 and 1,158 at 32,000 |
| Records are pipelined from 4 KiB | 12 | 99 and 330 at 24,000; 399 and 677 at 32,000; 720 and 1,229 at 36,000 |

- The first guess was the node's thread. At 32,000 msg/s on 12 cores it ran 47% of the time, with all cores busy and 8% of each server's time in collector pauses.
- Clean sessions saturate the cores too, and survive since several messages then share a packet. That needs a round trip near 100 ms, which a
  persistent session pays three times, plus the waits for its previous write.
- With 30 s at one rate on 12 cores, persistent sessions had a p99 of 837 ms at 28,000 msg/s, and clean ones 649 ms at 70,000.
- On 8-core machines, both kinds failed their first 30 s at 30,000 msg/s and QoS 1, in three of three runs: p99 was 1.6 to 2.2 s clean and 1.0 to
  2.5 s persistent, at 140 to 151 µs. We guessed compilation, but with a warm-up of 50 s they also failed at 20,000, at 189 to 212 µs: those machines were saturated. At QoS 2, clean sessions failed at 20,000 and persistent ones at 15,000.
- Not built: storing a message while its receipt is written. It removes one round trip. But after a crash, a client that has lost its state and
  resends a new first message would get the id of a stored one, and lose it. Putting the record before the message in one stream would be safe.

A later profile at 45,000 msg/s on 16 cores found no single cost. The I/O threads had 56% of the servers' CPU time, a third of it in socket reads and flushes. The nodes' threads had 16% and each ran half of
the time, and the collector had 14%. Encoding a session was 4%. A replicated write then had a p99 of 230 to 380 ms, and a message waits for three in a row, and twice for its session's previous write.
Each cell is p50 and p99 in ms of one step of 10 or 12 s, while other work loaded the machine's other cores:

| Variant | 30,000 msg/s | 45,000 | 60,000 |
|---|---|---|---|
| Budget of 1 GiB, with the profiler at 45,000. Checkpoints take 13% of the node's thread. | 176 and 585 | 717 and 1,333 | |
| Budget of 3 GiB | 164 and 379 | 507 and 941 | 633 and 1,131 |
| The same, with three writes of a session in flight | 93 and 235 | 559 and 1,213 | |

Pipelining a session's writes removes the two waits, but adds writes, and so lowers the highest rate. It was not kept. The target needs fewer replicated writes in a row, not cheaper ones.

**The overloaded runs found a wrong answer.** Two of three on 8 cores delivered 55 and 108 messages twice, with no disconnection. The first guesses were
the suspension of a session's reader and the resends of a sequencer's failover. A trace of each feed showed the cause in the shared readers, which serve
native filtered subscribers too. A paced replay returned no event in the middle of a journal record, and its reader took that for the record's end. It admitted
the feeds that waited behind the record, and then sent them its remaining batches. The pacer now stops only between records.
`--apps 2000 --qos 2 --rate 18000 --set cores=1` showed it in two of three runs on a very busy machine, and in none of three on a quieter one.
With the fix, the 8-core command had no duplicate in eight runs, at a p99 of 5 to 23 s.
Three audits on saturated cores had none either. Two of nine earlier ones had, but their records are gone, so the same cause is likely and not proven.

Two of those three audits had refusals that `MQTT_RESUME` does not allow. In one, four came while the view lacked a site. In the other, one CONNECT of 920 got `catching_up` at the session's own server
while another site flapped. We suspect the barrier for the owner's site, which also waits for streams of an unknown site and is not retried. 720 simulated resumptions under flapping did not reproduce it.
