# The client's outbox

## Problem

A named producer let one (name, number) have two contents, and let an app resume without its past. Servers reconstructed both from a digest of every message and from
answers of all servers. That failed at scale, and put releases before their holds. Only the client knows these facts, so it now stores them.
[docs/outbox.md](../docs/outbox.md) is the manual; `OutboxRelay` states the invariants.

## Design

| Decision | Why | Rejected |
|---|---|---|
| Entries are immutable rows at consecutive positions. One state record has the progress, one producer id, and up to four ranges with their dependencies. | One small write assigns any number of rows, so a backlog gets one id. | An id and a token in each row: a write for each message |
| The state's version is a random number, and every write is conditional on it. | It fences two relays, and also shows a restore under a running relay. | An epoch counter, which repeats after a restore. A lease with heartbeats, which writes while idle. |
| Rows are read after their assignment, and the version is checked after the read. | A restore gives the same positions to other messages. | |
| The relay asks `GetCurrentFrontier` and stores the answer. | Servers of 0.3.0 have it, with the site barrier. | The session's query, whose incomplete answer needs state that no outbox stores |
| A change of id reconnects the client to the same server. | The id is in the hello. It happens after a restart with pending messages, a discard or a failed write. | A second connection: two for each app, and "its server" would be two servers |
| `enqueue` replaces only its context. `publish` also replaces the server's answer, if that comes in time. | With the context alone, adding `setOutbox` or `--outbox` would silently turn a deletion into nothing. | One rule for both |
| The file's header has the synced length, written after each sync. | It tells damage from a torn tail with no second sync. | Treating any invalid tail as torn, which loses entries silently |
| A message leaves the outbox after its callback and `flushOutcomes`. | After a kill, every stored line of the command is in the output of one of two runs. | |

## Replacing a repeated entry

Two copies of an outbox send one hold under two producer ids. The release replaced only the one under its own id, and the other stayed. The options were compared by reasoning, and only the last was built.

| Option | Failure |
|---|---|
| The release replaces its whole dependency | It removes another app's renewal. |
| It replaces all values of its outbox, by an id in the store | A clone has that id too, and its later values are removed unseen. |
| A repetition replaces the earlier one with its entry id | Two that are resent across a split remove each other. Two concurrent ones both stay. |
| What replaces one repetition replaces the others in the state | The result depends on whether a concurrent deletion was delivered first. |
| An id from `enqueue` on, so that nothing repeats | Processes that share a database would change the id at each message. |
| A tombstone for each entry, or a mark for each writer in the state | It also covers a late repetition, but never expires and counts against the quota. |
| The marks below as a header | It works with no new frame, but enlarges each value and its quota. |
| **The run names its outbox's earlier entries by marks** (chosen) | A repetition that does not precede the release stays. |

An entry id is a writer, which is random for each process, and a number that is drawn under the store's lock. The relay keeps the last number of the 16 most recent writers of retained
entries, and declares them with each run. A copy has new writers, so the marks name exactly the common entries and its own. A process that outlives a restore also names what it had written before.

A message replaces a named value in its batch's past. Every server has that value by then, so the state does not depend on the order of delivery. The order of entries has no cycle, so a resend may use its later past.
The limit of 16 bounds a run's context at 272 bytes. An older writer's repetition is still replaced if it precedes the last retained message of the previous producer id.

The simulator's apps now also renew their own and other apps' holds. `OutboxRetainedOracle` checks each id of each hold in both directions, and that all servers agree. The earlier check skipped repeatable holds.
Without the rule, seed 5 keeps a released hold. Seed 1 loses a value if the marks are ignored, and also if a message may replace later ones of its run.

Seeds 800001..805000 had one failure, 804330. A release was resent to a server that had delivered its first copy, but not yet durably, so the resend did not depend on that copy. Its producer mark
made it replace nothing, although some servers delivered it first, after a repetition that the first copy did not follow. Entry marks now apply to every copy.

## Rate

One client and two servers shared three cores, on a machine with other load. Each figure is the rate with a `FileOutbox` as a share of the rate without, from
alternating runs of 3 s after a warm-up. Without an outbox the rates were 70,000 to 280,000 messages a second of 2 KiB, and 1.4 to 3.7 million of 100 bytes.

| Version | 2 KiB | 100 bytes |
|---|---|---|
| Append, query, assign, read back; an entry id on every message. tmpfs. | 47, 63% | 32, 37% |
| One write for the entries and their ids, sent from memory; no entry id on those. tmpfs. | 66, 67, 76% | 67, 70, 78% |
| The same with a buffer of 16 MiB in place of 64 (rejected: the query waits behind a full window) | 63, 72, 72% | 53, 54, 55% |
| The 64 MiB version with less compaction, outbox on disk | 55, 63, 68% | 60, 66, 81% |
| Writes of at most 4 MiB, the old file closed on another thread. tmpfs. | 77, 79, 100, 136% | 62, 67, 75, 76% |
| The same, outbox on disk | 64, 65, 69% | 46, 62, 81% |

