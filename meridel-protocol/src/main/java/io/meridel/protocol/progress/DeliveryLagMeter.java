package io.meridel.protocol.progress;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.stream.StreamChanges;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Measures for how long this server has known of the oldest live message that it has not delivered.
 */
public final class DeliveryLagMeter {
  /** The range of the measurement. A message that can never be delivered counts no longer. */
  private static final long MAX_LAG_MICROS = 5 * SECOND;

  private record Sample(StreamState stream, long known, long delivered, long sampledAt) {}

  /** The stream of the oldest sample had {@code delivered} when its age was {@code lagMicros}. */
  private record Advance(Sample sample, long delivered, long lagMicros) {}

  private final StreamChanges changes;
  private final Predicate<StreamState> liveFilter;
  private final Map<String, ArrayDeque<Sample>> samplesBySite = new TreeMap<>();
  private final Map<String, Long> lagMicrosBySite = new TreeMap<>();
  private final Map<String, Advance> advancesBySite = new TreeMap<>();

  /** {@code liveFilter} selects the streams that count. */
  public DeliveryLagMeter(StreamTable streams, Predicate<StreamState> liveFilter) {
    this.changes = streams.openChangeFeed();
    this.liveFilter = liveFilter;
  }

  /**
   * Returns the lag. After {@code propagationMicros}, a message that is not received counts only if
   * {@code reachable} lists it, since its only holder may have failed.
   */
  public long measureLagMicros(ProgressTable reachable, long propagationMicros, long now) {
    changes.drain(
        stream -> {
          if (stream.getKnown() > stream.getDelivered() && liveFilter.test(stream)) {
            samplesBySite
                .computeIfAbsent(stream.getSite(), _ -> new ArrayDeque<>())
                .add(new Sample(stream, stream.getKnown(), stream.getDelivered(), now));
          }
        });
    long maxLagMicros = 0;
    for (Map.Entry<String, ArrayDeque<Sample>> source : samplesBySite.entrySet()) {
      long lagMicros = measureSourceLag(source.getValue(), reachable, propagationMicros, now);
      lagMicrosBySite.put(source.getKey(), lagMicros);
      Sample oldest = source.getValue().peek();
      advancesBySite.compute(
          source.getKey(), (_, previous) -> findLastAdvance(oldest, previous, lagMicros));
      maxLagMicros = Math.max(maxLagMicros, lagMicros);
    }
    return maxLagMicros;
  }

  /** Returns the last measured lag of each site's messages. */
  public Map<String, Long> getLagMicrosBySite() {
    return Collections.unmodifiableMap(lagMicrosBySite);
  }

  /**
   * Returns the lag of the messages of {@code site} at the last delivery in the stream that lags
   * most. It shows a standing queue, and neither a cut nor the transfer of one large batch.
   */
  public long getStandingLagMicros(String site) {
    Advance advance = advancesBySite.get(site);
    return advance == null ? 0 : advance.lagMicros();
  }

  private static @Nullable Advance findLastAdvance(
      @Nullable Sample oldest, @Nullable Advance previous, long lagMicros) {
    if (oldest == null || oldest.stream().getDelivered() == oldest.delivered()) {
      return null;
    }
    long delivered = oldest.stream().getDelivered();
    return previous != null && previous.sample().equals(oldest) && previous.delivered() == delivered
        ? previous
        : new Advance(oldest, delivered, lagMicros);
  }

  private long measureSourceLag(
      ArrayDeque<Sample> samples, ProgressTable reachable, long propagationMicros, long now) {
    for (; !samples.isEmpty(); samples.remove()) {
      Sample sample = samples.element();
      StreamState stream = sample.stream();
      long ageMicros = now - sample.sampledAt();
      long obtainable =
          ageMicros < propagationMicros
              ? sample.known()
              : Math.max(stream.getReceived(), reachable.get(stream.getId()).getAvailable());
      if (stream.getDelivered() < Math.min(sample.known(), obtainable)
          && ageMicros <= MAX_LAG_MICROS
          && liveFilter.test(stream)) {
        return ageMicros;
      }
    }
    return 0;
  }
}
