package io.meridel.protocol.stability;

import io.meridel.protocol.stream.MessageCounts;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Marks prefixes as stable, and keeps a compact frontier of them. The opening frontier of a stream
 * is visited once, when the stream's first message becomes stable.
 */
public final class StableFrontier {
  private final StreamTable streams;
  private final MessageCounts counts;
  private final Runnable listener;
  private final Map<Long, Long> sequences = new HashMap<>();
  private Frontier lastReported = Frontier.EMPTY;

  /** {@code listener} runs after each advance of a stream's stable prefix. */
  public StableFrontier(StreamTable streams, MessageCounts counts, Runnable listener) {
    this.streams = streams;
    this.counts = counts;
    this.listener = listener;
  }

  /**
   * Returns a frontier that implies all that this server has heard to be stable since it started.
   */
  Frontier getFrontier() {
    return Frontier.copyOf(sequences).join(lastReported);
  }

  /** Takes entries that every server has delivered. */
  public void advance(Frontier reported) {
    lastReported = reported;
    reported.forEach(
        (stream, sequence) -> {
          if (sequence > streams.get(stream).getStable()) {
            sequences.merge(stream, sequence, Math::max);
          }
        });
    markStable(Frontier.copyOf(sequences));
  }

  /** Marks a prefix and all that it implies, as far as this server has delivered them. */
  public void advanceStream(long stream, long sequence) {
    markStable(Frontier.of(stream, sequence));
  }

  private void markStable(Frontier frontier) {
    ArrayDeque<Frontier> unmarked = new ArrayDeque<>(List.of(frontier));
    while (!unmarked.isEmpty()) {
      unmarked.remove().forEach((id, sequence) -> markPrefix(streams.get(id), sequence, unmarked));
    }
  }

  private void markPrefix(StreamState stream, long sequence, Collection<Frontier> unmarked) {
    long previous = stream.getStable();
    // A server with a wiped or old disk lacks some stable messages.
    long capped = Math.min(sequence, stream.getDelivered());
    if (capped <= previous) {
      return;
    }
    streams.advanceStable(stream, capped);
    counts.addStable(stream.getId(), previous, capped);
    listener.run();
    Frontier opening = stream.getOpening();
    if (previous == 0 && opening != null) {
      unmarked.add(opening);
      opening.forEach(
          (id, implied) ->
              sequences.computeIfPresent(id, (_, listed) -> listed > implied ? listed : null));
    }
  }
}
