package io.meridel.core.delivery;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.membership.CurrentView;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.subscription.Subscriptions;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes this server's grant: how much backlog it has durably and its live subscribers can take.
 * The streams share the {@link GrantRate}, and each gets at least the rate at which the backlog is
 * delivered in time.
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
    getStreamGrant(stream.getId()).getIndex().addBatch(firstSequence, stream.getReceived(), length);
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
    rate.recordSample(usedRate, streamGrants.size(), lag, feedbackDelay, seconds);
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

  /** Divides the rate equally, and gives what one stream cannot use to the others. */
  private Frontier advanceGrants(Frontier durable, double seconds, double feedbackSeconds) {
    List<StreamGrant> foreign = new ArrayList<>();
    durable.forEach(
        (stream, _) -> {
          if (isForeign(stream)) {
            foreign.add(getStreamGrant(stream));
          }
        });
    double minimumRate = computeMinimumRate(foreign);
    foreign.forEach(
        streamGrant ->
            streamGrant.updateBounds(rate, foreign.size(), minimumRate, feedbackSeconds));
    foreign.sort(Comparator.comparingDouble(StreamGrant::computeDemand));
    double remainingWork = rate.computeRate() * seconds;
    for (int index = 0; index < foreign.size(); index++) {
      remainingWork -=
          foreign.get(index).advanceGrant(remainingWork / (foreign.size() - index), seconds);
    }
    return durable.map(
        (stream, sequence) ->
            isForeign(stream) ? getStreamGrant(stream).computeGrantedSequence() : sequence);
  }

  /** Returns the used rate of the foreign streams, or before a merge that of all streams. */
  private double sampleUsedRate(double seconds, boolean merging) {
    double totalRate = 0;
    for (Map.Entry<Long, StreamGrant> entry : streamGrants.entrySet()) {
      double usedRate = entry.getValue().sampleUsedRate(seconds, rate.computeWorkPerBatch());
      totalRate += merging && !isForeign(entry.getKey()) ? 0 : usedRate;
    }
    return totalRate;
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
  private double computeMinimumRate(List<StreamGrant> foreign) {
    long remainingTime =
        Math.max(MIN_REMAINING_TIME, MERGE_DEADLINE - context.getAge(mergeStartedAt));
    return foreign.stream()
        .mapToDouble(
            streamGrant -> streamGrant.computeRequiredRate((double) remainingTime / SECOND))
        .max()
        .orElse(0);
  }

  private boolean isForeign(long stream) {
    return !view.contains(streams.get(stream).getSequencer());
  }

  private StreamGrant getStreamGrant(long stream) {
    return streamGrants.computeIfAbsent(stream, id -> new StreamGrant(streams.get(id)));
  }
}
