package io.meridel.core.durable;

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

  /** Returns whether sends still fit. */
  boolean hasFreeSpace();

  /**
   * Returns whether records that no operator waits for may be published, and spill files rewritten.
   */
  boolean canWriteState();
}
