package io.meridel.core.log;

import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;

/**
 * Counts the digests that each name has beyond {@link NamedIds#MIN_RETAINED_DIGESTS}. The counts
 * follow from the marks alone, so they are the same after a restart or an adopted baseline.
 */
public final class ExpirableDigests {
  /** A name is counted again at each multiple of this number. */
  private static final int UPDATE_INTERVAL = 1024;

  private final ToLongFunction<ProducerId> marks;

  /** By numbering key. The names that were updated or selected longest ago come first. */
  private final SequencedMap<ProducerId, Long> countsByName = new LinkedHashMap<>();

  private long totalCount;

  ExpirableDigests(ToLongFunction<ProducerId> marks) {
    this.marks = marks;
  }

  /** Returns whether {@code key} is the numbering key of a name that has digests to expire. */
  static boolean isLongName(ProducerId key, long mark) {
    return mark > NamedIds.MIN_RETAINED_DIGESTS && key.equals(NamedIds.getNumberingKey(key));
  }

  /** The count includes numbers without a digest, such as those that are declared lost. */
  public long getTotalCount() {
    return totalCount;
  }

  /** Returns the expiry marks that would drop {@code digestCount} digests. Names take turns. */
  public List<ProducerMark> selectExpiryMarks(long digestCount) {
    List<ProducerMark> selected = new ArrayList<>();
    for (long remaining = digestCount; remaining > 0 && selected.size() < countsByName.size(); ) {
      Map.Entry<ProducerId, Long> name = countsByName.firstEntry();
      countsByName.putLast(name.getKey(), name.getValue());
      long count = Math.min(remaining, name.getValue());
      ProducerId expiryKey = NamedIds.getExpiryKey(name.getKey());
      selected.add(new ProducerMark(expiryKey, marks.applyAsLong(expiryKey) + count));
      remaining -= count;
    }
    return selected;
  }

  void onMarkRaised(ProducerId key, long previous, long mark) {
    if (NamedIds.isExpiryKey(key)
        || (previous / UPDATE_INTERVAL != mark / UPDATE_INTERVAL && isLongName(key, mark))) {
      updateCount(NamedIds.getNumberingKey(key));
    }
  }

  void updateCount(ProducerId numberingKey) {
    long count =
        marks.applyAsLong(numberingKey)
            - NamedIds.MIN_RETAINED_DIGESTS
            - marks.applyAsLong(NamedIds.getExpiryKey(numberingKey));
    Long previous = countsByName.remove(numberingKey);
    totalCount -= previous == null ? 0 : previous;
    if (count > 0) {
      countsByName.put(numberingKey, count);
      totalCount += count;
    }
  }
}
