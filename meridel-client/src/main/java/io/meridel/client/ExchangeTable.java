package io.meridel.client;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The open exchanges of a client, which it opens again, in order, in each new connection. */
final class ExchangeTable {
  private static final int MAX_EXCHANGES = 65_536;

  private static final long RETRY_INTERVAL_MILLIS = 500;

  private static final int MAX_HANDSHAKE_RETRY_COUNT = 3;

  private final Map<Long, Exchange> exchanges = new LinkedHashMap<>();
  private @Nullable Connection connection;
  private long lastId;
  private boolean closed;

  /**
   * How often a subscription was trimmed, if it has had no event since its start or a new
   * connection. A server with a new disk has less history than the others, so each gets a turn.
   */
  private final Map<Long, Integer> trimCountsById = new HashMap<>();

  /** How many more handshake timeouts reset the trim count of each started subscription. */
  private final Map<Long, Integer> handshakeRetriesById = new HashMap<>();

  /** Why the present server has declined an exchange that another server may accept. */
  private final Map<Long, String> reasonsByDeclinedId = new LinkedHashMap<>();

  private final int serverCount;
  private long millisSinceRetry;

  /** Whether the present server has trimmed the cursor of a subscription that tries the others. */
  private boolean hasTrimmedCursor;

  ExchangeTable(int serverCount) {
    this.serverCount = serverCount;
  }

  /** Opens an exchange and returns its id. */
  synchronized long open(Exchange exchange) {
    long id = ++lastId;
    if (closed) {
      exchange.onFailure(MeridelException.createClosed());
    } else if (exchanges.size() >= MAX_EXCHANGES) {
      exchange.onFailure(
          new MeridelException(
              ErrorCode.LIMIT_EXCEEDED,
              "the client has " + MAX_EXCHANGES + " open requests and subscriptions"));
    } else if (ClientFrame.CODEC.encode(exchange.createOpeningFrame(id)).length
        > ClientProtocol.MAX_FIELDS_BYTES / 2) {
      // The server would close the connection, and each reconnection would repeat the frame.
      exchange.onFailure(
          new MeridelException(
              ErrorCode.LIMIT_EXCEEDED,
              "the request exceeds " + ClientProtocol.MAX_FIELDS_BYTES / 2 + " bytes"));
    } else {
      exchanges.put(id, exchange);
      // A move would cost other subscriptions their history, and leave durable copies behind.
      if (exchanges.size() == 1) {
        trimCountsById.put(id, 0);
      }
      if (connection != null) {
        connection.send(exchange.createOpeningFrame(id));
      }
    }
    return id;
  }

  synchronized void cancel(long id) {
    if (removeExchange(id)) {
      send(new ClientFrame.Cancel(id));
    }
  }

  /** Sends a frame that has a meaning only in the present connection. */
  synchronized void send(ClientFrame frame) {
    if (connection != null) {
      connection.send(frame);
    }
  }

  synchronized boolean isEmpty() {
    return exchanges.isEmpty();
  }

  /** Returns whether a change of connections would fail no exchange. */
  synchronized boolean isRepeatable() {
    return exchanges.values().stream().allMatch(Exchange::isRepeatable);
  }

  synchronized List<Frontier> listResumeCursors() {
    return exchanges.values().stream()
        .flatMap(exchange -> exchange.getResumeCursor().stream())
        .distinct()
        .toList();
  }

  synchronized void onConnected(Connection newConnection) {
    connection = newConnection;
    exchanges.keySet().forEach(id -> trimCountsById.putIfAbsent(id, 0));
    trimCountsById.keySet().retainAll(exchanges.keySet());
    exchanges.forEach((id, exchange) -> newConnection.send(exchange.createOpeningFrame(id)));
  }

