# Durations, controllers and the composition root

**Durations.** `grep -rE 'static final long \w+ = .*SECOND' meridel-core/src/main | wc -l` gave 173 for 0.1.0, and 137 after the redesigns of routing,
backlog and retention, which removed timers. Many of the rest were copies of one value with one meaning, such as ten intervals of 1 s for repeating
state. Eight constants in `Timing` replace 36 of them, and the count is 113. No value changed, so this step removed choices and no timer. Other lines
that name `SECOND` or `MILLISECOND` rose from 41 to 71 since 0.1.0: about half convert units, and the rest are literals, mostly in `replication` and `link`.

Scaling all durations from two parameters, as etcd does, was not tried. The values were tuned against latency limits one by one.

**Controllers.** Six were fields of larger classes and needed a cluster to run. Each is now a class without collaborators and has a test of its step
response: `StreamScaler`, `SealInterval`, `HedgeDelay`, `RouteTimeout`, `RoundBackoff` and `FlapDamping`. `CustodianSelector` has none: it ranks
servers by their present state.

**The composition root.** `StatusReporter` and the adapter for sessions took `NodeAssembly` and used 16 and 10 of its fields. They now take
collaborators. `RetentionAssembly`, `AdminWiring`, `Recovery` and `ProtocolNode` still take it, because they construct, restore or schedule the parts.

**Cycles.** The rule covered only the core. Applied to all modules, it found one cycle in the server and one in the local cluster's proxy.
