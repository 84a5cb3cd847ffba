package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.keepFaultFor;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.checker.HistoryRecord;
import io.meridel.checker.Stamp;
import io.meridel.checker.SubscriberHistory;
import io.meridel.checker.Violations;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.Message;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.LocalCluster;
import io.meridel.loadgen.dispatch.DispatchApp;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.loadgen.dispatch.DispatchOptions;
import io.meridel.loadgen.workload.PayloadReader;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Resends after lost acknowledgements, and cursors that move between servers. */
class ClientFailoverTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void producersThatFailOverAcrossASplitShareSideStreams() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    List<String> received = harness.collectPayloads("site2-2", "track/+");
    List<MeridelClient> clients =
        Stream.generate(
                () ->
                    harness.connectClient(
                        harness.createClientOptions("site1-1,site2-1").setFailoverTimeout(TIMEOUT)))
            .limit(8)
            .toList();
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    clients.forEach(client -> Operator.publishStored(client, "first"));
    cluster.killServers("site1-1");

    clients.forEach(client -> Operator.publishStored(client, "second"));

    waitUntil(
        "8 messages are held", () -> cluster.fetchStatus("site2-1").path("heldCount").asInt() == 8);
    assertThat(cluster.fetchStatus("site2-1").path("held")).hasSizeLessThan(clients.size());
    cluster.changeNetwork(network -> network.healAll());
    waitUntil("all messages arrive", () -> received.size() == 16);
    assertThat(received.getFirst()).isEqualTo("first");
    assertThat(received).filteredOn("second"::equals).hasSize(8);
  }

  @Test
  void messagesInFlightAtFailedServerAreDeliveredOnce() throws IOException {
    LocalCluster cluster = harness.start(1, 4);
    DispatchLoad workload =
        harness.startWorkload(DispatchOptions.create(ProcessCluster.DEFAULT_RATE).enableFailover());
    for (ServerFault fault : List.of(ServerFault.KILL, ServerFault.PAUSE)) {
      for (int round = 0; round < 2; round++) {
        DispatchApp app = workload.getApp("site1-1");
        String server = app.getClient().getServerName();
        IntStream.range(0, 1_000).forEach(_ -> app.publishHold());
        fault.applyDuring(
            harness, cluster, server, () -> DispatchLoad.requireStored(app.publishHold()));
        cluster.waitForView("site1", TIMEOUT);
      }
    }
    harness.finishAndCheck();
  }

  @Test
  void clientReturnsToItsFirstServerAndMissesNothing() throws IOException {
    LocalCluster cluster = harness.start(1, 3);
    MeridelClient client =
        harness.connectClient(harness.createClientOptions("site1").setFailoverTimeout(TIMEOUT));
    List<String> received = new CopyOnWriteArrayList<>();
    client.subscribe(
        new SubscriptionOptions().addFilter("track/+"),
        message -> received.add(new String(message.getPayload(), StandardCharsets.UTF_8)));
    List<String> sent = new ArrayList<>();
    Supplier<String> publishAndGetServer =
        () -> {
          sent.add(String.valueOf(sent.size()));
          Operator.publishStored(client, sent.getLast());
          return client.getServerName();
        };
    assertThat(publishAndGetServer.get()).isEqualTo("site1-1");
    cluster.killServers("site1-1");
    assertThat(publishAndGetServer.get()).isNotEqualTo("site1-1");

    cluster.startServers("site1-1");

    waitUntil("the client returns", () -> publishAndGetServer.get().equals("site1-1"));
    waitUntil("all messages arrive", () -> received.size() >= sent.size());
    assertThat(received).isEqualTo(sent);
  }

  @Test
  void cursorMovesBetweenServersThatOrderedMessagesDifferently() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    DispatchLoad workload = harness.startWorkload();
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    keepFaultFor(Duration.ofSeconds(2));
    workload.waitForProgress("site1");
    workload.waitForProgress("site2");
    HistoryRecord record = harness.finishAndCheck();
    long messageCount = record.deliveredSets().getFirst().messageCount();

    List<MeridelClient> clients =
        Stream.of("site1-1", "site2-1", "site1-2", "site2-2")
            .map(server -> harness.connectClient(harness.createClientOptions(server)))
            .toList();
    assertThat(
            readMessages(clients.get(0), null, messageCount).stream().map(Message::getId).toList())
        .isNotEqualTo(
            readMessages(clients.get(1), null, messageCount).stream().map(Message::getId).toList());

    Violations violations = new Violations();
    SubscriberHistory history =
        SubscriberHistory.createComplete(
            "moving subscriber", workload.getMaxAppCount(), violations);
    PayloadReader reader = workload.getPayloadFormat().createReader();
    Stamp stamp = new Stamp();
    Token cursor = null;
    long stepCount = Math.ceilDiv(messageCount, 23);
    for (int step = 0; step * stepCount < messageCount; step++) {
      long count = Math.min(stepCount, messageCount - step * stepCount);
      for (Message message : readMessages(clients.get(step % clients.size()), cursor, count)) {
        assertThat(reader.readPayload(message.getPayloadView(), stamp))
            .isEqualTo(PayloadReader.Result.VALID);
        history.recordDelivery(stamp, 0);
        cursor = message.getCursor();
      }
    }
    assertThat(violations.getExamples()).isEmpty();
    assertThat(history.getMessageCount()).isEqualTo(messageCount);
  }

  private static List<Message> readMessages(
      MeridelClient client, @Nullable Token cursor, long count) {
    SubscriptionOptions options = new SubscriptionOptions();
    if (cursor != null && client.getServerName().endsWith("-2")) {
      // This filter also matches everything, but is served by a shared reader.
      options.addFilter("+/#");
    }
    BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    try (ClientSubscription _ =
        client.subscribe(cursor == null ? options : options.startAfter(cursor), messages::add)) {
      waitUntil(count + " messages have arrived", () -> messages.size() >= count);
      return messages.stream().limit(count).toList();
    }
  }
}
