package io.meridel.services.durable;

/** What durable subscriptions need to know of the log's budget. */
public interface LogSpace {
  /** Returns the bytes that cannot be freed, for any reason. */
  long getPinnedBytes();

  /**
   * Returns the bytes that the lowest pin keeps: later deliveries, and the rest of their segments.
   */
  long getBytesAfterPin();

  /** Returns whether sends wait or are refused for lack of budget. */
  boolean isFull();

  /** Returns whether sends are refused, unless the steps of a falling budget may be the cause. */
  boolean isFullAtTargetBudget();

  /** Returns the bytes that can still be pinned below the limit for sends, or a negative number. */
  long getPinnableBytes();

  /** Returns the bytes below the limit for sends, if none were reserved for sessions. */
  long getUnreservedBytes();

  /** Lowers the limit for sends by {@code byteCount}, in place of the previous call's. */
  void reserveSessionBytes(long byteCount);

  /** Returns whether sends still fit. */
  boolean hasFreeSpace();

  /**
   * Returns whether records that no operator waits for may be published, and spill files rewritten.
   */
  boolean canWriteState();
}
