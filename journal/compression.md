# Fewer bytes: level, dictionary or window

## Problem

Every server receives, logs and relays every batch, so bytes set the hardware that a merge needs. Each batch is compressed alone with zstd
level 1. Public rail feeds shrank 8.9 times that way with messages of 879 B, but those of 97 B at 1,000 msg/s only 1.1 times.

## Options

`bin/benchmark compression` compresses 16 MiB in batches of each size, and checks the round trip. Cells are medians of three seeds.
Speeds are for 64 KiB, in the CPU time of one thread on a busy Intel Xeon, and vary by up to 2 times between runs. The small sizes are slices of
the same text: they stand for the one or two messages that a batch has at a low rate. Headers and subjects are not included.

- **Fast** is level 1 with matches of at least 7 bytes, and **thorough** a lazy search with the same minimum.
- The **dictionary** has 64 KiB, and was trained on 4 MiB of earlier messages of the same workload.
- The **window** is one zstd frame for the whole stream with 8 MiB of history, flushed after each batch.

Ratios of dispatch JSON, which is full of UUIDs (`--payload json`):

| Variant | 512 KiB | 64 KiB | 2 KiB | 512 B | 128 B | Compression, MB/s | Decompression, MB/s |
|---|---|---|---|---|---|---|---|
| Level 1 | 3.81 | 3.71 | 2.34 | 1.45 | 1.08 | 461 | 1,005 |
| Level 3 | 3.45 | 3.53 | 2.30 | 1.46 | 1.08 | 327 | 961 |
| Level 12 | 3.73 | 3.52 | 2.36 | 1.45 | 1.08 | 30 | 908 |
| Fast | 3.81 | 3.74 | 2.32 | 1.43 | 1.08 | 503 | 1,166 |
| Fast, dictionary | 3.83 | 3.82 | 3.45 | 3.06 | 2.17 | 363 | 868 |
| Fast, window | 3.82 | 3.80 | 3.26 | 3.01 | 2.09 | 288 | 790 |
| Thorough | 3.88 | 3.86 | 2.34 | 1.45 | 1.08 | 64 | 1,226 |
| Thorough, dictionary | 3.90 | 3.94 | 3.61 | 3.15 | 2.12 | 53 | 659 |
| Thorough, window | 3.77 | 3.76 | 3.47 | 3.05 | 2.11 | 45 | 678 |

Ratios of synthetic train movements in the shape of a public feed (`--payload feed`):

| Variant | 512 KiB | 64 KiB | 2 KiB | 512 B | 128 B | Compression, MB/s | Decompression, MB/s |
|---|---|---|---|---|---|---|---|
| Level 1 | 7.08 | 6.50 | 2.72 | 1.53 | 1.12 | 581 | 1,110 |
| Level 3 | 6.81 | 6.40 | 2.77 | 1.51 | 1.11 | 388 | 972 |
| Level 12 | 8.73 | 7.68 | 2.86 | 1.53 | 1.11 | 32 | 1,421 |
| Fast | 7.08 | 6.68 | 2.69 | 1.51 | 1.12 | 648 | 1,232 |
| Fast, dictionary | 7.16 | 7.06 | 5.92 | 4.79 | 2.87 | 448 | 1,047 |
| Fast, window | 7.15 | 7.11 | 5.73 | 4.40 | 3.49 | 418 | 743 |
| Thorough | 8.77 | 7.83 | 2.82 | 1.53 | 1.12 | 88 | 1,522 |
| Thorough, dictionary | 8.88 | 8.58 | 7.05 | 5.57 | 2.86 | 62 | 1,089 |
| Thorough, window | 9.92 | 9.87 | 8.15 | 6.24 | 4.52 | 60 | 604 |

## Decision

Batches stay self-contained. A sequencer with at least 4 cores, in a cluster of at least 32 servers, compresses thoroughly on one thread,
and fast on the others while that one is busy.

- **A higher level** was our first guess, and is wrong for UUIDs: levels 3 and 12 produce more bytes than level 1 in large batches. Short matches in random
  identifiers cost more than their literals. With the minimum of 7 bytes the slow search loses nothing there, and saves 15 to 19% on the feed.
- **A dictionary** saves 1 to 9% in batches of 64 KiB and more, which are those of a stream above about 800 msg/s of 2 KB at a seal interval of 40 ms. It saves a third to
  three quarters in batches of 2 KiB and less, but such a stream carries at most 50 KB/s, which limits no merge. Each dictionary would have to
  be trained, replicated, kept as long as its batches, and sent to every client. It was built only in the benchmark.
- **A window** gains 2% on UUIDs at best, and with the thorough search 12 to 21% on the feed's large batches. A reader could then start only at a frame's beginning. That
  breaks cursors, the repair of one batch and the freeing of a prefix, and a subscriber could not decompress a stream's batches in parallel. It too was built only in the benchmark.

Small messages at low rates therefore stay almost uncompressed: a payload section below 512 B is stored as it is.
