# Closed-loop admission

## Problem

Nothing but log space slowed a publisher. The load of `bin/fault-runs overload` on 0.1.0 (4 sites of 4 servers on 6 cores, 800 clients
that fail over, JSON, 40 ms, tmpfs) showed the collapse in all three runs. On a host where 26,244 msg/s had a p99 of 553 ms, 31,756 left
every sampled server in a view of its own. On another, 30,000 for 30 s did the same, with 270,000 messages held two minutes later.

## Design

Excess load must wait where it costs nothing and can still be refused, which is in the client. So the server admits through a fair
queue, tells a waiting client its window, and the client refuses its own backlog. The same frame tells it not to fail over.

| Choice | Reason |
|---|---|
| PI control of the limit's logarithm, not AIMD | Capacities differ a thousandfold, so no additive step fits. A failover's delay spike must leave no lasting cut. AIMD was not built. |
| A limit for each server, not for each producer | A start allowance for each producer has no bound in a crowd. |
| Refuse only an app that keeps publishing | A loop over a large file fills the buffer at once, and 0.1.0 stored all of it. |
| A sequencer's timeout grows with the view's lag | When all are slow, another sequencer is no faster, and resends add load. This replaced the tracking of gaps. |

## Steps

Real runs had 20 s of each overload, once each, on hosts that differed in speed. Rows with several changes were not measured apart.

| Version | Result |
|---|---|
| Median lag and own delay, target 300 ms, no window (simulated) | A start at 13 times the capacity queued 6 s of work before the delay showed. A window, with the view's lag added at the same time, gave 1.9 s. |
| The same on real processes | No collapse. p99 from acceptance up to 1.7 s at 2 times and 2.6 s at 10 times. The median lag read 20 to 300 ms while sequencers queued for 1 s. |
| Target 150 ms, beside that run | At most 0.83 s and 0.91 s in any second, at about the same rates |
| Report the lag that busy CPUs and sequencers explain | A server that sequences for itself had taken 5 times its share, since only its peers saw its queue. |
| Any one site limits excess load; slow start returns gradually (simulated) | The ratio of the fastest to the slowest producer fell from 12 to 3.5. A limit cycle at 550 ms of feedback delay ended. |
| A queue for light producers | Before it, a run beside a bulk publisher refused 1,058 of their messages. None of four runs did afterwards. |

The first guess, that the median lag would do, was wrong. Roles load servers unevenly, so the busiest saturate while the median one is
half idle. A fairness term that used the last second's rate also oscillated: a server that had yielded looked light, and took it all back.

## Result

Four runs, two at a time on a 32-core virtual machine, with 512 MiB logs, no TLS, and 30 s for each case. One run searched for the
sustained rate, and found 26,245 msg/s. The others had `--rate 15000`. Figures are the worst 10 s at the worst server. No check of the history failed.

| Offered msg/s | Delivered | p99 from acceptance | Normal after | View |
|---|---|---|---|---|
| 30,000 | 22,674; 26,226; 25,236 | 598; 516; 840 ms | 1 s | Unchanged |
| 52,489 | 38,613 | 537 ms | 2 s | Unchanged |
| 150,000 | 33,614; 28,252; 35,500 | 709; 614; **1,294** ms | 2 s | **Changed in two runs** |
| 262,445 | 38,014 | 819 ms | 3 s | **Changed** |

Beside a bulk publisher of 10,400 to 23,100 msg/s, 496 or 800 apps of 15 msg/s had no refusal and a p99 of 676 to 930 ms.

## On 88 machines

With 14 sites there was no collapse, but too little was admitted: 110,000 of 150,000 msg/s, with hosts 63% busy, a median lag of 20 to 50 ms
and sequencing delays of 50 to 100 ms. Two causes were inferred, since the status does not show the busy lags. The slowest of 88 servers
set the signal for excess load, and a load that starts with a ramp counts as excess for ever. That signal now needs just under half of the
sites. And a standing delay of half the target all but stops slow start, so the tolerated delay now grows by 30 ms for each doubling above 16 servers.
Neither change affects the runs above.

