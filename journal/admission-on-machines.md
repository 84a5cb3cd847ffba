# Overload and merges on 88 machines

## Why one scheduled run

A large cluster costs its cores for every minute that it waits, and each new recorder needs about 40 s to compile its code.
So `bin/railway-run` makes one recording of all trials, with rate steps and cuts that each host applies by its own clock. The
price is that a phase inherits the backlog of the one before it, as the flapping below did.

## A first rehearsal, before admission control (012af85)

8 hosts of 6 cores in 4 sites, TLS on, 800 apps, 60,000 msg/s. The two hosts of the hot site had 100 apps and 15,000 msg/s each.
They saturated at second 33, with 41% of their time stolen, and delivered under 15,000 msg/s in most seconds until the run was
stopped 140 s later. The guess that a small copy of the railway could keep its total rate was wrong: the hot site needs its full 23
servers, or its clients take the cores.

## Set-up

88 virtual machines of 6 cores: a hot site of 23 and 13 sites of 5, in five groups that are 20 to 80 ms apart, with no delay
inside a group. TLS on, `logBudget=6GiB`, otherwise default settings. 2,816 apps, JSON that compresses 3.7 times. Recorders had
`-Xms1g -Xmx4g -XX:+UseParallelGC`. The median server's figures come from its status, read every 3 s. Each row is one run.

```
bin/railway-run --apps 2800 --rate 150000 --warmup 40 steady:40 split:30 steady:70 flap:20 steady:20
bin/railway-run --apps 2800 --rate 100000 --warmup 0 rate:30:300000 steady:30
```

## c3e79c6

The hosts' limits had a tenth percentile of 179,000 and 213,000 msg/s in the two runs. Four or five hosts were below 150,000.
One recorder had not finished when the first run was stopped, and is left out of it. No checked delivery was lost, repeated or misordered.

| Phase | Median server | Worst server |
|---|---|---|
| 150,000 offered | 106,000 to 119,000 msg/s; hosts 55 to 66% busy; lag 20 to 90 ms | p99 from acceptance 1.3 to 11.8 s |
| Even split of 30 s, backlog 2.8 million | 120,000 to 161,000 msg/s afterwards; the views had not merged after 70 s | up to 32 s |
| Flapping, on top of that backlog | One view 20 s after the load ended | up to 39 s |
| 300,000 offered to cold JVMs | 40,000 msg/s at second 6, 62,000 at 18, 98,000 at 30; views of 82 to 86 | 763, 12,643 and 17,028 msg/s in the three intervals; up to 21 s |
| 100,000 after that | All admitted after about 18 s | still 8 s behind after 30 s |

The busiest relay sent 1.54 times what it received, where 0.1.0 had 4 with unequal sites.

- The cluster as a whole did not collapse: slow servers left the view, and the others kept delivering.
- **Admission was too strict.** It refused 4.5 million of 30.5 million messages with a third of the processor time idle. A hot
  server's sequencing delay varied from 17 to 203 ms between samples, and each excursion above the target cut its limit and restarted
  slow start. The controller had been tuned on 16 servers of one machine, whose delays vary far less.
- The merge ran at about the difference between 145,000 and the live rate, although the hosts had room for more.

## 6c25189

The first command, without flapping, after changes to admission and to the pacing of merges. The median server now carried
143,000 to 150,000 msg/s, at a p99 of 1.3 to 1.5 s. The merge had not ended 70 s after the heal, and 34 recorders had not finished
when the run was stopped. The other 54 gave 3,458 violations. Only two were read: acknowledged messages that never reached the
subscriber of a server that was up to 87 s behind. Each recorder checks order, repeats and checksums as messages arrive, and all 88
records, the unfinished ones too, have a count of 0 for those. So all 3,458 come from the final comparison of the delivered sets, in a run
that was stopped before it converged. That shows no loss, and does not exclude one.

## 9973cac

Four groups of hosts, 20 to 80 ms apart, with cycles 2 ms apart. A last phase at a low rate was to let the run converge. One run:

```
bin/railway-run --apps 2800 --rate 150000 --warmup 40 steady:30 split:20 steady:50 rate:50:5000
```

| Phase | Median server's p99, by interval | Servers over 1 s |
|---|---|---|
| 150,000 msg/s | 2,146; 1,950; 455 ms | 88; 88; 4 |
| Even split of 20 s | 249; 328 ms | 4; 4 |
| Merge of 2.2 million under that load | 676; 582; 1,688; 545; 872 ms | 38; 37; 88; 8; 8 |

- 87 subscribers ended with the same 18,938,855 messages, which is all that were not refused (61,212 were). The hypervisor took about 3.5 of
  the last host's 6 cores from second 55 to 190. Its server rejoined the view at second 224, as the run was stopped, and its recorder's last checkpoint
  lacked 359,102 messages. So the verdict failed, with 2,817 violations. All 88 servers' own counters ended at 18,938,855.
