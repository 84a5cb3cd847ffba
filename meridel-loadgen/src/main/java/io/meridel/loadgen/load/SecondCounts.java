package io.meridel.loadgen.load;

import java.util.Arrays;
import java.util.List;

/** A count for each second of a run. */
public final class SecondCounts {
  private long[] counts = new long[64];
  private int length;

  public void addCount(int second, long count) {
    if (second >= counts.length) {
      counts = Arrays.copyOf(counts, 2 * second);
    }
    counts[second] += count;
    length = Math.max(length, second + 1);
  }

  public void addAll(List<Long> other) {
    for (int second = 0; second < other.size(); second++) {
      addCount(second, other.get(second));
    }
  }

  public long getCount(int second) {
    return second < length ? counts[second] : 0;
  }

  public List<Long> toList() {
    return Arrays.stream(counts, 0, length).boxed().toList();
  }
}
