package io.meridel.protocol.runtime;

/**
 * Scales the waits that collect messages into batches and cycles. A wait saves work only if further
 * messages arrive during it, so the factor grows from 0 to 1 with the rate of delivered messages.
 * See journal/live-path.md.
 */
public final class BatchingFactor {
  /** At this rate the shortest seal interval collects 16 messages. */
  private static final double FULL_RATE_PER_SECOND = 8000;

  private static final double TIME_CONSTANT_MICROS = 100 * Context.MILLISECOND;

  private long sampledCount = -1;
  private long sampledAtMicros;
  private double factor;

  /** Takes the total of delivered messages. The first sample only sets the origin. */
  public void recordSample(long messageCount, long nowMicros) {
    long elapsedMicros = nowMicros - sampledAtMicros;
    if (sampledCount >= 0 && elapsedMicros > 0) {
      double ratePerSecond =
          (double) (messageCount - sampledCount) * Context.SECOND / elapsedMicros;
      double weight = Math.min(1, elapsedMicros / TIME_CONSTANT_MICROS);
      factor = Math.clamp(factor + weight * (ratePerSecond / FULL_RATE_PER_SECOND - factor), 0, 1);
    }
    sampledCount = messageCount;
    sampledAtMicros = nowMicros;
  }

  public double get() {
    return factor;
  }
}
