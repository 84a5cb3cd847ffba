package io.meridel.core.delivery;

import io.meridel.core.stream.StreamState;

/** This server's grant of one stream, as a position in the stream's {@link WorkIndex}. */
final class StreamGrant {
  /**
   * The grant runs ahead by these multiples of the allowed and the used work of one feedback delay.
   * A stream that waits for a dependency thus has a short lead, and resumes without a burst.
   */
  private static final double ALLOWED_LEAD = 0.25;

  private static final double USED_LEAD = 1.25;

  /** The minimum rate must hold even when busy members take longer than the feedback delay. */
  private static final double REQUIRED_LEAD = 3;

  /** Ends a merge within twice the split's duration, however the subscribers lag. */
  private static final double MIN_RATE_TO_GROWTH = 1.5;

  private static final double USED_RATE_SECONDS = 0.3;

  private final StreamState stream;
  private final WorkIndex index;
  private double deliveredWork;
  private double grantedWork;
  private double usedRate;
  private long sampledKnown;
  private double sampledGrowth;
  private double growthPerSecond;

  StreamGrant(StreamState stream) {
    this.stream = stream;
    this.index = new WorkIndex(stream.getDelivered());
    this.sampledKnown = stream.getKnown();
  }

  WorkIndex getIndex() {
    return index;
  }

  /** Returns the recently delivered work a second, {@code seconds} after the previous call. */
  double sampleUsedRate(double seconds) {
    double previousWork = deliveredWork;
    index.trimTo(stream.getDelivered());
    deliveredWork = index.computeWork((double) stream.getDelivered());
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
   * Advances the grant for {@code seconds}, by at least {@code minimumRate} messages a second, and
   * returns the granted sequence number. A grant that reaches into a batch releases all of it;
   * lagging subscribers get up to a second to process that excess.
   */
  long advanceGrant(
      GrantRate grantRate, double minimumRate, double seconds, double feedbackSeconds) {
    double requiredWork =
        index.computeWork(stream.getDelivered() + Math.max(1, minimumRate * feedbackSeconds))
            - deliveredWork;
    double rate = Math.max(grantRate.computeRate(), requiredWork / feedbackSeconds);
    boolean lagging = grantRate.isLagging();
    double maxDebt = lagging ? rate : 0;
    double leadRate =
        Math.min(ALLOWED_LEAD * rate + USED_LEAD * usedRate, lagging ? rate : 2 * rate);
    double maxLead = Math.max(REQUIRED_LEAD * requiredWork, leadRate * feedbackSeconds);
    double durableWork = index.computeWork((double) stream.getDurable());
    grantedWork =
        Math.min(
            Math.max(grantedWork, deliveredWork - maxDebt) + rate * seconds,
            Math.min(deliveredWork + maxLead, durableWork));
    return grantedWork <= deliveredWork
        ? 0
        : Math.min(stream.getDurable(), (long) Math.ceil(index.computeSequence(grantedWork)));
  }
}
