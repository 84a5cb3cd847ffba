package io.meridel.core.delivery;

import io.meridel.core.stream.StreamState;

/** This server's grant of one stream, as a position in the stream's {@link WorkIndex}. */
final class StreamGrant {
  /**
   * The grant runs ahead by these multiples of the allowed and the used work of one feedback delay.
   * A stream that waits for a dependency thus has a short lead, and resumes without a burst.
   */
  private static final double ALLOWED_LEAD = 0.4;

  private static final double USED_LEAD = 1.25;

  /** The minimum rate must hold even when busy members take longer than the feedback delay. */
  private static final double REQUIRED_LEAD = 3;

  /** Ends a merge within twice the split's duration, however the subscribers lag. */
  private static final double MIN_RATE_TO_GROWTH = 1.5;

  private static final double USED_RATE_SECONDS = 0.3;

  private final StreamState stream;
  private final WorkIndex index;
  private double deliveredWork;

  /**
   * The granted work that is not delivered. It is negative after a batch that exceeded the grant.
   */
  private double leadWork;

  private double maxLeadWork;
  private double requiredRate;
  private long sampledDelivered;
  private double usedRate;
  private long sampledKnown;
  private double sampledGrowth;
  private double growthPerSecond;

  StreamGrant(StreamState stream) {
    this.stream = stream;
    this.index = new WorkIndex(stream.getDelivered());
    this.sampledKnown = stream.getKnown();
    this.sampledDelivered = stream.getDelivered();
  }

  StreamState getStream() {
    return stream;
  }

  WorkIndex getIndex() {
    return index;
  }

  /** Returns the recently delivered work a second, {@code seconds} after the previous call. */
  double sampleUsedRate(double seconds, double workPerBatch) {
    index.setWorkPerBatch(workPerBatch);
    double previousWork = index.computeWork((double) sampledDelivered);
    sampledDelivered = stream.getDelivered();
    index.trimTo(sampledDelivered);
    deliveredWork = index.computeWork((double) sampledDelivered);
    leadWork -= deliveredWork - previousWork;
    usedRate += (deliveredWork - previousWork - usedRate * seconds) / USED_RATE_SECONDS;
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

  /** Returns the messages a second that deliver the stream's backlog in {@code seconds}. */
  double computeRequiredRate(double seconds) {
    // A side stream's dependencies come from clients and prove nothing about the backlog.
    return stream.isSideStream()
        ? 0
        : Math.max(
            MIN_RATE_TO_GROWTH * growthPerSecond,
            growthPerSecond + (stream.getKnown() - stream.getDelivered()) / seconds);
  }

  /**
   * Sets the bounds for {@link #advanceGrant}, for one of {@code streamCount} streams that needs
   * {@code minimumRate} messages a second. A grant that reaches into a batch releases all of it;
   * busy subscribers get up to a second to process that excess.
   */
  void updateBounds(
      GrantRate grantRate, int streamCount, double minimumRate, double feedbackSeconds) {
    double requiredWork =
        index.computeWork(stream.getDelivered() + Math.max(1, minimumRate * feedbackSeconds))
            - deliveredWork;
    requiredRate = requiredWork / feedbackSeconds;
    double shareRate = Math.max(grantRate.computeRate() / streamCount, requiredRate);

    double leadRate =
        Math.min(
            ALLOWED_LEAD * shareRate + USED_LEAD * usedRate,
            (grantRate.isLagging() ? 1 : 2) * grantRate.computeRate());
    maxLeadWork =
        Math.min(
            Math.max(REQUIRED_LEAD * requiredWork, leadRate * feedbackSeconds),
            index.computeWork((double) stream.getDurable()) - deliveredWork);
    leadWork =
        Math.min(Math.max(leadWork, grantRate.isUnderestimated() ? 0 : -shareRate), maxLeadWork);
  }

  /** Returns the most work that {@link #advanceGrant} would take. */
  double computeDemand() {
    return maxLeadWork - leadWork;
  }

  /** Grants up to {@code offeredWork}, or what {@code seconds} require, and returns the amount. */
  double advanceGrant(double offeredWork, double seconds) {
    double work = Math.min(computeDemand(), Math.max(offeredWork, requiredRate * seconds));
    leadWork += work;
    return work;
  }

  long computeGrantedSequence() {
    return leadWork <= 0
        ? 0
        : Math.min(
            stream.getDurable(), (long) Math.ceil(index.computeSequence(deliveredWork + leadWork)));
  }
}
