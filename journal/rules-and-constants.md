# The protocol's rules and constants, in one list

The manual explains each mechanism and leaves its constants to the code. This is the full list as it stood at commit d8fd6109, for a reader who wants to see them side by side.
The code is the reference, and the entries of the [index](README.md) say how each was chosen.

## Threads and cycles

One thread runs the core and sees only batch headers. It also serves the control connections and the first live connection to each peer,
which carries up to 128 KiB in a cycle. On up to 2 cores it serves all live ones. Other sockets, large batches' compression, subject matching and disk writes have
other threads. The simulator runs the same core classes, log included.
Each cycle runs all waiting control frames and disk completions, and then other tasks for 10 ms, or for as long as the rest of the previous cycle took.
Backlog frames then get 1 ms, and the delivery of backlog 32,768 runs, which take about 2 ms. So backlog gets the time that live work leaves.

A wake-up costs about as much as a small message, so threads collect work in proportion to their load. Cycles are up to 0.5 ms apart for each other site, at most 6.5 ms, or 3 ms during a merge. A high byte rate makes that 2 ms. A thread with
hundreds of client sockets polls them at most every few milliseconds, in the server and in the Java client. It answers pings and frontier queries by itself while the core's thread is running.

## Streams and batches (`sequencing`)

A **stream** is an append-only sequence of messages with a random id and one writer, its
**sequencer**. A restarted sequencer opens a new stream, so two sequencers in a site are safe and
no election needs a vote.

Servers forward their clients' messages to their site's sequencer. All rank the candidates alike.
They resend to the next one when its link fails, or when it acknowledges nothing for 600 ms plus four times the view's lag. A site adds a sequencer
for each 16 MiB/s, and a server whose own clients send over 8 MiB/s sequences for itself. With several sites, it spreads
its producers over 2 streams above 24 MiB/s, and over 4 above 48 MiB/s.
A server has at most 64 MiB of runs at its sequencer, which drops the unsealed ones before a resend.

A **batch** of up to 512 KiB is compressed once, and is then logged, relayed and delivered as the
same bytes. A partial batch is sealed every 2 ms, sooner below 8,000 msg/s, or every 3 ms for each stream that other sites are
writing plus 2 ms for each local one beyond five, up to 40 ms; an idle stream seals at once. Its header names two **custodians**, which rotate over the site by free space. The
sequencer acknowledges when both have synced it, and asks one more server for each 100 ms of delay.

A sequencer admits a message to a shared stream only when it has received the message's predecessors. The accepting server reports a run as stored when
it has durably delivered it. An ejected server that has not received such a batch after 500 ms sequences for itself.

A message's causal past is fixed before its first copy exists: the client joins its server's frontier into the token of every copy. A run whose previous number is neither delivered nor arriving is refused as `sequence_gap`,
unless its token lacks something too, and it is held.
For the outcome of a resend, the server searches its journal for the first copy's token, for up to 1 s. It reports that token only if it follows the client's previous outcome.

Before a server gives a frontier to a client whose previous server gave none, it asks that server, and joins the answer into its own. While that one cannot answer, it also asks that server's site. In another site only all servers together can answer for a silent one. They also name their stored batches, of which the server delivers all that lack no predecessor. Others answer for it only once they have delivered the last frontier that it gave the client. Without enough answers, or after 3 s, the server writes a **site barrier**, and the messages are held behind it. That is a control record in a side stream,
which is delivered after an answer from each of its sites. A site's leader publishes the answer after all that the site has acknowledged. No token implies the answers.

## Held messages (`sequencing`)

A run waits at its accepting server until that has delivered its predecessors. After 100 ms the server asks its live
neighbours for them, in one query for all waiting runs. While any neighbour has them or is getting them, they are only
late, and the run waits without a time limit. Otherwise it goes to a **side stream** and is acknowledged as held.

The site's sequencer writes the side streams. A run's **blockers** are its predecessors that are not delivered there. It
may enter a side stream only if its blockers cover those of all earlier runs of that stream, and shares a batch only with
runs that have the same ones. So it waits for nothing that it would not wait for alone, and stays concurrent with the other
side's later messages. Every 200 ms the sequencer sorts the new runs by their blockers, and opens up to 64 streams.
A run that fits no blocked stream waits up to 200 ms for each of those, and at most 2 s, so that a crowd shares few streams.

| Held producers of one site | Side streams |
|---|---|
| Any number with the same blockers | 1 |
| Each publishes once, after another message of one stream | At most 10 in the first 9 s, and then 1 in 2 s |
| Each keeps publishing | 1 for each distinct set of blockers |
| Each has failed over, and states that its token covers its previous message, as the Java client does | As after another message |
| Any other whose own previous message is unreachable, as over MQTT | 1 for each, since it might have skipped numbers |

While 1,024 side streams are held at a server, it refuses to hold further producers. A sequencer reuses up to 64 delivered ones, so repeated
splits add no streams.

## Admission (`admission`)

Each server limits the bytes that it admits from its clients, so that excess load waits where it can still be refused.
A PI controller on the logarithm of the limit holds the highest of these signals at its target.

