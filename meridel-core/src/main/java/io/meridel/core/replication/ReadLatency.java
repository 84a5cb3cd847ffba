package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;

import io.meridel.core.runtime.Context;

/** Remembers that reads for children were slow, so that they fetch backlog from other servers. */
final class ReadLatency {
  private static final long SLOW_READ_MICROS = 250 * MILLISECOND;

  private final Context context;
  private long slowAt;

  ReadLatency(Context context) {
    this.context = context;
  }

  /** Notes the end of a read that began at {@code startedAt}. */
  void recordRead(long startedAt) {
    if (context.getAge(startedAt) - context.getLoad().getRecentQueueDelayMicros()
        > SLOW_READ_MICROS) {
      slowAt = context.getNow();
    }
  }

  boolean isSlow() {
    return context.getAge(slowAt) < LinkRates.VALIDITY;
  }
}
