package io.meridel.storage;

import java.util.function.LongSupplier;

/**
 * The part of the budget in which merges of runs write their output. It is as large as the newest
 * runs, unless retention has set a lower limit. Merges that do not fit are postponed.
 */
final class MergeSpace {
  private final ManifestStore manifests;
  private final LongSupplier overcommittedBytes;
  private long limitBytes = Long.MAX_VALUE;
  private long mergingBytes;

  /** {@code overcommittedBytes} is the part of all reserved space that files still occupy. */
  MergeSpace(ManifestStore manifests, LongSupplier overcommittedBytes) {
    this.manifests = manifests;
    this.overcommittedBytes = overcommittedBytes;
  }

  long getReservedBytes() {
    return Math.max(mergingBytes, Math.min(limitBytes, manifests.getTotals().newestRunBytes()));
  }

  /** Returns the total size of the runs that a further merge may have as its input. */
  long getAvailableBytes() {
    return getReservedBytes() - mergingBytes - overcommittedBytes.getAsLong();
  }

  void setLimitBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void addMergingBytes(long byteCount) {
    mergingBytes += byteCount;
  }
}