| Signal | Target |
|---|---|
| The delivery lag of the messages from the server's own site, as the lower median over the view's sites | 300 ms |
| In a view of two sites, the lag of those messages at all servers of the other site, less what their disks and event queues explain. It is measured at each delivery, so neither a cut nor one large batch raises it. | 300 ms |
| **Busy lag** at half of the server's own site, or at the busiest tenth of half of the sites. That is the lag that a server's event queue explains, or twice its sequencing delay. | 300 ms |
| For excess load only: the lag that event queues explain at just under half of the sites, and at least one, plus the lag of the slowest live subscriber, at half of the servers (at least two) of half of the sites | 200 ms |
| The server's own event queue, and its **sequencing delay**: the age of its oldest unacknowledged run, less the seal interval | 150 ms |

While backlog is paced, load that is not excess tolerates twice these delays, so that the merge slows down first.
Each doubling of the servers above 16 adds 30% to the targets for lag and 135 ms to the last one, and slow disks and remote custodians add their own delay. Ejected servers
report no busy lag, so neither they nor a narrow link to one site throttle the others.

Load is **excess** while producers keep waiting at a rate well above the one that last flowed with no wait. So slow subscribers reduce neither that
rate nor the limit of an idle server, and one that is 2 s behind no longer counts.

An idle cluster admits 32 MiB/s in all. While there is no queue the limit doubles every 100 to 500 ms, the faster the smaller the cluster, up to twice
the rate of the site's busiest server.

A producer is light, and exempt from the windows below, if it sends under a 16th of what the heaviest in the view or at its server does.

Two windows bound the work in flight while the limit is too high. While sequencing is slow, one bounds the bytes without an outcome. While a signal is above
its target, the other bounds the undelivered bytes to 400 ms at the last second's rate of delivery, so admission stops when delivery does.

A server's producers share its limit by fair queueing. Between servers, those with heavier producers yield first. A producer that
sends under a sixteenth of the heaviest ones has a queue of its own. Clients learn their share, and keep the rest.

## Frontiers (`stream`)

A **frontier** maps streams to sequence numbers. Tokens, cursors, dependencies and reports are all
frontiers. A stream's first batch lists its **opening frontier**, and a causally closed frontier
that contains the stream leaves out what that implies. A sequencer starts a new stream when eight of
its dependencies are idle, not counting one for each silent site, so frontiers stay near the number of live streams. It
does so within about 250 ms when at least eight, and a quarter of all, are delivered side streams. An idle sequencer writes
empty control records for that.

## Delivery (`delivery`, `subscription`)

A server delivers a batch when it is next in its stream, its dependencies are delivered, and another
server has synced or delivered it. It waits up to 200 ms for that copy to be in its own site. The
delivery record follows the batch in the log, and subscribers see the batch when the record is
durable. A table of each producer's highest delivered number identifies duplicates.

A blocked stream is registered under the dependency or producer that it waits for, and is examined again only when that
advances. Shared and side streams take turns.

A subscription reads the delivery records. To resume a cursor from another server, it skips each
message of which the cursor covers any copy. Records that are not in memory are loaded in the background. Durable subscriptions
(`durable`) together pin one journal index. A consumer group (`consumer`) is one of them.

## Backlog (`backlog`)

Batches that are too old for the trees are fetched as ranges from any server that has them, in the order of their delivery. Each piece of a
stream enters a site once, through a server that hashing picks. A late range is requested from a second server.

Backlog has its own connections, and takes only the capacity that live traffic leaves: the receiver paces its requests by the link's queue, and its writes by the wait for a sync.
Neither slows it below 1.5 times its streams' growth. While syncs are late, subscribers that are over 2 s behind are slowed too.

Held backlog takes at most a quarter of the space below the log's limit, in equal shares for the streams, and the streams that are delivered next may take another eighth. It leaves free
space to sends, and waits for the subscribers of a failed site peer.

When a link heals, each side names the streams that grew meanwhile, so that all start at once.

The protocol thread admits, indexes and relays backlog one answer at a time, and reads a header only to deliver its batch. I/O threads receive, verify and relay
the bytes without copying them, and join each answer's dependencies and producer runs. One disk task reads each answer, and other threads write it to bulk segments. Subscribers then read it from memory.

## Paced merges (`delivery`)

If one server delivered foreign backlog far ahead of its view, its new messages would depend on data
that the others lack. So backlog needs a **grant**, and a **rate** limits it. Neither applies to what the view's own traffic or a
view change waits for, to what another member has delivered, or to what arrives within 1 s of its stream's last live batch.

The grant is what the view has durably: what more than two thirds of the members of each site have.

The rate counts work, which is bytes plus a fixed cost for each message and batch. Each member reports the lag of its subscribers and the delay of its live traffic.
The leaders select the median of each site and the highest of the sites, and every member computes the rate from the result. Each delivery of backlog takes tokens, so the view has the rate of one token bucket.

- The rate keeps the subscribers' lag 50 ms above its level before the merge in a view of up to 8 members, and 45 ms more for each doubling. Subscribers that stop close its window.
- It keeps the delay of live traffic at 0.6 of admission's target, so backlog yields first.
- It starts at the view's live rate. While nothing lags, it doubles about 8 times a second in one site, and more slowly in a larger view.
- It never falls below the rate that ends the merge in 8 minutes, or below 1.5 times the streams' growth. That factor falls to 1.2 where admission throttles, and to 0 at 1.5 times that delay.
- The transfer runs at 1.25 times the rate, until it is 5 s ahead of delivery.

The Java client reports the time that events wait in its own queue, or will wait at its listener's pace, and this counts as lag; a wait for a view change does not.
A subscriber does not count if it was over 2 s behind before the merge, is 10 s behind, has read nothing for 5 s, or has neither caught up nor reported lag since it subscribed.

