# The test suite on 2 cores

## Problem

`bin/test` must pass in under 15 minutes on 2 cores. The process tests start about 200 JVMs, and the simulations take
several minutes of CPU time. All figures are single runs pinned to 2 cores of a 32-core virtual machine, whose load
average was 24 to 230, so they are noisy and probably too high.

## Changes

| Change | Effect |
|---|---|
| Maven with C1 only and 2 threads; unit tests with C1 only | From the start to the last test module: 4 min 53 s before, 2 min 45 s to 3 min 11 s after. Not measured apart. |
| A class-data archive for the test servers | CPU time of one server until it is ready: 2.1 to 2.3 s without, 1.4 s with. An AOT cache gave 1.2 s, but took 5 s to write in place of 2 s. |
| Two test JVMs, so that one computes while the other waits | Both cores are busy: 1.9 in one sample. |
| Polls back off to 250 ms; the proxy uses C1 on small machines | Not measured apart. |
| Without the release archive's test | It needs two builds and a demo. |

With all of these, the suite took 17 min 36 s and 29.5 minutes of CPU time. In a sample of 25 s, the servers' main and
compiler threads used over half of the CPU time, so starting servers is still the largest cost.

## Compiler options

A profile of the simulations showed half of their CPU time in C2. CPU time of all simulation tests in two JVMs:

| Options | CPU time |
|---|---|
| G1, default compilers | 587 s |
| Serial collector, C1 only | 725 s |
| Serial collector, C2 with less inlining | 398 s |

That was on 2 cores. On 32, with a simulation on each, the serial collector stopped all of them for 638 of 1,029 s, so the module now uses the parallel one.
A parallel search for the seed of each disabled rule first ran one seed for each core, also for rules that the first seed shows. It now starts with 20 in sequence.

The servers' profile is flat. A short-lived server uses 3.7 to 4.5 s with the class-data archive, and an idle one about 7%
of a core. Less C1 inlining, other compile thresholds, native reflection and huge pages gave 3.7 to 4.9 s, which is
within the noise. An apparent gain of 15% from native reflection did not repeat. Untimed test servers now use only C1.

## Decision

On fewer than 4 cores, `bin/test` leaves out `RetentionTest` (180 s), `NetworkFaultTest` (161 s), `SlowServerTest`
(145 s) and the release archive's test, and says so. Larger machines run them, and so does `bin/test -Dgroups=long`.

On 2 cores of its own on a busy machine, that selection took 16 min 11 s before the compiler options, and 14 min 38 s after them,
with more tests. Clusters that several tests share would cut more, and were not tried.

## Scheduling

With more tests, the same selection took 16 min 37 s. Both test JVMs ran process tests at the same time, and then both
compiled the protocol for the simulations. A server's timers cost CPU time in proportion to wall time (a third of its
protocol thread), so two clusters on 2 cores cost more than their sum: the process tests took 446 s alone, and 971 s in
all when paired. A profile of the servers was flat again.

| Change, cumulative | `bin/test` |
|---|---|
| All simulations in one JVM, on one thread, beside the process tests. The fixture's 3,000 fillers are sent in groups of 10 (73 s to 12 s). | 13 min 37 s |
| One simulation thread for each core, since the last 80 s had used one core. Two JVMs for unit tests (176 s to 147 s until the last module). | 11 min 9 s |

These are single runs, and the last two had more tests than the first. No assertion or seed was removed.

With further tests, and the machine's other cores busy, the run took 15 min 1 s, of which the simulations took 703 s. The three longest
simulations of latency, 367 s together, now run only on 4 or more cores.

The next run passed in 18 min 8 s. Two full runs and a simulation used the other cores, and the host took up to 6, so it does not show what
leaving them out gains. A third run of the same code took 10 min 28 s, with process tests on the other cores and the same disk.
With the tests of reclaiming and repair, it took 13 min 55 s, beside a full run and clusters of 48 servers.

On 2 cores of a busy machine, the suite took 20.8 minutes, and 17.0 after more tests joined the `long` group. A second such move has not been timed.
Two cases of `MergeScenarioTest` carry the tag twice and still ran; that is unexplained.

## No test is left out

The `long` group had come to include safety tests, so a small machine could pass without them (K42). The limit is now 90 minutes, and `bin/test` runs
every test on any machine.
