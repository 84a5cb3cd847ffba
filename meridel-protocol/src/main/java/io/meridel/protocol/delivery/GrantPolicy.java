package io.meridel.protocol.delivery;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.subscription.Subscriptions;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Batches;
import io.meridel.wire.WorkCounter;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Computes this server's grant: how much backlog it has durably and its live subscribers can take.
 * The streams share the {@link GrantWindow}, and each gets at least the rate at which the backlog
 * is delivered in time. A side stream takes part only once a batch of it waits for a grant, so held
 * ones cost nothing.
 */
public final class GrantPolicy {
  private static final long MERGE_DEADLINE = 8 * 60 * SECOND;
  private static final long MIN_REMAINING_TIME = 10 * SECOND;
  private static final long MERGE_END_TIMEOUT = 10 * SECOND;
  private static final long LOG_INTERVAL_MICROS = 5 * SECOND;
  private static final double EQUAL_SHARE_WEIGHT = 0.25;

  /** The minimum rate must hold even when busy members take longer than the feedback delay. */
  private static final double REQUIRED_LEAD = 3;

  private final Context context;

  private final Subscriptions subscriptions;
  private final CurrentView view;
  private final GrantWindow window = new GrantWindow();
  private final MergeRateLimit rateLimit = new MergeRateLimit();
  private final Map<StreamState, StreamGrant> streamGrants = new HashMap<>();
  private final Set<StreamGrant> activeGrants = new LinkedHashSet<>();
  private double liveWorkPerSecond;

  /** The messages by which the delivery of all backlog is behind the minimum rate. */
  private double owedMessageCount;

  private long sampledAt;
  private long updatedAt;
  private long limitedAt;
  private long awaitedAt;
  private long mergeStartedAt;
  private long loggedAt;

  public GrantPolicy(Context context, Subscriptions subscriptions, CurrentView view) {
    this.context = context;

    this.subscriptions = subscriptions;
    this.view = view;
  }

  /** Notes the batches that end the received prefix of {@code stream}. */
  void recordBatches(StreamState stream, Batches batches) {
    StreamGrant streamGrant = getStreamGrant(stream);
    for (int index = 0; index < batches.size(); index++) {
      streamGrant
          .getIndex()
          .addBatch(
              batches.getFirstSequence(index),
              batches.getLastSequence(index),
              batches.getLength(index));
    }
    if (!stream.isSideStream()) {
      activeGrants.add(streamGrant);
    }
  }

  /** Notes whether only a grant blocks the next batch of {@code stream}. */
  void setAwaitingGrant(StreamState stream, boolean awaiting) {
    if (awaiting && stream.getGranted() < stream.getDurable()) {
      awaitedAt = context.getNow();
    }
    if (awaiting || !stream.isSideStream()) {
      activeGrants.add(getStreamGrant(stream));
    } else {
      activeGrants.remove(getStreamGrant(stream));
    }
  }

  /**
   * Notes that {@code stream} has no held batch. A shared stream keeps its rates until it is idle.
   */
  void recordDrained(StreamState stream) {
    if (stream.isSideStream()) {
      activeGrants.remove(streamGrants.remove(stream));
    }
  }

  /**
   * Advances the grant. {@code feedbackDelay} is how long a grant takes to reach all members, and
   * so how far it must run ahead.
   */
  public void tick(long feedbackDelay, int serverCount) {
    double seconds = Math.clamp(context.getAge(updatedAt), 1, SECOND / 10) / (double) SECOND;
    updatedAt = context.getNow();
    boolean merging = context.getAge(limitedAt) <= MERGE_END_TIMEOUT;
    mergeStartedAt = merging ? mergeStartedAt : context.getNow();
    long lag = subscriptions.measureLiveLag(mergeStartedAt, window.getEpisodeLagMicros());
    if (!merging) {
      window.recordBaseline(lag, liveWorkPerSecond * feedbackDelay / SECOND, seconds);
      rateLimit.reset(serverCount);
    }
    updateWindow(lag, feedbackDelay, seconds);
    sampleGrowth();
    context.getLoad().setMerging(merging);
    List<StreamGrant> paced = new ArrayList<>();
    WorkCounter.addVisits(activeGrants.size());
    for (StreamGrant streamGrant : activeGrants) {
      StreamState stream = streamGrant.getStream();
      if (stream.getDurable() > stream.getDelivered() && isForeign(stream)) {
        paced.add(streamGrant);
      } else {
        stream.setGranted(stream.getDurable());
      }
    }
    advanceGrants(paced, seconds, (double) feedbackDelay / SECOND);
    if (paced.stream()
        .map(StreamGrant::getStream)
        .anyMatch(stream -> stream.getGranted() < stream.getDurable())) {
      limitedAt = context.getNow();
      logProgress(paced, lag);
    }
  }

