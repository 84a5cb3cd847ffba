package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.keepFaultFor;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.loadgen.dispatch.DispatchApp;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.loadgen.dispatch.LatencyWindow;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Partial cuts, silent loss and connection resets. */
@Tag("long")
class NetworkFaultTest {
  private static final Duration SETTLED_VIEW_DURATION = Duration.ofSeconds(3);

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @ParameterizedTest(name = "{2} to {3}, one way: {4}")
  @CsvSource({
    "3, 2, site1, site2, false",
    "3, 2, site1, site2, true",
    "1, 3, site1-1, site1-2, false",
    "1, 3, site1-1, site1-2, true"
  })
  void messagesPassAroundPartialCut(
      int siteCount, int serversPerSite, String first, String second, boolean isOneWay)
      throws IOException {
    LocalCluster cluster = harness.start(siteCount, serversPerSite);
    DispatchLoad workload = harness.startWorkload();
    LatencyWindow window = harness.expectPromisedLatency("partial cut", harness.getAllSites());
    harness.publishBurst();
    cluster.changeNetwork(
        isOneWay
            ? network -> network.cutOneWay(first, second)
            : network -> network.cut(first, second));
    workload.waitForProgress(harness.getAllSites());

    waitUntil(
        "no view changes for " + SETTLED_VIEW_DURATION,
        () -> {
          long viewCount = workload.countViews();
          keepFaultFor(SETTLED_VIEW_DURATION);
          return workload.countViews() == viewCount;
        });
    workload.waitForProgress(harness.getAllSites());
    window.end();
    harness.finishAndCheck();
    assertThat(workload.getRefusalCountByReason()).isEmpty();
  }

  @Test
  void resetsAtRandomOffsetsLeaveNoGap() throws IOException {
    LocalCluster cluster = harness.start(2, 3);
    DispatchLoad workload = harness.startWorkload();
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    for (String server : List.of("site1-1", "site2-1")) {
      DispatchApp app = workload.addApp(server);
      IntStream.range(0, 5_000).forEach(_ -> app.publishHold());
      DispatchLoad.requireStored(app.publishHold());
    }
    cluster.waitForView("site1", TIMEOUT);

    cluster.changeNetwork(
        network -> {
          network.changeLinks("site1,site2", "site1,site2", link -> link.withResets(1 << 20));
          network.healAll();
        });
    waitUntil(
        "the backlog has crossed the link",
        () -> {
          // Stability is read first, so that no server's later count can be lower.
          long stableCount = cluster.fetchStatus("site1-1").path("stableCount").asLong();
          assertThat(cluster.getTopology().getServers())
              .allSatisfy(
                  server ->
                      assertThat(cluster.fetchStatus(server).path("deliveredCount").asLong())
                          .isGreaterThanOrEqualTo(stableCount));
          return stableCount > 10_000;
        });
    workload.waitForProgress(harness.getAllSites());
    harness.finishAndCheck();
  }

  @Test
  void silentLossShorterAndLongerThanFailureTimeoutDeliversOnce() throws IOException {
    LocalCluster cluster = harness.start(2, 3);
    DispatchLoad workload = harness.startWorkload();
    for (String isolated : List.of("site1", "site2-1")) {
      for (int millis : List.of(50, 250, 700, 3_000)) {
        harness.publishBurst();
        cluster.changeNetwork(network -> network.cut(isolated, "site2"));
        harness.publishBurst();
        keepFaultFor(Duration.ofMillis(millis));
        cluster.changeNetwork(NetworkFaults::healAll);
        workload.waitForProgress(harness.getAllSites());
      }
    }
    harness.finishAndCheck();
  }
}
