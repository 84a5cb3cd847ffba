package io.meridel.protocol.query;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.QueryMessage;
import io.meridel.wire.peer.QueryMessage.FrontierAnswer;
import io.meridel.wire.peer.RoutedFrame.Endpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks other servers for their frontiers, and answers them. Unlike a report, an answer was read
 * after its query was sent, whatever the delays and clocks. Callers repeat unanswered queries.
 */
public final class FrontierQueries {
  /** This server's state, as its answers need it. */
  public interface Source {
    boolean isReady();

    /** Returns whether this server may lack what it had delivered with a previous disk. */
    boolean isPartial();

    boolean hasDelivered(Frontier token);

    /** Returns what is durably delivered. */
    Frontier getDelivered();

    /**
     * Returns what is delivered or acknowledged here, or stored for a local one of {@code
     * sequencers}.
     */
    Frontier getAcknowledged(LongPredicate sequencers);

    /** Returns the synced prefixes of all undelivered streams. It is not causally closed. */
    Frontier getStored();

    /**
     * Returns whether each stream is delivered up to {@code stored}, or up to a batch that lacks a
     * predecessor.
     */
    boolean isDeliveredOrBlocked(Frontier stored);
  }

  private record SentQuery(long sentAtMicros, Consumer<FrontierAnswer> onAnswer) {}

  private record WaitingQuery(
      long receivedAtMicros, Endpoint origin, QueryMessage.DeliveredQuery query) {}

  private final Context context;
  private final MessageRouter router;
  private final Source source;
  private final LinkedHashMap<Long, SentQuery> sentQueries = new LinkedHashMap<>();
  private List<WaitingQuery> waitingQueries = new ArrayList<>();

  public FrontierQueries(Context context, MessageRouter router, Source source) {
    this.context = context;
    this.router = router;
    this.source = source;
  }

  /** Asks {@code server} what it has delivered, once that covers {@code token}. */
  public void queryDelivered(long server, Frontier token, Consumer<Frontier> onAnswer) {
    long queryId = register(answer -> onAnswer.accept(answer.frontier()));
    router.sendToServer(server, new QueryMessage.DeliveredQuery(queryId, token));
  }

  /**
   * Asks {@code server} for all that it has ever delivered. {@code onAnswer} gets null if the
   * server may lack what it had delivered with a previous disk.
   */
  public void queryEverDelivered(long server, Consumer<@Nullable Frontier> onAnswer) {
    long queryId =
        register(
            answer ->
                onAnswer.accept(answer.partialServers().isEmpty() ? answer.frontier() : null));
    router.sendToServer(server, new QueryMessage.DeliveredQuery(queryId, Frontier.EMPTY));
  }

  void queryAcknowledged(long server, boolean includesStored, Consumer<FrontierAnswer> onAnswer) {
    router.sendToServer(
        server, new QueryMessage.AcknowledgedQuery(register(onAnswer), includesStored));
  }

  void querySite(
      String site, boolean viewOnly, boolean includesStored, Consumer<FrontierAnswer> onAnswer) {
    router.sendToSite(
        site, new QueryMessage.SiteQuery(register(onAnswer), viewOnly, includesStored));
  }

  boolean isDeliveredOrBlocked(Frontier stored) {
    return source.isDeliveredOrBlocked(stored);
  }

  void onDeliveredQuery(Endpoint origin, QueryMessage.DeliveredQuery query) {
    waitingQueries.add(new WaitingQuery(context.getNow(), origin, query));
    context.wakeAt(context.getNow());
  }

  void onAcknowledgedQuery(
      Endpoint origin, QueryMessage.AcknowledgedQuery query, LongPredicate sequencers) {
    sendAnswer(
        origin,
        query.queryId(),
        source.getAcknowledged(sequencers),
        query.includesStored() ? source.getStored() : Frontier.EMPTY);
  }

  void onAnswer(FrontierAnswer answer) {
    SentQuery query = sentQueries.remove(answer.queryId());
    if (query != null) {
      query.onAnswer.accept(answer);
    }
  }

  /** A server that is not ready may have lost its disk, and with it what it answered before. */
  public void runCycle() {
    if (waitingQueries.isEmpty() || !source.isReady()) {
      return;
    }
    List<WaitingQuery> queries = waitingQueries;
    waitingQueries = new ArrayList<>();
    for (WaitingQuery waiting : queries) {
      if (source.hasDelivered(waiting.query.token())) {
        sendAnswer(waiting.origin, waiting.query.queryId(), source.getDelivered(), Frontier.EMPTY);
      } else {
        waitingQueries.add(waiting);
      }
    }
  }

  public void tick() {
    waitingQueries.removeIf(waiting -> hasTimedOut(waiting.receivedAtMicros));
    while (!sentQueries.isEmpty()
        && hasTimedOut(sentQueries.firstEntry().getValue().sentAtMicros)) {
      sentQueries.pollFirstEntry();
    }
  }

  private boolean hasTimedOut(long startMicros) {
    return context.getAge(startMicros) > Timing.REQUEST_TIMEOUT_MICROS;
  }

  private long register(Consumer<FrontierAnswer> onAnswer) {
    long queryId = context.generateId();
    sentQueries.put(queryId, new SentQuery(context.getNow(), onAnswer));
    return queryId;
  }

  private void sendAnswer(Endpoint origin, long queryId, Frontier frontier, Frontier stored) {
    List<Long> self = List.of(context.getSelfId());
    router.send(
        origin,
        new FrontierAnswer(queryId, self, source.isPartial() ? self : List.of(), frontier, stored));
  }
}
