package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.stream.StreamState;

/** The sizes and rates of one stream's backlog. */
final class StreamMeter {
  private static final double ASSUMED_MESSAGE_BYTES = 1024;

  /** A stream begins with a few small control records, which say nothing about its messages. */
  private static final double MIN_SAMPLE_MESSAGE_COUNT = 16;

  private static final double ANSWER_WEIGHT = 0.25;

  private final StreamState stream;
  private long totalBytes;
  private long totalMessageCount;
  private double recentBytes;
  private double recentMessageCount;
  private double recentBatchCount;
  private long deliveredSequence;
  private long knownSequence;
  private double deliveredBytesPerSecond;
  private double growthBytesPerSecond;

  StreamMeter(StreamState stream) {
    this.stream = stream;
    this.deliveredSequence = stream.getDeliveryAppended();
  }

  void recordAnswer(long byteCount, long messageCount, int batchCount) {
    totalBytes += byteCount;
    totalMessageCount += messageCount;
    recentBytes += ANSWER_WEIGHT * (byteCount - recentBytes);
    recentMessageCount += ANSWER_WEIGHT * (messageCount - recentMessageCount);
    recentBatchCount += ANSWER_WEIGHT * (batchCount - recentBatchCount);
  }

  /**
   * Takes the size that the end of a request announces. It precedes large answers by many round
   * trips, in each of which a low estimate would request as much again. On a {@code longPath},
   * TCP's slow start would pause if the second request waited for the first one's answers.
   */
  void recordEnd(long byteCount, long messageCount, boolean longPath) {
    boolean underestimated =
        byteCount > StreamBacklog.MIN_WINDOW_BYTES
            && byteCount > StreamBacklog.MAX_BYTES_TO_ESTIMATE * messageCount * getMessageBytes();
    if (messageCount > 0 && (underestimated || (longPath && byteCount > 0 && !hasTypicalSizes()))) {
      recordAnswer(byteCount, messageCount, 1);
    }
  }

  /** Returns the bytes that were delivered in the {@code elapsedMicros} since the last call. */
  long sampleDelivery(long elapsedMicros) {
    long messageCount = Math.max(0, stream.getDeliveryAppended() - deliveredSequence);
    deliveredSequence = stream.getDeliveryAppended();
    deliveredBytesPerSecond =
        deliveredBytesPerSecond * Math.exp(-(double) elapsedMicros / SECOND)
            + messageCount * getMessageBytes();
    return (long) (messageCount * getMessageBytes());
  }

  /** Must be called once a second. A heal reveals a backlog at once, and that step is no growth. */
  void sampleGrowth() {
    double sample =
        knownSequence == 0 ? 0 : Math.max(0, stream.getKnown() - knownSequence) * getMessageBytes();
    growthBytesPerSecond = Math.min(sample, 2 * growthBytesPerSecond + (1 << 20));
    knownSequence = stream.getKnown();
  }

  boolean hasSizes() {
    return totalMessageCount > 0;
  }

  /** Returns whether the answers so far were more than the control records at a stream's start. */
  boolean hasTypicalSizes() {
    return totalMessageCount >= MIN_SAMPLE_MESSAGE_COUNT
        || totalBytes > ASSUMED_MESSAGE_BYTES * totalMessageCount;
  }

  /** Returns the size of a message in the latest answers. */
  double getMessageBytes() {
    return estimateMessageBytes(recentBytes / recentMessageCount);
  }

  /** Returns the size of a message in all answers, on which the servers of a site agree. */
  double getMeanMessageBytes() {
    return estimateMessageBytes((double) totalBytes / totalMessageCount);
  }

  double getBatchBytes() {
    return hasSizes() ? recentBytes / recentBatchCount : 0;
  }

  double getDeliveredBytesPerSecond() {
    return deliveredBytesPerSecond;
  }

  double getGrowthBytesPerSecond() {
    return growthBytesPerSecond;
  }

  private double estimateMessageBytes(double measuredBytes) {
    return hasTypicalSizes() ? measuredBytes : ASSUMED_MESSAGE_BYTES;
  }
}
