package io.meridel.server.mqtt;

import io.meridel.server.security.Permissions;
import io.meridel.server.session.PublishSession;
import io.meridel.server.session.SessionConfig;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.Subjects;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.StringPair;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A validated message from a PUBLISH packet or a will.
 *
 * @param payload borrowed from the packet
 * @param hasFirstToken whether {@code after} covers the causes of every earlier copy
 * @param producer the named producer, or null for the session's own
 * @param sequence the named producer's sequence number, or 0
 * @param producerInferred whether {@code producer} and {@code sequence} may be the app's own,
 *     because the client has not otherwise asked for them. They then remain headers too.
 * @param alternateHeaders the encoded headers that the packet has with the opposite {@code
 *     producerInferred}, or null if it names no producer
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are never modified or compared.
record Publication(
    byte[] subject,
    byte[] encodedHeaders,
    ByteBuffer payload,
    boolean retained,
    Frontier after,
    boolean hasFirstToken,
    @Nullable ProducerId producer,
    long sequence,
    boolean producerInferred,
    byte @Nullable [] alternateHeaders) {

  /**
   * Throws {@link MqttException} or {@link InvalidMessageException} if it cannot be accepted.
   * {@code strictTokens} rejects malformed tokens, and unlike {@code contractRequested} changes no
   * header.
   */
  static Publication parse(
      SessionConfig config,
      Permissions permissions,
      @Nullable ProducerId defaultProducer,
      boolean contractRequested,
      boolean strictTokens,
      MqttFixedHeader flags,
      String topic,
      MqttProperties packetProperties,
      ByteBuffer payload) {
    PacketProperties properties = new PacketProperties(packetProperties);
    rejectUnavailableFeatures(flags, properties);
    byte[] subject = Subjects.encode(topic);
    PublishSession.checkPermission(permissions, topic);
    boolean requested = contractRequested || properties.requestsContract(false);
    boolean named =
        requested
            && !properties.listValues(PacketProperties.SEQUENCE).isEmpty()
            && (defaultProducer != null
                || !properties.listValues(PacketProperties.PRODUCER).isEmpty());
    boolean inferred = !requested && properties.hasProducerAndSequence();
    if (!named && defaultProducer != null) {
      throw MqttException.createRejection(
          "user property \"producer\" on CONNECT and \"sequence\" on PUBLISH must be used together");
    }
    List<Header> headerList = createHeaders(flags, properties, named);
    byte[] headers = Header.encodeAll(headerList);
    config.messageLimits().checkLengths(subject.length, headers.length, payload.remaining());
    ProducerId producer = named || inferred ? properties.parseProducer() : null;
    Frontier after = properties.parseAfter(config.clusterId(), strictTokens);
    Frontier firstToken = properties.parseFirstToken(config.clusterId(), strictTokens);
    return new Publication(
        subject,
        headers,
        payload,
        headerList.contains(RetainedBlocks.MARKER),
        firstToken == null ? after : after.join(firstToken),
        firstToken != null,
        producer != null ? producer : defaultProducer,
        named || inferred ? properties.parseSequence() : 0,
        inferred,
        inferred || (named && !properties.listValues(PacketProperties.PRODUCER).isEmpty())
            ? Header.encodeAll(createHeaders(flags, properties, !named))
            : null);
  }

  private static List<Header> createHeaders(
      MqttFixedHeader flags, PacketProperties properties, boolean named) {
    Predicate<StringPair> isConsumed =
        pair ->
            switch (pair.key) {
              case PacketProperties.AFTER -> PacketProperties.isToken(pair.value);
              case PacketProperties.FIRST_TOKEN -> PacketProperties.isFirstToken(pair.value);
              case PacketProperties.PRODUCER, PacketProperties.SEQUENCE -> named;
              default -> false;
            };
    return HeaderMapping.createHeaders(flags, properties, isConsumed);
  }

  Publication copyPayload() {
    ByteBuffer copy = ByteBuffer.allocate(payload.remaining()).put(payload.duplicate()).flip();
    return new Publication(
        subject,
        encodedHeaders,
        copy,
        retained,
        after,
        hasFirstToken,
        producer,
        sequence,
        producerInferred,
        null);
  }

  Publication withoutRetain() {
    List<Header> headers =
        Header.decodeAll(ByteBuffer.wrap(encodedHeaders)).stream()
            .filter(header -> !header.equals(RetainedBlocks.MARKER))
            .toList();
    return new Publication(
        subject,
        Header.encodeAll(headers),
        payload,
        false,
        after,
        hasFirstToken,
        producer,
        sequence,
        producerInferred,
        null);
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
