# Buffers under a memory limit

## Problem

The buffers outside the heap followed only the cores. A container of 512 MiB on a host with 8 cores got the buffers of a large host, and the kernel would have killed it.

## Method

Two servers and `meridel bench --size 512KiB --publishers 8 --duration 20s` share 2 cores. One server has `-XX:MaxRAM=LIMIT -XX:ActiveProcessorCount=8 -XX:+UseSerialGC`, so it sees a limit that nothing enforces.
The figure is its peak resident size. 600 msg/s is about twice what those cores carry. Each cell is one run.

| Limit, offered rate | Before | `MemoryLimits`, without the bound on the cache | Also `MALLOC_ARENA_MAX=2` |
|---|---|---|---|
| 512 MiB, 150 msg/s | 429 MiB | | |
| 512 MiB, 600 msg/s | **767 MiB** | 316 MiB | 249 MiB |
| 1,024 MiB, 600 msg/s | | 708 MiB | 472 MiB |
| 1,536 MiB, 600 msg/s | | 615 MiB | 577 MiB |

With the bound on the cache too, the first row had 242 MiB.

## Causes

The wrong guess was that the limits on buffers explain the excess. Of the 767 MiB, native memory tracking found only 339 MiB at the end. The rest is most likely glibc's: after the first freed chunk of the buffer pool, `malloc` serves
that size from the arena of the calling thread and keeps it there. Two arenas let any thread reuse it.

| Option | Verdict |
|---|---|
| Lower `cores` by the memory | Not built. It would also remove threads, and a small container can have many cores. |
| `-XX:MaxDirectMemorySize` | Not built. An allocation above it fails, and the server would exit instead of being killed. |
| A fixed `MALLOC_MMAP_THRESHOLD_` | Not tried. Each chunk would be faulted in again, which [costs more than receiving into it](bulk-path.md). |
| **A share of the memory for each limit, fewer and smaller chunks, and two arenas** | Chosen. With 4 GiB for each core and the default heap, the shares bind only the cache's growth. |

Two arenas cost no measurable time on 32 cores: at 750,000 msg/s a message took 32.0 µs with them, as in [two other variants](zero-copy-sends.md#each-option) without a gain. That is one run each, and the load had the setting too.

## Open

- The queue to a peer is bounded by credit and by 256 MiB, and not by the memory.
- No run had a real cgroup, whose limit also counts socket buffers, and none had a merge or thousands of clients under a small limit.
