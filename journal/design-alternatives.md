# Alternatives that are built both ways

Each choice is a setting. Paced against unpaced merges is in [paced-merges.md](paced-merges.md).

Traffic was dispatch JSON with Pareto sizes, Zipf keys, bursts and a hot site. Each variant ran twice, alternately, on 14
to 16 cores of a virtual machine whose other cores were overloaded. That inflates all CPU times and makes p99 erratic, so
the decisions rest on p50, CPU time and bytes. All checks passed.

## Stream writers

3 sites of 3 servers with `cores=2` on tmpfs, `meridel bench --rate 6000 --warmup 30s --duration 10s`:

| | p50 ms | p99 ms | CPU µs/msg, all servers | MB sent, all servers | MB, the busiest |
|---|---|---|---|---|---|
| One for each site | 11.9; 13.4 | 57; 66 | 1,043; 1,044 | 394; 393 | 76; 76 |
| `streamPerServer=true` | 20.5; 20.6 | 66; 145 | 1,161; 1,083 | 306; 310 | 50; 52 |

We expected a stream for each server to be quicker, since it saves a hop. It is slower, most likely because the seal
interval grows with the number of remote streams. It sends 22% fewer bytes, since forwarded runs are not compressed.
One for each site stays the default: at 320 servers the alternative also makes every token 23 times as long.

## Spread inside a site

One site of 9 servers, otherwise the same, at 12,000 msg/s:

| | p50 ms | p99 ms | CPU µs/msg, all servers | MB sent by the busiest |
|---|---|---|---|---|
| Trees | 14.3; 10.4 | 135; 73 | 586; 580 | 148; 154 |
| Chain, `relayFanout=1` | 21.2; 12.0 | 93; 50 | 564; 583 | 105; 103 |

The chain had the higher p50, the lower p99 and the more even load. At this size it is as good. Trees stay the default for
the railway's sites of 23 servers, which were not measured: there a chain has 22 hops against 4, and one paused server
delays all behind it.

## Compression and log writes

3 servers on ext4, `bin/benchmark --payload json --log-budget 2GiB --initial-warmup 14s --warmup 1s --trials 0 --latency-rate 100000`:

| | p50 ms | p99 ms | Server CPU µs/msg |
|---|---|---|---|
| zstd at the sequencer | 16.5; 13.8 | 105; 76 | 50.2; 54.4 |
| zstd in the client, `--system meridel-client-zstd` | 11.8; 17.2 | 61; 208 | 46.1; 43.7 |
| `compression=lz4` | 10.9; 10.9 | 45; 58 | 57.3; 56.4 |
| `compression=none` | 11.6; 21.3 | 56; 111 | 54.2; 53.7 |
| zstd with `directIo=true` | 10.8; 10.9 | 54; 53 | 53.1; 53.5 |

A build shared the cores with the client variant's second run.

- **zstd costs no CPU time overall**, since it saves as much in copies. LZ4 is quicker in bursts. zstd stays the default
  because wide-area bytes and the log budget are what the railway is short of.
- **At the accepting server** is what `streamPerServer` does, and what any server above 8 MiB/s does by itself. Compressing
  forwarded runs as a third variant was not built: below that rate they hold a few messages each.
- **In the client**, each run is one zstd frame. The server decompresses it once to validate it, and concatenates the
  frames, so the batch format did not change. Offered 800,000 msg/s on 32 idle cores, it passed 677,000 at 8.7 µs of server
  CPU, against 526,000 at 13.1 µs. It is not the default because the railway's apps send 15 msg/s each: a run is then one
  message, and the sequencer could no longer compress across apps. One thread also compresses all that a client sends.
- **Direct I/O** had the lower latency here. With uncompressed JSON at 150,000 msg/s on a slower disk it had a p50 of
  4.3 s against 0.8 s. Three plain writers reach 3.3 to 4.6 GB/s direct and 4.8 to 5.1 GB/s buffered. Buffered stays the
  default; see also [log-writes.md](log-writes.md).

An earlier attempt at the first two comparisons ran at a load average of 127 to 164, and gave the chain a p50 of 2.5 s.
That did not repeat.
