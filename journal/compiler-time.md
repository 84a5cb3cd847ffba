# The compiler's CPU time after a start

## Problem

At 70% of the highest rate, a restarted server used about 0.9 cores more than its peers for 45 s. Two minutes after a start, C2 was
still 22% of a server's profile. That is when the server must catch up, and it also distorts every short benchmark. The protocol has
many warm paths and no hot loop in Java: copies, checksums and compression are native. So deep inlining compiles the same callees
again for each caller, and gains little.

## Options

Three servers on tmpfs and 19 cores: 12 s at 200,000 msg/s, then 18 s at 300,000, of which the last 8 s are measured. One run each.

| Server options | Compiler CPU s of one server | CPU µs/msg, first 12 s | CPU µs/msg, last 8 s |
|---|---|---|---|
| The JVM's defaults | 23.7 | 51.2 | 20.9 |
| `MaxInlineLevel=4`, `FreqInlineSize=50`, `InlineSmallCode=500` | 10.3 | 41.4 | 20.9 |
| Also no uncommon traps, so that a first fault deoptimizes nothing | 10.6 | 42.3 | 22.4 |
| C1 only | 3.2 | 37.7 | 24.6 |

The second row is the default. After two minutes C2 is then 4% of the profile. A server that has run for hours might be a few percent
faster with the JVM's defaults; that was not measured.

## Earlier C2, for the fixed cost

Code that runs once in a tick or a cycle needs up to 100 s for C2's 5,000 calls, and until then updates profiling counters that are cold after each sleep. Five sites of one server on 4 cores
carried 8,000 msg/s of 100 B, and each server had other options. Cells are a server's cores, and those of its protocol thread. It is one run, and the servers' roles were not swapped.

| Options | 15 to 47 s of load | To 79 s | To 111 s |
|---|---|---|---|
| The defaults above | 0.52; 0.23 | 0.39; 0.19 | 0.31; 0.15 |
| **C2 after 1,000 calls** | 0.41; 0.20 | 0.32; 0.16 | 0.28; 0.14 |
| The ahead-of-time cache | 0.43; 0.21 | 0.37; 0.19 | 0.31; 0.16 |
| The serial collector and compact headers | 0.54; 0.25 | 0.37; 0.18 | 0.30; 0.15 |
| The JVM's own inlining | 0.69; 0.24 | 0.39; 0.17 | 0.29; 0.14 |

The second row is now the default. With 10,000 apps on 32 cores, p99 fell from 209, 157 and 104 ms to 124, 74 and 75 ms, in one run each. The bulk rate did not measurably change, although the compilers
took 0.8 to 1.0 cores there in place of 0.5, about 25 s after the start. We had rejected this option for that cost.

## The ahead-of-time cache

One of three servers on 4 cores was killed for 4 s under 10,000 msg/s of JSON, and restarted alternately without and with a cache from a training run of 20 s.

| | Seconds until ready | CPU seconds until then |
|---|---|---|
| Without | 12.5, 4.6, 5.5 | 9.9, 6.2, 7.4 |
| With | 9.5, 2.6, 4.0 | 8.4, 4.3, 5.9 |

It saves about 2 s, so it explains little of the 28 s that a restart took at full size, which was not measured again. A cache fits one Java build and one set of paths, so no archive can contain it.
A server could record its own first run, but it would write the cache only at a clean exit, and a service may not write to its installation. So `meridel aot-cache` is a step of the installation.

The servers of the tests use such a cache too. Their dynamic class-data archive had rested on the JDK's own, which was dumped without `--enable-native-access`, and each start printed three errors for that.
