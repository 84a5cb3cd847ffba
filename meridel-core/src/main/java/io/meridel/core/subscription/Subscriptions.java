package io.meridel.core.subscription;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.Subscription;
import io.meridel.core.journal.Journal;
import io.meridel.core.membership.CurrentView;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamTable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Opens subscriptions, and measures how far the live ones lag behind delivery. */
public final class Subscriptions {
  /** The lag when no subscription follows live traffic. */
  public static final long NO_LIVE_SUBSCRIPTION = -1;

  /** A subscription is live while it lags by less than this. */
  private static final long MAX_LIVE_LAG = 2 * SECOND;

  /**
   * Sends wait for space rather than trim what a subscriber needs that reads and lags less than
   * this.
   */
  private static final long MAX_ACTIVE_LAG = 5 * SECOND;

  private static final long MAX_ACTIVE_PAUSE = SECOND / 2;

  /** The journal's end at some time, which a subscription has yet to reach. */
  private static final class LagProbe {
    long index;
    long since;

    /** When the subscription was last live. */
    long liveAt;

    LagProbe(long index) {
      this.index = index;
    }
  }

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final Roster roster;
  private final CurrentView view;
  private final Map<JournalSubscription, LagProbe> open = new LinkedHashMap<>();
  private long measuredAt;

  public Subscriptions(
      Context context, Journal journal, StreamTable streams, Roster roster, CurrentView view) {
    this.context = context;
    this.journal = journal;
    this.streams = streams;
    this.roster = roster;
    this.view = view;
  }

  public Subscription open(Subscription.Start start, boolean withViews) {
    JournalSubscription subscription =
        new JournalSubscription(
            context, journal, streams, roster, view, start, withViews, open::remove);
    open.put(subscription, new LagProbe(journal.getDurableEnd()));
    return subscription;
  }

  /**
   * Returns the longest lag among the subscriptions that have been live since {@code
   * mergeStartedAt} and still read, or {@link #NO_LIVE_SUBSCRIPTION}. One that falls behind during
   * a merge keeps counting, since it could never catch up with a merge at full speed.
   */
  public long measureLiveLag(long mergeStartedAt) {
    long maxLag = NO_LIVE_SUBSCRIPTION;
    for (Map.Entry<JournalSubscription, LagProbe> entry : open.entrySet()) {
      JournalSubscription subscription = entry.getKey();
      LagProbe probe = entry.getValue();
      // The probe may have been reached at any time since the previous measurement.
      long lag = Math.max(0, measuredAt - probe.since) + subscription.getReportedLag();
      if (subscription.getIndex() >= probe.index) {
        probe.index = journal.getDurableEnd();
        probe.since = context.getNow();
      }
      if (lag < MAX_LIVE_LAG && subscription.hasStarted()) {
        probe.liveAt = context.getNow();
      }
      if (probe.liveAt >= mergeStartedAt
          && context.getAge(Math.max(probe.liveAt, subscription.getProgressAt()))
              < MAX_ACTIVE_LAG) {
        maxLag = Math.max(maxLag, lag);
      }
    }
    measuredAt = context.getNow();
    return maxLag;
  }

  /** Counts the subscriptions that are too far behind to be live. */
  public long countLagging() {
    return open.values().stream()
        .filter(probe -> context.getAge(probe.since) >= MAX_LIVE_LAG)
        .count();
  }

  /** Returns the lowest journal index that any subscription needs, at most the durable end. */
  public long findLowestIndex() {
    return findLowestIndex(open.keySet().stream());
  }

  /**
   * Ignores the subscribers that have stalled or, unless this server is {@code catchingUp}, lag far
   * behind.
   */
  public long findLowestActiveIndex(boolean catchingUp) {
    return findLowestIndex(
        open.entrySet().stream()
            .filter(
                entry ->
                    catchingUp
                        ? context.getAge(entry.getKey().getProgressAt()) < MAX_ACTIVE_LAG
                        : context.getAge(entry.getKey().getProgressAt()) < MAX_ACTIVE_PAUSE
                            && context.getAge(entry.getValue().since) < MAX_ACTIVE_LAG)
            .map(Map.Entry::getKey));
  }

  private long findLowestIndex(Stream<JournalSubscription> subscriptions) {
    return subscriptions
        .mapToLong(JournalSubscription::getNeededIndex)
        .reduce(journal.getDurableEnd(), Math::min);
  }
}
