package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.devcluster.LocalCluster;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.loadgen.dispatch.DispatchOptions;
import io.meridel.loadgen.dispatch.LatencyWindow;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The documented rolling restart under load. {@code bin/fault-runs rolling} also asserts its p99.
 */
class RollingRestartTest {
  private static final int SITE_COUNT =
      Integer.getInteger("meridel.sites", ProcessCluster.IS_TIMED ? 2 : 1);
  private static final int SERVERS_PER_SITE = Integer.getInteger("meridel.servers-per-site", 3);

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void noMessageIsLostOrRefused() throws IOException {
    LocalCluster cluster = harness.start(SITE_COUNT, SERVERS_PER_SITE);
    Operator operator = new Operator(cluster);
    DispatchLoad workload =
        harness.startWorkload(DispatchOptions.create(ProcessCluster.DEFAULT_RATE).enableFailover());
    LatencyWindow window = harness.expectPromisedLatency("rolling restart", harness.getAllSites());
    for (String server : cluster.getTopology().getServers()) {
      operator.run(server, "drain");
      ProcessCluster.terminateServer(cluster, server);
      cluster.startServers(server);
      cluster.waitForView(harness.getAllSites(), TIMEOUT);
      operator.run(server, "drain --cancel");
      workload.waitForProgress(harness.getAllSites());
    }
    window.end();
    harness.finishAndCheck();
    assertThat(workload.getRefusalCountByReason()).isEmpty();
  }
}
