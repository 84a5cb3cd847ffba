package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.server.config.Address;
import io.meridel.testing.process.ProcessCluster;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Retained messages through stock MQTT clients. */
class RetainedMessageTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private StockClients clients;
  private MeridelClient nativeClient;

  @Test
  void retainedMessagesAgreeJoinTheLiveOrderAndOutlastAConnection() throws Exception {
    LocalCluster cluster = harness.start(2, 2);
    nativeClient = harness.connectClient(harness.createClientOptions("site1"));
    clients = new StockClients(cluster);
    try (StockClients _ = clients) {
      checkSameValueAfterSplit(cluster);
      checkOwnNumbers();
      checkQos2Retransmission(cluster);
      checkSubscriptionsDuringUpdates();
      checkResumedSession(MqttQos.AT_LEAST_ONCE);
      checkResumedSession(MqttQos.EXACTLY_ONCE);
    }
  }

  private void checkSameValueAfterSplit(LocalCluster cluster) throws IOException {
    publishWithMosquitto("site1-1", "track/8", "deleted");
    publishWithMosquitto("site2-1", "track/8", "");
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    cluster.waitForView("site1", TIMEOUT);
    cluster.waitForView("site2", TIMEOUT);
    publishWithMosquitto("site1-1", "track/7", "north");
    publishWithMosquitto("site2-1", "track/7", "south");
    cluster.changeNetwork(NetworkFaults::healAll);
    cluster.waitForView(harness.getAllSites(), TIMEOUT);
    waitUntil(
        "the state has both values",
        () -> nativeClient.getRetainedState("track/#").messages().size() == 2);
    publishNative("track/9", "native");
    for (String server : cluster.getTopology().getServers()) {
      assertThat(
              clients
                  .startMosquitto(
                      "mosquitto_sub", server, "311", 1, "track/#", "-C", 2, "-F", "%r %t %p")
                  .waitForSuccess())
          .containsExactly("1 track/7 south", "1 track/9 native");
    }
  }

  private void checkOwnNumbers() throws IOException {
    publishWithMosquitto("site1-1", "named", "unnamed");
    Mqtt5AsyncClient client = connectSession("site1-1", "named", true).client;
    for (String sequence : List.of("1", "2")) {
      assertThat(
              client
                  .publishWith()
                  .topic("named")
                  .qos(MqttQos.AT_LEAST_ONCE)
                  .retain(true)
                  .payload(sequence.getBytes(UTF_8))
                  .userProperties()
                  .add("producer", "app")
                  .add("sequence", sequence)
                  .applyUserProperties()
                  .send())
          .succeedsWithin(TIMEOUT);
      assertThat(readValues("named")).containsExactly(sequence);
    }
    client.disconnect().join();
  }

  /** A persistent session sends one packet with DUP and one without, in a single write. */
  private void checkQos2Retransmission(LocalCluster cluster) throws IOException {
    publishWithMosquitto("site1-1", "qos2/1", "old");
    publishWithMosquitto("site1-1", "qos2/2", "old");
    EmbeddedChannel encoder = new EmbeddedChannel(MqttEncoder.INSTANCE);
    encoder.writeOutbound(
        MqttMessageBuilders.connect().clientId("qos2").cleanSession(false).build(),
        createQos2Packet(1, true),
        createQos2Packet(2, false));
    ByteBuf packets = Unpooled.wrappedBuffer(encoder.outboundMessages().toArray(ByteBuf[]::new));
    Address address = Address.parse(cluster.describeServer("site1-1").mqtt());
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(ByteBufUtil.getBytes(packets));
      waitUntil("the second packet is stored", () -> readValues("qos2/2").contains("new"));
    } finally {
      packets.release();
    }
    assertThat(readValues("qos2/1")).containsExactly("old", "new");
    assertThat(readValues("qos2/2")).containsExactly("new");
  }

  private static MqttPublishMessage createQos2Packet(int packetId, boolean duplicate) {
    return new MqttPublishMessage(
        new MqttFixedHeader(MqttMessageType.PUBLISH, duplicate, MqttQoS.EXACTLY_ONCE, true, 0),
        new MqttPublishVariableHeader("qos2/" + packetId, packetId),
        Unpooled.copiedBuffer("new", UTF_8));
  }

  private List<String> readValues(String subject) {
    return nativeClient.getRetainedState(subject).messages().stream()
        .map(message -> new String(message.getPayload(), UTF_8))
        .toList();
  }

  /** The quiet first filter leaves each session's position behind the state. */
  private void checkSubscriptionsDuringUpdates() throws InterruptedException {
    AtomicBoolean running = new AtomicBoolean(true);
    AtomicInteger counter = new AtomicInteger();
    publishNative("counter", "0");
    Thread publisher =
        Thread.ofPlatform()
            .start(
                () -> {
                  while (running.get()) {
                    publishNative("counter", String.valueOf(counter.incrementAndGet()));
                  }
                });
    List<Session> sessions = new ArrayList<>();
    try {
      for (int index = 0; index < 4; index++) {
        Session session = connectSession("site2-1", "counter-" + index, true);
        sessions.add(session);
        if (index % 2 == 0) {
          session.subscribe("quiet", MqttQos.AT_LEAST_ONCE);
          int previous = counter.get();
          waitUntil("the counter advances", () -> counter.get() > previous + 20);
        }
        session.subscribe("counter", MqttQos.AT_LEAST_ONCE);
      }
    } finally {
      running.set(false);
      publisher.join();
    }
    for (Session session : sessions) {
      waitUntil(
          "the last value arrives", () -> session.listPayloads().contains(counter.toString()));
      int first = Integer.parseInt(session.listPayloads().getFirst());
      assertThat(session.listPayloads())
          .isEqualTo(
              IntStream.rangeClosed(first, counter.get()).mapToObj(String::valueOf).toList());
      assertThat(session.received)
          .filteredOn(Mqtt5Publish::isRetain)
          .containsExactly(session.received.getFirst());
      session.client.disconnect().join();
    }
  }

  /** The first connection acknowledges nothing, so Receive Maximum keeps most values unsent. */
  private void checkResumedSession(MqttQos qos) {
    List<String> expected = IntStream.range(0, 30).mapToObj(String::valueOf).toList();
    expected.forEach(text -> publishNative(qos + "/" + text, text));
    Session first = connectSession("site1-1", qos.name(), false);
    first.subscribe(qos + "/+", qos);
    waitUntil("the first values arrive", () -> first.received.size() >= 5);
    first.client.disconnect().join();

    Session second = connectSession("site2-2", qos.name(), true);
    waitUntil("all values arrive", () -> second.received.size() >= expected.size());
    publishNative(qos + "/live", "live");
    waitUntil("the live message arrives", () -> second.listPayloads().contains("live"));
    assertThat(second.listPayloads().subList(0, expected.size())).isEqualTo(expected);
    assertThat(second.received).hasSize(expected.size() + 1);
    second.client.disconnect().join();

    Session third = connectSession("site1-2", qos.name(), true);
    publishNative(qos + "/last", "last");
    waitUntil("the last message arrives", () -> third.listPayloads().contains("last"));
    assertThat(third.received).noneMatch(Mqtt5Publish::isRetain);
    third.client.disconnect().join();
  }

  private Session connectSession(String server, String identifier, boolean acknowledges) {
    Mqtt5AsyncClient client =
        clients.createHiveMqBuilder(server).identifier(identifier).useMqttVersion5().buildAsync();
    Session session = new Session(client, new CopyOnWriteArrayList<>());
    client.publishes(MqttGlobalPublishFilter.ALL, session.received::add, !acknowledges);
    assertThat(
            client
                .connectWith()
                .cleanStart(false)
                .sessionExpiryInterval(600)
                .restrictions()
                .receiveMaximum(acknowledges ? 100 : 5)
                .applyRestrictions()
                .send())
        .succeedsWithin(TIMEOUT);
    return session;
  }

  private void publishWithMosquitto(String server, String topic, String payload)
      throws IOException {
    clients
        .startMosquitto("mosquitto_pub", server, "5", 1, topic, "-r", "-m", payload)
        .waitForSuccess();
  }

  private void publishNative(String subject, String text) {
    assertThat(nativeClient.publish(OutgoingMessage.of(subject, text.getBytes(UTF_8)).withRetain()))
        .succeedsWithin(TIMEOUT)
        .isInstanceOf(PublishOutcome.Stored.class);
  }

  private record Session(Mqtt5AsyncClient client, List<Mqtt5Publish> received) {
    void subscribe(String filter, MqttQos qos) {
      assertThat(client.subscribeWith().topicFilter(filter).qos(qos).send())
          .succeedsWithin(TIMEOUT);
    }

    List<String> listPayloads() {
      return received.stream().map(next -> new String(next.getPayloadAsBytes(), UTF_8)).toList();
    }
  }
}
