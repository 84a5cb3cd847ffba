package io.meridel.protocol.runtime;

import io.meridel.wire.peer.GrantBasis;
import io.meridel.wire.peer.LoadReport;
import io.meridel.wire.peer.MergeLoad;

/** The latest measurements of the load on this server and on its view. */
public final class LoadSignals {
  /** A delivery takes about this many cycles, each of which may wait in the queue. */
  public static final int CYCLES_PER_DELIVERY = 8;

  /** The batch and its delivery record each wait for a running sync, and then for their own. */
  private static final int SYNCS_PER_DELIVERY = 4;

  /** With these, no single pause of under 400 ms raises the mean wait to 30 ms. */
  private static final long MEAN_WAIT_TIME_CONSTANT_MICROS = 3 * Context.SECOND;

  private static final long MAX_WAIT_SAMPLE_MICROS = 400 * Context.MILLISECOND;

  private final WindowedMaximum recentQueueDelayMicros = new WindowedMaximum();
  private final WindowedMaximum recentSyncMicros = new WindowedMaximum();
  private long queueDelayMicros;
  private long syncMicros;
  private double meanWaitMicros;
  private long recordedAt;
  private LoadReport viewLoad = LoadReport.IDLE;
  private long sequencingLagMicros;
  private long propagationDelayMicros;
  private long subscriberLagMicros;
  private long pacingLagMicros;
  private GrantBasis subscriberBasis = GrantBasis.NO_SUBSCRIBER;
  private boolean blockedBySubscriber;
  private double congestionRatio;
  private long deliveryLagMicros;
  private boolean merging;
  private boolean skippingSlowSites;
  private MergeLoad ownMergeLoad = MergeLoad.IDLE;
  private double mergeBytesPerSecond;
  private int ownProducerRate;

  /** The highest sample of the last one to two seconds. */
  private static final class WindowedMaximum {
    private long windowStart;
    private long current;
    private long previous;

    void addSample(long sample, long now) {
      if (now - windowStart > Context.SECOND) {
        windowStart = now;
        previous = current;
        current = 0;
      }
      current = Math.max(current, sample);
    }

    long getMaximum() {
      return Math.max(current, previous);
    }
  }

  /** Takes this server's measurements at the start of a cycle. */
  public void recordDelays(
      long queueDelayMicros, long backlogDelayMicros, long syncMicros, long now) {
    this.queueDelayMicros = queueDelayMicros;
    this.syncMicros = syncMicros;
    recentQueueDelayMicros.addSample(queueDelayMicros, now);
    recentSyncMicros.addSample(syncMicros, now);
    long waitMicros = Math.max(Math.max(queueDelayMicros, backlogDelayMicros), syncMicros);
    long elapsedMicros = now - recordedAt;
    recordedAt = now;
    // The wait grew with the time since the previous sample, so its mean is the midpoint.
    double sampleMicros =
        Math.min(MAX_WAIT_SAMPLE_MICROS, waitMicros - Math.min(waitMicros, elapsedMicros) / 2);
    meanWaitMicros +=
        (sampleMicros - meanWaitMicros)
            * -Math.expm1((double) -elapsedMicros / MEAN_WAIT_TIME_CONSTANT_MICROS);
  }

  /** Takes the values that the leaders have aggregated over the view. */
  public void recordViewLoad(LoadReport viewLoad, long propagationDelayMicros) {
    this.viewLoad = viewLoad;
    this.propagationDelayMicros = propagationDelayMicros;
  }

  /** Returns the age of the oldest task or due timer at the start of this cycle. */
  public long getQueueDelayMicros() {
    return queueDelayMicros;
  }

  /** Returns the highest queue delay of the last one to two seconds. */
  public long getRecentQueueDelayMicros() {
    return recentQueueDelayMicros.getMaximum();
  }

  /**
   * Returns the time that the disk's thread took for a commit just now, or has spent on the current
   * one if that is longer.
   */
  public long getSyncMicros() {
    return syncMicros;
  }

  /**
   * Returns the longest of the queue delays and the sync time, averaged over the last seconds. All
   * servers store and deliver the same messages, so this compares their speeds.
   */
  public long getMeanWaitMicros() {
    return (long) meanWaitMicros;
  }

  /** Returns the highest sync time of the last one to two seconds. */
  public long getRecentSyncMicros() {
    return recentSyncMicros.getMaximum();
  }

  /**
   * Returns the lower median, over the view's sites, of each site's median delivery lag for this
   * site's messages. That lag covers the shared streams of the view's own sequencers, so it
   * excludes backlog and held messages.
   */
  public long getMedianLagMicros() {
    return viewLoad.lags().lagMillis() * Context.MILLISECOND;
  }

