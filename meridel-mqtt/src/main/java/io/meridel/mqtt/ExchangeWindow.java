package io.meridel.mqtt;

import io.meridel.mqtt.StoredSession.Stage;
import io.meridel.server.session.Quota;
import io.meridel.server.session.SessionConfig;
import io.meridel.services.session.ReadPosition.RemovedFilters;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.MessageId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The QoS 1 and QoS 2 exchanges of one session's messages, oldest first. A finished exchange stays
 * until all before it have finished, since a resumed session reads its message again.
 */
final class ExchangeWindow {
  private static final int MAX_COUNT = 4096;

  /** Each write of a persistent session lists its exchanges. */
  private static final int MAX_PERSISTENT_COUNT = 512;

  /** These are always allowed, so that clients which exhaust the total cannot starve others. */
  private static final int MIN_COUNT = 8;

  private static final int EXCHANGE_BYTES = 192;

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

    /** Whether this connection has sent PUBREL. */
    boolean released;

    /**
     * Whether the message is from the retained state. The log may lack it, so the next connection
     * only ends the exchange, and sends the state again.
     */
    boolean fromState;

    Exchange(int packetId, int qos, MessageId id, List<String> losses, Frontier cursor) {
      this.packetId = packetId;
      this.qos = qos;
      this.id = id;
      this.losses = losses;
      this.cursor = cursor;
    }

    boolean needsReread() {
      return stage == Stage.PUBLISH && !fromState;
    }

    StoredSession.Exchange capture() {
      if (!fromState) {
        return new StoredSession.Exchange(packetId, qos, stage, id, losses);
      }
      // The log's copy of the message can have an exchange too, which its id must identify.
      return new StoredSession.Exchange(
          packetId,
          qos,
          qos == 2 && stage != Stage.NOTHING ? Stage.RELEASE : Stage.NOTHING,
          new MessageId(id.producer(), 0),
          losses);
    }

    long computeBytes() {
      return EXCHANGE_BYTES + (long) Long.BYTES * cursor.size();
    }
  }

  private final LinkedHashMap<Integer, Exchange> exchanges = new LinkedHashMap<>();
  private final Quota totalBytes;
  private final boolean persistent;
  private long chargedBytes;
  private int lastPacketId;
  private int unacknowledgedStateCount;

  /** The filters with which the exchanges began, valid while they span a subscription change. */
  private RemovedFilters sentFilters = RemovedFilters.NONE;

  ExchangeWindow(Quota totalBytes, boolean persistent) {
    this.totalBytes = totalBytes;
    this.persistent = persistent;
  }

  boolean canBegin() {
    return exchanges.size()
            < (totalBytes.isExhausted() ? MIN_COUNT : persistent ? MAX_PERSISTENT_COUNT : MAX_COUNT)
        && !(persistent && spansSubscriptionChange());
  }

  /** Returns the window's bytes to the total. Its exchanges can still be captured. */
  void close() {
    chargeBytes(-chargedBytes);
  }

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
            persistent ? message.computeCursorBefore() : Frontier.EMPTY);
    exchange.fromState = message.isFromState();
    unacknowledgedStateCount += exchange.fromState ? 1 : 0;
    exchanges.put(lastPacketId, exchange);
    chargeBytes(exchange.computeBytes());
    return exchange;
  }

  /** Notes the client's first answer to the PUBLISH of {@code exchange}. */
  void markReceived(Exchange exchange) {
    unacknowledgedStateCount -= exchange.fromState && exchange.stage == Stage.PUBLISH ? 1 : 0;
    exchange.stage = Stage.RELEASE;
  }

  void finish(Exchange exchange) {
    markReceived(exchange);
    chargeBytes(exchange.restored ? 0 : -exchange.computeBytes());
    exchange.stage = Stage.NOTHING;
    if (!persistent) {
      exchanges.remove(exchange.packetId);
    }
    while (!exchanges.isEmpty() && exchanges.firstEntry().getValue().stage == Stage.NOTHING) {
      exchanges.pollFirstEntry();
    }
  }

  /**
   * Notes that the position moves or a filter goes. The arguments are the session's filters and
   * cursor before that.
   */
  void markSubscriptionChanged(List<String> filters, Frontier sentCursor) {
    if (!spansSubscriptionChange()) {
      sentFilters = new RemovedFilters(filters, sentCursor);
    }
    exchanges.values().forEach(exchange -> exchange.subscriptionChanged = true);
  }

  /** Returns whether a new message might precede the cursor from which the others are reread. */
  private boolean spansSubscriptionChange() {
    Exchange first = findUnacknowledged();
    return first != null && first.subscriptionChanged;
  }

  boolean hasUnacknowledgedStateMessage() {
    return unacknowledgedStateCount > 0;
  }

  /** Returns whether a QoS 2 message before {@code exchange} may not have reached the app. */
  boolean hasUnreleasedBefore(Exchange exchange) {
    return exchanges.values().stream()
        .takeWhile(next -> next.packetId != exchange.packetId)
        .anyMatch(next -> next.qos == 2 && next.stage != Stage.NOTHING && !next.released);
  }

  /** Returns the oldest exchange whose message from the log the client may lack. */
  @Nullable Exchange findUnacknowledged() {
    for (Exchange exchange : exchanges.values()) {
      if (exchange.needsReread()) {
        return exchange;
      }
    }
    return null;
  }

  /**
   * Returns a cursor from which the session can resume without these exchanges, or null if that
   * would repeat a QoS 2 message, or omit a loss or a message of a removed filter. {@code
   * sentCursor} follows all their messages.
   */
  @Nullable Frontier findAcknowledgedCursor(Frontier sentCursor) {
    Frontier cursor = null;
    for (Exchange exchange : exchanges.values()) {
      cursor = cursor == null && exchange.needsReread() ? exchange.cursor : cursor;
      if (cursor != null
          && (exchange.qos == 2
              || exchange.restored
              || exchange.subscriptionChanged
              || !exchange.losses.isEmpty())) {
        return null;
      }
    }
    return cursor == null ? sentCursor : cursor;
  }

  private void chargeBytes(long byteCount) {
    chargedBytes += byteCount;
    totalBytes.charge(byteCount);
  }

  StoredSession.Window capture() {
    Exchange first = findUnacknowledged();
    return new StoredSession.Window(
        lastPacketId,
        first == null ? Frontier.EMPTY : first.cursor,
        first != null && first.subscriptionChanged,
        exchanges.values().stream()
            .map(Exchange::capture)
            .dropWhile(next -> next.stage() == Stage.NOTHING)
            .toList());
  }

  /** Returns the filters that the exchanges need beside the session's {@code filters}. */
  RemovedFilters captureRemovedFilters(Supplier<List<String>> filters) {
    if (!spansSubscriptionChange()) {
      return RemovedFilters.NONE;
    }
    Set<String> removed = new LinkedHashSet<>(sentFilters.filters());
    filters.get().forEach(removed::remove);
    // Each connection can add the filters of the previous one.
    return new RemovedFilters(
        removed.size() > SessionConfig.MAX_FILTERS_PER_SUBSCRIPTION
            ? RemovedFilters.UNKNOWN.filters()
            : List.copyOf(removed),
        sentFilters.end());
  }

  /** {@code filters} are the session's, any of which may have matched a message of the window. */
  void restore(StoredSession.Window stored, RemovedFilters removed, List<String> filters) {
    sentFilters =
        new RemovedFilters(
            Stream.concat(removed.filters().stream(), filters.stream()).toList(), removed.end());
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