| Slow party | Effect |
|---|---|
| Subscriber | A server ignores the slowest tenth of its subscribers, rounded up, unless it has only one. A site or a view ignores the highest lag if it is that of a single subscriber and there is another. Ignored subscribers fall behind until the merge ends. |
| Subscriber whose history fills the log | After 1 s its server is ejected, and stops counting. |
| Member | The slower half of a site does not lower the rate, as long as two servers remain, and neither does an outlier. One that falls behind leaves the view, and its clients move. |
| Site | The subscribers of the slowest sites do not count while those have at most an eighth of the view's servers. Their links pace the view until it has lost 3 s against twice the streams' growth. |
| A site that changes its leader | A grant that has waited for a site for over 1 s stays where it is until the new group appears, at most for 1 s. |
| A server that starts | It stays behind its leader, so that it brings no lead into the view. |
| Any that grants nothing | A batch that has waited 5 s for a grant is delivered. Whoever lacks it is then no longer in sync, and leaves the view. |

## Client sessions (`session`)

Every server keeps every persistent MQTT session, from control records. Only its **owner**
writes a session. A **quorum** is the owner and one of its **witnesses**, or all witnesses, so any two quorums share a server. A record is
**confirmed** when a quorum has durably delivered it, and the asker has delivered all that they had by then and found no later claim.

| Step | Confirmed by |
|---|---|
| A write, an acknowledgement or a delivery to the client | The owner's quorum |
| A claim | The quorum of each owner that the session's state names. Their answers to a query and a revocation precede it. On the revocation, an owner in the view stores what it has read and makes its last write. |
| The claimant's first write | Those quorums and its own. A further record then names only its own. |
| The end of an expired session | The owner's quorum. Time is counted on the monotonic clock. |
| A successor for a retired owner | Two records. Between them both quorums confirm, and afterwards only the successor's. |
| A change of witnesses | Two records. Between them the owner relies on the servers of both sets, and a takeover needs those of either. |

Each CONNECT is announced by a record when it arrives, and has a second with its outcome. A due will waits between the two, and only an accepted CONNECT ends it.

## Routing: relay trees

A server asks a **parent** for the live batches of a stream from a sequence number on, with credit. Each stream has its own binary tree in each
site. The root is the sequencer, or a **gateway** that fetches from the stream's site. The trees are evenly spaced rotations of one order.
The gateways of different sites fetch from different leaves, over links that they open where needed.

With 14 sites, of which the first has 23 servers and sends half, the busiest server sends this multiple of what it receives
(simulated, `RoutingLoadScenarioTest`). The other sites have 2 to 40 servers, and their sizes change no figure. A site opens a stream for each 16 MiB/s.

| Streams of the first site | 1 | 5 | 10 |
|---|---|---|---|
| Sent over received | **1.56** | 1.40 | 1.40 |

The target of 1.5 can be missed with up to four hot streams, with a small hot site, and when heavy publishers make arbitrary servers sequence.

## Routing: standbys

Each server sends its neighbours an **inventory**: its position in each stream that has changed. A neighbour that is ahead is a
**standby**.

| Receiver | Interval |
|---|---|
| A gateway that watches a live stream at three other sites, or at all its links while it has no route | 40 ms |
| The server's two neighbours in the order of its site | 120 ms |
| Any, when a stream starts or a link heals | at once, then at most every 40 ms |
| All others | 1 s, and inside a large site 160 ms for each server |

An inventory omits stable streams, and keeps only 512 delivered ones that are idle.

## Routing: the rule

A server leaves its parent only for a standby that is strictly ahead. If all servers are late, none is ahead, and nothing moves.

| The parent | The server moves |
|---|---|
| is unreachable, or has nothing in flight and has missed a ping or lost its own route | at once |
| lacks a live batch, or sends nothing | when a standby has had it for 100 ms, plus a round trip and 50 ms for each level of the tree |
| sends live batches, but late | after three times that |
| lacks a batch of a stream that is not live | when the stream has also stopped for 1 s; to ranges if its sequencer is outside the view |
| has not sent what another site's live batch waits for | to that site, after 100 ms and a round trip |

The server's own queue and sync delays extend these timeouts, and each further move doubles all but the last. It returns to the tree when the
preferred parent has kept up, and after a timeout no sooner than in 5 s. A server other than the gateway fetches from another site only after
1 s without a route, or 5 s with one. While a batch may be in flight to its site, neither lateness nor a return to the tree adds a request to a link with a standing queue of over 40 ms, or with overdue batches of cancelled requests.

## Routing: forwarding

A server can pass a request and its batches on without logging them. That serves two cases:

- A gateway has lost its link, and another server of its site still has one.
- The only path leads through a site that is itself far behind in the stream.

A server **searches** only for a batch that no neighbour reports. It has at most 16 unanswered
searches in 250 ms, and the answers return over the links that carried them.

A sequencer also sends a batch straight to a custodian that takes three times as long as the first copy did, plus 40 ms.

## Routing: backlog

A batch is **backlog** when the parent has had it for over 1 s and three round trips, or has released it. A stream is never too old for a server
that shares a view with its sequencer, since live traffic waits for it. A server that lacks backlog leaves the stream's tree, and so do its children. It
requests **ranges**, each of 10 ms of the rate and up to 4 MiB, until the rest of the stream is recent. That serves merges and returning servers alike.