## Later runs

The same load with `--rate 15000`, the servers on 6 cores and the clients on 6, while the machine's other cores were busy. The rows ran one after
another, so the host's speed and other commits differ too. Figures are for intervals of 10 s in overload, at the worst server. [Slow hosts](slow-hosts.md) has the reasons for the versions.

| Version | Passed | Delivered msg/s | Highest p99 from acceptance | Light apps' p99 |
|---|---|---|---|---|
| Target 150 ms, own queues twice that, a wider window | 3 of 3 | 14,788 to 24,616 | 614 ms | 449 to 627 ms |
| Target 150 ms, and neither allowance at 16 servers | **0 of 3** | 12,090 to 16,866 | 639 ms | 481 to 754 ms |
| Target 200 ms with both, directly afterwards; an hour earlier it had 20,233 to 22,362 | 1 of 1 | 14,881 to 18,944 | 602 ms | 619 ms |

No view changed. In the second row, two runs had intervals under 13,500 msg/s and a p99 over 1 s five seconds after an overload, and the third
lost 406 of the light apps' messages to refusal or lateness. The versions with both allowances split the view of `AdmissionScenarioTest` at the onset.

Longer own queues with the narrow window were tried last and dropped. They split the simulated view in two of four seeds, and a real run delivered 13,611 to
15,296 msg/s and failed too. So the own queues alone do not explain the first row; the window, the host's speed or other commits must.

On 4 slower cores, which sustained 2,700 to 6,400 msg/s, the version with 200 ms passed none of three runs. Each had an interval of 1.0 to 1.15 s, and one changed its view.

## Where accepted messages waited

Each server wrote its signals to a file every 120 ms, beside its collector's log and the scheduler's run and wait times. Servers had 6 cores and the
load 10, on a machine whose other cores were busy. The failures had four causes, and none was the controller's gain.

| Observation | Cause | Change |
|---|---|---|
| p99 from acceptance was 2 to 14 s while no server lagged by 500 ms. | The servers delivered 50,000 msg/s, and the subscribers' process got too little CPU time for that. Nothing closed this loop. | Most subscribers' lag limits excess load. |
| A server left the view three times in 8 s, and its limit fell to a quarter of the others'. | Full collections took 260 to 506 ms on contended cores, as a heap of 48 MiB grew. | A local server starts with a quarter of its heap. The longest pause in an overload was then 116 ms. |
| An overload delivered less than the sustained rate. | The signal for excess load was the highest sequencing delay of all 16 servers, 1.4 times the signal that defines the sustained rate. | It is now delivery lag only. A slow sequencer still limits its own site. |
| A bulk publisher that `publish` had blocked was refused. | It had not blocked in the last 2 s, and its buffer held over 2 s of messages. | A message behind which the app has blocked is not refused early. |

Subscribers limit only excess load, and not below the initial limit. Otherwise a slow database behind the apps would refuse the railway's
normal traffic, which the log exists to absorb. The price is that a load which the servers carry with no wait can still outrun the subscribers.

A rate controller answers a stall late: at twice the target lag it had cut the rate by 30%. `DeliveryWindow` therefore bounds the bytes of the last lag, which are
the undelivered ones. `AdmissionScenarioTest`, with the light apps' p99 at the worst of all servers:

| Version | p99 by seed, ms | Seeds that fail the test of an overload's onset |
|---|---|---|
| No window | 1,026; 999; 1,117; 987 | 2 of 6 |
| A window of 300 ms at the limit | 856; 739; 671; 672; 805; 979 | 1 of 6 |
| Also no sequencing delay in the signal for excess load | 935; 1,162; 1,145; 847; 918; 911 | 4 of 6 |
| The window follows the delivered rate, since at an onset the limit was 2.3 times too high | 997; 1,024; 791; 800; 1,179; 807 | 1 of 6 |
| Also a target of 200 ms for excess load (chosen) | 641; 649; 581; 674; 608; 540 | 0 of 6 |
| The same with 150 ms | 610; 573; 465; 571; 606; 493 | 0 of 6 |

