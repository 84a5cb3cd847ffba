# CPU time in the simulator

## Problem

Clusters of 320 machines collapsed under overload, and no simulation showed it: work took no simulated time, so nothing could
create more work than it removed.

## Model

A cycle is charged for itself, its tasks, the frames that it sends and receives, their bytes, the frontier entries and streams that it
visits, and its synchronous reads. Its frames leave when it ends. Only the protocol thread is modelled.

| Option for counting visits | Verdict |
|---|---|
| Measure the simulator's own CPU time | Not built: a seed would no longer determine its run. |
| Instrument bytecode | Not built: it needs an agent in every test JVM. |
| A counter that `Frontier` and the tables call | Chosen. It is one branch in a server. A loop that uses neither is free, unless it calls the counter too. |

## Calibration

Six real servers of release 0.1.0 (2 sites, `cores=2`, tmpfs, no TLS) on the shared cores of a busy virtual machine. Each row is the mean over the servers for
8 s, after a first warm-up of 45 s. CPU time is the protocol thread's, from `schedstat`.

| Load | CPU µs/s | Cycles/s | Frames/s, both ways | KiB/s |
|---|---|---|---|---|
| 50 msg/s of 100 B | 70,730 | 338 | 435 | 40 |
| 300 of 100 B | 131,484 | 934 | 1,531 | 176 |
| 3,000 of 100 B | 288,702 | 1,818 | 4,124 | 1,032 |
| 4,000 of 2 KiB | 226,176 | 1,488 | 3,862 | 15,722 |
| 300 of 64 KiB | 176,736 | 1,168 | 1,555 | 36,336 |
| 1,000 of 32 KiB | 305,808 | 1,970 | 3,299 | 55,697 |

Least squares over the 36 samples gives 127 µs a cycle, 14 µs a frame and 0.1 µs a KiB. The median error is 7% and the worst 32%. Servers do not count tasks, so the 8 µs
of a task is an assumption that is taken out of the other two: 110 µs a cycle and 10 µs a frame. A loop over frontier operations
took 4 to 5 ns a visit in its quiet repeats, and an uncached read of 4 KiB 73 µs.

The first guess was 50 µs a cycle and 0.5 µs a KiB. Waking up costs more than we thought, and bytes cost less.

## Errors of the model

- **A cycle kept its length after a slowdown had ended.** Some servers were then silent for seconds while the others ran at full speed, which is a different fault.
  It made one recovery take 9 s in place of 5. The rest of a cycle is now scaled. The old protocol fails under both versions.
- **A connection sent one frame in each turn on a full link.** A control connection then carried a few pings a second, links between leaders failed, and followers became bridges.
  TCP shares by bytes, and so does the simulator now.
- **The first recovery limit was 10 s for every seed.** A flood of 4 MB needs 8 s on a link of 500 KB/s. The limit now adds the time in which the link carries, and the disk reads, what was sent.

With overload in the default faults, 3 of 2,000 seeds still recovered too late, all on links of 500 KB/s.
