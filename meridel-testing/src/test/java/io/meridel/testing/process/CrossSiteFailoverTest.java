package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A release that has no token of its hold is stored on the other side of a split. */
class CrossSiteFailoverTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void releaseFollowsTheDeliveriesOfAServerThatNeverAnswered() throws IOException {
    LocalCluster cluster = splitAndPublishHold();
    MeridelClient client =
        harness.connectClient(
            harness
                .createClientOptions("site1-1,site2-1")
                .setFailoverTimeout(ProcessCluster.TIMEOUT));
    assertThat(client.getServerName()).isEqualTo("site1-1");

    cluster.pauseServers("site1-1");
    CompletableFuture<PublishOutcome> release = publishToTrack(client, "release");
    cluster.killServers("site1-1");
    assertStored(release);
    cluster.startServers("site1-1");

    healAndAssertOrder(cluster);
  }

  @Test
  void resendWithoutATokenFollowsTheCausesOfItsFirstCopy() throws IOException {
    LocalCluster cluster = splitAndPublishHold();

    assertStored(publishToTrack(connectProducer("site1-1", 1), "release"));
    assertStored(publishToTrack(connectProducer("site2-1", 2), "release"));

    healAndAssertOrder(cluster);
  }

  private LocalCluster splitAndPublishHold() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    assertStored(
        publishToTrack(harness.connectClient(harness.createClientOptions("site1-1")), "hold"));
    return cluster;
  }

  private MeridelClient connectProducer(String server, long firstNewSequence) {
    return harness.connectClient(
        harness.createClientOptions(server).setProducer("yard", 1, firstNewSequence));
  }

  private static CompletableFuture<PublishOutcome> publishToTrack(
      MeridelClient client, String payload) {
    return client.publish("track/17", payload.getBytes(UTF_8));
  }

  private static void assertStored(CompletableFuture<PublishOutcome> outcome) {
    assertThat(outcome.join()).isInstanceOf(PublishOutcome.Stored.class);
  }

  private void healAndAssertOrder(LocalCluster cluster) throws IOException {
    cluster.changeNetwork(network -> network.healAll());
    for (String server : cluster.getTopology().getServers()) {
      List<String> payloads = harness.collectPayloads(server, "track/17");
      waitUntil(server + " has delivered both messages", () -> payloads.size() >= 2);
      assertThat(payloads).as(server).containsExactly("hold", "release");
    }
  }
}
