# A small log exceeds its budget while it takes backlog

**Open.** Three of about 3,800 fresh seeds failed P9, by 7 to 21 KB of 2 MiB. Each log had compacted segments, and its server was catching up. The cause was not traced, and nor was whether the excess grows with the budget.

| Commit | Arguments of `bin/simulate` |
|---|---|
| d8fd6109 | `--wipes --seed 910250` |
| d8fd6109 | `--upgrade --seed 910122` |
| Just before be115bfb, with its change | `--full-logs --seed 920005` |
