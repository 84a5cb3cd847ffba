package io.meridel.services.durable;

import io.meridel.protocol.subscription.FilterTrie;
import io.meridel.wire.ControlRecord.DurableCopy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the heap that the filters of durable subscriptions take. Every server lists every copy, so
 * the quota is for the whole cluster. Small filters are free, since the copy count bounds them.
 */
public final class FilterQuota {
  public static final int MAX_BYTES = 128 << 20;

  private static final int FREE_BYTES_PER_SUBSCRIPTION = 4 << 10;

  /** A checkpoint has about three records of each, and a full log keeps about five checkpoints. */
  private static final int RECORDS_PER_SUBSCRIPTION = 16;

  private static final int RECORD_OVERHEAD_BYTES = 64;

  private final Map<String, Long> bytesByName = new HashMap<>();
  private final Map<String, Long> recordBytesByName = new HashMap<>();
  private long totalRecordBytes;

  public void addCopy(DurableCopy copy) {
    long recordBytes = estimateRecordBytes(copy.name(), copy.filters());
    totalRecordBytes +=
        recordBytes
            - Objects.requireNonNullElse(recordBytesByName.put(copy.name(), recordBytes), 0L);
    long byteCount = estimateChargedBytes(copy.filters());
    if (byteCount > 0) {
      bytesByName.merge(copy.name(), byteCount, Math::max);
    }
  }

  public void removeName(String name) {
    bytesByName.remove(name);
    totalRecordBytes -= Objects.requireNonNullElse(recordBytesByName.remove(name), 0L);
  }

  /** Returns the bytes that all subscriptions and a new one can take in a server's checkpoints. */
  public long estimateLogBytes(String name, List<String> filters) {
    return RECORDS_PER_SUBSCRIPTION * (totalRecordBytes + estimateRecordBytes(name, filters));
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

  private static long estimateRecordBytes(String name, List<String> filters) {
    return RECORD_OVERHEAD_BYTES + name.length() + filters.stream().mapToLong(String::length).sum();
  }
}
