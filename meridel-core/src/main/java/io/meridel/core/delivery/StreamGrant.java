package io.meridel.core.delivery;

import io.meridel.core.stream.StreamState;

/** This server's grant of one stream, as a position in the stream's {@link WorkIndex}. */
final class StreamGrant {
  private final StreamState stream;
  private final WorkIndex index;
  private double deliveredWork;
  private double grantedWork;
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

  /** Returns the work that was delivered since the previous call. */
  double collectDeliveredWork() {
    double previousWork = deliveredWork;
    index.trimTo(stream.getDelivered());
    deliveredWork = index.computeWork(stream.getDelivered());
    return deliveredWork - previousWork;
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
   * Advances the grant by {@code work}, to at most {@code maxLead} above the delivered position,
   * and returns the granted sequence number. A grant that reaches into a batch releases all of it;
   * up to {@code maxDebt} of that excess is subtracted from later advances.
   */
  long advanceGrant(double work, double maxLead, double maxDebt) {
    double durableWork = index.computeWork(stream.getDurable());
    grantedWork =
        Math.min(
            Math.max(grantedWork, deliveredWork - maxDebt) + work,
            Math.min(deliveredWork + maxLead, durableWork));
    return grantedWork <= deliveredWork
        ? 0
        : Math.min(stream.getDurable(), (long) Math.ceil(index.computeSequence(grantedWork)));
  }
}
