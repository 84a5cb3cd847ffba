package io.meridel.protocol.delivery;

import io.meridel.protocol.service.ReplicatedStateMachine;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.stream.Stripes;
import io.meridel.storage.Log;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ranges that an operator has declared lost. A declaration only permits a server to pass over
 * messages that it lacks when their turn comes: a copy that it has by then is delivered.
 */
public final class DeclaredLosses implements ReplicatedStateMachine {
  private final Set<ControlRecord.LostStreamRange> streamRanges = new LinkedHashSet<>();
  private final Set<ControlRecord.LostProducerRange> producerRanges = new LinkedHashSet<>();

  /** The names, by their high half, whose gaps may end with a message that has no digest. */
  private final Map<Long, ControlRecord.UndigestedPrefix> gapNames = new LinkedHashMap<>();

  @Override
  public void applyRecord(ControlRecord record) {
    if (record instanceof ControlRecord.LostStreamRange range) {
      streamRanges.add(range);
    } else if (record instanceof ControlRecord.LostProducerRange range) {
      producerRanges.add(range);
    } else if (record instanceof ControlRecord.UndigestedPrefix prefix
        && prefix.lastSequence() == 0) {
      gapNames.put(prefix.name().high(), prefix);
    }
  }

  @Override
  public List<ControlRecord> listRecords() {
    return Stream.of(streamRanges, producerRanges, gapNames.values())
        .<ControlRecord>flatMap(Collection::stream)
        .toList();
  }

  public boolean contains(long stream, long sequence) {
    return streamRanges.stream()
        .anyMatch(
            range ->
                range.stream() == stream
                    && range.firstSequence() <= sequence
                    && sequence <= range.lastSequence());
  }

  /** Returns whether {@code token} covers a lost message, and no declaration of its loss. */
  public boolean isCoveredBy(Frontier token, StreamTable streams) {
    return streamRanges.stream()
        .filter(range -> streams.implies(token, Frontier.of(range.stream(), range.firstSequence())))
        .anyMatch(
            range ->
                streamRanges.stream()
                    .noneMatch(
                        other ->
                            other.stream() == range.stream()
                                && other.firstSequence() == range.firstSequence()
                                && streams.implies(token, other.declaration())));
  }

  /** Returns whether any message of {@code run} is declared lost. */
  public boolean intersects(ProducerRun run) {
    return !producerRanges.isEmpty()
        && producerRanges.stream()
            .anyMatch(
                range ->
                    range.producer().equals(run.producer().getNumberingKey())
                        && range.firstSequence() <= run.getLastSequence()
                        && run.firstSequence() <= range.lastSequence());
  }

  /**
   * Returns whether {@code header} is of one producer's side stream, and that producer's previous
   * message is neither delivered nor declared lost. In other streams the dependencies cover that
   * message.
   */
  public boolean hasProducerGap(BatchHeader header, Log log) {
    if (!Stripes.hasSingleProducer(header)) {
      return false;
    }
    ProducerRun run = header.runs().getFirst();
    ControlRecord.UndigestedPrefix named = gapNames.get(run.producer().high());
    long next =
        1
            + Math.max(
                log.getProducerMark(run.producer().getNumberingKey()),
                named == null ? 0 : log.getProducerMark(named.name()));
    return next < run.firstSequence()
        && producerRanges.stream()
            .noneMatch(
                range ->
                    range.producer().equals(run.producer().getNumberingKey())
                        && range.firstSequence() <= next
                        && run.firstSequence() - 1 <= range.lastSequence());
  }

  /**
   * Returns the rest of a declared range that is next in its stream and has no copy here, or null.
   */
  ControlRecord.@Nullable LostStreamRange findDue(StreamTable streams, Log log) {
    for (ControlRecord.LostStreamRange range : streamRanges) {
      long next = streams.get(range.stream()).getDeliveryAppended() + 1;
      if (next >= range.firstSequence()
          && next <= range.lastSequence()
          && streams.covers(StreamState::getDeliveryAppended, range.opening())
          && (next > streams.get(range.stream()).getReceived()
              || log.findBatch(range.stream(), next) == null)) {
        return new ControlRecord.LostStreamRange(
            range.stream(),
            next,
            Math.min(range.lastSequence(), next + Integer.MAX_VALUE - 1),
            range.opening(),
            range.declaration());
      }
    }
    return null;
  }
}
