package io.meridel.services.retained;

import io.meridel.protocol.service.ReplicatedStateMachine;
import io.meridel.protocol.stream.CausalPast;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.GapStart;
import io.meridel.wire.ProducerId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The delivered side streams of releases up to 0.3.0 that start after a gap in their producer's
 * numbers. A past that contains such a stream implies that producer's earlier messages, although no
 * frontier names them.
 */
public final class GapStarts implements ReplicatedStateMachine {
  /** The streams that were delivered when it was taken. It is immutable. */
  record Snapshot(Map<ProducerId, List<GapStart>> startsByProducer) {
    /**
     * Returns the highest first number of the streams of {@code producer} in {@code past}, or 0.
     * {@code past} must be from the time of this snapshot.
     */
    long findLastStart(CausalPast past, ProducerId producer) {
      return startsByProducer.getOrDefault(producer.getNumberingKey(), List.of()).stream()
          .filter(start -> past.contains(start.stream(), 1))
          .mapToLong(GapStart::firstSequence)
          .max()
          .orElse(0);
    }
  }

  private final Set<GapStart> starts = new LinkedHashSet<>();
  private @Nullable Snapshot snapshot;

  @Override
  public void applyRecord(ControlRecord record) {
    if (record instanceof GapStart start && starts.add(start)) {
      snapshot = null;
    }
  }

  @Override
  public List<ControlRecord> listRecords() {
    return List.copyOf(starts);
  }

  Snapshot takeSnapshot() {
    if (snapshot == null) {
      snapshot = new Snapshot(starts.stream().collect(Collectors.groupingBy(GapStart::producer)));
    }
    return snapshot;
  }
}
