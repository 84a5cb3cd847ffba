package io.meridel.services.admin;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.admin.DurableSubscriptions.Peers;
import io.meridel.services.durable.DurablePins;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.SubscriptionFrame.MatchPage;
import io.meridel.wire.peer.SubscriptionFrame.MatchQuery;
import io.meridel.wire.peer.SubscriptionFrame.MatchStatus;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Fetches the matches that the start of a local copy has skipped, and that another creation of its
 * name needs, from a copy of that creation. It stores nothing: that copy keeps them until they are
 * acknowledged.
 */
final class MatchFetcher {
  /** {@code server} has the matches from the reader's cursor up to {@code limit}. */
  private record Source(long server, DurableCopy local, Frontier limit) {}

  private static final class Fetch {
    final long server;
    final MatchQuery query;
    final Consumer<MatchPage> callback;
    final long startedAtMicros;
    boolean sent;

    Fetch(long server, MatchQuery query, Consumer<MatchPage> callback, long startedAtMicros) {
      this.server = server;
      this.query = query;
      this.callback = callback;
      this.startedAtMicros = startedAtMicros;
    }
  }

  private final Context context;
  private final StreamTable streams;
  private final DurablePins pins;
  private final CopyPlacement placement;
  private final Peers peers;
  private final Map<Long, Fetch> fetchesById = new LinkedHashMap<>();

  /** The ids of the local copies for which a query has ended with {@code INCOMPLETE}. */
  private final Set<Long> failedCopyIds = new HashSet<>();

  MatchFetcher(DurableParts parts) {
    context = parts.context;
    streams = parts.streams;
    pins = parts.pins;
    placement = parts.placement;
    peers = parts.peers;
  }

  boolean canFetchMatches(String name, Frontier cursor) {
    return findSource(name, cursor).isPresent();
  }

  void fetchMatches(
      String name, Frontier cursor, long previousQueryId, Consumer<MatchPage> callback) {
    Source source = findSource(name, cursor).orElse(null);
    if (source == null) {
      callback.accept(MatchPage.createFailure(Ids.NONE, MatchStatus.UNAVAILABLE));
      return;
    }
    MatchQuery query =
        new MatchQuery(context.generateId(), previousQueryId, source.local, cursor, source.limit);
    Fetch fetch = new Fetch(source.server, query, callback, context.getNow());
    fetchesById.put(query.queryId(), fetch);
    advanceFetch(fetch);
  }

  void onPage(MatchPage page) {
    Fetch fetch = fetchesById.remove(page.queryId());
    if (fetch != null) {
      if (page.status() == MatchStatus.INCOMPLETE) {
        failedCopyIds.add(fetch.query.copy().id());
      }
      fetch.callback.accept(page);
    }
  }

  void tick() {
    List.copyOf(fetchesById.values()).forEach(this::advanceFetch);
  }

  private void advanceFetch(Fetch fetch) {
    Peer peer = peers.links().require(fetch.server);
    if (peer == null
        || !isReachable(fetch.server)
        || context.getAge(fetch.startedAtMicros) > Timing.SEARCH_TIMEOUT_MICROS) {
      onPage(MatchPage.createFailure(fetch.query.queryId(), MatchStatus.UNAVAILABLE));
      return;
    }
    if (peer.isLive() && !fetch.sent) {
      fetch.sent = true;
      peer.send(fetch.query);
    }
  }

  /** A full server is outside the view. This opens its link for the client's next attempt. */
  private boolean isReachable(long server) {
    Peer peer = peers.links().require(server);
    return peer != null && (peer.isLive() || peers.isInView(server));
  }

  /**
   * A copy has all of a limit but its intersection with that copy's cursor. If the reader needs a
   * part of the intersection, that becomes the limit for the next copy.
   */
  private Optional<Source> findSource(String name, Frontier cursor) {
    DurableCopy local = pins.findCopy(name);
    if (local == null
        || local.filters().isEmpty()
        || local.findPartitioning().isPresent()
        || failedCopyIds.contains(local.id())
        || !streams.canExpand(local.cursor())
        || streams.implies(cursor, local.cursor())
        || !pins.isComplete(local)) {
      return Optional.empty();
    }
    List<DurableCopy> others =
        placement
            .streamOtherStarts(local)
            .filter(other -> streams.canExpand(other.cursor()))
            .sorted(Comparator.comparing(other -> !isReachable(other.server())))
            .toList();
    Frontier limit = local.cursor();
    for (DurableCopy other : others) {
      Frontier missing = streams.intersect(other.cursor(), limit);
      if (streams.implies(cursor, missing)) {
        return Optional.of(new Source(other.server(), local, limit));
      }
      limit = missing;
    }
    return Optional.empty();
  }
}