**Holders.** A neighbour is presumed to have all that its inventory reports. Once one has released a batch, all are presumed to have, and the server asks its own site and the stream's site
which ranges they have, four windows ahead of its requests. It asks all sites after two attempts that find none. Answers and ranges return over the links that carried the query, so a
custodian or a distant site needs no new link. Each request goes to the nearest holder that has not failed lately, and among those to the one that is expected to answer first.

**Second links.** Holders at different sites are used at once, each within the window of its link. If only the stream's own site has a range and its link is full or limited, the range also takes a **detour**
through up to two other sites, which forward it. Both links of a detour must carry no backlog of their own. A link that is full at under a third of another's rate is avoided for a minute, since delivery would wait for its ranges.

**Owners.** A stream is divided into **pieces** of 0.75 to 3 MiB, or a third of that in a site of over 3 servers, and rendezvous hashing gives each piece an **owner** in each site. The other servers send their
requests for the piece to the owner. It fetches the piece once, and answers from memory, before it writes the piece and however far behind it is. So each byte enters a site once,
and each server sends about as much as it receives.

**Site trees.** The sites of a view need the same ranges at the same time, so each server that has a range supplies only one site. For a released range, those are its two custodians. The other sites form a binary tree for each stream.
Each asks its **parent site**, which answers once it has fetched the range for itself. If that path fails or is narrow, it asks the next ancestor, and at last a holder. So a site sends at most two copies to others, spread over its servers.

**Order.** The streams share all limits in the proportions in which they are delivered. The next request is for the stream whose requested and held batches run out first.
A stream is **distant** while its next held batch follows batches that have not arrived, and it has had no delivery for 2 s. It gets no share, and holds 128 KiB.

| Limit | Size |
|---|---|
| In flight from one site | A window that keeps the link's queue at 30 ms, above the delay of up to 300 ms that remains with the smallest window. Requests are spread over the round trip. It allows at least 1.5 times the streams' growth. |
| The operator's limit for a link | Each server spreads its requests at that rate. The servers of a site tell each other every 100 ms what they have received over the link, and all pause while the sum exceeds the limit. |
| Requested and not in the log | The rate of arrival times 500 ms and two round trips. It is at least 2 MiB, and at most two thirds of the memory for backlog: 80 MiB for each core, up to 1 GiB and half of the maximum heap size. |
| Waiting for the disk | About 150 ms of the rate, and less while the syncs of live traffic are late |
| Requested and not delivered | 2 s of the rate of delivery, growing to 5 s, as far as the cache holds it, and at least 32 MiB. It does not apply while a stream has no reachable holder and none has been delivered for 2 s. |

The servers of a site request the same ranges, so the first limit is that of the whole site.

**Failures.** A failed path is avoided for 250 ms, and for four times as long after each further failure, up to 16 s. If delivery waits for its requests, they go to the next holder, or to the piece's next owner.
A failed owner is **suspended** for that time in its whole site, and gets its own pieces from the next owner too, so they still enter the site once. Suspensions do not apply while they cover over half of the site.

| A request fails when | |
|---|---|
| It is late | Delivery waits for it, a later request over another path has been answered, and it is older than 100 ms, a round trip and three times the usual latency, or delivery has waited for 300 ms, a round trip and the usual latency. So on a slow link no request is late. |
| It is lost | Its holder has not mentioned it for 2 s and two round trips. Answers in transit get as long as they take at an eighth of the path's rate, down to 32 KB/s. |
| The parent site has stalled | Delivery waits for it, and for 500 ms and two round trips the parent has not been fetching the stream. |
| The owner cannot serve it | For 500 ms the owner has had no memory, or no path to a holder, and the requester has a path of its own. |

## Routing: slow links

The timeouts on this page suit a round trip of up to 100 ms. Three rules adapt them, so that no link is given up on which TCP makes progress.

| Rule | |
|---|---|
| Timeouts follow the path | Each grows by three times the round trip beyond 100 ms, which the handshake and then the pings measure. A link's failure timeout also covers twice the longest stall of up to 2 s that it survived in the last 30 s. The queue that a merge aims for grows in proportion to the round trip. A steady doubling of the round trip, in both directions, counts as a longer route and not as a queue, unless backlog keeps its rate. |
| Bytes that arrive are not late | A frame that is still arriving keeps its link alive, and is not requested again from the same site. The acknowledgements of backlog keep the sender's link alive. |
| Only a newer connection shows that one is dead | When a connection between sites has had no acknowledgement for a round trip and 220 ms (seven times that for backlog), a new one is attempted beside it. It is replaced only if the attempt succeeds first. The wait doubles if the replacement stalls too. |

Connection attempts overlap. One starts every 100 to 200 ms, every second one lasts twice as long, and every fourth four times, up to 30 s.

## Membership: membership groups (`membership`)

A **membership group** is a leader and the servers of its site that follow it. A connected site is one group. Members report to their
leader, leaders flood announcements to each other, and each leader reports the result to its site.

A server follows the best leader that it reaches, whatever its lag. It leads in three cases:

| Case | Rule |
|---|---|
| It reaches no leader | Servers take the lead in steps, each of which doubles their number. |
| It has a link to a group that its leader cannot reach | It leads as a bridge, so that any path connects. |
| Its leader hands over | A leader does that when it is draining or retired, or when it is an ejected outlier while most members lag by under 1 s. One with a full log also does when at least as many servers with space are 3 s ahead as are in sync with it. |

A leader yields to a better one, unless other groups are connected only through it. When two parts of a site reconnect, the second leader stays until
they are in sync, so that each part keeps its view and its pacing.

