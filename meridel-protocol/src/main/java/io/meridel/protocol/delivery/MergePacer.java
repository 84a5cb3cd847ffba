package io.meridel.protocol.delivery;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.LoadSignals;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.subscription.Subscriptions;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Batches;
import io.meridel.wire.peer.MergeLoad;

/**
 * A token bucket that releases the backlog of all foreign streams at the view's {@link MergeRate}.
 * A batch that another member has delivered needs no tokens, but takes them, so the members stay
 * together and the view has the rate of one bucket. It also measures this server's {@link
 * MergeLoad}.
 */
public final class MergePacer {
  private static final long MERGE_DEADLINE_MICROS = 8 * 60 * SECOND;
  private static final long MIN_REMAINING_MICROS = 10 * SECOND;
  private static final long MERGE_END_TIMEOUT_MICROS = 10 * SECOND;
  private static final long SAMPLE_INTERVAL_MICROS = SECOND / 2;
  private static final long LOG_INTERVAL_MICROS = 5 * SECOND;

  /** A blocked stream is examined once in a tick. */
  private static final double BURST_SECONDS = 3.0 * Links.TICK_INTERVAL / SECOND;

  /** A host that pauses ticks seldom, and would otherwise get a fraction of its rate. */
  private static final long MAX_REFILL_MICROS = SECOND / 2;

  private static final double MAX_DEBT_SECONDS = 1;
  private static final double LIVE_RATE_SECONDS = 1;

  /** Peaks of the congestion occur at any rate, so the rate follows its mean. */
  private static final double MEAN_CONGESTION_SECONDS = 0.4;

  private static final double MAX_CONGESTION_RATIO = 3;

  /**
   * The minimum rate follows the congestion's mean over this many feedback delays. Its gain is
   * high, so it would oscillate with a shorter mean.
   */
  private static final double LASTING_FEEDBACK_DELAY_COUNT = 4;

  /**
   * A server that trails the merge of its view delivers live messages late. This many target lags
   * of that count as a congestion of 100%.
   */
  private static final double DELIVERY_LAG_TARGET_COUNT = 3;

  /**
   * A view waits for its slowest sites only while it delivers this multiple of the streams' growth,
   * at which a merge takes as long as its split.
   */
  private static final double AWAITED_RATE_TO_GROWTH = 2;

  /** A view stops waiting for those sites once it has lost this much time at that rate. */
  private static final double MAX_DEFICIT_SECONDS = 3;

  /** Smaller changes of the load cause no report. */
  private static final int LOAD_RESOLUTION = 5;

  private final Context context;
  private final Subscriptions subscriptions;
  private final CurrentView view;
  private final MergeRate rate = new MergeRate();
  private final BacklogDemand demand = new BacklogDemand();
  private final LagBaseline subscriberBaseline = new LagBaseline();
  private final LagBaseline deliveryBaseline = new LagBaseline();
  private MergeLoad followedLoad = MergeLoad.IDLE;

  /** Negative after a batch that exceeded it, or that needed none. */
  private double tokenWork;

  private double foreignWork;
  private double liveWork;
  private double liveWorkPerSecond;
  private double minimumRate;
  private double meanCongestionRatio;
  private double lastingCongestionPercent;
  private double deficitSeconds;
  private int previousMemberCount;
  private long sampledAt;
  private long updatedAt;
  private long pacedAt = -MERGE_END_TIMEOUT_MICROS - 1;
  private long mergeStartedAt;
  private long loggedAt;

  public MergePacer(Context context, Subscriptions subscriptions, CurrentView view) {
    this.context = context;
    this.subscriptions = subscriptions;
    this.view = view;
  }

  /** Notes the batches that end the received prefix of {@code stream}. */
  void recordArrival(StreamState stream, Batches batches) {
    if (!stream.isSideStream() && isForeign(stream)) {
      long messageCount =
          batches.getLastSequence(batches.size() - 1) - batches.getFirstSequence(0) + 1;
      demand.recordBatches(stream, batches.sumBytes(), messageCount, batches.size());
    }
  }

  /** Notes that only pacing blocks {@code entry}, the next batch of {@code stream}. */
  void recordWait(StreamState stream, HeldQueue.Entry entry) {
    if (isForeign(stream)) {
      pacedAt = context.getNow();
      demand.recordBatches(stream, entry.length(), countMessages(entry), 1);
    }
  }

  void recordDelivery(StreamState stream, HeldQueue.Entry entry) {
    double work = BacklogDemand.computeWork(entry.length(), countMessages(entry), 1);
    if (isForeign(stream)) {
      foreignWork += work;
      tokenWork = Math.max(tokenWork, -MAX_DEBT_SECONDS * rate.getWorkPerSecond()) - work;
    } else {
      liveWork += work;
    }
  }

  /** Returns whether the rate allows the next batch of {@code stream}. */
  boolean hasTokens(StreamState stream) {
    return tokenWork > 0 || !isForeign(stream);
  }

