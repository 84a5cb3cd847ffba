package io.meridel.protocol.replication;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.Frontier;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The shared streams that this server has synced lately. While they are many, transfers inside the
 * site are only milliseconds apart, so those carry the durable prefixes of all of them, and a sync
 * needs no packet of its own. See journal/packets-at-the-peak.md.
 */
final class RecentSyncs {
  /** Longer than the longest interval between the batches of a busy stream. */
  private static final long MAX_AGE_MICROS = 3 * Links.TICK_INTERVAL;

  private static final int MIN_STREAM_COUNT = 8;
  private static final int MAX_STREAM_COUNT = 64;

  private record Sync(long syncedAt, boolean carried) {}

  private final Context context;
  private final Map<StreamState, Sync> syncs = new LinkedHashMap<>();
  private @Nullable Frontier durable;

  RecentSyncs(Context context) {
    this.context = context;
  }

  /** Notes a sync of {@code stream}, and returns whether transfers carry it. */
  boolean recordSync(StreamState stream) {
    if (stream.isSideStream() || (syncs.size() >= MAX_STREAM_COUNT && !syncs.containsKey(stream))) {
      return false;
    }
    boolean carried = syncs.size() >= MIN_STREAM_COUNT;
    syncs.put(stream, new Sync(context.getNow(), carried));
    durable = null;
    return carried;
  }

  /** Returns the prefixes that a transfer to a server of this site carries. */
  Frontier getDurable() {
    if (syncs.size() < MIN_STREAM_COUNT) {
      return Frontier.EMPTY;
    }
    if (durable == null) {
      Map<Long, Long> prefixes = new HashMap<>();
      syncs.keySet().forEach(stream -> prefixes.put(stream.getId(), stream.getDurable()));
      durable = Frontier.copyOf(prefixes);
    }
    return durable;
  }

  /** Passes on each stream that has paused after a sync which no transfer may have carried. */
  void removeExpired(Consumer<StreamState> offerSender) {
    for (Iterator<Map.Entry<StreamState, Sync>> iterator = syncs.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<StreamState, Sync> entry = iterator.next();
      if (context.getAge(entry.getValue().syncedAt()) >= MAX_AGE_MICROS) {
        if (entry.getValue().carried()) {
          offerSender.accept(entry.getKey());
        }
        iterator.remove();
        durable = null;
      }
    }
  }
}
