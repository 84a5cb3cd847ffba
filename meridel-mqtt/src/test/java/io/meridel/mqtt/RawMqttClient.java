package io.meridel.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Exchanges single MQTT packets over a blocking socket, with no automatic replies. */
final class RawMqttClient {
  final Socket socket;

  private final EmbeddedChannel codec =
      new EmbeddedChannel(new MqttDecoder(1 << 20), MqttEncoder.INSTANCE);

  RawMqttClient(MqttFixture server) throws IOException {
    socket = server.connectMqtt();
  }

  /** Returns a CONNECT that resumes a session which outlives its connection. */
  static MqttMessageBuilders.ConnectBuilder createConnect(
      String clientId, String... userProperties) {
    MqttProperties properties = createProperties(userProperties);
    properties.add(new IntegerProperty(MqttProperties.SESSION_EXPIRY_INTERVAL, 600));
    return MqttMessageBuilders.connect()
        .protocolVersion(MqttVersion.MQTT_5)
        .clientId(clientId)
        .properties(properties);
  }

  /** Like {@link #createConnect}, and enables {@link MeridelProperties}. */
  static MqttMessageBuilders.ConnectBuilder createEnabledConnect(
      String clientId, String... userProperties) {
    return createConnect(
        clientId,
        Stream.concat(Stream.of(MeridelProperties.ENABLE, "true"), Stream.of(userProperties))
            .toArray(String[]::new));
  }

  static MqttPublishMessage createPublish(
      String topic, int qos, int packetId, boolean duplicate, String... userProperties) {
    return createPublish(
        new MqttFixedHeader(MqttMessageType.PUBLISH, duplicate, MqttQoS.valueOf(qos), false, 0),
        topic,
        packetId,
        createProperties(userProperties));
  }

  static MqttPublishMessage createPublish(
      MqttFixedHeader header, String topic, int packetId, MqttProperties properties) {
    return new MqttPublishMessage(
        header,
        new MqttPublishVariableHeader(topic, packetId, properties),
        Unpooled.wrappedBuffer(new byte[] {1}));
  }

  static MqttMessage createSubscribe(String filter, int qos, String... userProperties) {
    return MqttMessageBuilders.subscribe()
        .messageId(1)
        .addSubscription(MqttQoS.valueOf(qos), filter)
        .properties(createProperties(userProperties))
        .build();
  }

  static MqttMessage createReply(MqttMessageType type, int packetId) {
    return new MqttMessage(
        new MqttFixedHeader(
            type, false, MqttQoS.valueOf(type == MqttMessageType.PUBREL ? 1 : 0), false, 0),
        MqttMessageIdVariableHeader.from(packetId));
  }

  static MqttProperties createProperties(String... keysAndValues) {
    MqttProperties properties = new MqttProperties();
    for (int index = 0; index < keysAndValues.length; index += 2) {
      properties.add(new UserProperty(keysAndValues[index], keysAndValues[index + 1]));
    }
    return properties;
  }

  static Map<String, String> getUserProperties(MqttProperties properties) {
    return new PacketProperties(properties)
        .getUserProperties().stream()
            .collect(Collectors.toMap(pair -> pair.key, pair -> pair.value));
  }

  byte[] encode(MqttMessage... packets) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (MqttMessage packet : packets) {
      codec.writeOutbound(packet);
      ByteBuf buffer = codec.readOutbound();
      bytes.writeBytes(ByteBufUtil.getBytes(buffer));
      buffer.release();
    }
    return bytes.toByteArray();
  }

  void send(MqttMessage... packets) throws IOException {
    socket.getOutputStream().write(encode(packets));
  }

  MqttConnAckVariableHeader connect(MqttMessageBuilders.ConnectBuilder connect) throws IOException {
    send(connect.build());
    return (MqttConnAckVariableHeader) receive(MqttMessageType.CONNACK).variableHeader();
  }

  int subscribe(String filter, int qos, String... userProperties) throws IOException {
    send(createSubscribe(filter, qos, userProperties));
    return ((MqttSubAckMessage) receive(MqttMessageType.SUBACK)).payload().reasonCodes().getFirst();
  }

  /** Subscribes at QoS 1. */
  void subscribeNoLocal(String filter) throws IOException {
    send(createNoLocalSubscribe(filter));
    receive(MqttMessageType.SUBACK);
  }

  static MqttMessage createNoLocalSubscribe(String filter) {
    MqttSubscriptionOption option =
        new MqttSubscriptionOption(
            MqttQoS.AT_LEAST_ONCE,
            true,
            false,
            MqttSubscriptionOption.RetainedHandlingPolicy.SEND_AT_SUBSCRIBE);
    return MqttMessageBuilders.subscribe().messageId(1).addSubscription(filter, option).build();
  }

  MqttMessage receive(MqttMessageType type) throws IOException {
    MqttMessage packet = receiveAny();
    assertThat(packet.fixedHeader().messageType()).as("%s", packet).isEqualTo(type);
    return packet;
  }

  MqttMessage receiveAny() throws IOException {
    byte[] bytes = new byte[4096];
    while (codec.inboundMessages().isEmpty()) {
      int length = socket.getInputStream().read(bytes);
      assertThat(length).as("end of stream, expected a packet").isPositive();
      codec.writeInbound(Unpooled.copiedBuffer(bytes, 0, length));
    }
    MqttMessage packet = codec.readInbound();
    assertThat(packet.decoderResult().isSuccess()).isTrue();
    return packet;
  }

  MqttPublishMessage receivePublish(String topic) throws IOException {
    MqttPublishMessage packet = (MqttPublishMessage) receive(MqttMessageType.PUBLISH);
    packet.release();
    assertThat(packet.variableHeader().topicName()).isEqualTo(topic);
    return packet;
  }

  /** Returns the user properties of the next packet, which must answer {@code packetId}. */
  Map<String, String> receiveReply(MqttMessageType type, int packetId) throws IOException {
    MqttPubReplyMessageVariableHeader reply =
        (MqttPubReplyMessageVariableHeader) receive(type).variableHeader();
    assertThat(reply.messageId()).isEqualTo(packetId);
    assertThat(reply.reasonCode()).isZero();
    return getUserProperties(reply.properties());
  }

  /** Checks that the server has nothing to send before its answer to a ping. */
  void expectNoPacket() throws IOException {
    send(MqttMessage.PINGREQ);
    receive(MqttMessageType.PINGRESP);
  }

  void expectDisconnect(Disconnect reason, String text) throws IOException {
    MqttReasonCodeAndPropertiesVariableHeader header =
        (MqttReasonCodeAndPropertiesVariableHeader)
            receive(MqttMessageType.DISCONNECT).variableHeader();
    assertThat(Disconnect.valueOf(header.reasonCode())).isEqualTo(reason);
    assertThat((String) header.properties().getProperty(MqttProperties.REASON_STRING).value())
        .contains(text);
    expectEnd();
  }

  void expectEnd() throws IOException {
    assertThat(codec.inboundMessages()).isEmpty();
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
    socket.close();
  }
}
