package io.meridel.services.session;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Counts bytes by user under one limit. A user may take no more than it leaves free, so it cannot
 * exhaust the limit for the others.
 */
public final class UserQuota {
  private final LongSupplier limitBytes;
  private final Map<String, Long> bytesByUser = new HashMap<>();
  private long totalBytes;

  public UserQuota(LongSupplier limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** A negative {@code byteCount} releases bytes. */
  public void charge(String user, long byteCount) {
    totalBytes += byteCount;
    bytesByUser.merge(user, byteCount, (used, added) -> used + added == 0 ? null : used + added);
  }

  /** Returns whether the free bytes exceed {@code factor} times the bytes of {@code user}. */
  public boolean hasFreeBytes(String user, int factor) {
    return factor * bytesByUser.getOrDefault(user, 0L) < limitBytes.getAsLong() - totalBytes;
  }
}
