package io.meridel.server.mqtt;

import io.meridel.core.Subscription;
import io.meridel.server.session.Delivery;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import java.nio.ByteBuffer;
import java.util.List;

/** A message for one MQTT subscriber, with all that a retransmission needs. */
record OutboundMessage(
    Delivery.Message message,
    List<Header> headers,
    int qos,
    List<Integer> subscriptionIds,
    Token token,
    Token cursor,
    List<LostRange> losses) {

  /** The QoS is the lower of the published and the granted one. */
  static OutboundMessage create(
      long clusterId,
      Delivery.Selection selection,
      Delivery.Message message,
      TopicSubscriptions.Match match,
      List<LostRange> losses) {
    List<Header> headers = Header.decodeAll(ByteBuffer.wrap(message.encodedHeaders()));
    Subscription.Messages range = selection.range();
    return new OutboundMessage(
        message,
        headers,
        Math.min(match.qos(), HeaderMapping.getQos(headers)),
        match.identifiers(),
        new Token(clusterId, selection.header().getToken(message.streamSequence())),
        new Token(
            clusterId, range.cursorBefore().advance(range.stream(), message.streamSequence())),
        losses);
  }

  void write(PacketWriter writer, int packetId, boolean duplicate) {
    MqttProperties properties = MqttProperties.NO_PROPERTIES;
    if (writer.isVersion5()) {
      properties = HeaderMapping.createProperties(headers);
      for (int identifier : subscriptionIds) {
        properties.add(new IntegerProperty(MqttProperties.SUBSCRIPTION_IDENTIFIER, identifier));
      }
      properties.add(new UserProperty(HeaderMapping.ID, message.id().toString()));
      properties.add(new UserProperty(HeaderMapping.TOKEN, token.toString()));
      properties.add(new UserProperty(HeaderMapping.CURSOR, cursor.toString()));
      for (LostRange range : losses) {
        properties.add(new UserProperty(HeaderMapping.LOST, range.toString()));
      }
    }
    writer.writePublish(
        HeaderMapping.sanitize(message.subject()),
        qos,
        packetId,
        duplicate,
        properties,
        message.payload());
  }
}
