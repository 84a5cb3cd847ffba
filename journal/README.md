# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. A file describes the code at its time, and a later one in its group may replace it.
Single bugs are in [bugs/](bugs/), under their ids.

## Where the time goes

- [Where the time goes: release 0.3.0 on 320 machines](where-the-time-goes-0.3.0-full-size.md)
- [Where the time goes](where-the-time-goes.md)
- [A merge benchmark like the railway's, and where its time goes](merge-benchmark.md)
- [One command for where the time goes](breakdown-of-a-run.md)
- [Where a host's processor time goes at 150,000 msg/s](cpu-on-machines.md)
- [Finding the sustained rate on separate machines](rates-on-machines.md)
- [First runs on separate machines](first-runs-on-machines.md)
- [Overload and merges on 88 machines](admission-on-machines.md)
- [Range fetch and quantile pacing on machines](range-fetch-on-machines.md)
- [Earlier figures on machines](earlier-figures-on-machines.md)
- [Figures of earlier releases and builds](earlier-figures.md)
- [What the fixes of 0.3.0 cost in throughput](cost-of-0.3.0.md)
- [Three slow results, and what the machine had to do with them](machine-noise.md)

## Merges

- [Backlog as ranges from many holders](range-fetch.md)
- [Backlog from site to site, and a server that is far behind](site-trees.md)
- [Limiting, spreading and forecasting a merge](backlog-limit.md)
- [Buffers under a memory limit](memory-limit.md)
- [The bulk path](bulk-path.md)
- [Backlog one answer at a time](backlog-by-answers.md)
- [What bounded a merge at 2.5 million msg/s](merge-bottlenecks.md)
- [Subscribers and live latency in a merge](subscribers-in-a-merge.md)
- [Nothing waits for the slowest](nothing-waits-for-the-slowest.md)
- [Pacing under noise](pacing-under-noise.md)
- [One rate for a view](one-rate-for-a-view.md)
- [Fast subscribers keep their history](fast-subscribers-keep-their-history.md)
- [Paced merges](paced-merges.md)
- [Three limits for backlog](backlog-limits.md)
- [Backlog flow control](backlog-flow-control.md)
- [Routes of a backlog](backlog-routes.md)
- [Reads of held backlog](held-backlog-reads.md)
- [Merge speed](merge-speed.md)
- [One delay for all backlog](sync-delay.md)
- [Sends and merges while logs are full](full-log-merges.md)
- [Slow hosts](slow-hosts.md)

## Live traffic

- [What limits live traffic](live-limits.md)
- [Packets and cycles at the railway's peak](packets-at-the-peak.md)
- [Live figures of 0.1.0 to 0.3.0](earlier-live-figures.md)
- [The live path: one publish, thousands of apps, and the fixed cost](live-path.md)
- [The live path's limits](live-speed.md)
- [Bulk publishers: towards twice Kafka's rate](bulk-live.md)
- [Sending batches without a copy](zero-copy-sends.md)
- [Closed-loop admission](admission.md)
- [Overload on a disk](overload.md)
- [Fewer, larger cycles under load](cycle-moderation.md)
- [The cost of each run](run-cost.md)
- [Fewer bytes: level, dictionary or window](compression.md)
- [The compiler's CPU time after a start, and the ahead-of-time cache](compiler-time.md)
- [Failover in a hot site](hot-site-failover.md)
- [The client's data path](client-data-path.md)
- [Alternatives that are built both ways](design-alternatives.md)

## Order and producers

- [The client's outbox](outbox.md)
- [The Python and TypeScript clients](thin-clients.md)
- [Servers without named producers](named-producers-removed.md)
- [A named message is identified by its content too](producer-digests.md)
- [A producer's previous message is an implicit dependency](producer-order.md)
- [Each batch carries its whole dependency frontier](batch-dependencies.md)
- [The batch header keeps its encoding in 0.4.0](batch-header-stays.md)
- [Held messages must delay nobody else](held-messages.md)
- [Held producers share side streams](shared-side-streams.md)
- [Declaring a range lost](lost-ranges.md)

## Membership and links

- [The overlay and two-level membership](overlay-and-membership.md)
- [1,000 servers did not form a view](leader-storm.md)
- [Leadership that lag cannot multiply](leadership-and-lag.md)
- [A collapse that outlived its cause](overload-collapse.md)
- [Flapping and overload on 320 machines](flapping-and-overload.md)
- [Progress reports without expansion](progress-tables.md)
- [Sites of 23 servers, and 320 servers](large-sites.md)
- [When a restarted server is ready](readiness.md)
- [One relative rule for the parent](relative-routing.md)
- [Relay fan-out 2 against 4](relay-fanout.md)
- [Rerouting while links flap](rerouting.md)
- [Rerouting before a batch is known to be missing](hedged-rerouting.md)
- [Lossy links and expired flows](lossy-links.md)
- [Timeouts that follow the path, and merges against plain TCP](path-timeouts.md)
- [One connection on slow links](one-connection-on-slow-links.md)
- [The transport between servers](peer-transport.md)

## Storage and retention

- [Trimming, release and baselines](retention.md)
- [The baseline](baseline.md)
- [Exact accounting of log space](exact-accounting.md)
- [Restoring lost custody](custody-audit.md)
- [Log writes: buffered or direct, new or reused files](log-writes.md)
- [Log recovery and indexes](log-recovery.md)
- [A damaged journal record](damaged-journal.md)
- [Freeing log space on a slow disk](reclaiming-on-slow-disks.md)
- [Old streams on disk](stream-archive.md)
- [What grows while a server is absent](long-absence.md)
- [Metadata during a long absence](absence-metadata.md)

## Subscriptions, sessions and state

- [Serving many filtered subscribers](subscriber-fan-out.md)
- [Subscribers that catch up together, and idle ones](shared-catch-up.md)
- [One subscription over several connections](striped-delivery.md)
- [What one client can do to another](client-isolation.md)
- [Durable subscriptions across servers](durable-subscriptions.md)
- [Consumer groups](consumer-groups.md)
- [The scan of filtered durable subscriptions in a full log](scan-in-full-logs.md)
- [The spill index stays on disk, and readers share their buffers](spill-index-on-disk.md)
- [Retained state](retained-state.md)
- [What MQTT features mean under the promises](mqtt-semantics.md)
- [MQTT sessions across servers](mqtt-sessions.md)
- [Session quorums](session-quorums.md)
- [The sessions' quota is reserved](session-quota-reserve.md)
- [The HTTP API](http-api.md)
- [Time, user and trace](investigation.md)

## Operation

- [Roster changes without a majority](roster-changes.md)
- [Changing a running cluster](replicated-configuration.md)
- [Feature levels](feature-levels.md)
- [TLS and authentication](tls.md)
- [A status that tells the truth](status-page.md)
- [The status of a server without links](status-without-links.md)

## Structure, tests and checks

- [Durations, controllers and the composition root](core-structure.md)
- [The protocol's rules and constants, in one list](rules-and-constants.md)
- [The simulator and the history checker](simulator.md)
- [CPU time in the simulator](simulated-cpu.md)
- [The load generator and its measurement](load-generator.md)
- [The local cluster's fault proxy](fault-proxy.md)
- [322 servers on one machine](dense-local-cluster.md)
- [The test suite on 2 cores](test-suite-time.md)
- [An independent check of the promises](independent-check.md)
- [Check of the range fetch and the bulk path](check-of-range-fetch-and-bulk-path.md)
- [Check of backlog by answers, the appended manifest and the direct failover](check-of-answers-manifest-and-failover.md)
- [Independent check of the outbox](check-of-the-outbox.md)
- [Check of consumer groups, the HTTP API and upgrades](check-of-groups-http-and-upgrades.md)
- [Check of the merge rate and the site trees](check-of-merge-rate-and-site-trees.md)
- [The reproductions of earlier bugs, run on 0.4.0](earlier-bug-reproductions.md)
- [Independent check of 0.4.0](check-of-0.4.0.md)
- [Reviews of changes to the fault tests](fault-test-review.md)
- [Review of the tests that changed since 0.3.0](review-of-changed-tests.md)
- [Contradictions in the manual of 0.2.0](contradictions-in-the-manual.md)
