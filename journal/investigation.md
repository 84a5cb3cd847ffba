# Time, user and trace

**Problem.** After an incident nobody could ask who sent a message, what happened since 08:00, or where a message is. `BatchHeader` [keeps its bytes](batch-header-stays.md), and clients of 0.3.0 must keep working.

## The user

| Option | Result |
|---|---|
| A reserved header that the server adds | It copies every block, and decompresses those that a client has compressed. Old data could hold forged ones. |
| The producer id | Clients of 0.3.0 compute the id themselves, so it cannot change, and its hash cannot be inverted. |
| The skippable zstd frame, as first planned | It forces zstd on every batch of a secured cluster: on small and incompressible ones, and in spite of `compression=lz4`. |
| Bytes after the last payload of the uncompressed payload section, and a header flag | **Chosen.** Readers of 0.3.0 never look there, with any compression, and validation already refuses such bytes from a client. |

Only the last was built. The user travels beside the block to the sequencer, so no payload is copied. A filtered delivery ends with its timestamp and users in the same way, and needs no new frame.
A retained page has no such space, so a client asks for its users. The command of 0.3.0 read whole batches, filtered deliveries and the state from a secured cluster of this version.

Thread CPU time for a batch of 60 JSON messages of 2 KB, with zstd. The three cases alternated 3,000 times in each of three rounds, on a busy machine.

| Users in the batch | Bytes | Assembly, µs | Decompression and reading, µs |
|---|---|---|---|
| None, as without security | 15,427 | 302, 311, 285 | 120, 123, 111 |
| 1 | 15,453 | 308, 318, 287 | 122, 124, 113 |
| 60 | 15,774 | 326, 332, 301 | 124, 130, 114 |

So these two steps cost 1 to 2% more with one user, and 3 to 8% with another user for each message. Relaying and delivering a batch do not read the users.
A comparison of whole clusters (`bin/benchmark --system meridel-tls` at 10,000 msg/s, c2c74937 and 98a5f934) failed on a machine with a load of 60. CPU time was 191, 215 and 87 µs a message before and 169, 136 and 72 after, and the median latency 84, 43 and 426 ms before and 143, 245 and 1,040 after.

## A start at a time

The first guess was that timestamps are hybrid, as the header's comment said, so that the messages before a time are causally closed. They ascend only within a stream.

| Option | Result |
|---|---|
| The last journal position with only earlier messages | After a split, the other side's hours of earlier backlog follow that position. |
| Each stream's last earlier message | Not causally closed when clocks differ |
| The join of those messages' tokens | Closed, but a sequencer whose clock is an hour slow hides an hour of the other sites' messages. |
| The join of the tokens that stay within all streams' bounds | **Chosen.** It takes a second binary search, which ends at its first read when the clocks agree. |

The simulator checks it against all sealed headers, with clock errors of 0, 0.7 s and an hour. A token proves that the trimmed history is older, so no further rule decides `cursor_trimmed`.

## Trace

An index from ids to positions would cost every delivery a write. The search uses the journal instead, in which a producer's numbers ascend. The command asks each server at its client address, as `status --cluster` does, so the peer protocol has no new frame.

## Open

- The cost of users in a whole cluster needs a run on idle cores.
- The search for a producer that published once reads all delivery records since then. Its speed was not measured. A token or a time as a hint would bound it.
- Neither search was timed on a log of days.
- A trace follows one copy of a resent message.
