# Review of two changes to the fault tests

Two changes were made after tests had failed. They were then reviewed independently, with one question: is each test
still as strict as its promise?

## Draining a latency window before the next fault

`RoleFailoverRun` and `SlowServerTest` measure latency between all servers but the faulty one, with one window for each
fault. They failed because a window's last messages were still in flight when the next fault hit a server that this
window counted as healthy. The change ended a window, waited for its messages, and then opened the next.

**Verdict: the diagnosis was right, but the fix was less strict.** The next window opened immediately before its fault.
A message that was sent just before, and was still at the sequencer or relay when that failed, was in no window. These
are the messages that a failover delays most.

Now `ProcessCluster.openFaultWindow` opens the window first and then drains the earlier messages. Each message in flight
at a fault belongs to that fault's window. Limits, durations and rates are unchanged. Maximum latencies that were
recorded before this change can be too low.

## 15 messages a second for each core

Nine servers at 300 messages a second saturated 2 cores, so the demo and the untimed tests got a rate that follows the
core count: 30 on 2 cores. From 14 cores on, the tests keep their 200. Timed runs never changed.

**Verdict: acceptable for the demo, and too weak for the tests.** The demo claims no rate. But at 30 messages a second
a cut of 50 ms meets 1.5 messages on average, and can meet none.

| Option | Result |
|---|---|
| Restore 200 | On 2 cores that other work shared (load average 110 to 150 on 32 cores), `PartitionTest` passed in 144 s and `SlowServerTest` in 130 s, in one run. So the low rate hid no failure of those two, but the suite has no time for it. |
| A burst of 10 messages from each app at each fault | Chosen. A burst travels in few batches, so it costs little. |

## Tests that assumed no resend

On an overloaded machine a server resends after 300 ms, and one message leaves several copies in the log.
`RosterChangeTest` expected one lost range `1..1`, and timed out in 2 of 3 runs: the token named a second stream, or
`1..2`. The servers were right to hold the release. The test now declares each range that the status names, as the
runbook says, and expects exactly those notices before the release.
