package io.meridel.core.membership;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the members of a cell that store backlog far slower than the fastest one. Their grants do
 * not count, so they fall behind and leave the view. Members share their site's links, so the cause
 * is the member itself; a slow site is never a straggler.
 */
final class Stragglers {
  private static final long SAMPLE_INTERVAL = 2 * SECOND;
  private static final int SLOWDOWN_FACTOR = 4;

  private final Context context;
  private final StreamTable streams;
  private final Set<Long> servers = new HashSet<>();
  private Map<Long, Frontier> sampled = Map.of();
  private long sampledAt;

  Stragglers(Context context, StreamTable streams) {
    this.context = context;
    this.streams = streams;
  }

  boolean contains(long server) {
    return servers.contains(server);
  }

  boolean isSampleDue() {
    return context.getAge(sampledAt) >= SAMPLE_INTERVAL;
  }

  /** Takes the literal durable frontier of each member. */
  void sample(Map<Long, Frontier> durableByServer) {
    boolean consecutive = context.getAge(sampledAt) < 2 * SAMPLE_INTERVAL;
    Frontier best = durableByServer.values().stream().reduce(Frontier.EMPTY, Frontier::join);
    Map<Long, Long> gains = new HashMap<>();
    durableByServer.forEach(
        (server, durable) -> {
          Frontier earlier = sampled.get(server);
          if (earlier != null && consecutive) {
            gains.put(server, countBetween(earlier, durable));
          }
        });
    long maxGain = gains.values().stream().reduce(0L, Math::max);
    servers.retainAll(gains.keySet());
    durableByServer.forEach(
        (server, durable) -> {
          long gain = gains.getOrDefault(server, maxGain);
          long missingCount = countBetween(durable, best);
          if (missingCount <= gain) {
            servers.remove(server);
          } else if (SLOWDOWN_FACTOR * gain < maxGain && 2 * missingCount > maxGain) {
            servers.add(server);
          }
        });
    sampled = durableByServer;
    sampledAt = context.getNow();
  }

  private long countBetween(Frontier low, Frontier high) {
    long count = 0;
    for (StreamState stream : streams.getUnstable()) {
      long start = low.get(stream.getId());
      // A frontier may omit a stream of which the server has only stable messages.
      count += Math.max(0, high.get(stream.getId()) - (start > 0 ? start : stream.getStable()));
    }
    return count;
  }
}
