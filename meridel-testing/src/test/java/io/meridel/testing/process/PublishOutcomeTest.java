package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.server.config.Address;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.MessageBlockBuilder;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a reported outcome means for named producers, through restarts, and with large contexts. */
class PublishOutcomeTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private LocalCluster cluster;

  @Test
  void storedMessagesAreDeliveredOnceAndOthersAreRefused() throws Exception {
    cluster = harness.start(2, 2);
    checkReusedNumberIsRefused();
    checkNameOnBothSidesOfASplit();
    checkSendWaitsThroughRestart();
    checkLargeContexts();
  }

  @Test
  void resendsInOtherRunsAndProtocolVersionsAreDeliveredOnce() throws Exception {
    cluster = harness.start(1, 3);
    List<String> payloads = IntStream.rangeClosed(1, 3000).mapToObj(String::valueOf).toList();
    assertThat(publishRange("site1-1", payloads, 0, 2000)).containsOnly("stored");
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 10; round++) {
      int startIndex = random.nextInt(2000);
      int endIndex = random.nextInt(startIndex, 2900) + 1;
      assertThat(publishRange("site1-" + (1 + round % 3), payloads, startIndex, endIndex))
          .containsOnly("stored");
    }
    assertThat(publishRange("site1-2", payloads, 0, 2900)).containsOnly("stored");

    List<String> changed = new ArrayList<>(payloads);
    changed.set(700, "other content");
    List<String> outcomes = publishRange("site1-2", changed, 0, 1500);
    assertThat(outcomes.subList(0, 700)).containsOnly("stored");
    assertThat(outcomes.get(700)).isEqualTo("sequence_conflict");
    assertThat(outcomes.subList(701, 1500)).as("identical resends").containsOnly("unknown");

    publishWithVersion1("site1-2", payloads.subList(0, 2950));
    assertThat(publishRange("site1-3", payloads, 2800, 3000)).containsOnly("stored");
    assertThat(readUntil("site1-1", "bulk", "3000")).isEqualTo(payloads);
  }

  private List<String> publishRange(
      String server, List<String> payloads, int startIndex, int endIndex) {
    return publishNamed(
        server,
        "bulk",
        startIndex + 1,
        payloads.subList(startIndex, endIndex).toArray(String[]::new));
  }

  /** Sends the frames of the client of 0.1.0, which do not tell that the producer is named. */
  private void publishWithVersion1(String server, List<String> payloads) throws IOException {
    MessageBlockBuilder block = new MessageBlockBuilder();
    payloads.forEach(payload -> block.add("bulk", List.of(), payload.getBytes(UTF_8)));
    try (Socket socket =
        BadInputTest.connect(Address.parse(cluster.describeServer(server).client()))) {
      BadInputTest.send(socket, new ClientFrame.Hello(1, 0, ProducerId.hashName("bulk"), "", ""));
      assertThat(BadInputTest.receive(socket)).isInstanceOf(ServerFrame.Welcome.class);
      BadInputTest.send(
          socket, new ClientFrame.Publish(1, 1, payloads.size(), Frontier.EMPTY, block.build()));
      assertThat(BadInputTest.receive(socket)).isInstanceOf(ServerFrame.Stored.class);
    }
  }

  private void checkReusedNumberIsRefused() {
    assertThat(publishNamed("site1-1", "yard", 1, "hold 1")).containsExactly("stored");
    assertThat(new Operator(cluster).run("site2-2", "last-sequence --producer yard"))
        .isEqualToIgnoringNewLines("1");

    MeridelClient declaredNew =
        harness.connectClient(harness.createClientOptions("site2-2").setProducer("yard", 1, 1));
    assertThat(publishAll(declaredNew, "yard", "hold 2", "release 2"))
        .containsOnly("sequence_conflict");
    assertThat(publishNamed("site2-2", "yard", 1, "hold 2", "release 2"))
        .containsExactly("sequence_conflict", "unknown");

    assertThatThrownBy(() -> publishOverMqtt("site2-2", "yard", "hold 3"))
        .hasStackTraceContaining("DISCONNECT");
    assertThat(publishNamed("site2-2", "yard", 1, "hold 1", "release 1")).containsOnly("stored");

    assertThat(declaredNew.getLastSequence("yard")).succeedsWithin(TIMEOUT).isEqualTo(2L);
    assertThat(declaredNew.getLastSequence("unused")).succeedsWithin(TIMEOUT).isEqualTo(0L);
    assertThat(readUntil("site1-1", "yard", "release 1")).containsExactly("hold 1", "release 1");
  }

  private void checkNameOnBothSidesOfASplit() {
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    assertThat(publishNamed("site1-1", "split", 1, "resend", "hold A", "release A"))
        .containsOnly("stored");
    assertThat(publishNamed("site2-1", "split", 1, "resend", "hold B", "release B", "next B"))
        .containsOnly("stored");
    publishOverMqtt("site1-2", "mqtt", "resend", "hold A");
    publishOverMqtt("site2-2", "mqtt", "resend", "hold B");
    Operator operator = new Operator(cluster);
    operator.restart("site1-1");
    cluster.changeNetwork(NetworkFaults::healAll);
    operator.waitForStatus(
        "site1,site2",
        "11 messages are stable",
        status -> status.path("stableCount").asLong() == 11);

    assertThat(publishNamed("site1-1", "split", 5, "end")).containsOnly("stored");
    assertThat(publishNamed("site1-1", "mqtt", 3, "end")).containsOnly("stored");
    for (String server : cluster.getTopology().getServers()) {
      assertThat(readUntil(server, "split", "end"))
          .hasSize(7)
          .containsSubsequence("resend", "hold A", "release A")
          .containsSubsequence("resend", "hold B", "release B", "next B");
      assertThat(readUntil(server, "mqtt", "end"))
          .containsExactlyInAnyOrder("resend", "hold A", "hold B", "end");
    }
  }

  /** With another site unreachable, the restarted server is not ready for over a second. */
  private void checkSendWaitsThroughRestart() {
    MeridelClient client = harness.connectClient(harness.createClientOptions("site1-1"));
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    cluster.killServers("site1-1");
    waitUntil("the client is disconnected", () -> !client.isConnected());
    CompletableFuture<PublishOutcome> outcome = client.publish("restart", new byte[1]);
    cluster.startServers("site1-1");
    assertThat(outcome).succeedsWithin(TIMEOUT).isInstanceOf(PublishOutcome.Stored.class);
  }

  private void checkLargeContexts() {
    MeridelClient client = harness.connectClient(harness.createClientOptions("site2-1"));
    OutgoingMessage message = OutgoingMessage.of("context", new byte[1]);
    assertThat(
            formatOutcome(
                client
                    .publish(
                        message.withAfter(
                            createToken(client, ClientProtocol.MAX_TOKEN_ENTRIES + 1)))
                    .join()))
        .isEqualTo("too_large");
    client.resumePublishing();
    assertThat(formatOutcome(client.publish(message).join())).isEqualTo("stored");

    client.includeToken(Token.parse(createToken(client, 14 * 1024).toString()));
    assertThat(publishAll(client, "context", "first", "second")).containsOnly("stored");
  }

  private static Token createToken(MeridelClient client, int entryCount) {
    SplittableRandom random = new SplittableRandom(1);
    return new Token(
        client.getClusterId(),
        Frontier.copyOf(
            Stream.generate(() -> Ids.generate(random))
                .limit(entryCount)
                .collect(Collectors.toMap(stream -> stream, _ -> 1L))));
  }

  private List<String> publishNamed(
      String server, String name, long firstSequence, String... payloads) {
    try (MeridelClient client =
        MeridelClient.connect(
            harness.createClientOptions(server).setProducer(name, firstSequence))) {
      return publishAll(client, name, payloads);
    }
  }

  private static List<String> publishAll(MeridelClient client, String subject, String... payloads) {
    List<CompletableFuture<PublishOutcome>> outcomes =
        Stream.of(payloads)
            .map(payload -> client.publish(subject, payload.getBytes(UTF_8)))
            .toList();
    return outcomes.stream().map(outcome -> formatOutcome(outcome.join())).toList();
  }

  private static String formatOutcome(PublishOutcome outcome) {
    return switch (outcome) {
      case PublishOutcome.Stored _ -> "stored";
      case PublishOutcome.Refused refused -> refused.reason();
      case PublishOutcome.Unknown _ -> "unknown";
    };
  }

  private void publishOverMqtt(String server, String name, String... payloads) {
    URI address = URI.create("tcp://" + cluster.describeServer(server).mqtt());
    Mqtt5BlockingClient client =
        Mqtt5Client.builder()
            .serverHost(address.getHost())
            .serverPort(address.getPort())
            .buildBlocking();
    client.connectWith().userProperties().add("producer", name).applyUserProperties().send();
    for (int index = 0; index < payloads.length; index++) {
      client
          .publishWith()
          .topic(name)
          .qos(MqttQos.AT_LEAST_ONCE)
          .payload(payloads[index].getBytes(UTF_8))
          .userProperties()
          .add("sequence", String.valueOf(index + 1))
          .applyUserProperties()
          .send();
    }
    client.disconnect();
  }

  private List<String> readUntil(String server, String subject, String lastPayload) {
    List<String> payloads = harness.collectPayloads(server, subject);
    waitUntil(server + " has delivered " + lastPayload, () -> payloads.contains(lastPayload));
    return payloads;
  }
}
