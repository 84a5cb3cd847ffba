package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.client.Message;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.server.config.Address;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.RetainedBlocks;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The retained state through the Java client. */
class RetainedStateTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void concurrentValuesStayAndSubscriptionsContinueFromTheState() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    MeridelClient north = harness.connectClient(harness.createClientOptions("site1"));
    MeridelClient south = harness.connectClient(harness.createClientOptions("site2"));
    publishStored(north, createValue("tracks/7", "old"));
    publishStored(north, createValue("tracks/8", "kept"));
    publishStored(north, OutgoingMessage.of("tracks/8", "not retained".getBytes(UTF_8)));
    assertThat(readValues(south, "tracks/#")).containsExactly("old", "kept");

    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    publishStored(north, createValue("tracks/7", "north"));
    publishStored(south, createValue("tracks/7", "south"));
    publishStored(south, OutgoingMessage.createDeletion("tracks/8"));
    cluster.changeNetwork(NetworkFaults::healAll);
    assertThat(south.awaitStable(south.getToken())).succeedsWithin(TIMEOUT);
    assertThat(north.awaitStable(north.getToken())).succeedsWithin(TIMEOUT);
    assertThat(readValues(north, "tracks/+")).containsExactlyInAnyOrder("north", "south");
    assertThat(readValues(south, "tracks/7")).containsExactlyInAnyOrder("north", "south");
    publishStored(
        harness.connectClient(harness.createClientOptions("site2")),
        createValue("tracks/7", "new"));
    assertThat(readValues(north, "tracks/#")).containsExactly("new");

    assertThat(resendValue(cluster, "tracks/7", "resent")).isInstanceOf(ServerFrame.Stored.class);
    assertThat(readValues(north, "tracks/#")).containsExactly("new", "resent");

    // Each subject is written once, so the state and the live messages must add up to all of them.
    List<List<String>> subscribers = new ArrayList<>();
    List<String> expected = IntStream.range(0, 600).mapToObj(Integer::toString).toList();
    Thread publisher =
        Thread.ofPlatform()
            .start(
                () ->
                    expected.forEach(text -> publishStored(north, createValue("n/" + text, text))));
    do {
      List<String> received = new CopyOnWriteArrayList<>();
      subscribers.add(received);
      south.subscribe(
          new SubscriptionOptions().addFilter("n/#").startAtState(),
          message -> received.add(getText(message)));
    } while (publisher.isAlive());
    for (List<String> received : subscribers) {
      waitUntil("all values arrive", () -> received.contains(expected.getLast()));
      assertThat(received).isEqualTo(expected);
    }
  }

  @Test
  @Tag("long")
  void stateOutlivesTrimmingRestartsAndWipesWithinItsQuota() throws IOException {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(1, 3).withSettings(Map.of("logBudget", "64MiB")));
    MeridelClient client = harness.connectClient(harness.createClientOptions("site1"));
    String padding = "x".repeat(100_000);
    int storedCount = 0;
    PublishOutcome outcome = client.publish(createValue("big/0", padding)).join();
    while (outcome instanceof PublishOutcome.Stored) {
      storedCount++;
      assertThat(storedCount).as("values within a quota of 4 MiB").isLessThan(43);
      outcome = client.publish(createValue("big/" + storedCount, padding)).join();
    }
    assertThat(outcome.toString()).contains("retained_quota");
    assertThat(storedCount).isGreaterThan(38);
    assertThat(cluster.fetchStatus("site1-2").path("retained").path("quotaBytes").asLong())
        .isEqualTo(4 << 20);
    client.resumePublishing();
    publishStored(client, createValue("big/0", padding));

    // A resend with an empty token adds to the values of other producers.
    assertThat(resendValue(cluster, "big/3", padding))
        .isEqualTo(new ServerFrame.Refused(1, 1, RefusalReason.RETAINED_QUOTA));

    publishStored(client, OutgoingMessage.createDeletion("big/1"));
    List<String> expected = readSubjects(client);
    assertThat(expected).hasSize(storedCount - 1);

    byte[] filler = new byte[500_000];
    new Random(1).nextBytes(filler);
    for (int index = 0; index < 200; index++) {
      publishStored(client, OutgoingMessage.of("filler", filler));
    }
    for (String server : cluster.getTopology().getServers()) {
      assertThat(cluster.fetchStatus(server).path("log").path("historyStartsAfter")).isNotEmpty();
    }
    for (String server : cluster.getTopology().getServers()) {
      cluster.killServers(server);
      Path dataDirectory = Path.of(cluster.describeServer(server).dataDir());
      Files.move(dataDirectory, dataDirectory.resolveSibling("wiped-" + server));
      cluster.startServers(server);
      cluster.waitForView("site1", TIMEOUT);
    }
    cluster.killServers("site1");
    cluster.startServers("site1");
    for (String server : cluster.getTopology().getServers()) {
      assertThat(readSubjects(harness.connectClient(harness.createClientOptions(server))))
          .isEqualTo(expected);
    }
  }

  /**
   * Sends the frames of a resend whose first transmission had the empty token. Protocol {@code
   * version} 1 does not mark it.
   */
  private static ServerFrame resendValue(LocalCluster cluster, String subject, String text)
      throws IOException {
    MessageBlockBuilder block = new MessageBlockBuilder();
    block.add(subject, List.of(RetainedBlocks.MARKER), text.getBytes(UTF_8));
    try (Socket socket =
        BadInputTest.connect(Address.parse(cluster.describeServer("site1-1").client()))) {
      BadInputTest.send(
          socket, new ClientFrame.Hello(ClientProtocol.VERSION, 0, new ProducerId(3, 4), "", ""));
      assertThat(BadInputTest.receive(socket)).isInstanceOf(ServerFrame.Welcome.class);
      BadInputTest.send(socket, new ClientFrame.ResendRetained(1, Frontier.EMPTY));
      BadInputTest.send(socket, new ClientFrame.Publish(1, 1, 1, Frontier.EMPTY, block.build()));
      ServerFrame reply = BadInputTest.receive(socket);
      while (reply instanceof ServerFrame.PublishWaiting) {
        reply = BadInputTest.receive(socket);
      }
      return reply;
    }
  }

  private static OutgoingMessage createValue(String subject, String text) {
    return OutgoingMessage.of(subject, text.getBytes(UTF_8)).withRetain();
  }

  private static void publishStored(MeridelClient client, OutgoingMessage message) {
    assertThat(client.publish(message))
        .succeedsWithin(TIMEOUT)
        .isInstanceOf(PublishOutcome.Stored.class);
  }

  private static List<String> readValues(MeridelClient client, String filter) {
    return client.getRetainedState(filter).messages().stream()
        .map(RetainedStateTest::getText)
        .toList();
  }

  private static List<String> readSubjects(MeridelClient client) {
    return client.getRetainedState().messages().stream().map(Message::getSubject).toList();
  }

  private static String getText(Message message) {
    return new String(message.getPayload(), UTF_8);
  }
}
