package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;

import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.peer.PeerFrame;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiFunction;

/** Answers another site's search again as soon as the batch that it asked for arrives here. */
final class PendingSearches {
  /** A search for a live stream is repeated sooner than this. */
  private static final long EXPIRY = 400 * MILLISECOND;

  private record Search(long sequence, long receivedAt) {}

  private final Context context;
  private final BiFunction<StreamState, Long, PeerFrame> describer;
  private final Map<StreamState, Map<Peer, Search>> searchesByStream = new HashMap<>();

  PendingSearches(Context context, BiFunction<StreamState, Long, PeerFrame> describer) {
    this.context = context;
    this.describer = describer;
  }

  void addSearch(Peer requester, StreamState stream, long sequence) {
    searchesByStream
        .computeIfAbsent(stream, _ -> new LinkedHashMap<>())
        .put(requester, new Search(sequence, context.getNow()));
  }

  /** Must follow each append to {@code stream}. */
  void answerSearches(StreamState stream) {
    Map<Peer, Search> searches = searchesByStream.get(stream);
    if (searches == null) {
      return;
    }
    for (var iterator = searches.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<Peer, Search> entry = iterator.next();
      long sequence = entry.getValue().sequence();
      if (sequence <= stream.getReceived()) {
        entry.getKey().send(describer.apply(stream, sequence));
        iterator.remove();
      }
    }
  }

  void removeExpired() {
    for (Map<Peer, Search> searches : searchesByStream.values()) {
      searches.values().removeIf(search -> context.getAge(search.receivedAt()) > EXPIRY);
    }
    searchesByStream.values().removeIf(Map::isEmpty);
  }
}
