package io.meridel.core.retention;

/** The subscriptions of this server, as far as the history floor depends on them. */
public interface HistoryReaders {
  /** Returns the lowest journal index from {@code minIndex} on that one needs, or the maximum. */
  long findLowestIndexFrom(long minIndex);

  /** The same for those that read {@code minBytesPerSecond}. */
  long findLowestIndexFrom(long minIndex, long minBytesPerSecond);
}