Two servers are **in sync** once each delivers within 500 ms what the other has delivered, and until that takes 3 s. A follower that is not in sync with
its leader is **catching up**, in a view of its own.

## Membership: ejection

A leader compares its members. An **outlier** does not pace a merge.

| Measure | A member is an outlier at |
|---|---|
| Mean wait: the longer of its protocol thread's queue and its sync time, averaged over about 3 s | 30 ms, and three times the group's median |
| Delivery lag | 1 s, and three times the median of the larger of lag and eight mean waits |
| The rate at which it stores backlog | Half of the median member's |
| The history of a subscriber | It has left no space for backlog for 1 s |

The leader **ejects** the worst outliers: at most a quarter of the group, rounded up. An outlier whose disk has stalled for 1 s is ejected beyond that limit, and is left
out of views. An ejected server relays, sequences and stores for nobody else, and paces no merge. It gets its roles back after a third of a second for each member of the group; each repetition
multiplies that time by four, up to 32 s. Servers that are catching up have no roles either, unless they are the majority of their site.

When all members are slow, none is an outlier, and admission control reduces the load.

## Membership: progress reports (`progress`)

A server **tracks** the streams of its compact delivered frontier and those with batches that it has synced and not delivered. Leaders spread the union of the tracked
streams, and each server reports three literal positions in each: delivered, durable and granted. So reports compare row by row, and their size does not depend on what is stable.

A report carries the rows that changed since the previous one. The full state is sent on a new link, and when a receiver finds that it has missed a report. A leader relays only the version of another group's full state, and a receiver that lacks it asks one relay. Reports are sent every 40 ms, or 0.4 ms for each server of a
larger cluster, and are repeated at least once a second. They also carry the delivery lag of live traffic, for admission control.

## Retention: history

**A subscriber that lags by less than half of the unpinned budget is never trimmed**, during and after a merge of any size. While it has no connection, a nearly full log keeps less. The unpinned budget is `log.budgetBytes - log.pinnedBytes`.
Lag counts the log bytes delivered after the cursor: compressed batches, their delivery records and their indexes.

The **history floor**, `log.historyStartsAfter`, is the point in the delivery order before which subscriptions cannot read.
`--from earliest` starts there, after a gap event. An older cursor gets `cursor_trimmed`.

- **The live subscribers of a failed server can resume at its site peers.** Each peer keeps what it has delivered from 5 s before the failure on, until all of them have attached
  to some server of the site. It does so for at most 5 s, and two of the peers for 30 s. A peer whose history would not hold that pauses its merge. A subscriber that waits for its cursor does not count as attached.
- **The live subscribers of a stalled server can move to its site peers.** When a slow subscriber fills a server's log, the peers keep what follows that server's last delivery until its live subscribers
  have left, for at most 3 s. A server that accepts a move keeps the client's history until it arrives, also for at most 3 s. A restarted server trims nothing for 2 s.
- **A connected subscriber that keeps reading is not trimmed**, at any lag. Once the floor reaches it, what it has not read is pinned, and
  `log.pinnedBy` names it. Sends at its server wait if it reads a segment a second, and are otherwise refused with `budget_full`. That server then
  delivers no faster than it reads, so its other clients move to a site peer. The other servers keep the backlog as for an absent one. When that fills their logs, they refuse sends too.
- A persistent MQTT session first keeps only its matches, within a quota. Beyond that it stops its server too, for as long as its connection lasts.
  One with a QoS 2 filter does not, since it cannot read in a full log.
- A subscriber that has read nothing for 30 s is no longer protected, and gets `cursor_trimmed`. Until then it has the same effect, so the budget should hold well over 30 s of traffic. A wait for the server's disk does not count.
  The Java client reports each processed message, and an MQTT client's progress shows in its acknowledgements. At QoS 0, TCP shows it only in steps of up to a few hundred KB. So a client that sends
  PINGREQ while its socket is full counts as reading for its Keep Alive, up to 5 minutes after the last such step.

## Retention: refusal

A server refuses sends with `budget_full` once its pinned bytes reach the budget less the **reserve**, and accepts them again 4
segments below that. The reserve is 14 MiB of the smallest budget, an eighth from 128 MiB on, and 4 GiB at most.
Bytes are counted exactly, and no timer takes part. While every server is in the view, custody is about to become stable, so sends wait
for it and are not refused.

While the cluster has a persistent MQTT session, sends are refused earlier by the unused part of the sessions' quota, at most an eighth of the budget.
That space holds history until sessions need it. A server that is nearly full when it learns of the first session reserves the space as it becomes free.

The reserve lets two full sides of a split recover without help, and a returning server catch up with many times its budget: a full log
still delivers and frees the batches that two other servers keep.

If the file system fills before the budget does, sends are refused with `disk_full` and no history is trimmed for it. The server
falls behind until space returns. Keep the budget below the free space.

## Retention: what a server keeps

| Data | Kept until |
|---|---|
| A batch that is not delivered | it is delivered |
| A batch after the cursor of a durable subscription | the cursor passes it, the subscription ends, or its matches are spilled |
| A match after the cursor of a persistent MQTT session | the cursor passes it, the session ends, or the quota is exceeded |
| A batch that two custodians have not confirmed, unless it passed through the reserve | it is confirmed, or the baseline covers it |
| A batch in this server's custody | the baseline covers it |
| A third copy | the baseline covers it, or the space is needed for sends |
| Any other batch | the history floor passes it |
| The newest checkpoint, with the producer marks and archived streams | always. Space for its replacement counts as pinned, and that of the two tables yields before a refusal. |

