package io.meridel.server.mqtt;

import io.meridel.core.Subscription;
import io.meridel.server.session.Delivery;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message for one MQTT subscriber. Whoever keeps it beyond the current task calls {@link
 * #retain}, and its last holder calls {@link #release}.
 */
final class OutboundMessage {
  private final long clusterId;
  private final Subscription.Messages range;
  private final Frontier dependencies;
  private final long streamSequence;
  private final int qos;
  private final List<Integer> subscriptionIds;
  private List<String> losses = List.of();
  private Delivery.Message content;
  private @Nullable UnsentMemory memory;

  /** The QoS is the lower of the published and the granted one. */
  OutboundMessage(
      long clusterId,
      Delivery.Selection selection,
      Delivery.Message content,
      TopicSubscriptions.Match match) {
    this.clusterId = clusterId;
    this.range = selection.range();
    this.dependencies = selection.header().dependencies();
    this.streamSequence = content.streamSequence();
    this.content = content;
    this.qos = Math.min(match.qos(), HeaderMapping.getQos(decodeHeaders()));
    this.subscriptionIds = match.identifiers();
  }

  Delivery.Message getContent() {
    return content;
  }

  int getQos() {
    return qos;
  }

  List<String> getLosses() {
    return losses;
  }

  void setLosses(List<String> losses) {
    this.losses = losses;
  }

  Frontier computeCursorBefore() {
    return streamSequence == range.firstSequence()
        ? range.cursorBefore()
        : range.cursorBefore().advance(range.stream(), streamSequence - 1);
  }

  /** Shares and charges the content, unless it is retained already. */
  void retain(UnsentMemory target) {
    if (memory == null) {
      memory = target;
      content = target.retain(content);
    }
  }

  void release() {
    if (memory != null) {
      memory.release(content);
      memory = null;
    }
  }

  MqttProperties createProperties() {
    MqttProperties properties = HeaderMapping.createProperties(decodeHeaders());
    for (int identifier : subscriptionIds) {
      properties.add(new IntegerProperty(MqttProperties.SUBSCRIPTION_IDENTIFIER, identifier));
    }
    properties.add(new UserProperty(HeaderMapping.ID, content.id().toString()));
    properties.add(new UserProperty(HeaderMapping.TOKEN, formatAfter(dependencies)));
    properties.add(new UserProperty(HeaderMapping.CURSOR, formatAfter(range.cursorBefore())));
    losses.forEach(loss -> properties.add(new UserProperty(HeaderMapping.LOST, loss)));
    return properties;
  }

  private String formatAfter(Frontier before) {
    return new Token(clusterId, before.advance(range.stream(), streamSequence)).toString();
  }

  private List<Header> decodeHeaders() {
    return Header.decodeAll(ByteBuffer.wrap(content.encodedHeaders()));
  }
}
