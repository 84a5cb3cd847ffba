package io.meridel.core.durable;

import io.meridel.core.subscription.FilterTrie;
import io.meridel.wire.ControlRecord.DurableCopy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the heap that the filters of durable subscriptions take. Every server lists every copy, so
 * the quota is for the whole cluster. Small filters are free, since the copy count bounds them.
 */
public final class FilterQuota {
  public static final int MAX_BYTES = 128 << 20;

  private static final int FREE_BYTES_PER_SUBSCRIPTION = 4 << 10;

  private final Map<String, Long> bytesByName = new HashMap<>();

  public void addCopy(DurableCopy copy) {
    long byteCount = estimateChargedBytes(copy.filters());
    if (byteCount > 0) {
      bytesByName.merge(copy.name(), byteCount, Math::max);
    }
  }

  public void removeName(String name) {
    bytesByName.remove(name);
  }

  public boolean hasSpace(List<String> filters) {
    long byteCount = estimateChargedBytes(filters);
    return byteCount == 0
        || byteCount + bytesByName.values().stream().mapToLong(Long::longValue).sum() <= MAX_BYTES;
  }

  private static long estimateChargedBytes(List<String> filters) {
    long byteCount = filters.stream().mapToLong(FilterTrie::estimateBytes).sum();
    return Math.max(0, byteCount - FREE_BYTES_PER_SUBSCRIPTION);
  }
}