The **baseline** is the newest checkpoint whose delivered frontier is stable. **Third copies** lie outside the stream's site, on a server
that rendezvous hashing picks. A site with an absent server also keeps other sites' batches, in up to half of the space left before a refusal, so
that the server can catch up locally. What exceeds one server's share comes from the custodians' site.

Cleaning keeps 30% of the unpinned budget free, and 32 segments at most. It compacts the segments below the floor that free more than they
copy, and raises the floor when there is none. Costlier copies, and then the third copies, follow only when the history is at its minimum.
If a batch still does not fit and nothing is in progress, the history falls below its minimum. With none left, sends are refused.

## Retention: empty, old and damaged disks

| Case | What happens |
|---|---|
| Empty or old disk, nothing trimmed | The server fetches all that it lacks, and resumes the custody that the headers assign. |
| Empty or old disk, needed data trimmed | It adopts a peer's baseline. Its history begins there, and its counts include the skipped messages. |
| A clone beside the original | Each peer keeps the process that it is connected to, and logs the second one. The two never give one id to two messages. |
| Damaged batch | It is listed in `log.damaged`, never passed on, read again each second, and fetched from any holder. Its segment is pinned while it is needed. A subscriber's read waits up to 5 s for that. |
| Damaged batch of a running sequencer, unacknowledged | The stream is closed, and its unacknowledged sends are submitted to a new one. |
| Damaged batch that no server has | After a search of 10 s with the whole roster in the view, the history floor passes a stable one once the durable subscriptions have reached it, and an unacknowledged one is forgotten. That needs a read that gives wrong bytes: an I/O error never suffices. Until then a subscription that reaches it ends with `internal_error`, which names the batch. To give up a sector that stays unreadable, stop the server and replace the segment by a copy from `dd conv=noerror,sync bs=4096`. |
| A segment that is lost with its index | The batches are fetched again. The history begins after its journal records once a subscriber meets them. |
| Destroyed record headers after the last checkpoint | The batches are fetched again. |
| Damaged journal record | The history stays readable. Before the last checkpoint the record has a second copy. After it, the deliveries are made again from the local batches. Only the very last record needs a peer. |

Every 5 s, a background scrub verifies 4 MiB or enough to cover the log once a day, but at most one segment. That is up to 4 TiB a day.

## Retention: restoring custody

Once a second, each custodian asks its neighbours who else keeps its new batches. A confirmation holds until that server restarts, finds the batch damaged or is
retired, or until it has been unreachable for a minute or while the log grew by an eighth of its budget. What nobody confirms counts in `log.underReplicatedBytes`, and is
copied to a server that has space, at up to 128 MiB a second from each custodian. While the baseline stalls, a custodian also reads its batches again, at up to 50 MiB a second.

`log.custodyAudited` with 0 such bytes means that this disk has the only copy of nothing:

- Each batch in its custody has a reachable second custodian, is not damaged, and has been read since the last `log audit` or retirement began, and since a neighbour last started with an empty disk.
  Those two commands also wait for intact copies of the pinned messages and of the files beside the segments, and in a pair of the whole history.
- Another reachable server has delivered as much, can offer a baseline that covers this one's, and has the retained state on its disk. If its own
  checkpoints cannot become stable, it stores a copy of the baseline, within an eighth of its budget and 64 MiB. `roster retire` needs two such servers.
- This server has the retained state on its disk too.
- Each complete copy of a durable subscription has another at a reachable server.
- A reachable server has the unacknowledged messages of each persistent MQTT session that this one has. New and wiped servers have none from before their history.

Bytes stay under-replicated while every other log has used its reserve, or is full while an absent server may have them and no disk has been replaced. If a disk fails while it shares a released
batch only with an absent server, its replacement catches up when that one returns. If both are destroyed, it needs a declared loss.

## Retention: limits

- Custody and held backlog can take up to 6 segments of the reserve. The history that is kept for a subscriber with no connection
  then falls below half of the unpinned budget.
- A stalled subscriber, or one whose server has died, can pause a merge that is larger than a quarter of the unpinned budget for 30 s.
- A subscriber whose history is left on one server gets `cursor_trimmed` if that server stays away for 30 s. That needs a lag behind the site peers of half of their unpinned budget, as at a slow host or for a client with one address.
- A server does not pin deliveries that it has sent. If a subscriber lags by over half of the unpinned budget and its connection breaks with deliveries in flight, it can get `cursor_trimmed`.
  With a narrow filter, a subscriber that has stopped reading reaches that lag without stopping its server. Use a durable subscription for an app that pauses.
- After a restart, the site peers' subscribers are unknown for 1 to 2 s.
- A durable subscription pins the reserve too. Its full servers take no further traffic until the app acknowledges.
- A send that has entered a stream cannot be refused. A server sends at most half of the space that a neighbour last offered, but several servers can use the same offer. If no second server can keep a send, it has no outcome until one has space.
- Producer marks and archived streams of more than a third of the budget keep the space for their merge, so refusal then comes earlier.
- A checkpoint that grows by more than two segments at once can exceed the budget briefly.
- The protocol thread reads from disk to raise the floor in a log whose indexes exceed their 16 MiB cache, to start a subscription with
  views in a view whose record is trimmed, and to compare or compact tokens of archived streams.

## Sessions: how subscribers are served

