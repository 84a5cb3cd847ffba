package io.meridel.mqtt;

import io.meridel.server.session.ClientChannel;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttConnectVariableHeader;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageIdAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.StringPair;
import io.netty.handler.codec.mqtt.MqttProperties.StringProperty;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttSubAckPayload;
import io.netty.handler.codec.mqtt.MqttUnsubAckMessage;
import io.netty.handler.codec.mqtt.MqttUnsubAckPayload;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the packets of one connection, in the version and within the limits of its CONNECT. */
final class PacketWriter {
  private static final int MAX_FIXED_HEADER_BYTES = 5;
  private static final int MAX_VARINT_BYTES = 4;
  private static final int MAX_REASON_CHARACTERS = 512;

  private final ClientChannel client;
  private final SendQueue queue;
  private boolean version5;
  private boolean problemInformationAllowed;
  private boolean propertiesEnabled;
  private long maxPacketBytes = Long.MAX_VALUE;
  private boolean accepted;

  PacketWriter(ClientChannel client, SendQueue queue) {
    this.client = client;
    this.queue = queue;
  }

  void configure(MqttConnectVariableHeader header) {
    version5 = header.version() == MqttVersion.MQTT_5.protocolLevel();
    PacketProperties properties = new PacketProperties(header.properties());
    problemInformationAllowed =
        version5 && properties.getInteger(MqttProperties.REQUEST_PROBLEM_INFORMATION, 1) != 0;
    propertiesEnabled = MeridelProperties.isEnabled(properties);
    maxPacketBytes =
        properties.getPositiveInteger(
            MqttProperties.MAXIMUM_PACKET_SIZE, "Maximum Packet Size", Long.MAX_VALUE);
  }

  ClientChannel getClient() {
    return client;
  }

  /** Returns whether the socket takes more. */
  boolean isWritable() {
    return !queue.isBlocked() && !client.isClosing();
  }

  /** Returns whether the socket has taken any message bytes since the previous call. */
  boolean pollProgress() {
    return queue.pollProgress();
  }

  void write(MqttMessage packet) {
    queue.add(packet, null);
  }

  boolean isVersion5() {
    return version5;
  }

  /** Returns whether a PUBACK or PUBREC gets {@link MeridelProperties}. */
  boolean hasAckProperties() {
    return problemInformationAllowed && propertiesEnabled;
  }

  void writeConnectAck(boolean sessionPresent, MqttProperties properties) {
    accepted = true;
    writeConnectAck(MqttConnectReturnCode.CONNECTION_ACCEPTED, sessionPresent, properties);
  }

  /** Throws if the packet is over the client's limit: MQTT would drop it, which skips a message. */
  MqttProperties createProperties(OutboundMessage message) {
    MqttProperties properties =
        version5 ? message.createProperties(propertiesEnabled) : MqttProperties.NO_PROPERTIES;
    String topic = message.getContent().subject();
    byte[] payload = message.getContent().payload();
    if (maxPacketBytes != Long.MAX_VALUE
        && !fits(2 * Short.BYTES + ByteBufUtil.utf8Bytes(topic) + payload.length, properties)) {
      throw new MqttException(
          Disconnect.PACKET_TOO_LARGE,
          "the next message, with a payload of "
              + payload.length
              + " bytes, exceeds Maximum Packet Size "
              + maxPacketBytes);
    }
    return properties;
  }

  /** Creates a packet without its payload, which {@link #writePublish} adds. */
  static MqttPublishMessage createPublish(
      OutboundMessage message, int packetId, boolean duplicate, MqttProperties properties) {
    return new MqttPublishMessage(
        new MqttFixedHeader(
            MqttMessageType.PUBLISH,
            duplicate,
            MqttQoS.valueOf(message.getQos()),
            message.hasRetainFlag(),
            0),
        new MqttPublishVariableHeader(
            HeaderMapping.sanitize(message.getContent().subject()), packetId, properties),
        Unpooled.EMPTY_BUFFER);
  }

  /** Takes ownership of {@code message}. */
  void writePublish(MqttPublishMessage packet, OutboundMessage message) {
    queue.add(packet, message);
  }

  /** Writes a PUBACK, PUBREC, PUBREL or PUBCOMP. */
  void writeReply(MqttMessageType type, int packetId, byte reasonCode, MqttProperties properties) {
    write(
        new MqttMessage(
            createHeader(type),
            new MqttPubReplyMessageVariableHeader(
                packetId, reasonCode, omitIfTooLarge(Short.BYTES + 1, properties))));
  }

  void writeReply(MqttMessageType type, int packetId) {
    writeReply(
        type,
        packetId,
        MqttPubReplyMessageVariableHeader.REASON_CODE_OK,
        MqttProperties.NO_PROPERTIES);
  }

