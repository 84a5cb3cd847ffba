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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Splits, crashes and relayed history. */
class PartitionTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  @Tag("long")
  void allServersConvergeAfterSplitWithCrashesOnBothSides() throws IOException {
    LocalCluster cluster = harness.start(3, 3);
    DispatchLoad workload = harness.startWorkload();

    harness.publishBurst();
    cluster.changeNetwork(network -> network.cut("site1", "site2,site3"));
    workload.waitForProgress("site1");
    workload.waitForProgress("site2,site3");
    harness.publishBurst();
    cluster.killServers("site1-1,site2-2");
    workload.waitForProgress("site1-2,site1-3");
    workload.waitForProgress("site2-1,site2-3,site3");
    cluster.startServers("site1-1,site2-2");
    workload.waitForProgress("site1");
    harness.publishBurst();
    cluster.killServers("site3");
    cluster.startServers("site3");
    workload.waitForProgress("site2,site3");

    cluster.changeNetwork(NetworkFaults::healAll);
    harness.publishBurst();
    cluster.killServers("site1-2");
    cluster.startServers("site1-2");
    workload.waitForProgress(harness.getAllSites());
    harness.finishAndCheck();
  }

  @Test
  void historyReachesSiteThatNeverMeetsItsOrigin() throws IOException {
    LocalCluster cluster = harness.start(3, 2);
    DispatchLoad workload = harness.startWorkload();
    cluster.changeNetwork(network -> network.cut("site3", "site1,site2"));
    DispatchApp.Sent hold = workload.addApp("site1-1").publishHold();
    workload.waitForDelivery(hold, "site2");
    DispatchApp.Sent release = workload.addApp("site2-1").publishRelease(hold);
    workload.waitForDelivery(release, "site2");
    assertThat(workload.findReceivers(hold)).doesNotContain("site3-1", "site3-2");

    cluster.killServers("site1");
    cluster.changeNetwork(network -> network.heal("site2", "site3"));
    workload.waitForDelivery(release, "site3");
    assertThat(workload.findReceivers(hold)).contains("site3-1", "site3-2");
    workload.waitForProgress("site2,site3");

    // The origin returns only so that the final check can include its subscribers.
    cluster.startServers("site1");
    harness.finishAndCheck();
  }

  @Test
  void messageWithUnreachablePredecessorIsHeldAndBlocksNobody() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    DispatchLoad workload = harness.startWorkload();
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    LatencyWindow window = harness.expectPromisedLatency("beside a held message", "site2");
    DispatchApp.Sent hold = workload.addApp("site1-1").publishHold();
    DispatchApp.Sent release = workload.addApp("site2-1").publishRelease(hold);

    assertThat(DispatchLoad.requireStored(release).isHeld()).isTrue();
    waitUntil(
        "status counts the held message",
        () -> cluster.fetchStatus("site2-1").path("heldCount").asLong() > 0);
    cluster.waitForView("site2", TIMEOUT);
    workload.waitForProgress("site2");
    keepFaultFor(Duration.ofSeconds(1));
    assertThat(workload.findReceivers(release)).isEmpty();

    // The held message itself is in the window, as far less than 1% of its messages.
    window.end();
    harness.finishAndCheck();
    assertThat(workload.findReceivers(release)).hasSize(4);
  }
}
