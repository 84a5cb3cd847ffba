package io.meridel.testing.simulation;

import io.meridel.wire.ServerInfo;
import java.util.List;
import java.util.Map;

/** What a server needs from the rest of the run. The collections fill as servers are created. */
record Cluster(
    Environment environment,
    Settings settings,
    SimulatedNetwork network,
    Map<String, SimulatedServer> serversByName,
    List<ServerInfo> roster,
    BatchCatalog catalog,
    Oracle oracle) {}
