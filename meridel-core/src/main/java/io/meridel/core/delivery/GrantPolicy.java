package io.meridel.core.delivery;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.subscription.Subscriptions;
import io.meridel.wire.Frontier;

/**
 * Computes this server's grant: how much backlog it has durably and its live subscribers can take.
 * The rate rises while they keep up and falls while they lag, but not below the rate at which the
 * backlog is delivered in time.
 */
public final class GrantPolicy {
  private static final double INITIAL_MESSAGES_PER_SECOND = 20_000;
  private static final double HORIZON_SECONDS = 0.4;
  private static final double GROWTH_PER_SECOND = 6;
  private static final double DECAY_PER_SECOND = 0.02;
  private static final long LOW_LAG = 40 * MILLISECOND;
  private static final long HIGH_LAG = 80 * MILLISECOND;
  private static final long MERGE_DEADLINE = 8 * 60 * SECOND;

  private final Context context;
  private final StreamTable streams;
  private final Subscriptions subscriptions;
  private Frontier grant = Frontier.EMPTY;
  private double messagesPerSecond = INITIAL_MESSAGES_PER_SECOND;
  private long updatedAt;
  private long limitedAt;
  private long mergeStartedAt;

  public GrantPolicy(Context context, StreamTable streams, Subscriptions subscriptions) {
    this.context = context;
    this.streams = streams;
    this.subscriptions = subscriptions;
  }

  /** Returns the granted entries above the delivered frontier. */
  public Frontier getGrant() {
    return grant;
  }

  public void tick() {
    double seconds = Math.min(context.getAge(updatedAt), SECOND / 10) / (double) SECOND;
    updatedAt = context.getNow();
    long lag = subscriptions.measureLiveLag();
    Frontier durable =
        streams.collect(
            stream -> stream.getDurable() > stream.getDelivered() ? stream.getDurable() : 0);
    if (lag == Subscriptions.NO_LIVE_SUBSCRIPTION) {
      grant = durable;
      return;
    }
    if (context.getAge(limitedAt) > 10 * SECOND) {
      messagesPerSecond = INITIAL_MESSAGES_PER_SECOND;
      mergeStartedAt = context.getNow();
    }
    double minimumRate = computeMinimumRate();
    long step =
        (long)
            Math.ceil(
                (lag > HIGH_LAG ? minimumRate : Math.max(minimumRate, messagesPerSecond))
                    * seconds);
    long horizon = (long) Math.ceil(Math.max(minimumRate, messagesPerSecond) * HORIZON_SECONDS);
    Frontier previous = grant;
    grant =
        durable.map(
            (stream, sequence) -> {
              long delivered = streams.get(stream).getDelivered();
              long granted = Math.max(previous.get(stream), delivered);
              return Math.min(
                  sequence, Math.max(granted, Math.min(granted + step, delivered + horizon)));
            });
    if (!grant.equals(durable)) {
      limitedAt = context.getNow();

      if (lag > HIGH_LAG) {
        messagesPerSecond = Math.max(1000, messagesPerSecond * Math.pow(DECAY_PER_SECOND, seconds));
      } else if (lag < LOW_LAG && !previous.covers(grant)) {
        messagesPerSecond *= Math.pow(GROWTH_PER_SECOND, seconds);
      }
    }
  }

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
    return backlog
        * (double) SECOND
        / Math.max(10 * SECOND, MERGE_DEADLINE - context.getAge(mergeStartedAt));
  }
}
