package io.meridel.core.retention;

import io.meridel.wire.Frontier;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Samples of the recent delivery order, which turn a reader's position into a lag in bytes. */
final class DeliveryTimeline {
  /**
   * The state before journal record {@code index}.
   *
   * @param deliveredBytes the value of {@link SpaceLedger#getDeliveredBytes}
   */
  record Sample(long index, Frontier delivered, long deliveredBytes, long sampledAtMicros) {}

  private final NavigableMap<Long, Sample> samplesByIndex = new TreeMap<>();

  DeliveryTimeline(Sample first) {
    add(first);
  }

  void add(Sample sample) {
    samplesByIndex.put(sample.index(), sample);
  }

  Sample getFirst() {
    return samplesByIndex.firstEntry().getValue();
  }

  Sample getLast() {
    return samplesByIndex.lastEntry().getValue();
  }

  /** Forgets the intervals that end before {@code timeMicros} or at most at {@code floorIndex}. */
  void removeBefore(long timeMicros, long floorIndex) {
    while (samplesByIndex.size() > 1) {
      Sample second = samplesByIndex.higherEntry(samplesByIndex.firstKey()).getValue();
      if (second.sampledAtMicros() >= timeMicros && second.index() > floorIndex) {
        return;
      }
      samplesByIndex.pollFirstEntry();
    }
  }

  /** Returns the last sample at or before {@code index}. */
  @Nullable Sample findByIndex(long index) {
    Map.Entry<Long, Sample> entry = samplesByIndex.floorEntry(index);
    return entry == null ? null : entry.getValue();
  }

  /** Returns the last sample before which {@code expandedCursor} covers every delivery. */
  @Nullable Sample findByCursor(Frontier expandedCursor) {
    for (Sample sample : samplesByIndex.descendingMap().values()) {
      if (expandedCursor.covers(sample.delivered())) {
        return sample;
      }
    }
    return null;
  }
}