  private void logProgress(List<StreamGrant> paced, long lag) {
    if (context.getAge(Math.max(loggedAt, mergeStartedAt)) < LOG_INTERVAL_MICROS) {
      return;
    }
    loggedAt = context.getNow();
    context.logInfo(
        "merging %d of %d streams at %d KiB/s of work, with a subscriber lag of %d ms, %s, %s, and a minimum of %d msg/s"
            .formatted(
                paced.stream().filter(grant -> !grant.getStream().isDistant()).count(),
                paced.size(),
                (long) paced.stream().mapToDouble(StreamGrant::getUsedRate).sum() >> 10,
                lag / Context.MILLISECOND,
                window,
                rateLimit,
                (long) summarizeRequiredRates(paced).getSum()));
  }

  /**
   * Divides the window mostly by recent use. Every stream gets a part, since the view's grant is
   * the minimum of its members' and the streams depend on each other.
   */
  private void advanceGrants(List<StreamGrant> foreign, double seconds, double feedbackSeconds) {
    DoubleSummaryStatistics requiredRates = summarizeRequiredRates(foreign);
    double totalRate = requiredRates.getSum();
    owedMessageCount =
        Math.clamp(
            owedMessageCount + totalRate * seconds,
            -totalRate,
            REQUIRED_LEAD * totalRate * feedbackSeconds);
    // The streams depend on each other, so each gets the rate that the longest needs. That is too
    // much for streams that were slower, so it pauses while the total is ahead.
    double minimumRate = requiredRates.getMax();
    double leadSeconds = owedMessageCount > 0 ? REQUIRED_LEAD * feedbackSeconds : 0;
    double usedRate = foreign.stream().mapToDouble(StreamGrant::getUsedRate).sum();
    double equalWeight = 1 + EQUAL_SHARE_WEIGHT * usedRate;
    long nearCount = foreign.stream().filter(grant -> !grant.getStream().isDistant()).count();
    for (StreamGrant streamGrant : foreign) {
      long sharingCount = streamGrant.getStream().isDistant() ? foreign.size() : nearCount;
      double fraction =
          (streamGrant.getUsedRate() + equalWeight / sharingCount) / (usedRate + equalWeight);
      streamGrant.updateGrant(
          fraction * window.computeLeadWork(), minimumRate, seconds, leadSeconds);
    }
  }

  private void updateWindow(long lag, long feedbackDelay, double seconds) {
    double deliveredWork = 0;
    double usedRate = 0;
    liveWorkPerSecond = 0;
    for (StreamGrant streamGrant : activeGrants) {
      double work = streamGrant.sampleDeliveredWork(seconds);
      if (isForeign(streamGrant.getStream())) {
        deliveredWork += work;
        owedMessageCount -= streamGrant.getSampledMessageCount();
        usedRate += streamGrant.getUsedRate();
      } else {
        liveWorkPerSecond += streamGrant.getUsedRate();
      }
    }
    window.setViewSize(view.getMembers().size());
    rateLimit.update(context.getLoad().getCongestionRatio(), usedRate, seconds);
    window.setMaxWorkPerSecond(rateLimit.getWorkPerSecond());
    window.update(
        context.getNow(),
        deliveredWork,
        usedRate,
        lag,
        feedbackDelay,
        context.getAge(awaitedAt) < feedbackDelay);
  }

  private void sampleGrowth() {
    double seconds = (double) context.getAge(sampledAt) / SECOND;
    if (seconds >= 1) {
      sampledAt = context.getNow();
      for (StreamGrant streamGrant : List.copyOf(activeGrants)) {
        streamGrant.sampleGrowth(seconds);
        if (streamGrant.isIdle()) {
          activeGrants.remove(streamGrants.remove(streamGrant.getStream()));
        }
      }
    }
  }

  /** Returns the messages a second of each stream that end the merge by its deadline. */
  private DoubleSummaryStatistics summarizeRequiredRates(List<StreamGrant> foreign) {
    double remainingSeconds =
        (double) Math.max(MIN_REMAINING_TIME, MERGE_DEADLINE - context.getAge(mergeStartedAt))
            / SECOND;
    double growthShare = rateLimit.computeMinimumRateShare();
    return foreign.stream()
        .mapToDouble(streamGrant -> streamGrant.computeRequiredRate(remainingSeconds, growthShare))
        .summaryStatistics();
  }

  private boolean isForeign(StreamState stream) {
    return !view.contains(stream.getSequencer());
  }

  private StreamGrant getStreamGrant(StreamState stream) {
    return streamGrants.computeIfAbsent(stream, StreamGrant::new);
  }
}