At 300 ms a saturated gateway's mean wait reached the threshold of ejection, so its role moved every few seconds, and each move stalled delivery. We did not take
150 ms because the highest lag among the 16 real servers averaged 155 to 187 ms in five of six overloads. The bulk publisher's throughput fell by 10% in all.

Real runs of the chosen version. The host's speed varied by a factor of about 2 between runs.

| Run | Sustained msg/s | Delivered in overload | Highest p99 from acceptance | Light apps' p99 | Verdict |
|---|---|---|---|---|---|
| Cases of 20 s | 26,240 | 38,242 to 50,042 | 492 ms | 520 ms | Passed |
| Cases of 30 s, with a small young generation | 21,249 | 26,921 to 39,240 | 483 ms | 582 ms | Passed |
| Cases of 30 s | 15,069 | 22,863 to 30,984 | 553 ms | Not reached | Stopped after 300 s, before the verdict |

No real run tests the subscribers' signal: they never lagged in the first, and the others had no trace. The small young generation was dropped. It was to shorten
young collections, which take up to 320 ms in a merge, but it promoted more, and full collections of up to 389 ms returned.

## Thousands of apps on cold servers

`bin/benchmark clients --system native --duration 8s --warm-up 10s --dir /dev/shm --set logBudget=2GiB` had 100,065 messages missing with 5,000 apps
at 60,000 msg/s, where 0.1.0 had none. Its apps ignored outcomes and never called `resumePublishing()`, so one refusal stopped an app for the rest of the run.
With 10,000 apps at 150,000 msg/s, 1,807,489 of 1,950,000 messages were refused and all others arrived. After 4 s no producer waited at the traced server,
which admitted 2 to 5 MB/s. Its low limit was the decay of an unused one. The apps now resume.

The following runs had 12 cores of a shared machine. The versions alternated in the first two rows. No message was lost or misordered.

| Apps, msg/s | Version | Refused | p50, ms | p99, ms | Server CPU, us/msg |
|---|---|---|---|---|---|
| 5,000, 60,000 | 0.1.0 | 0; 0; 0 | 28; 9; 12 | 138; 70; 62 | 95; 90; 92 |
| | With admission | 4,055; 19,508; 0, all in the warm-up | 45; 213; 34 | 332; 570; 108 | 96; 104; 93 |
| 10,000, 80,000 | 0.1.0 | 0 | 541 | 1,237 | 76 |
| | With admission, the second run under a profiler | 401,355; 73,425 | 1,659; 846 | | 128; 85 |
| | No integration while a window is closed | 188,859 | 1,432 | | 101 |
| | The unused limit is removed only at a congestion's start | 197,405; 231,291 | 752; 1,117 | | 94; 101 |
| | Also an integrated error of at least -0.5 | 216,608; 185,936 | 1,067; 1,223 | | 100; 94 |

The first guess, the subscribers' lag, was wrong: under load it was 0 in all but one of the samples read. Sequencing delay and busy lag set the limit. As the load
starts, cold JVMs delay sequencing by 225 to 690 ms. With 10,000 apps both windows closed, and the integrated limit fell from 16 to 19 MB/s to 2 or less.
Messages reached the timeout of 2 s before it recovered. At 80,000 msg/s the cores were then about 95% busy, and each delay spike cut the limit again.
A profile showed no dominant method; ticks took 25 to 30% of the node thread's samples. No variant left the range of the unchanged controller, so none was kept.

## What remains

- Admission refuses part of a load that starts at once on cold servers, or that nearly saturates them, although 0.1.0 delivered all of it.
- Just above the sustained rate, less is delivered than far above it, where more servers sequence for themselves.
- Producers at different servers get shares that differ by a factor of up to 3.
- The refusal of 406 light messages did not recur in five runs on exclusive cores, so its cause is not known.
- The last run's trials at 16,576 and 18,233 msg/s missed over 1% of their messages, although one at 20,056 had a p99 of 1,024 ms. The host's speed may explain
  that, or the window may lower the sustained rate. No alternating comparison was made.
