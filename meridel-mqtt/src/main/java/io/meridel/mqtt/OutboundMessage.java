package io.meridel.mqtt;

import io.meridel.server.session.Delivery;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.Timestamps;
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
  private final long stream;
  private final long streamSequence;
  private final Frontier dependencies;
  private final long acceptedAtMillis;

  /** Advanced in {@code stream} to a message of the log, it is the cursor after that message. */
  private final Frontier rangeCursor;

  private final long rangeFirstSequence;

  /** Set for a message from the retained state. It runs if the message is dropped unsent. */
  private final @Nullable Runnable onDropped;

  private final boolean retainFlag;
  private final int qos;
  private final List<Integer> subscriptionIds;
  private List<String> losses = List.of();
  private @Nullable Frontier cursorOverride;
  private Delivery.Message content;
  private @Nullable UnsentMemory memory;

  /** The QoS is the lower of the published and the granted one. */
  OutboundMessage(
      long clusterId,
      Delivery.Selection selection,
      Delivery.Message content,
      TopicSubscriptions.Match match) {
    this.clusterId = clusterId;
    this.stream = selection.range().stream();
    this.streamSequence = content.streamSequence();
    this.dependencies = selection.header().dependencies();
    this.acceptedAtMillis = selection.header().timestampMillis();
    this.rangeCursor = selection.range().cursorBefore();
    this.rangeFirstSequence = selection.range().firstSequence();
    this.onDropped = null;
    this.content = content;
    List<Header> headers = decodeHeaders();
    this.retainFlag = match.retainAsPublished() && headers.contains(RetainedBlocks.MARKER);
    this.qos = Math.min(match.qos(), HeaderMapping.getQos(headers));
    this.subscriptionIds = match.identifiers();
  }

  /** Creates a message from the retained state, which is sent at the cursor {@code position}. */
  OutboundMessage(
      long clusterId,
      RetainedMessage value,
      TopicSubscriptions.Match match,
      Frontier position,
      Runnable onDropped) {
    this.clusterId = clusterId;
    this.stream = value.origin().stream();
    this.streamSequence = value.streamSequence();
    this.dependencies = value.origin().dependencies();
    this.acceptedAtMillis = value.origin().timestampMillis();
    this.rangeCursor = position;
    this.rangeFirstSequence = streamSequence;
    this.onDropped = onDropped;
    this.content =
        new Delivery.Message(
            streamSequence,
            value.id(),
            value.subject(),
            value.encodedHeaders(),
            value.payload(),
            value.user());
    this.retainFlag = true;
    this.qos = Math.min(match.qos(), HeaderMapping.getQos(decodeHeaders()));
    this.subscriptionIds = match.identifiers();
    // No cursor lies inside a state, and the empty one skips nothing.
    this.cursorOverride = Frontier.EMPTY;
  }

  long getStreamSequence() {
    return streamSequence;
  }

  long getStream() {
    return stream;
  }

  /**
   * Sets the {@code meridel-cursor} property, which otherwise is the log's position after the
   * message.
   */
  void setCursor(Frontier cursor) {
    cursorOverride = cursor;
  }

  Frontier computeCursorAfter() {
    return rangeCursor.advance(stream, streamSequence);
  }

  boolean isFromState() {
    return onDropped != null;
  }

  boolean hasRetainFlag() {
    return retainFlag;
  }

  /** Releases a message that was not sent. */
  void drop() {
    release();
    if (onDropped != null) {
      onDropped.run();
    }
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
    return streamSequence == rangeFirstSequence
        ? rangeCursor
        : rangeCursor.advance(stream, streamSequence - 1);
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

  /** {@code enabled} is whether the client gets {@link MeridelProperties}. */
  MqttProperties createProperties(boolean enabled) {
    MqttProperties properties = HeaderMapping.createProperties(decodeHeaders());
    for (int identifier : subscriptionIds) {
      properties.add(new IntegerProperty(MqttProperties.SUBSCRIPTION_IDENTIFIER, identifier));
    }
    if (!enabled) {
      return properties;
    }
    losses.forEach(loss -> properties.add(new UserProperty(MeridelProperties.LOST, loss)));
    properties.add(new UserProperty(MeridelProperties.ID, content.id().toString()));
    properties.add(
        new UserProperty(MeridelProperties.ACCEPTED_AT, Timestamps.format(acceptedAtMillis)));
    if (!content.user().isEmpty()) {
      properties.add(new UserProperty(MeridelProperties.USER, content.user()));
    }
    Frontier token = dependencies.advance(stream, streamSequence);
    Frontier cursor = cursorOverride != null ? cursorOverride : computeCursorAfter();
    HeaderMapping.addToken(properties, MeridelProperties.TOKEN, new Token(clusterId, token));
    HeaderMapping.addToken(properties, MeridelProperties.CURSOR, new Token(clusterId, cursor));
    return properties;
  }

  private List<Header> decodeHeaders() {
    return Header.decodeAll(ByteBuffer.wrap(content.encodedHeaders()));
  }
}
