package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Asks the neighbours who has a stream's next batch: first this site, then all, with exponential
 * backoff. The rate of unanswered searches is bounded for the whole server.
 */
final class Searches {
  private static final int MAX_UNANSWERED = 16;

  private static final class Search {
    int attemptCount;
    long sequence;
    long sentAt;
  }

  private final Context context;
  private final Links links;
  private final Map<StreamState, Search> searches = new HashMap<>();

  /** The searches of the last probe interval that have had no answer. */
  private final ArrayDeque<Search> unanswered = new ArrayDeque<>();

  Searches(Context context, Links links) {
    this.context = context;
    this.links = links;
  }

  /**
   * Sends an attempt if one is due. {@code offered} is whether some holder is probably reachable.
   */
  void search(StreamState stream, boolean offered) {
    Search search = searches.computeIfAbsent(stream, _ -> new Search());
    long interval =
        Math.min(
            (ParentSelector.PROBE_INTERVAL_MICROS / 2) << Math.min(search.attemptCount, 6),
            offered ? SECOND : ParentSelector.HOLD_DOWN_MICROS);
    if (context.getAge(search.sentAt) < interval) {
      return;
    }
    unanswered.removeIf(old -> context.getAge(old.sentAt) >= ParentSelector.PROBE_INTERVAL_MICROS);
    if (unanswered.size() >= MAX_UNANSWERED) {
      return;
    }
    links.getLiveSitePeers().forEach(peer -> peer.send(createLocate(stream, false)));
    if (search.attemptCount > 0) {
      links.getSiteLinks().forEach(link -> link.send(createLocate(stream, true)));
    }
    search.attemptCount++;
    search.sequence = stream.getReceived() + 1;
    search.sentAt = context.getNow();
    unanswered.add(search);
  }

  /** Returns whether the last attempt of a search that has not ended asked for {@code sequence}. */
  boolean isSearching(StreamState stream, long sequence) {
    Search search = searches.get(stream);
    return search != null && search.sequence == sequence;
  }

  void cancel(StreamState stream) {
    Search search = searches.remove(stream);
    if (search != null) {
      unanswered.remove(search);
    }
  }

  private PeerFrame createLocate(StreamState stream, boolean relay) {
    return new ReplicationFrame.Locate(
        stream.getId(), stream.getReceived() + 1, context.getSelfId(), relay);
  }
}
