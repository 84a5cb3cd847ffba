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
        : growthPerSecond + (stream.getKnown() - stream.getDelivered()) / seconds;
  }

  /** Returns the work of the next {@code messageCount} messages. */
  double computeWorkAhead(double messageCount) {
    return index.computeWork(stream.getDelivered() + messageCount) - deliveredWork;
  }

  /**
   * Advances the grant at {@code rate} for {@code seconds}, and returns the granted sequence
   * number. A grant that reaches into a batch releases all of it; {@code lagging} subscribers get
   * up to a second to process that excess.
   */
  long advanceGrant(double rate, double seconds, double feedbackSeconds, boolean lagging) {
    double maxDebt = lagging ? rate : 0;
    double maxLead =
        feedbackSeconds
            * Math.min(ALLOWED_LEAD * rate + USED_LEAD * usedRate, lagging ? rate : 2 * rate);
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