  /**
   * Restarts the search of each trimmed subscription. The unresponsive server may have its history,
   * and a second reply of another server must not count for it.
   */
  synchronized void onHandshakeTimeout() {
    handshakeRetriesById.replaceAll(
        (id, retryCount) -> {
          if (retryCount == 0 || trimCountsById.getOrDefault(id, 0) == 0) {
            return retryCount;
          }
          trimCountsById.put(id, 0);
          return retryCount - 1;
        });
  }

  /** Returns why an exchange needs a new connection, or null if none does or it must wait. */
  synchronized @Nullable String getUnavailableReason() {
    return reasonsByDeclinedId.isEmpty() || isMoveBlocked()
        ? null
        : reasonsByDeclinedId.values().iterator().next();
  }

  /** Repeats the declined exchanges at the present server while the client cannot leave it. */
  synchronized void advanceTime(long elapsedMillis) {
    millisSinceRetry = reasonsByDeclinedId.isEmpty() ? 0 : millisSinceRetry + elapsedMillis;
    if (millisSinceRetry < RETRY_INTERVAL_MILLIS || !isMoveBlocked()) {
      return;
    }
    exchanges.forEach(
        (id, exchange) -> {
          if (reasonsByDeclinedId.remove(id) != null) {
            send(exchange.createOpeningFrame(id));
          }
        });
    millisSinceRetry = 0;
  }

  /** Returns whether an exchange would lose its history by a move. */
  synchronized boolean isMoveBlocked() {
    return !hasTrimmedCursor
        && exchanges.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getValue().dependsOnConnection()
                        && !reasonsByDeclinedId.containsKey(entry.getKey()));
  }

  synchronized void onDisconnected() {
    connection = null;
    reasonsByDeclinedId.clear();
    hasTrimmedCursor = false;
    for (Iterator<Exchange> open = exchanges.values().iterator(); open.hasNext(); ) {
      Exchange exchange = open.next();
      if (!exchange.isRepeatable()) {
        open.remove();
        exchange.onFailure(
            new MeridelException(
                ErrorCode.UNAVAILABLE,
                "the connection was lost; the request may have taken effect"));
      }
    }
  }

  synchronized void onReply(ServerFrame.Reply reply, ByteBuffer frameBuffer) {
    Exchange exchange = exchanges.get(reply.id());
    if (exchange == null) {
      return;
    }
    if (reply instanceof ServerFrame.SubscriptionEvent) {
      if (trimCountsById.remove(reply.id()) != null) {
        handshakeRetriesById.put(reply.id(), MAX_HANDSHAKE_RETRY_COUNT);
      }
    } else if (reply instanceof ServerFrame.Subscribed
        || reply instanceof ServerFrame.SubscribedAfterGap) {
      handshakeRetriesById.putIfAbsent(reply.id(), MAX_HANDSHAKE_RETRY_COUNT);
    }
    if (reply instanceof ServerFrame.Failure failure) {
      if ((failure.code() == ErrorCode.UNAVAILABLE && exchange.isRepeatable())
          || (failure.code() == ErrorCode.CURSOR_TRIMMED
              && trimCountsById.containsKey(reply.id())
              && trimCountsById.merge(reply.id(), 1, Integer::sum) < serverCount)) {
        reasonsByDeclinedId.put(reply.id(), failure.message());
        hasTrimmedCursor |= failure.code() == ErrorCode.CURSOR_TRIMMED;
        exchange.onUnavailable(failure.message());
        return;
      }
      removeExchange(reply.id());
      exchange.onFailure(new MeridelException(failure.code(), failure.message()));
    } else if (exchange.onReply(reply, frameBuffer)) {
      removeExchange(reply.id());
    }
  }

  private boolean removeExchange(long id) {
    trimCountsById.remove(id);
    handshakeRetriesById.remove(id);
    reasonsByDeclinedId.remove(id);
    return exchanges.remove(id) != null;
  }

  synchronized void close() {
    closed = true;
    exchanges.values().forEach(Exchange::onClientClosed);
    exchanges.clear();
  }
}
