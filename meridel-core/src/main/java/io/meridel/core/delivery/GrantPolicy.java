package io.meridel.core.delivery;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.membership.CurrentView;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.subscription.Subscriptions;
import io.meridel.wire.Frontier;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;

/**
 * Computes this server's grant: how much backlog it has durably and its live subscribers can take.
 * The grant of each stream advances at the {@link GrantRate}, but not below the rate at which the
 * backlog is delivered in time.
 */
public final class GrantPolicy {
  private static final long MERGE_DEADLINE = 8 * 60 * SECOND;
  private static final long MIN_REMAINING_TIME = 10 * SECOND;
  private static final long MERGE_END_TIMEOUT = 10 * SECOND;

  private final Context context;
  private final StreamTable streams;
  private final Subscriptions subscriptions;
  private final CurrentView view;
  private final GrantRate rate = new GrantRate();
  private final Map<Long, StreamGrant> streamGrants = new HashMap<>();
  private Frontier grant = Frontier.EMPTY;
  private long sampledAt;
  private long updatedAt;
  private long limitedAt;
  private long mergeStartedAt;

  public GrantPolicy(
      Context context, StreamTable streams, Subscriptions subscriptions, CurrentView view) {
    this.context = context;
    this.streams = streams;
    this.subscriptions = subscriptions;
    this.view = view;
  }

  /** Returns the granted entries above the delivered frontier. */
  public Frontier getGrant() {
    return grant;
  }

  /** Notes the batch that ends the received prefix of {@code stream}. */
  void recordBatch(StreamState stream, long firstSequence, int length) {
    double work = rate.estimateWork(stream.getReceived() - firstSequence + 1, length);
    getStreamGrant(stream.getId()).getIndex().addBatch(firstSequence, stream.getReceived(), work);
  }

  /**
   * Advances the grant. {@code feedbackDelay} is how long a grant takes to reach all members, and
   * so how far it must run ahead.
   */
  public void tick(long feedbackDelay) {
    double seconds = Math.clamp(context.getAge(updatedAt), 1, SECOND / 10) / (double) SECOND;
    updatedAt = context.getNow();
    boolean merging = context.getAge(limitedAt) <= MERGE_END_TIMEOUT;
    mergeStartedAt = merging ? mergeStartedAt : context.getNow();
    long lag = subscriptions.measureLiveLag(mergeStartedAt);
    double usedRate = sampleUsedRate(seconds, merging);
    double feedbackSeconds = (double) feedbackDelay / SECOND;
    rate.recordSample(usedRate, streamGrants.size(), lag, feedbackDelay);
    if (merging) {
      rate.adaptRate(seconds, feedbackSeconds);
    } else {
      rate.trackLiveTraffic(lag, seconds);
    }
    sampleGrowth();
    Frontier durable =
        streams.collect(
            stream -> stream.getDurable() > stream.getDelivered() ? stream.getDurable() : 0);
    grant =
        lag == Subscriptions.NO_LIVE_SUBSCRIPTION
            ? durable
            : advanceGrants(durable, seconds, feedbackSeconds);
    if (!grant.equals(durable)) {
      limitedAt = context.getNow();
    }
  }

  private Frontier advanceGrants(Frontier durable, double seconds, double feedbackSeconds) {
    double minimumRate = computeMinimumRate(durable);
    return durable.map(
        (stream, sequence) ->
            isForeign(stream)
                ? getStreamGrant(stream).advanceGrant(rate, minimumRate, seconds, feedbackSeconds)
                : sequence);
  }

  /**
   * Returns the used rate of the busiest stream of a merge. Before a merge it is the mean of all
   * streams, since one hot stream's rate for each of many others would be far too high a start.
   */
  private double sampleUsedRate(double seconds, boolean merging) {
    DoubleSummaryStatistics rates = new DoubleSummaryStatistics();
    streamGrants.forEach(
        (stream, streamGrant) -> {
          double usedRate = streamGrant.sampleUsedRate(seconds);
          rates.accept(merging && !isForeign(stream) ? 0 : usedRate);
        });
    return merging ? Math.max(0, rates.getMax()) : rates.getAverage();
  }

  private void sampleGrowth() {
    double seconds = (double) context.getAge(sampledAt) / SECOND;
    if (seconds >= 1) {
      sampledAt = context.getNow();
      streamGrants.values().forEach(streamGrant -> streamGrant.sampleGrowth(seconds));
      streamGrants.values().removeIf(StreamGrant::isIdle);
    }
  }

  /**
   * Returns the messages a second that end the merge by its deadline. The streams depend on each
   * other, so each gets the rate that the longest needs.
   */
  private double computeMinimumRate(Frontier durable) {
    long remainingTime =
        Math.max(MIN_REMAINING_TIME, MERGE_DEADLINE - context.getAge(mergeStartedAt));
    double minimumRate = 0;
    for (int index = 0; index < durable.size(); index++) {
      long stream = durable.getStreamAt(index);
      if (isForeign(stream)) {
        minimumRate =
            Math.max(
                minimumRate,
                getStreamGrant(stream).computeRequiredRate((double) remainingTime / SECOND));
      }
    }
    return minimumRate;
  }

  private boolean isForeign(long stream) {
    return !view.contains(streams.get(stream).getSequencer());
  }

  private StreamGrant getStreamGrant(long stream) {
    return streamGrants.computeIfAbsent(stream, id -> new StreamGrant(streams.get(id)));
  }
}
