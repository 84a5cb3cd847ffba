package io.meridel.core.delivery;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.membership.CurrentView;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.MessageCounts;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.subscription.Subscriptions;
import io.meridel.wire.Frontier;
import java.util.HashMap;
import java.util.Map;

/**
 * Computes this server's grant: how much backlog it has durably and its live subscribers can take.
 * The grant of each stream advances at the {@link GrantRate}, but not below the rate at which the
 * backlog is delivered in time.
 */
public final class GrantPolicy {
  private static final long MERGE_DEADLINE = 8 * 60 * SECOND;
  private static final long MERGE_END_TIMEOUT = 10 * SECOND;

  /** A stream's granted position, which is below {@code delivered} while a batch is paid off. */
  private record Position(double granted, long delivered) {}

  private final Context context;
  private final StreamTable streams;
  private final Subscriptions subscriptions;
  private final CurrentView view;
  private final MessageCounts counts;
  private final GrantRate rate = new GrantRate();
  private Map<Long, Position> positions = new HashMap<>();
  private Frontier grant = Frontier.EMPTY;
  private long deliveredCount;
  private Frontier sampledKnown = Frontier.EMPTY;
  private long sampledAt;
  private long lastGrowth;
  private long growthPerSecond;
  private long updatedAt;
  private long limitedAt;
  private long mergeStartedAt;

  public GrantPolicy(
      Context context,
      StreamTable streams,
      Subscriptions subscriptions,
      CurrentView view,
      MessageCounts counts) {
    this.context = context;
    this.streams = streams;
    this.subscriptions = subscriptions;
    this.view = view;
    this.counts = counts;
  }

  /** Returns the granted entries above the delivered frontier. */
  public Frontier getGrant() {
    return grant;
  }

  /**
   * Advances the grant. {@code feedbackDelay} is how long a grant takes to cause a delivery, and so
   * how far it must run ahead.
   */
  public void tick(long feedbackDelay) {
    double seconds = Math.clamp(context.getAge(updatedAt), 1, SECOND / 10) / (double) SECOND;
    long newCount = deliveredCount == 0 ? 0 : counts.getDeliveredCount() - deliveredCount;
    updatedAt = context.getNow();
    deliveredCount = counts.getDeliveredCount();
    long lag = subscriptions.measureLiveLag();
    if (context.getAge(limitedAt) > MERGE_END_TIMEOUT) {
      mergeStartedAt = context.getNow();
      rate.recordLiveTraffic(newCount, Math.max(0, lag), seconds);
    }
    Frontier durable =
        streams.collect(
            stream -> stream.getDurable() > stream.getDelivered() ? stream.getDurable() : 0);
    if (lag == Subscriptions.NO_LIVE_SUBSCRIPTION) {
      grant = durable;
      positions.clear();
      return;
    }
    sampleGrowth();
    boolean lagging = rate.isLagging(lag);
    double minimumRate = computeMinimumRate();
    rate.raiseTo(minimumRate);
    double messagesPerSecond = Math.max(minimumRate, rate.computeRate(lag));
    double horizon = Math.max(1, messagesPerSecond * feedbackDelay / SECOND);
    Map<Long, Position> previous = positions;
    positions = new HashMap<>();
    long maxDeliveredCount = 0;
    for (StreamState stream : streams.getUnstable()) {
      long delivered = stream.getDelivered();
      if (stream.getKnown() > delivered && !view.contains(stream.getSequencer())) {
        Position position = previous.getOrDefault(stream.getId(), new Position(0, delivered));
        // A grant that reaches into a batch releases all of it. Lagging subscribers get up to a
        // second to work off the excess.
        double start = Math.max(position.granted(), delivered - (lagging ? messagesPerSecond : 0));
        double granted = Math.min(start + messagesPerSecond * seconds, delivered + horizon);
        positions.put(stream.getId(), new Position(granted, delivered));
        maxDeliveredCount = Math.max(maxDeliveredCount, delivered - position.delivered());
      }
    }
    grant = durable.map(this::limitEntry);
    boolean limited = !grant.equals(durable);
    if (limited) {
      limitedAt = context.getNow();
    }
    rate.update(maxDeliveredCount, lag, limited, seconds);
  }

  private long limitEntry(long stream, long durable) {
    Position position = positions.get(stream);
    if (position == null) {
      return durable;
    }
    long granted = (long) Math.ceil(position.granted());
    return granted > position.delivered() ? Math.min(durable, granted) : 0;
  }

  /** Takes the lower of two samples, since news of a backlog looks like one second's growth. */
  private void sampleGrowth() {
    long elapsed = context.getAge(sampledAt);
    if (elapsed < SECOND) {
      return;
    }
    Frontier known = streams.collect(StreamState::getKnown);
    long growth = 0;
    for (StreamState stream : streams.getUnstable()) {
      long earlier = sampledKnown.get(stream.getId());
      if (earlier > 0 && positions.containsKey(stream.getId())) {
        growth =
            Math.max(growth, (long) ((double) (stream.getKnown() - earlier) * SECOND / elapsed));
      }
    }
    growthPerSecond = Math.min(growth, lastGrowth);
    lastGrowth = growth;
    sampledKnown = known;
    sampledAt = context.getNow();
  }

  /** Returns the rate that keeps up with the streams' growth and ends the merge by its deadline. */
  private double computeMinimumRate() {
    long backlog = 0;
    for (StreamState stream : streams.getUnstable()) {
      // A side stream's dependencies come from clients and prove nothing about the backlog.
      backlog =
          Math.max(
              backlog,
              stream.getDurable() > stream.getDelivered() && !stream.isSideStream()
                  ? stream.getKnown() - stream.getDelivered()
                  : 0);
    }
    return growthPerSecond
        + backlog
            * (double) SECOND
            / Math.max(10 * SECOND, MERGE_DEADLINE - context.getAge(mergeStartedAt));
  }
}