| Subscriber | Path |
|---|---|
| Native, with no filter or `#` | A reader of its own. It gets stored batches with no copy, and up to 16 reads overlap. |
| Filtered, at the head | One reader for all of them. Each subject is matched once in a trie, and a batch is decompressed once, if any message matches. |
| Filtered, and behind | It joins a reader of history that reaches its cursor within about 1 s, or starts one. These readers match on up to 4 other threads, merge when they are close, and end in the live one. |
| Filtered, and slow | It leaves its reader when its queue is full or it has held up the others for 100 ms, and resumes once its queue is empty. |
| Filtered, with views | A reader of its own. |

Matching leaves a Bloom filter of each batch's subjects in memory, up to an eighth of the buffer below. A reader with up to 64 filters does not
read a batch that this excludes. Without a Bloom filter, as after a restart, it reads the batch and decompresses it only for a match.

A reader with over 1 MiB of batches waiting scans ahead, and up to 4 further threads decompress the batches that match. A match in a batch that is over 2 s old waits up to 20 ms
for the subscriber's next ones, so that they share one write. A newer message sends all of them at once.

A native subscriber that matches nothing gets its cursor regularly, so that trimming does not
pass it.

## Sessions: limits

*Buffer* is 24 MiB for each of the server's `cores`, up to 128 MiB. Totals in brackets are for the
default `maxConnections`.

| Resource | Limit | Past the limit |
|---|---|---|
| Connections of native, MQTT and HTTP clients | `maxConnections` (20,000). The server lowers it, with a warning, to leave itself 8,192 open files or half of `ulimit -n`. | `limit_exceeded` at the handshake. An eighth above the limit, sockets are closed at once. |
| HTTP sockets beyond that, for probes and the status; accepted peer sockets | 512, or a quarter of the open files that clients leave; half of those files | closed at once |
| Time to the handshake; silence of a native client | 10 s; 30 s | closed |
| Payload; subject; headers | `maxPayload` (1 MiB); 1 KiB; 64 KiB | `too_large`. A native frame over the sum of these and 256 KiB is `malformed_frame`. |
| Entries of a token or cursor | 16,384 | `too_large` or `limit_exceeded` |
| Partly read frames over 16 KiB | one buffer in all, one more frame for each user, and a quarter of a buffer for clients that have not yet authenticated | The connection is not read until its turn; the user with the least memory goes first. Meanwhile a frame that arrives at under 16 KiB/s ends its connection with `limit_exceeded`. |
| Published bytes without an outcome | 16 MiB a connection, and one buffer in all | The connection is not read until its next outcome. Each can exceed the limit by one socket read. |
| Subscriptions | 1,024 a connection; 4 x `maxConnections` (80,000) | `limit_exceeded` |
| Filters | 1,024 characters and 64 levels each; 1,024 a subscription; 16 x `maxConnections` (320,000) | `limit_exceeded` |
| Pending requests and group memberships | 16,384 a connection; 4 x `maxConnections` (80,000) | `limit_exceeded` |
| Tokens, cursors and filters of pending requests and subscriptions | 1/8 of the heap in all, for what exceeds about 35 entries or 4 levels | `limit_exceeded` |
| Group memberships, at 128 bytes plus the names until the leave is stable | 1/16 of `logBudget` at each server. A user may join while it has less than what is free. | `limit_exceeded`. At a full log a join is accepted, and other servers see it once its record fits. |
| The lists of members that one change sends to a server's apps | 64 MiB, of which a group may take what it leaves free: about 900 members at one server. Lists up to 1 KiB are exempt. | `limit_exceeded` |
| History from disk that is queued for subscribers | two buffers | Readers take turns. Above half, the batches of a subscription that stalls for 1 s are freed and later reread. |
| Unsent bytes of native and HTTP clients | one buffer, and 128 KiB in the kernel for each connection of any protocol | Reading history waits, and a connection that has taken nothing for 1 s is closed. Frames of 1 MiB wait from two buffers on, and all over 16 KiB from three. |
| Bytes queued for subscribers | 16 MiB each, and one buffer in all. An empty queue always takes more. | Reading from the log waits. Above half the buffer, a subscriber without views that stalls for 1 s gives up its queue and later rereads it. |
| Replies that a client does not read | 32 MiB | closed |
| Unsent bytes of MQTT clients | one buffer. A payload counts once, however many subscribers wait for it; a stalled connection adds 8 to 16 KiB. | Above half the buffer, waiting messages are given up and later reread. When it is full, a connection that has taken nothing for 1 s is closed with `limit_exceeded`. |
| Unacknowledged MQTT deliveries, which hold no payload | 4,096 a session, 256 if it is persistent; half a buffer in all | Sending waits. Each session may always have 8. |
| Delayed wills | half a buffer | The will is published without its delay. |
| Stored wills of one server | 1/64 of `logBudget`, at most 32 MiB. A user may add one while it has less than what is free. | The will is only in memory until there is space, as when the log is full. |
| Receipts of a persistent MQTT session's retained QoS 1 messages | The last 64, and up to 256 of the last 60 to 90 s | Further ones of that time become a range of packet identifiers. An ended connection stores the checksums of 4,096 of those, and resends of the others leave other clients' values. A resend with no receipt counts as new. |
| Filters of a persistent MQTT session | 64 KiB | SUBACK 0x97 |
| Persistent MQTT sessions of the cluster, at about 350 bytes plus cursors and filters | 1/32 of `logBudget`, up to 64 MiB. A user may create sessions while it has less than half of what is free. | CONNACK 0x97 |
| Session records that are not yet stable, as in a split, of users who may not publish | 1/8 of `logBudget` for each server's own. A user may write while it has less than what is free. | That user's persistent CONNECTs are refused with `budget_full`, and a connection whose SUBSCRIBE or QoS 2 exchange has waited for 5 s ends with it. |

