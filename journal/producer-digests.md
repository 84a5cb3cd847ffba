# A named message is identified by its content too

## Problem

One high-water mark for each producer takes any message with a used number for a resend. In 0.1.0,
`publish --producer yard --first-sequence 1` with "hold 1", and again with "hold 2" and "release 2", reported all three
stored and delivered "hold 1" and "release 2". With one name on both sides of a split, each side kept its own hold.

Across a split nobody can refuse the later message, since neither side knows of the other. A resend on the far side must
still be delivered once. So delivery must compare content. A server that has delivered N messages and may meet a rival for any
of them needs information about each: no constant state is exact.

## Options

All were judged by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| One owner for each name | The first use of any name would need every server. |
| A random id for each start of the app | An outbox that is resent across a split is delivered twice. |
| A hash chain, with its tip beside the mark | It shows that two histories differ, but not where, so their common prefix is delivered twice. A restarted app does not know the chain. |
| The last W digests of each name | A crashed sequencer or a healed link brings copies of any age. Outside the window the result depends on the order of delivery. |
| Digests in the batch header, and a table of chunks | 4 to 8 bytes for each message instead of 24, and long runs stay. It changes the header, which clients parse, the journal and the baselines, and cursors need a second notion of a copy. |
| **The digest in the producer id, and one run for each message** | Chosen. |

With the digest in the id, marks, cursors, cuts, recovery and baselines work unchanged, and so do all stored formats.
The delivered set is the set of ids, in any order. An unnamed producer's run costs three comparisons more.

## Cost

A named message is a run in the batch header, and a new mark. At first it was also a run of its own from the client to the sequencer.
`publish --jsonl --producer` with a million lines of 200 bytes then took 13.7 s, and its resend 24.8 s, against 2.1 s each in 0.1.0.

| Step, on three servers and 20 busy shared cores | New, s | Resend, s | CPU of the servers, new and resend, s |
|---|---|---|---|
| Runs of up to 512 messages up to the sequencer, which lists each id in the header; digest marks keyed by name plus number | 9.4 | 9.5 | 28 and 19 |
| No lookup before a digest's mark is set, no digests in the cache of marks, and each file keeps its last block | 5.0 | 4.5 | 17.5 and 11 |
| Unnamed, for comparison | 3.5 | | 7.3 |

Each is one run. With random keys, a resend had read a block of 4 KiB for each message at each server. After the first step, the
cache of marks was a third of the protocol thread's time, since each digest entered it twice and was never read again.
What remains is the table of marks: its sort at each checkpoint, its merges, and four hash operations for each message.
A table of digest arrays would remove most of that, but baselines would need a second kind of merge, so it was not built.

On a quiet machine, the result was 1.5 times the time of 0.1.0, and 2.2 times on cold servers. Blaming the table of marks for that was wrong. A profile showed each node's
thread busy for only 1.3 to 1.7 s of 3.9 s. The limit was the window: a named producer had at most 4,096 messages in flight, which is 0.8 MB of this load.

| Window, and digests kept for each name | Named, s | Resend, s | Unnamed in the same cluster, s | Cold servers, one run, s |
|---|---|---|---|---|
| 4,096 | 2.9 to 3.1 | 2.6 to 3.0 | 2.2 to 2.5 | 4.1 |
| **8,192** | 2.5 to 2.6 | 2.5 | 2.0 to 2.6 | 5.4 |
| 16,384 | 2.4 to 2.6 | 2.4 to 2.6 | 2.0 to 2.1 | 4.3 |

Each range is three runs on 16 exclusive cores. Every name that has sent so many messages keeps that many digests on each server, 197 KB instead of 98 KB, so the smaller sufficient window was chosen.
The servers still use three times the CPU time of an unnamed load, most of it for the table of marks.

The real client of 0.1.0 and the new one alternated on overlapping ranges of one name, five times, and each of 41,000 messages was delivered once.

A run is refused as a whole, but the messages before a conflict may be resends, which must not be reported as refused.
A partial outcome would have changed the accounting of four layers. The client instead splits a run that is refused for a reused number.

A false `sequence_conflict` was suspected for a resend in other runs than the first transmission. A digest covers one message,
and `PublishOutcomeTest` resends random ranges at three servers without one. Equal JSON with other bytes, such as another order of keys in a payload, is other content.

Digests are on disk, and a file of them has at most 4 MiB of filter and one key in 170 in memory. They stay while their
messages are unstable, and count against the log budget.

## Refusal and expiry

A server refuses a conflict that it can see, because storing it has a flaw: if the second app's release has the same
bytes and number as the first one's, it is a resend by definition. It stores the conflicting message only while an earlier
transmission may exist unseen, since "refused" promises that no copy is ever delivered. For the resends of an earlier process
that is judged by the view, so the refusal can be false if two processes use one number within the delivery lag and one of them restarts at once.
Making `sequence_gap` final on the same evidence was wrong: a random run refused a stored message while both its custodians were down.

A first guess was to drop a digest once its message is stable. That is wrong in an uneven merge: the small side's
messages are stable while their rivals are still in the large side's backlog. Expiry therefore also needs all servers in one view
and nothing held. It keeps 8,192 numbers more, and no server accepts an unknown digest that is older than that.

## Data of 0.1.0

Its numbers have no digests, and are compared by number as before, unless the app declares the message new. The first
session of such a name publishes a control record that lets the numbers with digests continue from there. A client
of 0.1.0 does not say that its producer is named, so its resend of a message with a digest was delivered again. A server now computes digests
for the session of any producer of which it has delivered one. A server that has delivered none still cannot know. Two ways to close that were rejected:

| Option | Why not |
|---|---|
| Digests for all runs of protocol version 1 | That client computes the id of a stored message itself, so its ids would differ from the delivered ones, also for unnamed producers. |
| Compare by number at delivery if either copy has no digest | It drops different content again, and the result depends on the order of delivery. |

So the upgrade procedure excludes the case: a name moves from the old client to the new one and never back. An app that is rolled back takes a new name.
