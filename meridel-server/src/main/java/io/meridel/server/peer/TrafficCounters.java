package io.meridel.server.peer;

import io.meridel.wire.peer.Lane;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts the frames and bytes exchanged with other servers, before TLS. Thread-safe. */
public final class TrafficCounters {
  private final Map<Key, Counters> counters = new ConcurrentHashMap<>();

  /** A lane, and the site of the other server. */
  public record Key(String site, Lane lane) {}

  /** Totals since the server's start. */
  public record Counters(
      LongAdder sentBytes,
      LongAdder sentFrames,
      LongAdder receivedBytes,
      LongAdder receivedFrames,
      LongAdder lostConnections) {}

  public Map<Key, Counters> getAll() {
    return Collections.unmodifiableMap(counters);
  }

  Counters getCounters(String site, Lane lane) {
    return counters.computeIfAbsent(
        new Key(site, lane),
        _ ->
            new Counters(
                new LongAdder(),
                new LongAdder(),
                new LongAdder(),
                new LongAdder(),
                new LongAdder()));
  }
}