  /** Sets the lag that corresponds to the queueing at this server's sequencer. */
  public void setSequencingLagMicros(long micros) {
    sequencingLagMicros = micros;
  }

  public long getSequencingLagMicros() {
    return sequencingLagMicros;
  }

  /**
   * Returns the lag that the queue delay explains, for a site whose messages have {@code
   * lagMicros}. The slowest site's {@code maxLagMicros} may come from its uplink, so it counts only
   * while the queue exists.
   */
  public long computeOwnQueueLagMicros(long lagMicros, long maxLagMicros) {
    return Math.max(
        Math.min(lagMicros, CYCLES_PER_DELIVERY * getRecentQueueDelayMicros()),
        Math.min(maxLagMicros, CYCLES_PER_DELIVERY * queueDelayMicros));
  }

  /** Returns the most lag that this server's recent queue and sync delays can explain. */
  public long computeOwnDelayMicros() {
    return CYCLES_PER_DELIVERY * getRecentQueueDelayMicros()
        + SYNCS_PER_DELIVERY * getRecentSyncMicros();
  }

  /**
   * Returns the lag of the busiest servers, if those of many sites lag. Roles load servers
   * unevenly, so these saturate long before the median one.
   */
  public long getBusyLagMicros() {
    return viewLoad.lags().busyLagMillis() * Context.MILLISECOND;
  }

  /** Returns the delivery lag of the minority of sites that busy CPUs delay most. */
  public long getSiteLagMicros() {
    return viewLoad.lags().queueLagMillis() * Context.MILLISECOND;
  }

  /** Returns the lag of live subscribers that half of the servers of half of the sites reach. */
  public long getCommonSubscriberLagMicros() {
    return viewLoad.subscriberLagMillis() * Context.MILLISECOND;
  }

  /** Returns the longest time that a member's report takes to reach all other members. */
  public long getPropagationDelayMicros() {
    return propagationDelayMicros;
  }

  /** Returns the lag of the slowest live subscriber, or a negative value if there is none. */
  public long getSubscriberLagMicros() {
    return subscriberLagMicros;
  }

  /** Returns the lag by which the live subscribers pace a merge, or a negative value. */
  public long getPacingLagMicros() {
    return pacingLagMicros;
  }

  /**
   * Takes what the live subscribers mean for the grant, the lag that paces, and the lag of the
   * slowest.
   */
  public void setSubscribers(GrantBasis basis, long quantileLagMicros, long maxLagMicros) {
    pacingLagMicros = quantileLagMicros;
    subscriberBasis = basis;
    subscriberLagMicros = maxLagMicros;
  }

  /** Sets whether the history of a subscriber keeps backlog out of the log. */
  public void setBlockedBySubscriber(boolean blocked) {
    blockedBySubscriber = blocked;
  }

  public GrantBasis getGrantBasis() {
    return blockedBySubscriber ? GrantBasis.BLOCKED : subscriberBasis;
  }

  /** Returns the delay of live traffic divided by the one above which admission throttles it. */
  public double getCongestionRatio() {
    return congestionRatio;
  }

  public void setCongestionRatio(double ratio) {
    congestionRatio = ratio;
  }

  /** Returns whether backlog is paced, and so can yield to live traffic. */
  public boolean isMerging() {
    return merging;
  }

  /** Returns whether a grant may exceed what the slowest eighth of the view has received. */
  public boolean isSkippingSlowSites() {
    return skippingSlowSites;
  }

  public void setSkippingSlowSites(boolean skipping) {
    skippingSlowSites = skipping;
  }

  public MergeLoad getOwnMergeLoad() {
    return ownMergeLoad;
  }

  public MergeLoad getViewMergeLoad() {
    return viewLoad.mergeLoad();
  }

  /** Returns the rate at which backlog may be delivered, or 0 outside a merge. */
  public double getMergeBytesPerSecond() {
    return mergeBytesPerSecond;
  }

  public void setMerge(boolean merging, MergeLoad ownLoad, double bytesPerSecond) {
    this.merging = merging;
    ownMergeLoad = ownLoad;
    mergeBytesPerSecond = bytesPerSecond;
  }

  /** Returns for how long this server has known of its oldest undelivered live message. */
  public long getDeliveryLagMicros() {
    return deliveryLagMicros;
  }

  public void setDeliveryLagMicros(long micros) {
    deliveryLagMicros = micros;
  }

  public int getOwnProducerRate() {
    return ownProducerRate;
  }

  /** Sets the kibibytes a second of this server's busiest producer. */
  public void setOwnProducerRate(int kibibytesPerSecond) {
    ownProducerRate = kibibytesPerSecond;
  }

  /** Returns the kibibytes a second of the view's busiest producer. */
  public int getMaxProducerRate() {
    return Math.max(ownProducerRate, viewLoad.producerRate());
  }
}