  /**
   * Updates the rate, and refills the bucket.
   *
   * @param serverCount the size of the cluster
   * @param feedbackMicros the time until the view's load shows a change of the rate
   */
  public void tick(int serverCount, long feedbackMicros) {
    double seconds = Math.clamp(context.getAge(updatedAt), 1, SECOND / 10) / (double) SECOND;
    double refillSeconds =
        Math.clamp(context.getAge(updatedAt), 1, MAX_REFILL_MICROS) / (double) SECOND;
    updatedAt = context.getNow();
    boolean merging = context.getAge(pacedAt) <= MERGE_END_TIMEOUT_MICROS;
    mergeStartedAt = merging ? mergeStartedAt : context.getNow();
    int memberCount = view.getMembers().size();
    // A server that is alone catches up with the others, so it tolerates the lag that they do.
    rate.setView(memberCount > 1 ? memberCount : serverCount, feedbackMicros);
    // A view moves with its fastest bucket, so a server that joins must not bring its own rate.
    boolean joined = memberCount > MergeRate.SMALL_VIEW_SIZE * previousMemberCount;
    previousMemberCount = memberCount;
    LoadSignals load = context.getLoad();
    MergeLoad ownLoad = measureLoad(merging, seconds);
    followedLoad = memberCount > 1 ? load.getViewMergeLoad() : ownLoad;
    liveWorkPerSecond += (liveWork - liveWorkPerSecond * seconds) / LIVE_RATE_SECONDS;
    if (context.getAge(sampledAt) >= SAMPLE_INTERVAL_MICROS) {
      demand.sampleStreams((double) context.getAge(sampledAt) / SECOND, this::isForeign);
      sampledAt = context.getNow();
    }
    lastingCongestionPercent +=
        (followedLoad.congestionPercent() - lastingCongestionPercent)
            * Math.min(1, seconds * SECOND / (LASTING_FEEDBACK_DELAY_COUNT * feedbackMicros));
    if (merging && !joined) {
      minimumRate = computeMinimumRate();
      rate.update(followedLoad, foreignWork, minimumRate, seconds);
      updateDeficit(seconds);
      logProgress();
    } else {
      deficitSeconds = 0;
      minimumRate = 0;
      rate.reset(liveWorkPerSecond);
    }
    load.setSkippingSlowSites(deficitSeconds > MAX_DEFICIT_SECONDS);
    foreignWork = 0;
    liveWork = 0;
    double workPerSecond = rate.getWorkPerSecond();
    tokenWork =
        Math.min(
            tokenWork + workPerSecond * refillSeconds,
            workPerSecond * Math.max(BURST_SECONDS, refillSeconds));
    load.setMerge(merging, ownLoad, merging ? workPerSecond * demand.getBytesPerWork() : 0);
  }

  public NodeStatus.MergeStatus createStatus() {
    LoadSignals load = context.getLoad();
    return new NodeStatus.MergeStatus(
        (long) load.getMergeBytesPerSecond(),
        (long) (minimumRate * demand.getBytesPerWork()),
        rate.getTargetLagMicros() / MILLISECOND,
        followedLoad.lagMillis(),
        followedLoad.congestionPercent(),
        load.getOwnMergeLoad().lagMillis(),
        load.getOwnMergeLoad().congestionPercent());
  }

  private MergeLoad measureLoad(boolean merging, double seconds) {
    // A large view always has a subscriber that is recovering, so it waits for none.
    long episodeLagMicros =
        view.getMembers().size() <= MergeRate.SMALL_VIEW_SIZE
            ? subscriberBaseline.getMicros() + rate.getTargetLagMicros()
            : Long.MAX_VALUE;
    long subscriberLagMicros = subscriptions.measureLiveLag(mergeStartedAt, episodeLagMicros);
    long deliveryLagMicros = context.getLoad().getDeliveryLagMicros();
    double congestionRatio =
        Math.max(
            context.getLoad().getCongestionRatio(),
            (deliveryLagMicros - deliveryBaseline.getMicros())
                / (DELIVERY_LAG_TARGET_COUNT * rate.getTargetLagMicros()));
    meanCongestionRatio +=
        (Math.clamp(congestionRatio, 0, MAX_CONGESTION_RATIO) - meanCongestionRatio)
            * seconds
            / MEAN_CONGESTION_SECONDS;
    if (!merging) {
      subscriberBaseline.addSample(subscriberLagMicros, seconds);
      deliveryBaseline.addSample(deliveryLagMicros, seconds);
      return MergeLoad.IDLE;
    }
    return new MergeLoad(
        roundLoad((double) (subscriberLagMicros - subscriberBaseline.getMicros()) / MILLISECOND),
        roundLoad(100 * meanCongestionRatio));
  }

  /** A deficit above the maximum stays, since a skipped site would stop the view to catch up. */
  private void updateDeficit(double seconds) {
    double expectedRate =
        Math.min(rate.getWorkPerSecond(), AWAITED_RATE_TO_GROWTH * demand.getGrowthPerSecond());
    if (expectedRate > 0 && deficitSeconds <= MAX_DEFICIT_SECONDS) {
      deficitSeconds = Math.max(0, deficitSeconds + seconds - foreignWork / expectedRate);
    }
  }

  private double computeMinimumRate() {
    long remainingMicros =
        Math.max(MIN_REMAINING_MICROS, MERGE_DEADLINE_MICROS - context.getAge(mergeStartedAt));
    return demand.computeRequiredRate(
        (double) remainingMicros / SECOND, MergeRate.computeGrowthShare(lastingCongestionPercent));
  }

  private void logProgress() {
    if (context.getAge(Math.max(loggedAt, mergeStartedAt)) >= LOG_INTERVAL_MICROS
        && context.getAge(pacedAt) < SECOND) {
      loggedAt = context.getNow();
      NodeStatus.MergeStatus status = createStatus();
      context.logInfo(
          "merging at up to %d KiB/s with a minimum of %d KiB/s, at a lag of %d ms and a congestion of %d%%"
              .formatted(
                  status.limitBytesPerSecond() >> 10,
                  status.minimumBytesPerSecond() >> 10,
                  status.lagMillis(),
                  status.congestionPercent()));
    }
  }

  private boolean isForeign(StreamState stream) {
    return !view.contains(stream.getSequencer());
  }

  private static long countMessages(HeldQueue.Entry entry) {
    return entry.lastSequence() - entry.firstSequence() + 1;
  }

  private static int roundLoad(double value) {
    return LOAD_RESOLUTION * (int) (Math.max(0, value) / LOAD_RESOLUTION);
  }
}
