# The status of a server without links

## Problem

`SlowServerTest` failed once in CI, after the end of a fault. Every server's status had `acceptingSends: true`, and the next message
was refused with `no_second_server`.

A server that loses all links delays sends for 1.5 s before it refuses them, and its status counted that time as accepting. The test's
jitter fails the links after about 0.4 s and ends after 2 s, so the timeout expired just as the test read the status. A loop with jitter
of 1.6 to 2 s reproduced the refusal in 4 of 149 faults. Each time the server with the jitter was alone in its view, and the other five accepted sends.

## Options

| Option | Verdict |
|---|---|
| The test waits for one view before it sends | Rejected. It would no longer check sends before the view, and any program that polls the status has the same race. |
| Refuse at once | Rejected. Every short loss of links would end the producers' pipelines. |
| A longer timeout | Rejected. It moves the race. |
| The status reports `no_second_server` as soon as no link is live | Chosen. No send can be acknowledged then. After `acceptingSends: true`, isolation causes no refusal for at least 1.5 s. |

The same loop then had no refusal in 365 faults. The test is unchanged.
