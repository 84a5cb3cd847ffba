package io.meridel.client;

import io.meridel.client.protocol.HistorySearch;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The open exchanges of a client, which it opens again, in order, in each new connection. */
final class ExchangeTable {
  private static final int MAX_EXCHANGES = 65_536;

  private static final long RETRY_INTERVAL_MILLIS = 500;

  private final Map<Long, Exchange> exchanges = new LinkedHashMap<>();
  private @Nullable Connection connection;
  private String serverAddress = "";
  private long lastId;
  private boolean closed;

  /** The searches of the exchanges that have had no event since their start or a new connection. */
  private final Map<Long, HistorySearch> searchesById = new HashMap<>();

  /** The subscriptions that some server has accepted. */
  private final Set<Long> startedIds = new HashSet<>();

  /** The present server's error for each search that waits for unreachable servers. */
  private final Map<Long, String> errorsBySuspendedId = new HashMap<>();

  /** The subscriptions whose cursors the present server has not delivered. */
  private final Set<Long> waitingIds = new HashSet<>();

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
        searchesById.put(id, new HistorySearch(serverCount));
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

  /** {@code address} is the server's entry in the client's list. */
  synchronized void onConnected(Connection newConnection, String address) {
    connection = newConnection;
    serverAddress = address;
    searchesById.keySet().retainAll(exchanges.keySet());
    exchanges.forEach(
        (id, exchange) -> {
          searchesById.computeIfAbsent(id, unused -> new HistorySearch(serverCount));
          newConnection.send(exchange.createOpeningFrame(id));
        });
  }

  /** Returns whether a subscription waits for the present server to deliver its cursor. */
  synchronized boolean hasWaitingSubscription() {
    return !waitingIds.isEmpty();
  }

  /** Returns whether a trimmed subscription waits for servers that were unreachable. */
  synchronized boolean hasSuspendedSearch() {
    return !errorsBySuspendedId.isEmpty();
  }

  /** Returns whether a suspended search lacks the answer of the server at {@code address}. */
  synchronized boolean needsAnswerFrom(String address) {
    return searchesById.entrySet().stream()
        .anyMatch(
            entry ->
                errorsBySuspendedId.containsKey(entry.getKey())
                    && !entry.getValue().hasAnswered(address));
  }

  /** Returns why an exchange needs a new connection, or null if none does or it must wait. */
  synchronized @Nullable String getUnavailableReason() {
    return reasonsByDeclinedId.isEmpty() || isMoveBlocked()
        ? null
        : reasonsByDeclinedId.values().iterator().next();
  }

  synchronized void advanceTime(long elapsedMillis) {
    searchesById.values().forEach(search -> search.advanceTime(elapsedMillis));
    Map.copyOf(errorsBySuspendedId)
        .forEach(
            (id, message) -> {
              HistorySearch search = searchesById.get(id);
              if (search != null && search.isExpired()) {
                failExchange(id, ErrorCode.CURSOR_TRIMMED, message);
              }
            });
    retryDeclinedExchanges(elapsedMillis);
  }

  /** Repeats the declined exchanges at the present server while the client cannot leave it. */
  private void retryDeclinedExchanges(long elapsedMillis) {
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
    errorsBySuspendedId.clear();
    waitingIds.clear();
    hasTrimmedCursor = false;
    // An exchange may cancel others.
    for (long id : List.copyOf(exchanges.keySet())) {
      Exchange exchange = exchanges.get(id);
      if (exchange == null || exchange.onDisconnected()) {
        removeExchange(id);
      } else if (!exchange.isRepeatable()) {
        removeExchange(id);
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
      searchesById.remove(reply.id());
      waitingIds.remove(reply.id());
    } else if (reply instanceof ServerFrame.Subscribed
        || reply instanceof ServerFrame.SubscribedAfterGap) {
      startedIds.add(reply.id());
    } else if (reply instanceof ServerFrame.Waiting waiting) {
      if (waiting.reason().isEmpty()) {
        waitingIds.remove(reply.id());
      } else if (exchange.canMoveToCursor()) {
        waitingIds.add(reply.id());
      }
    }
    if (reply instanceof ServerFrame.Failure failure) {
      handleFailure(exchange, failure);
    } else if (exchange.onReply(reply, frameBuffer)) {
      removeExchange(reply.id());
    }
  }

  private void handleFailure(Exchange exchange, ServerFrame.Failure failure) {
    long id = failure.id();
    waitingIds.remove(id);
    boolean trimmed = failure.code() == ErrorCode.CURSOR_TRIMMED;
    HistorySearch search = searchesById.get(id);
    HistorySearch.Action action = HistorySearch.Action.FAIL;
    if (trimmed && search != null) {
      action = search.recordTrimmed(serverAddress, startedIds.contains(id));
    } else if (failure.code() == ErrorCode.UNAVAILABLE && exchange.isRepeatable()) {
      action = HistorySearch.Action.TRY_NEXT_SERVER;
    }
    switch (action) {
      case FAIL -> failExchange(id, failure.code(), failure.message());
      case AWAIT_SERVERS -> {
        errorsBySuspendedId.put(id, failure.message());
        exchange.onUnavailable(failure.message() + "; waiting for the unreachable servers");
      }
      case TRY_NEXT_SERVER -> {
        reasonsByDeclinedId.put(id, failure.message());
        hasTrimmedCursor |= trimmed;
        exchange.onUnavailable(failure.message());
      }
    }
  }

  private void failExchange(long id, ErrorCode code, String message) {
    Exchange exchange = exchanges.get(id);
    removeExchange(id);
    if (exchange != null) {
      exchange.onFailure(new MeridelException(code, message));
    }
  }

  private boolean removeExchange(long id) {
    searchesById.remove(id);
    startedIds.remove(id);
    errorsBySuspendedId.remove(id);
    waitingIds.remove(id);
    reasonsByDeclinedId.remove(id);
    return exchanges.remove(id) != null;
  }

  synchronized void close() {
    closed = true;
    List.copyOf(exchanges.values()).forEach(Exchange::onClientClosed);
    exchanges.clear();
  }
}