## Durable subscriptions: what a copy keeps

An unfiltered copy pins the log from its cursor on, unless a restore has left it a gap. A filtered copy keeps only its unacknowledged matches:

- A scan follows the head of the log at a distance of an eighth of the budget, at most 1 GiB, and unpins what no copy needs. It goes to the head if the log is nearly full, or if twice that distance is pinned, as after the delivery of held messages.
- It waits at a needed message until a quarter of the budget is pinned, unless the copy has a limit. It then moves needed messages to
  **spill files**, which count against the budget and are deleted as they are acknowledged.
- All readers of spill files share 16 MiB of buffers, and read 256 KiB in turn.
- Spill files have no views. A subscriber with views that reads them gets its next view as `partial`.

`log.pinnedBy` in the status names the copies that limit trimming, and in a nearly full log those with the largest backlog in the spill files. A limit is checked in whole segments for an unfiltered copy, and
against the uncompressed, unacknowledged messages in the spill files for a filtered one, so it takes effect up to the scan's distance late.

## Durable subscriptions: failures

An acknowledgement goes to the reachable copies at once. The other servers learn it from published cursors, which they use when no copy is reachable and for `subscriptions list`.
Those are a second old, or older if they exceed 100 a second in the whole cluster: 100 to 200 s with 10,000 active subscriptions. A server whose log grows by a 32nd of its budget sooner publishes up to 100 a second itself. A copy is
**incomplete** while its server lacks unacknowledged messages. It becomes complete once the app has acknowledged those at another server.

| Case | Result |
|---|---|
| The client moves | It continues after the latest cursor of the reachable copies. Acknowledgements from across a cut repeat; for exactly-once effects, commit the cursor with the app's own data. |
| A copy's server is wiped | It restores its copies from the published cursors. One that would fill its log before it has caught up becomes incomplete, if another is complete. |
| A copy's server is retired | Another server takes its copy over. The server with the last complete copy is not retired. |
| The client attaches at an incomplete copy | `UNAVAILABLE`, which names the servers with a complete one. The client tries its other servers, so list all of the site. It does not move while a subscription without a durable name is behind. `onWaiting` reports the reason meanwhile. |
| No copy is complete | A server whose history has the messages creates one. Otherwise the app gets the messages before the gap, and then `CURSOR_TRIMMED`, until the subscription is deleted |
| The copy fills the log before its server has delivered the client's cursor | A client that gave the cursor, as every reconnecting one does, gets `UNAVAILABLE`. It tries its other servers, and its acknowledgements there free this log. Any other client reads from the first unacknowledged message, and can get later ones again that it acknowledged across the cut. |
| The server is catching up, after a start, a pause or a stall of its disk | The client waits, or moves to another server, and a deletion or `set-limit` gets `UNAVAILABLE`. A server that the subscription has filled accepts them. |
| The subscription was created across a split, or never published | It is created again, at the client's last acknowledged cursor or at its start. After the heal, the two are one subscription. If one side has deleted it, both end. With other filters they stay apart, and attaching or acknowledging at the other's server gets `CONFLICT`. With other owners, each user reads and deletes its own. |
| It is deleted, and created again | The new one takes no cursor from the old. The old one's client gets `NOT_FOUND`, also when it acknowledges or reconnects. A server across a split serves the old one until the heal. |
| A spill file is unreadable | The copies that need it are incomplete until a read succeeds. If its index is, that is every filtered copy whose cursor precedes the scan. |

## The Java client: failover

The client tries the first listed server, and then the others in a random order, which spreads the clients of a
failed server. It moves to the next when the connection closes,
when the server is silent for the failover timeout, or when for 1.25 times that it neither acknowledges a message nor says that it is
working on one. A server says so while a large frame arrives, and then for up to 10 s, unless it lacks a second server or is ejected. After one connection to each server, a
client makes at most two a second. Each timeout doubles the next, up to 16 times, and five times its length without one halves it. A new
connection carries 1 MiB until its first acknowledgement. With one server in the list, the client
reconnects only after 10 times the timeout of silence.

A client with a subscription or a pending request pings after a quarter of the failover timeout
without input, which is 10 times a second by default. Raise the timeout when thousands of clients
share a machine.

A client also moves while its server works. It first asks the other server, which agrees if it accepts sends, does not lag, is not cut off from the present one, and has the history
after the client's cursors. No message is lost or repeated. List at least two servers of the app's site, with its own first.

| Move | When |
|---|---|
| Away from a server | It is 1 s behind while most of its site peers are healthy. Or it is draining or has a full or nearly full log, and one site peer is healthy. The client asks its other servers in turn. One that cannot keep up with its own subscription stays. |
| Away from a stalled server | A slow subscriber has filled its log for 1 s. A site peer then also agrees if its own log is full. |
| To a subscription's cursor | A subscription without a durable name has waited for its cursor for 250 ms. A server of the same site agrees if it has delivered the cursor, even if it lags or refuses sends. The client asks twice a second, and after 30 s every 5 s. |
| Back to the first server | The client asks it every 5 to 10 s. A return that lasts under 20 s doubles the interval, up to 64 times. |
