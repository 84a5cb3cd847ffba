package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.keepFaultFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.command.Units;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.loadgen.dispatch.LatencyWindow;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A long run of {@code bin/fault-runs roles}: the holder of each role fails in turn. */
class RoleFailoverRun {
  private static final Duration FAULT_DURATION =
      Units.parseDuration(System.getProperty("meridel.duration", "3s"));
  private static final int SITE_COUNT = Integer.getInteger("meridel.sites", 2);
  private static final int SERVERS_PER_SITE = Integer.getInteger("meridel.servers-per-site", 4);

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @ParameterizedTest
  @EnumSource(names = {"KILL", "PAUSE", "STALLED_DISK"})
  void noMessageOfHealthyServersTakesOneSecond(ServerFault fault) throws IOException {
    System.out.printf(
        "%s: %d sites of %d servers, %d msg/s%n",
        fault, SITE_COUNT, SERVERS_PER_SITE, ProcessCluster.DEFAULT_RATE);
    LocalCluster cluster =
        harness.start(
            ClusterSpec.create(SITE_COUNT, SERVERS_PER_SITE)
                .withLink(LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(40)))
                .withSettings(Map.of("logBudget", ProcessCluster.LONG_RUN_LOG_BUDGET)));
    DispatchLoad workload = harness.startWorkload();
    Map<String, LatencyWindow> windowByRole = new LinkedHashMap<>();
    for (String role : harness.findRoleHolders("site1").keySet()) {
      String holder = harness.waitForRoleHolder("site1", role);
      LatencyWindow window =
          harness.openFaultWindow("%s on %s (%s)".formatted(fault, holder, role), holder);
      fault.applyDuring(harness, cluster, holder, () -> keepFaultFor(FAULT_DURATION));
      // The holder's return is part of the window, because roles may move back to it.
      cluster.waitForView(harness.getAllSites(), TIMEOUT);
      workload.waitForProgress(harness.getAllSites());
      window.end();
      windowByRole.put(role, window);
    }
    harness.finishAndCheck();
    assertThat(windowByRole)
        .containsKeys("leader", "sequencer")
        .allSatisfy(
            (role, window) ->
                assertThat(window.getWorstPercentile(100))
                    .as(role)
                    .isLessThan(Duration.ofSeconds(1)));
  }
}
