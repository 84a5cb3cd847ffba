package io.meridel.server.mqtt;

import io.meridel.server.mqtt.StoredSession.Stage;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.MessageId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The QoS 1 and QoS 2 exchanges of one session's messages, oldest first. A finished exchange stays
 * until all before it have finished, since a resumed session reads its message again.
 */
final class ExchangeWindow {
  /** One message's exchange. It holds no payload: a retransmission reads the log. */
  static final class Exchange {
    final int packetId;
    final int qos;
    final MessageId id;
    final List<String> losses;

    /** A cursor before the message. */
    final Frontier cursor;

    Stage stage = Stage.PUBLISH;

    /** Whether an earlier connection began the exchange. */
    boolean restored;

    /** Whether this connection has counted the exchange against Receive Maximum. */
    boolean active;

    boolean subscriptionChanged;

    Exchange(int packetId, int qos, MessageId id, List<String> losses, Frontier cursor) {
      this.packetId = packetId;
      this.qos = qos;
      this.id = id;
      this.losses = losses;
      this.cursor = cursor;
    }
  }

  private final LinkedHashMap<Integer, Exchange> exchanges = new LinkedHashMap<>();
  private int lastPacketId;

  Collection<Exchange> getExchanges() {
    return exchanges.values();
  }

  @Nullable Exchange find(int packetId) {
    return exchanges.get(packetId);
  }

  Exchange begin(OutboundMessage message) {
    do {
      lastPacketId = lastPacketId % Character.MAX_VALUE + 1;
    } while (exchanges.containsKey(lastPacketId));
    Exchange exchange =
        new Exchange(
            lastPacketId,
            message.getQos(),
            message.getContent().id(),
            message.getLosses(),
            message.computeCursorBefore());
    exchanges.put(lastPacketId, exchange);
    return exchange;
  }

  /** Only a session that can be resumed needs {@code keepOrder}. */
  void finish(Exchange exchange, boolean keepOrder) {
    exchange.stage = Stage.NOTHING;
    if (!keepOrder) {
      exchanges.remove(exchange.packetId);
    }
    while (!exchanges.isEmpty() && exchanges.firstEntry().getValue().stage == Stage.NOTHING) {
      exchanges.pollFirstEntry();
    }
  }

  /** Notes that the position has moved or a filter is gone. */
  void markSubscriptionChanged() {
    exchanges.values().forEach(exchange -> exchange.subscriptionChanged = true);
  }

  /** Returns whether a new message might precede the cursor from which the others are reread. */
  boolean spansSubscriptionChange() {
    Exchange first = findUnacknowledged();
    return first != null && first.subscriptionChanged;
  }

  /** Returns the oldest exchange whose message the client may lack. */
  @Nullable Exchange findUnacknowledged() {
    for (Exchange exchange : exchanges.values()) {
      if (exchange.stage == Stage.PUBLISH) {
        return exchange;
      }
    }
    return null;
  }

  /**
   * Returns a cursor from which the session can resume without these exchanges, or null if that
   * would repeat a QoS 2 message or omit a loss. {@code sentCursor} follows all their messages.
   */
  @Nullable Frontier findAcknowledgedCursor(Frontier sentCursor) {
    Frontier cursor = null;
    for (Exchange exchange : exchanges.values()) {
      cursor = cursor == null && exchange.stage == Stage.PUBLISH ? exchange.cursor : cursor;
      if (cursor != null
          && (exchange.qos == 2 || exchange.restored || !exchange.losses.isEmpty())) {
        return null;
      }
    }
    return cursor == null ? sentCursor : cursor;
  }

  StoredSession.Window capture() {
    Exchange first = findUnacknowledged();
    return new StoredSession.Window(
        lastPacketId,
        first == null ? Frontier.EMPTY : first.cursor,
        first != null && first.subscriptionChanged,
        exchanges.values().stream()
            .map(
                next ->
                    new StoredSession.Exchange(
                        next.packetId, next.qos, next.stage, next.id, next.losses))
            .toList());
  }

  void restore(StoredSession.Window stored) {
    lastPacketId = stored.lastPacketId();
    for (StoredSession.Exchange next : stored.exchanges()) {
      Exchange exchange =
          new Exchange(
              next.packetId(), next.qos(), next.id(), next.losses(), stored.resendCursor());
      exchange.stage = next.stage();
      exchange.restored = true;
      exchange.subscriptionChanged = stored.subscriptionChanged();
      exchanges.put(next.packetId(), exchange);
    }
  }
}
