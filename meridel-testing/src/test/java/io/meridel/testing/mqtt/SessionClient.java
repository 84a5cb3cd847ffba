package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.config.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** One MQTT 5 connection at QoS 1, with Meridel's properties. It acknowledges only on request. */
public final class SessionClient implements AutoCloseable {
  public final MqttConnAckVariableHeader connectAck;

  /** The topic of {@link #sendPublish}. */
  public String topic = "track";

  private final List<String> payloads = new ArrayList<>();
  private final Socket socket;
  private final EmbeddedChannel codec =
      new EmbeddedChannel(new MqttDecoder(1 << 20), MqttEncoder.INSTANCE);
  private boolean acknowledging;
  private int lastPacketId;

  /** Sends a SUBSCRIBE for any {@code filters} together with the CONNECT. */
  public SessionClient(String address, String clientId, int expirySeconds, String... filters)
      throws IOException {
    Address parsed = Address.parse(address);
    socket = new Socket(parsed.host(), parsed.port());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    MqttProperties properties = new MqttProperties();
    properties.add(new IntegerProperty(MqttProperties.SESSION_EXPIRY_INTERVAL, expirySeconds));
    properties.add(new MqttProperties.UserProperty("meridel-enable", "true"));
    MqttMessage connect =
        MqttMessageBuilders.connect()
            .protocolVersion(MqttVersion.MQTT_5)
            .clientId(clientId)
            .properties(properties)
            .build();
    sendPackets(
        filters.length == 0 ? List.of(connect) : List.of(connect, createSubscribe(filters)));
    connectAck = (MqttConnAckVariableHeader) receiveUntil(MqttMessageType.CONNACK).variableHeader();
    if (filters.length > 0
        && connectAck.connectReturnCode() == MqttConnectReturnCode.CONNECTION_ACCEPTED) {
      receiveUntil(MqttMessageType.SUBACK);
    }
  }

  String getReasonString() {
    return (String) connectAck.properties().getProperty(MqttProperties.REASON_STRING).value();
  }

  void enableAcknowledgements() {
    acknowledging = true;
  }

  void subscribe(String filter) throws IOException {
    sendPackets(List.of(createSubscribe(filter)));
    receiveUntil(MqttMessageType.SUBACK);
  }

  /** Subscribes to {@code track} with No Local, from the earliest message. */
  void subscribeNoLocal() throws IOException {
    MqttProperties properties = new MqttProperties();
    properties.add(new MqttProperties.UserProperty("meridel-from", "earliest"));
    MqttSubscriptionOption option =
        new MqttSubscriptionOption(
            MqttQoS.AT_LEAST_ONCE,
            true,
            false,
            MqttSubscriptionOption.RetainedHandlingPolicy.SEND_AT_SUBSCRIBE);
    sendPackets(
        List.of(
            MqttMessageBuilders.subscribe()
                .messageId(1)
                .properties(properties)
                .addSubscription("track", option)
                .build()));
    receiveUntil(MqttMessageType.SUBACK);
  }

  void unsubscribe(String... filters) throws IOException {
    sendPackets(List.of(createUnsubscribe(filters)));
    receiveUntil(MqttMessageType.UNSUBACK);
  }

  /** Sends both packets together, so that no write of the session has {@code filter}. */
  void subscribeAndUnsubscribe(String filter) throws IOException {
    sendPackets(List.of(createSubscribe(filter), createUnsubscribe(filter)));
    receiveUntil(MqttMessageType.SUBACK);
    receiveUntil(MqttMessageType.UNSUBACK);
  }

  /** Sends a message on {@link #topic}. {@code properties} are keys and values. */
  public void sendPublish(int qos, boolean duplicate, String payload, String... properties)
      throws IOException {
    MqttProperties userProperties = new MqttProperties();
    for (int index = 0; index < properties.length; index += 2) {
      userProperties.add(new MqttProperties.UserProperty(properties[index], properties[index + 1]));
    }
    sendPackets(
        List.of(
            new MqttPublishMessage(
                new MqttFixedHeader(
                    MqttMessageType.PUBLISH, duplicate, MqttQoS.valueOf(qos), false, 0),
                new MqttPublishVariableHeader(topic, ++lastPacketId, userProperties),
                Unpooled.copiedBuffer(payload, UTF_8))));
  }

  public void expectPubrec() throws IOException {
    receiveUntil(MqttMessageType.PUBREC);
  }

  /** Returns the user properties of the PUBACK that must be the next packet. */
  Map<String, String> expectPuback() throws IOException {
    return getUserProperties(
        ((MqttPubReplyMessageVariableHeader) receiveUntil(MqttMessageType.PUBACK).variableHeader())
            .properties());
  }

  static Map<String, String> getUserProperties(MqttProperties properties) {
    return properties.getProperties(MqttProperties.USER_PROPERTY).stream()
        .map(property -> (MqttProperties.StringPair) property.value())
        .collect(Collectors.toMap(pair -> pair.key, pair -> pair.value));
  }

  /** Returns the Reason String of the DISCONNECT that must be the next packet. */
  String receiveDisconnect() throws IOException {
    MqttReasonCodeAndPropertiesVariableHeader header =
        (MqttReasonCodeAndPropertiesVariableHeader)
            receiveUntil(MqttMessageType.DISCONNECT).variableHeader();
    return (String) header.properties().getProperty(MqttProperties.REASON_STRING).value();
  }

  /** Returns all payloads of this connection up to {@code last}. */
  public List<String> receivePayloads(String last) throws IOException {
    while (!payloads.contains(last)) {
      receiveUntil(MqttMessageType.PUBLISH);
    }
    return payloads;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private MqttMessage receiveUntil(MqttMessageType type) throws IOException {
    while (true) {
      MqttMessage packet = receivePacket();
      if (packet instanceof MqttPublishMessage publish) {
        payloads.add(publish.payload().toString(UTF_8));
        publish.release();
        if (acknowledging) {
          int packetId = publish.variableHeader().packetId();
          sendPackets(List.of(MqttMessageBuilders.pubAck().packetId(packetId).build()));
        }
      } else {
        assertThat(packet.fixedHeader().messageType()).as("%s", packet).isEqualTo(type);
      }
      if (packet.fixedHeader().messageType() == type) {
        return packet;
      }
    }
  }

  private MqttMessage receivePacket() throws IOException {
    byte[] bytes = new byte[4096];
    while (codec.inboundMessages().isEmpty()) {
      int length = socket.getInputStream().read(bytes);
      assertThat(length).as("end of stream after %s", payloads).isPositive();
      codec.writeInbound(Unpooled.copiedBuffer(bytes, 0, length));
    }
    return codec.readInbound();
  }

  private void sendPackets(List<MqttMessage> packets) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (MqttMessage packet : packets) {
      codec.writeOutbound(packet);
      ByteBuf buffer = codec.readOutbound();
      bytes.writeBytes(ByteBufUtil.getBytes(buffer));
      buffer.release();
    }
    bytes.writeTo(socket.getOutputStream());
  }

  private static MqttMessage createUnsubscribe(String... filters) {
    MqttMessageBuilders.UnsubscribeBuilder builder = MqttMessageBuilders.unsubscribe().messageId(2);
    List.of(filters).forEach(builder::addTopicFilter);
    return builder.build();
  }

  private static MqttMessage createSubscribe(String... filters) {
    MqttMessageBuilders.SubscribeBuilder builder = MqttMessageBuilders.subscribe().messageId(1);
    List.of(filters).forEach(filter -> builder.addSubscription(MqttQoS.AT_LEAST_ONCE, filter));
    return builder.build();
  }
}
