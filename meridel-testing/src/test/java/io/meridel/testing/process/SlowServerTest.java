package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.IS_TIMED;
import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.keepFaultFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.devcluster.LocalCluster;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.loadgen.dispatch.LatencyWindow;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One degraded server, in each role in turn. */
@Tag("long")
class SlowServerTest {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(IS_TIMED ? 10 : 2);
  private static final int MAX_VIEWS_PER_FAULT = 10;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @ParameterizedTest
  @EnumSource(names = {"JITTER", "SLOW_DISK", "REPEATED_PAUSES"})
  void otherServersKeepDelivering(ServerFault fault) throws IOException {
    LocalCluster cluster = harness.start(2, 3);
    DispatchLoad workload = harness.startWorkload();
    Set<String> roles = harness.findRoleHolders("site1").keySet();
    assertThat(roles).contains("leader", "sequencer");
    for (String role : roles) {
      String holder = harness.waitForRoleHolder("site1", role);
      String others = harness.getServersExcept(holder);
      String sitePeers = others.substring(0, others.indexOf(",site2"));
      long viewCount = workload.countViews();
      LatencyWindow window = harness.openFaultWindow(fault + " on the " + role, holder);
      fault.applyDuring(
          harness,
          cluster,
          holder,
          () -> {
            keepFaultFor(FAULT_DURATION);
            workload.waitForProgress(others);
            harness.waitForRoleHolder(sitePeers, "sequencer");
          });
      if (IS_TIMED) {
        assertThat(workload.countViews() - viewCount)
            .as("views")
            .isLessThanOrEqualTo(MAX_VIEWS_PER_FAULT);
      }
      workload.waitForProgress(harness.getAllSites());
      cluster.waitForView(harness.getAllSites(), TIMEOUT);
      window.end();
    }
    harness.finishAndCheck();
  }
}