- **The merge took 71 s**, and ended only after the load fell. It is not limited by the median host: that was about 70% busy under load, and for
  6 s afterwards it delivered 9,000 msg/s while 25% busy. On the larger side it had received
  about 570,000 messages that it could not yet deliver, throughout. The guess is that starved hosts set the pace, as members of the view or as
  the only source of a stream. The simulator shows the first kind ([merge speed](merge-speed.md)); this run does not tell them apart.
- The first two intervals were late at every server. The likely cause is the publishers on starved hosts, since one host sends 0.8 to 2.2% of all
  messages. The records have no latency by publisher, which a verdict that sets such hosts apart will need.
- A server used 1.5 to 1.7 cores, more than the 1.3 to 1.5 of the previous run, although it ran 400 to 470 cycles a second. Some hosts had older
  processors, and sequencers now compress more thoroughly, so the run neither confirms nor refutes the gain of [longer cycles](cpu-on-machines.md).
- The busiest relay sent 1.64 times what it received.

## adb7475

Slow hosts now lose their roles and do not pace merges. The verdict separates publishers, and the status was sampled every 2 s. One run:

```
bin/railway-run --apps 2800 --warmup 40 steady:30 split:20 steady:50 rate:20:300000 steady:20 rate:15:5000
```

The merge of 2.2 million took 104 s, and again ended only after the load fell. This time the samples showed why, and the guess about
starved hosts was only a third of it:

| Seconds | Observation in `held` | Cause |
|---|---|---|
| 126 to 140 | The hot site got one stream at 25 msg/s while it held 400,000 messages of nine others. The whole view of 52 waited. | Its servers kept a starved, ejected parent, because that was ahead of them. |
| 114 to 160 | The small side got one stream at 11,000 msg/s while it held 1.4 million of the others. | Credit was shared equally among 35 streams, whatever their use. |
| 182 to 186 | Hosts were 40% busy and had all data, yet `pacing` granted 1,000 msg/s of each stream. | One subscriber that was 2 s behind still paced. |

Two subscribers fell out of the cache, then got only 100,000 msg/s with no thread busy, and one ended with `cursor_trimmed` after two
minutes. A reader took 16 batches in each cycle. Here a batch has about 60 messages and a cycle takes about 10 ms; the merge benchmark, with
large batches and short cycles, could not show that. One more host lost half of its CPU time to the hypervisor and was still
catching up when the run was stopped.

## The same with those four changes

The run added a power loss of 7 hosts, a whole site among them, at second 143. One run, with **no violation and no ended subscription**. All 88 recorders finished.

| Phase | Median server |
|---|---|
| 150,000 msg/s, seconds 40 to 70 | 126,000 to 157,000 msg/s. Over 1% was refused in each interval, and slow hosts left the view and returned. |
| Split of 20 s | p99 659 and 363 ms |
| Merge | 152,000 to 179,000 msg/s in all, at a live p99 of 510 to 942 ms. One view after 82 s. |
| 300,000 offered | 208,000 to 239,000 msg/s, and normal 8 s after its end |

- 21 hosts measured below 150,000 msg/s before the run, and the tenth percentile was 108,000. A host is saturated at about 80% busy.
- The steady phase was the worst. The logs had not yet turned over, so each buffered write touched new memory: the log writer took 0.34
  cores, against 0.07 later.
- The merge no longer stalls, but it leaves capacity unused: the same hosts carried 230,000 msg/s in the overload.

## Direct writes

One run on 6b1ff26 with a later admission change, `directIo=true`, and the phases `steady:40 split:20 steady:60 flap:10 steady:20 rate:20:300000 steady:10 rate:10:5000`.
It had no violation and no ended subscription, and failed on latency.

| Phase | Median server |
|---|---|
| 150,000 msg/s | One view, no refusal, p99 450 to 475 ms (4 s at the worst server). 1.35 to 1.4 cores, against 1.6 to 1.65 with buffered writes. |
| Merge | 126,000 to 130,000 msg/s for 16 s, then 168,000 to 177,000, at a live p99 of 0.8 to 1.15 s. Unfinished after 60 s. Disk readers took 0.31 cores. |
| 300,000 offered | 207,000 to 232,000 msg/s |

The tenth percentile of the hosts' limits was 112,000 msg/s.

## 550dcb8

docs/multi-host.md has this run, the first with the delivery window. It cannot show the window's effect, since the hypervisor starved 70 hosts and there was no warm-up.
Alternate hosts had direct writes: 1.27 cores against 1.28, so the earlier gain may have been a difference between hosts.

The subscriber that was trimmed had recorded 15.5 million messages when its server had delivered about 20 million. Yet each sample that we read of `slowestSubscriptions` showed a lag under 0.6 s.
`SubscriptionLag` gives a message from another view no age, and that server was mostly outside the view. It needs the time of the local delivery.
