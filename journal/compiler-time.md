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
