package io.meridel.protocol.journal;

import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The wall-clock times at which subscriptions could first read the journal's records. Old samples
 * are merged, so their number grows with the logarithm of the uptime.
 */
final class ExposureTimes {
  /** The age of a record is too low by at most this fraction. */
  private static final int AGE_TO_ERROR_RATIO = 32;

  private final NavigableMap<Long, Long> millisByLastIndex = new TreeMap<>();
  private int mergedSampleCount;

  /** Notes that the records up to {@code lastIndex} are readable at {@code nowMillis}. */
  void addSample(long lastIndex, long nowMillis) {
    millisByLastIndex.put(lastIndex, nowMillis);
    if (millisByLastIndex.size() > 2 * mergedSampleCount) {
      mergeSamples(nowMillis);
    }
  }

  /** Returns a time at which the record at {@code index} was readable, or {@code nowMillis}. */
  long findMillis(long index, long nowMillis) {
    Map.Entry<Long, Long> sample = millisByLastIndex.ceilingEntry(index);
    return sample == null ? nowMillis : sample.getValue();
  }

  int getSampleCount() {
    return millisByLastIndex.size();
  }

  /** Removes each sample whose two neighbours are close, relative to their age. */
  private void mergeSamples(long nowMillis) {
    Long[] times = millisByLastIndex.values().toArray(Long[]::new);
    Iterator<Long> samples = millisByLastIndex.values().iterator();
    long keptMillis = samples.next();
    for (int next = 2; next < times.length; next++) {
      long millis = samples.next();
      if (Math.abs(times[next] - keptMillis)
          <= Math.abs(nowMillis - times[next]) / AGE_TO_ERROR_RATIO) {
        samples.remove();
      } else {
        keptMillis = millis;
      }
    }
    mergedSampleCount = millisByLastIndex.size();
  }
}
