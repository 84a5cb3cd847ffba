# 322 servers on one machine

## Problem

`dev up --sites 14 --servers-per-site 23` must be ready within 2 minutes on 32 cores, in under 200 MB for each idle
server. All figures are single runs on a 32-core virtual machine that other builds and tests were using (load average
36 to 160 before each run), so they are upper bounds.

## What failed

1. **The disk filled.** With the default 64 GiB budget each server preallocates two 256 MiB segments: 161 GiB in all,
   on a disk with 76 GB free. The default budget of a local cluster is now a share of the free space, and the same
   cluster takes 1.8 GB.
2. **No view of all servers formed.** All 322 listened after 55 s. After 110 s none was ready, the first server's view
   wandered between 154 and 167 members, and the servers used 26 cores. The proxies had about 3,600 sockets open in
   place of 47,000, so most links were down or reconnecting. The simulator counts about 500 heartbeats a second for
   each server at this size.

## Options

| Option | Result |
|---|---|
| Slow the node's monotonic clock (`timeScale`) | At 6: all ready in one view after 93 s, 100 to 107 MB for each server, 17 cores for the servers and 2.5 for the proxies just after the start. Chosen: it scales every timer together, so their ratios hold, and the core does not change. |
| Fewer heartbeats in the protocol | The root fix, which would also help real clusters. Not tried here. |
| A class archive trained on a running server | CPU time of one server's first 3.5 s: 2.09 s with the launcher's archive of `--help`, 1.68 s with a trained dynamic archive, 1.74 s with an AOT cache. Training adds 6 to 11 s to every build. Not adopted. |

`dev up` sets `timeScale` to servers x servers per site / cores / 38. The constant comes from the one working point
above, not from a search. Failure detection is slower by the same factor, so latency under faults must be measured on
clusters that need no scaling.

## Start time of the command

The same archives did not speed up a short command (1.1 to 1.3 s with each). The guess that class loading was the cost
was wrong: the class-load log showed about 0.7 s in picocli, which built the parsers of all subcommands by reflection
and whose classes the JVM does not archive. The root command now builds only the invoked subcommand's parser.

## Polling

`dev up` first fetched the status of one server after another, and had not returned 12 s after the last was ready. It
now polls one server until that is ready, and then the rest concurrently. The next run returned after 63 s with one view
of 322, and idled at 6 cores; other load differed too, so the gain is not this change's alone. An even split gave two
views of 161 that both stored a message, and after the heal the view had 322 members again.

## Nine servers on two cores

Pinned to 2 cores, the demo at 300 messages a second used both of them, and its views did not settle in 90 s. Idle,
the same 9 servers use 0.45 cores, so the cost is that of batches with one message each. At 30 a second the demo passes
in 36 s. The demo and the untimed tests now publish at most 15 messages a second for each core.

On an idle machine, a later version was ready after 71 s, in 108 to 111 MB for each server, still with `timeScale=6`. An even
split gave two views after 4.6 s, and 10 s after the heal all 322 were in one view with both sides' messages.
