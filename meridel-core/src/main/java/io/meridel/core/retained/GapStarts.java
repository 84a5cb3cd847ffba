package io.meridel.core.retained;

import io.meridel.core.stream.CausalPast;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.GapStart;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.MessageId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The delivered side streams that start after a gap in their producer's numbers. A past that
 * contains such a stream implies that producer's earlier messages, although no frontier names them.
 */
public final class GapStarts {
  /** The streams that were delivered when it was taken. Any thread may use it. */
  final class Snapshot {
    private final int startCount = starts.size();

    /** {@code past} must be from the time of this snapshot. */
    boolean implies(CausalPast past, MessageId message) {
      Queue<Entry> entries = entriesByProducer.get(message.producer().getNumberingKey());
      return entries != null
          && entries.stream()
              .anyMatch(
                  entry ->
                      entry.index < startCount
                          && message.sequence() < entry.start.firstSequence()
                          && past.contains(entry.start.stream(), 1));
    }
  }

  private record Entry(int index, GapStart start) {}

  private final Set<GapStart> starts = new LinkedHashSet<>();
  private final Map<ProducerId, Queue<Entry>> entriesByProducer = new ConcurrentHashMap<>();

  /** Applies a record. Records of other kinds and repeated records have no effect. */
  public void apply(ControlRecord record) {
    if (record instanceof GapStart start && starts.add(start)) {
      entriesByProducer
          .computeIfAbsent(start.producer(), _ -> new ConcurrentLinkedQueue<>())
          .add(new Entry(starts.size() - 1, start));
    }
  }

  /** Returns records from which {@link #apply} restores this state. */
  public List<ControlRecord> listRecords() {
    return List.copyOf(starts);
  }

  Snapshot takeSnapshot() {
    return new Snapshot();
  }
}
