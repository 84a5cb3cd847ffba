package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.ClientOptions;
import io.meridel.client.FileOutbox;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.LocalCluster;
import io.meridel.wire.client.ServerFrame;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A release that has no token of its hold is stored on the other side of a split. */
class CrossSiteFailoverTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void releaseFollowsTheDeliveriesOfAServerThatNeverAnswered() throws IOException {
    LocalCluster cluster = startSplitCluster();
    MeridelClient client =
        harness.connectClient(
            harness
                .createClientOptions("site1-1,site2-1")
                .setFailoverTimeout(ProcessCluster.TIMEOUT));
    assertThat(client.getServerName()).isEqualTo("site1-1");

    publishHold();
    cluster.pauseServers("site1-1");
    OutgoingMessage message = OutgoingMessage.of("track/17", "release".getBytes(UTF_8));
    CompletableFuture<PublishOutcome> release = client.publish(message);
    cluster.killServers("site1-1");
    assertStored(release);
    cluster.startServers("site1-1");

    healAndAssertOrder(cluster, "release");
  }

  /** No site barrier can name the hold, and none is written for a cut inside the client's site. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "site1; site2; site2-1; false",
        "site1; site2; site2-1; true",
        "site1-1,site2-1; site1-2,site2-2; site1-2; false",
        "site1-1,site2-1; site1-2,site2-2; site1-2; true"
      })
  void deletionRemovesAHoldThatTheFailedServerHadReported(
      String firstSide,
      String secondSide,
      String nextServer,
      boolean usesOutbox,
      @TempDir Path directory)
      throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    cluster.changeNetwork(network -> network.cut(firstSide, secondSide));
    cluster.waitForView(firstSide, ProcessCluster.TIMEOUT);
    assertStored(
        harness
            .connectClient(harness.createClientOptions("site1-1"))
            .publish(OutgoingMessage.of("track/17", "hold".getBytes(UTF_8)).withRetain()));
    ClientOptions options =
        harness
            .createClientOptions("site1-1," + nextServer)
            .setFailoverTimeout(ProcessCluster.TIMEOUT);
    try (FileOutbox outbox = FileOutbox.open(directory.resolve("outbox"));
        MeridelClient client =
            MeridelClient.connect(usesOutbox ? options.setOutbox(outbox) : options)) {
      // This answer follows the frontier for which the client asks when it connects.
      client.getStatus().join();
      cluster.pauseServers("site1-1");

      CompletableFuture<PublishOutcome> release =
          client.publish(OutgoingMessage.createDeletion("track/17"));
      cluster.killServers("site1-1");

      assertStored(release);
      cluster.startServers("site1-1");
      healAndAssertOrder(cluster, "");
      assertThat(client.getRetainedState("track/17").messages()).isEmpty();
    }
  }

  /** The first server stays up. If it has given its frontier, it delivers a copy of the release. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releaseFollowsTheDeliveriesOfAServerWhoseRepliesAreLost(boolean losesOnlyAcknowledgement)
      throws IOException {
    LocalCluster cluster = startSplitCluster();
    try (ReplyDroppingProxy proxy =
        new ReplyDroppingProxy(cluster.describeServer("site1-1").client())) {
      MeridelClient client =
          harness.connectClient(
              new ClientOptions(
                      List.of(proxy.getAddress(), cluster.describeServer("site2-1").client()))
                  .setFailoverTimeout(Duration.ofSeconds(3))
                  .setPublishTimeout(ProcessCluster.TIMEOUT));
      List<String> firstServerPayloads = harness.collectPayloads("site1-1", "track/17");
      publishHold();
      assertThat(client.getServerName()).isEqualTo("site1-1");
      proxy.dropRepliesFrom(
          frame -> !losesOnlyAcknowledgement || frame instanceof ServerFrame.Stored);

      assertStored(publishToTrack(client, "release"));

      assertThat(client.getServerName()).isEqualTo("site2-1");
      if (losesOnlyAcknowledgement) {
        waitUntil("site1-1 has delivered the first copy", () -> firstServerPayloads.size() == 2);
      }
      healAndAssertOrder(cluster, "release");
    }
  }

  private LocalCluster startSplitCluster() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    return cluster;
  }

  private void publishHold() {
    assertStored(
        publishToTrack(harness.connectClient(harness.createClientOptions("site1-1")), "hold"));
  }

  private static CompletableFuture<PublishOutcome> publishToTrack(
      MeridelClient client, String payload) {
    return client.publish("track/17", payload.getBytes(UTF_8));
  }

  private static void assertStored(CompletableFuture<PublishOutcome> outcome) {
    assertThat(outcome.join()).isInstanceOf(PublishOutcome.Stored.class);
  }

  private void healAndAssertOrder(LocalCluster cluster, String releasePayload) throws IOException {
    cluster.changeNetwork(network -> network.healAll());
    for (String server : cluster.getTopology().getServers()) {
      List<String> payloads = harness.collectPayloads(server, "track/17");
      waitUntil(server + " has delivered both messages", () -> payloads.size() >= 2);
      assertThat(payloads).as(server).containsExactly("hold", releasePayload);
    }
  }
}
