package io.meridel.mqtt;

import io.meridel.server.security.Permissions;
import io.meridel.server.session.IssuedProducer;
import io.meridel.server.session.PublishSession;
import io.meridel.server.session.SessionConfig;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.Subjects;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A validated message from a PUBLISH packet or a will.
 *
 * @param payload borrowed from the packet
 * @param after what the message depends on, with any first token
 * @param numbering null unless the client numbers the message
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are never modified or compared.
record Publication(
    byte[] subject,
    byte[] encodedHeaders,
    ByteBuffer payload,
    boolean retained,
    Frontier after,
    IssuedProducer.@Nullable Numbering numbering) {

  /** Throws {@link MqttException} or {@link InvalidMessageException} if it cannot be accepted. */
  static Publication parse(
      SessionConfig config,
      Permissions permissions,
      MeridelProperties.Packet packet,
      boolean propertiesEnabled,
      MqttFixedHeader flags,
      String topic,
      MqttProperties packetProperties,
      ByteBuffer payload) {
    PacketProperties properties = new PacketProperties(packetProperties);
    rejectUnavailableFeatures(flags, properties);
    byte[] subject = Subjects.encode(topic);
    PublishSession.checkPermission(permissions, topic);
    MeridelProperties own =
        new MeridelProperties(properties, packet, propertiesEnabled, config.clusterId());
    List<Header> headerList = HeaderMapping.createHeaders(flags, properties);
    byte[] headers = Header.encodeAll(headerList);
    config.messageLimits().checkLengths(subject.length, headers.length, payload.remaining());
    IssuedProducer.Numbering numbering = own.parseNumbering();
    Frontier after = own.parseAfter();
    return new Publication(
        subject,
        headers,
        payload,
        headerList.contains(RetainedBlocks.MARKER),
        numbering == null ? after : after.join(numbering.firstToken()),
        numbering);
  }

  Publication copyPayload() {
    ByteBuffer copy = ByteBuffer.allocate(payload.remaining()).put(payload.duplicate()).flip();
    return new Publication(subject, encodedHeaders, copy, retained, after, numbering);
  }

  Publication withoutRetain() {
    List<Header> headers =
        Header.decodeAll(ByteBuffer.wrap(encodedHeaders)).stream()
            .filter(header -> !header.equals(RetainedBlocks.MARKER))
            .toList();
    return new Publication(subject, Header.encodeAll(headers), payload, false, after, numbering);
  }

  int computeBlockBytes() {
    return MessageBlock.computeMessageBytes(
        subject.length, encodedHeaders.length, payload.remaining());
  }

  long computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(subject);
    checksum.update(encodedHeaders);
    checksum.update(payload.duplicate());
    return checksum.getValue();
  }

  private static void rejectUnavailableFeatures(
      MqttFixedHeader flags, PacketProperties properties) {
    if (properties.contains(MqttProperties.PUBLICATION_EXPIRY_INTERVAL)) {
      throw MqttException.createRejection(
          "message expiry is unavailable: a stored message is never skipped");
    }

    if (properties.contains(MqttProperties.SUBSCRIPTION_IDENTIFIER)) {
      throw MqttException.createProtocolError(
          "a client's PUBLISH must not have a Subscription Identifier");
    }
    if (properties.getInteger(MqttProperties.PAYLOAD_FORMAT_INDICATOR, 0) > 1) {
      throw MqttException.createProtocolError("Payload Format Indicator must be 0 or 1");
    }
    if (flags.isDup() && flags.qosLevel() == MqttQoS.AT_MOST_ONCE) {
      throw MqttException.createProtocolError("DUP must be 0 at QoS 0");
    }
  }
}
