# Held messages must delay nobody else

## Problem

A review of the sequencing code found two ways in which one producer's unreachable predecessor
stalled the others until the heal. Random seeds passed, because they check safety and convergence
but not latency, and the one script for held messages published a single message.

1. A session decided `held` from the dependencies in the acknowledgement. A side stream's later
   batches omit what its opening frontier implies, which is exactly the missing predecessor. From
   its second batch on, a producer with a passed token was told `held: false`, and its token joined
   the dependencies of every producer at that server. In `HeldMessageScenarioTest`, 150 of 450
   messages of the isolated site stalled, and all 450 when that server was the sequencer. Real
   servers did the same after two lines of `publish --after`.
2. A server makes its runs depend on what it has acknowledged, so that a pipelined producer does not
   wait for local delivery. If it was cut off after an acknowledgement and before the batch arrived,
   it wrote that dependency into its own shared stream: 150 of 300 messages stalled.

## Options for the second fault

| Option | Outcome |
|---|---|
| Share only delivered tokens | Not built: each pipelined run would wait for the local delivery of the last acknowledged one. |
| Forget unreceived acknowledgements at every change of sequencer | Not built: a lagging server under overload would move its producers to side streams at each planned change. |
| Forget them when the sequencer is lost, routes stall twice, or the server sequences for itself | Chosen. Only the producers that hold such a token wait, and then go to side streams. |

## The limit on side streams

The limit counted open writers, but each reconnection of a producer leaves a closed stream that is
still held. After the heal each is an entry of the delivered frontier until a shared stream rolls,
and a token of more than 4,096 entries is refused. So held streams count too, up to 1,024.
