package io.meridel.core.backlog;

/**
 * Cumulative counters of the range fetch. A tick counts as a wait if some stream of the backlog has
 * no held batch, so that delivery can take more of it. The first cause in this order counts.
 */
public final class BacklogCounters {
  long holderWaitMicros;
  long rangeWaitMicros;
  long diskWaitMicros;
  long creditWaitMicros;
  long hedgeCount;
  long duplicateBytes;

  /** Returns the time in which no server was known to have the next batch. */
  public long getHolderWaitMicros() {
    return holderWaitMicros;
  }

  /** Returns the time in which the next batch was requested and had not arrived. */
  public long getRangeWaitMicros() {
    return rangeWaitMicros;
  }

  /** Returns the time in which the next batch had arrived, and waited for the disk or for space. */
  public long getDiskWaitMicros() {
    return diskWaitMicros;
  }

  /** Returns the time in which the credit did not allow a request for the next batch. */
  public long getCreditWaitMicros() {
    return creditWaitMicros;
  }

  /** Returns the number of late requests that went to a second holder. */
  public long getHedgeCount() {
    return hedgeCount;
  }

  /** Returns the size of the batches that arrived a second time. */
  public long getDuplicateBytes() {
    return duplicateBytes;
  }
}