  /** {@code reason} is empty, or says why a filter was rejected. */
  void writeSubscribeAck(int packetId, List<MqttReasonCodes.SubAck> codes, String reason) {
    MqttProperties properties =
        reason.isEmpty() || !problemInformationAllowed
            ? MqttProperties.NO_PROPERTIES
            : omitIfTooLarge(Short.BYTES + codes.size(), createReason(reason));
    int failure = Byte.toUnsignedInt(MqttReasonCodes.SubAck.UNSPECIFIED_ERROR.byteValue());
    int[] values =
        codes.stream()
            .mapToInt(code -> Byte.toUnsignedInt(code.byteValue()))
            .map(value -> version5 ? value : Math.min(value, failure))
            .toArray();
    write(
        new MqttSubAckMessage(
            createHeader(MqttMessageType.SUBACK),
            new MqttMessageIdAndPropertiesVariableHeader(packetId, properties),
            new MqttSubAckPayload(values)));
  }

  void writeUnsubscribeAck(int packetId, List<MqttReasonCodes.UnsubAck> codes) {
    write(
        new MqttUnsubAckMessage(
            createHeader(MqttMessageType.UNSUBACK),
            new MqttMessageIdAndPropertiesVariableHeader(packetId, MqttProperties.NO_PROPERTIES),
            new MqttUnsubAckPayload(
                codes.stream().map(code -> (short) code.byteValue()).toList())));
  }

  /** Closes the connection after the packet, if any, with which this version can give the cause. */
  void close(MqttException cause) {
    MqttProperties properties = omitIfTooLarge(Short.BYTES, createReason(cause.getMessage()));
    if (accepted && version5) {
      write(
          new MqttMessage(
              createHeader(MqttMessageType.DISCONNECT),
              new MqttReasonCodeAndPropertiesVariableHeader(cause.getReasonCode(), properties)));
    } else if (!accepted) {
      MqttConnectReturnCode code = cause.getConnectCode();
      MqttConnectReturnCode versionCode = version5 ? code : convertToVersion3(code);
      if (versionCode != null) {
        writeConnectAck(versionCode, false, properties);
      }
    }
    close();
  }

  void close() {
    queue.closeAfterWrites();
  }

  private void writeConnectAck(
      MqttConnectReturnCode code, boolean sessionPresent, MqttProperties properties) {
    write(
        new MqttConnAckMessage(
            createHeader(MqttMessageType.CONNACK),
            new MqttConnAckVariableHeader(code, sessionPresent, properties)));
  }

  /** Returns null for a protocol violation, which MQTT 3.1.1 answers with no CONNACK. */
  private static @Nullable MqttConnectReturnCode convertToVersion3(MqttConnectReturnCode code) {
    return switch (code) {
      case CONNECTION_REFUSED_MALFORMED_PACKET,
          CONNECTION_REFUSED_PROTOCOL_ERROR,
          CONNECTION_REFUSED_PACKET_TOO_LARGE ->
          null;
      case CONNECTION_REFUSED_UNSUPPORTED_PROTOCOL_VERSION ->
          MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION;
      case CONNECTION_REFUSED_CLIENT_IDENTIFIER_NOT_VALID ->
          MqttConnectReturnCode.CONNECTION_REFUSED_IDENTIFIER_REJECTED;
      case CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD ->
          MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USER_NAME_OR_PASSWORD;
      case CONNECTION_REFUSED_QUOTA_EXCEEDED,
          CONNECTION_REFUSED_UNSPECIFIED_ERROR,
          CONNECTION_REFUSED_SERVER_UNAVAILABLE_5,
          CONNECTION_REFUSED_SERVER_BUSY,
          CONNECTION_REFUSED_USE_ANOTHER_SERVER ->
          MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE;
      default -> MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED;
    };
  }

  private MqttProperties omitIfTooLarge(int otherBytes, MqttProperties properties) {
    return maxPacketBytes == Long.MAX_VALUE || fits(otherBytes, properties)
        ? properties
        : MqttProperties.NO_PROPERTIES;
  }

  /** Counts every variable-length integer at its maximum, which overestimates by a few bytes. */
  private boolean fits(int otherBytes, MqttProperties properties) {
    long bytes = MAX_FIXED_HEADER_BYTES + MAX_VARINT_BYTES + (long) otherBytes;
    for (MqttProperties.MqttProperty<?> property : properties.listAll()) {
      switch (property) {
        case MqttProperties.UserProperties pairs -> {
          for (StringPair pair : pairs.value()) {
            bytes +=
                1
                    + 2 * Short.BYTES
                    + ByteBufUtil.utf8Bytes(pair.key)
                    + ByteBufUtil.utf8Bytes(pair.value);
          }
        }
        case StringProperty text -> bytes += 1 + Short.BYTES + ByteBufUtil.utf8Bytes(text.value());
        case MqttProperties.BinaryProperty data -> bytes += 1 + Short.BYTES + data.value().length;
        default -> bytes += 1 + MAX_VARINT_BYTES;
      }
    }
    return bytes <= maxPacketBytes;
  }

  private static MqttProperties createReason(String reason) {
    MqttProperties properties = new MqttProperties();
    String shortened = reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARACTERS));
    properties.add(
        new StringProperty(MqttProperties.REASON_STRING, HeaderMapping.sanitize(shortened)));
    return properties;
  }

  private static MqttFixedHeader createHeader(MqttMessageType type) {
    MqttQoS flags = type == MqttMessageType.PUBREL ? MqttQoS.AT_LEAST_ONCE : MqttQoS.AT_MOST_ONCE;
    return new MqttFixedHeader(type, false, flags, false, 0);
  }
}