The second row changed three things at once, and their shares were not measured. The last two changes are within the noise on disk.
`meridel publish --jsonl`, outbox on disk, reached 69, 90 and 91% at 2 KiB, and 91, 106 and 110% at 100 bytes. The client's added CPU time is about 3.5 µs for
2 KiB. A backlog of 100,000 rows drained at 55,000 a second from SQLite and 88,000 from PostgreSQL. `bin/fault-runs outbox` repeats the comparison of rates.

On 32 idle cores, with the outbox and two servers on one ext4 disk, three runs of `OutboxRun` measured 4 s each after a warm-up. At 2 KiB they reached 69, 72 and 74% of 348,000 to 392,000 messages a second,
and at 100 bytes 74, 75 and 75% of 5.3 to 5.8 million. That disk takes synced writes of 4 MiB at 1.5 GB/s into new blocks, and at 2.4 GB/s into existing ones.

At 6115d86b the plain client had reached 387,000 to 438,000 at 2 KiB, and the outbox 60 to 71% of that in nine rounds (median 65%). At 100 bytes it had 68 to 79%. Both sizes ended near 570 MB/s, so the relay's write was the limit.
A loop that wrote and synced 4 MiB at a time, three times each on a busy disk, compared the options:

| Write | CPU time, ms | Verdict |
|---|---|---|
| `RandomAccessFile`, which copies a direct buffer twice | 3.8 to 4.3 | Before |
| A `FileChannel` | 2.5 to 2.9 | Chosen. It is a second descriptor, and the first takes over if an interrupt closes it. |
| The same, with the first half synced by another thread | 2.5 to 2.9 | The wait for the sync did not fall. |
| The same, into the blocks of a reused file | 1.5 to 1.7 | It needs a new format, and keeps a spare file. |

The file is also rewritten at 22 times its pending bytes in place of 10, since the relay waits for that copy. With both changes, at 19691697, nine rounds on 32 idle cores reached
**74 to 91% at 2 KiB** (median 84%) of 375,000 to 442,000, and 77 to 102% at 100 bytes. The two versions ran an hour apart and not alternately, and the share of each change was not measured.

## Evidence

`bin/simulate --outbox` runs the production relay. Each of eight deliberate faults failed a seed: continuing a stored id, omitting the last outcome, the
replaced token, the dependency, the version check after a read, the write's condition or the entry id, and taking a fresh id before the old one's outcomes.
The missing dependency needed 152 seeds, and the others at most 8.

The simulator found one real fault, in the single write: rows that were adopted between a discard and its new id went out under number 1 of the old id.
`OutboxWindow` now takes no row in that state, and checks every row's number. Four further failures were the harness's: a paused relay resumed during the final checks.

After those fixes, 2,800 fresh seeds passed and none failed: 300001..302000 and 400001..400800. `OutboxFaultTest` with 25 rounds delivered 43,496 messages of
101 workers at all six servers, with 290 repetitions, all from the restored and cloned file. Against servers of 0.3.0, six killed runs of the command in a split delivered 40,501 messages once and in order.

Seeds 500001..507200 then had one failure, 502206, whose outbox never drained. An inactive relay had queried the dependencies up to position 353, and a restore lowered the store's last
position to 187. Only an active relay forgot its queried position, so every later write was rejected. `OutboxRelayTest` fails without the fix.

Seeds 600001..610000 had one more, 606214: a message preceded one that its server had delivered before the `enqueue`, and that its app had not read. An assignment omits the dependency of the
earlier ones, whose outcomes imply it. A discarded message has no outcome, so its dependency now passes to the next assignment. With both fixes, 10,000 fresh seeds pass: 700001..710000. With entry marks, at 3e4a622e, so do 810001..820000. So do 930001..940000 at e3ee7729, and 950001..951500 at 19691697.

SQLite's `SQLiteDataSource` ignores `transaction_mode` in the URL. With `IMMEDIATE`, its `commit()` starts and locks the next transaction, so the store commits by `setAutoCommit(true)`.

## Open

- The file only appends, so each page is allocated and freed once. Reusing the replaced file would avoid that, and needs a generation in each record's checksum.
- A repeated hold that is concurrent with its release, or follows it, stays in the retained state.
- A discard repeats later messages if a server had stored them and the answer was lost. No client can tell that case while the server is unreachable.
- After a restart between two retained entries, the second replaces the whole past of the first. Entry marks cannot narrow that, since most published messages have no entry id.
- A damaged entry stops its outbox, and no tool lists or salvages the others.
- `publish` holds a callback for each pending message, which limits an outage to about 700,000 of them.
