package io.meridel.protocol.delivery;

import io.meridel.protocol.runtime.DelayController;
import io.meridel.protocol.stream.StreamState;

/** This server's grant of one stream, as a position in the stream's {@link WorkIndex}. */
final class StreamGrant {
  private static final double USED_RATE_SECONDS = 0.3;

  private final StreamState stream;
  private final WorkIndex index;
  private double deliveredWork;

  /** Advances at the minimum rate, and stays near the delivered prefix. */
  private double requiredSequence;

  /** Other members may have acted on it, so it is never withdrawn. */
  private long grantedSequence;

  private long sampledDelivered;
  private long sampledMessageCount;
  private double usedRate;
  private long sampledKnown;
  private double sampledGrowth;
  private double growthPerSecond;

  StreamGrant(StreamState stream) {
    this.stream = stream;
    this.index = new WorkIndex(stream.getDelivered());
    this.sampledKnown = stream.getKnown();
    this.sampledDelivered = stream.getDelivered();
    this.requiredSequence = (double) sampledDelivered;
  }

  StreamState getStream() {
    return stream;
  }

  WorkIndex getIndex() {
    return index;
  }

  /** Returns the work delivered in the {@code seconds} since the previous call. */
  double sampleDeliveredWork(double seconds) {
    double previousWork = index.computeWork((double) sampledDelivered);
    sampledMessageCount = stream.getDelivered() - sampledDelivered;
    sampledDelivered = stream.getDelivered();
    index.trimTo(sampledDelivered);
    deliveredWork = index.computeWork((double) sampledDelivered);
    usedRate += (deliveredWork - previousWork - usedRate * seconds) / USED_RATE_SECONDS;
    return deliveredWork - previousWork;
  }

  /** Returns the messages that the last {@link #sampleDeliveredWork} has covered. */
  long getSampledMessageCount() {
    return sampledMessageCount;
  }

  /** Returns the recently delivered work a second. */
  double getUsedRate() {
    return usedRate;
  }

  /** Takes the lower of two samples, since news of a backlog looks like one sample's growth. */
  void sampleGrowth(double seconds) {
    double growth = Math.max(0, stream.getKnown() - sampledKnown) / seconds;
    growthPerSecond = Math.min(growth, sampledGrowth);
    sampledGrowth = growth;
    sampledKnown = stream.getKnown();
  }

  boolean isIdle() {
    return sampledGrowth == 0 && stream.getReceived() <= stream.getDelivered();
  }

  /**
   * Returns the messages a second that deliver the stream's backlog in {@code seconds}, while
   * {@code growthShare} of its growth counts.
   */
  double computeRequiredRate(double seconds, double growthShare) {
    double growth = growthShare * growthPerSecond;
    return Math.max(
        DelayController.MIN_RATE_TO_GROWTH * growth,
        growth + (stream.getKnown() - stream.getDelivered()) / seconds);
  }

  /**
   * Grants {@code leadWork} beyond the delivered prefix, or what {@code minimumRate} messages a
   * second require if that is more, up to {@code leadSeconds} of them. A grant that reaches into a
   * batch releases all of it.
   */
  void updateGrant(double leadWork, double minimumRate, double seconds, double leadSeconds) {
    requiredSequence =
        Math.clamp(
            requiredSequence + minimumRate * seconds,
            sampledDelivered - minimumRate,
            Math.max(requiredSequence, sampledDelivered + minimumRate * leadSeconds));
    double windowSequence =
        leadWork > 0
            ? Math.max(sampledDelivered + 1.0, index.computeSequence(deliveredWork + leadWork))
            : 0;
    long sequence = (long) Math.ceil(Math.max(requiredSequence, windowSequence));
    grantedSequence = Math.min(stream.getDurable(), Math.max(grantedSequence, sequence));
    stream.setGranted(grantedSequence);
  }
}
