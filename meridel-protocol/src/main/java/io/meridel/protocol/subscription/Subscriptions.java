package io.meridel.protocol.subscription;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.query.QueryRounds;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncDelay;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.peer.GrantBasis;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Opens subscriptions, and measures how far the live ones lag behind delivery. */
public final class Subscriptions implements HistoryReaders {
  /** The lag when no subscription follows live traffic. */
  public static final long NO_LIVE_SUBSCRIPTION = -1;

  /** A subscription is live while it lags by less than this. */
  private static final long MAX_LIVE_LAG = 2 * SECOND;

  /** A subscription that has read nothing for this long stops pacing a merge. */
  private static final long MAX_ACTIVE_LAG = 5 * SECOND;

  private static final long MAX_ACTIVE_PAUSE = SECOND / 2;

  /** A subscription that lags by this much is slower than a merge may be, and stops counting. */
  private static final long MAX_MEASURED_LAG = 10 * SECOND;

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final Roster roster;
  private final CurrentView view;
  private final BatchSource batchSource;
  private final Supplier<QueryRounds.Round> roundSource;

  private final OpenSubscriptions open = new OpenSubscriptions();

  /** When each recent end of the journal was first seen. The first entry stands for older ones. */
  private final TreeMap<Long, Long> timesByEnd = new TreeMap<>();

  private final EventCache eventCache = new EventCache();
  private final CursorLeases cursorLeases;
  private long measuredAt;
  private long sampledDeliveredCount;

  public Subscriptions(
      Context context,
      Journal journal,
      StreamTable streams,
      Roster roster,
      CurrentView view,
      BatchSource batchSource,
      Supplier<QueryRounds.Round> roundSource) {
    this.roundSource = roundSource;
    this.context = context;
    this.journal = journal;
    this.streams = streams;
    this.roster = roster;
    this.view = view;
    this.batchSource = batchSource;
    this.cursorLeases = new CursorLeases(context, new CursorLocator(journal, streams));
  }

  public CursorLeases getCursorLeases() {
    return cursorLeases;
  }

  public Subscription open(Subscription.Start start, boolean withViews) {
    JournalSubscription subscription =
        new JournalSubscription(
            context,
            journal,
            streams,
            roster,
            view,
            batchSource,
            eventCache,
            roundSource,
            start,
            withViews,
            open::updateSubscription);
    open.updateSubscription(subscription);
    return subscription;
  }

  /**
   * Returns the {@link LagQuantile} of the subscribers that have been live since {@code
   * mergeStartedAt} and still read, or {@link #NO_LIVE_SUBSCRIPTION}. One that falls behind during
   * a merge keeps counting, since it could never catch up with a merge at full speed. No slower
   * merge would remove the lag of a start at an old cursor or of a wait for a flush round, so those
   * do not count. The result includes each {@link LagEpisode} above {@code targetLag} that the
   * merge waits for.
   */
  public long measureLiveLag(long mergeStartedAt, long targetLag) {
    recordJournalEnd();
    LagQuantile lags = new LagQuantile();
    lags.addSubscribers(0, open.getDormantCountsByIndex().getOrDefault(journal.getDurableEnd(), 0));
    long recoveringLag = NO_LIVE_SUBSCRIPTION;
    List<JournalSubscription> unused = new ArrayList<>();
    for (Map.Entry<JournalSubscription, Long> entry : open.getActive().entrySet()) {
      JournalSubscription subscription = entry.getKey();
      long readLag = computeReadLag(subscription.getJournalIndex());
      long lag = readLag + subscription.getReportedLag();
      if (lag < MAX_LIVE_LAG) {
        entry.setValue(context.getNow());
      }
      long liveAt = entry.getValue();
      if (subscription.canPaceMerge()
          && liveAt >= mergeStartedAt
          && lag < MAX_MEASURED_LAG
          && context.getAge(Math.max(liveAt, subscription.getProgressAt())) < MAX_ACTIVE_LAG) {
        long roundWaitLag = Math.max(0, readLag - subscription.getReadableMicros());
        long pacingLag = lag - roundWaitLag;
        lags.addSubscribers(pacingLag, subscription.getSubscriberCount());
        if (subscription.getLagEpisode().update(pacingLag - targetLag, context.getNow())) {
          recoveringLag = Math.max(recoveringLag, pacingLag);
        }
      }
      if (context.getAge(subscription.getProgressAt()) >= MAX_ACTIVE_LAG
          && (subscription.isAtHead()
              || (context.getAge(liveAt) >= MAX_ACTIVE_LAG && !subscription.protectsHistory()))
          && subscription.isQuiescent()) {
        unused.add(subscription);
      }
    }
    unused.forEach(open::makeDormant);
    measuredAt = context.getNow();
    long quantileLag = lags.findQuantile();
    GrantBasis basis =
        recoveringLag == NO_LIVE_SUBSCRIPTION
            ? GrantBasis.fromSubscriberCount(lags.getSubscriberCount())
            : GrantBasis.RECOVERING;
    context.getLoad().setSubscribers(basis, quantileLag, lags.findMaximum());
    return Math.max(quantileLag, recoveringLag);
  }

  /**
   * Makes the subscriptions that read history yield the disk and the processors to live traffic.
   */
  public void paceReplays(SyncDelay syncDelay, long deliveredCount) {
    if (open.hasUnstarted()) {
      // The reason for a wait can change without a delivery.
      context.getListener().onDelivered();
    }
    for (JournalSubscription subscription : open.getActive().keySet()) {
      ReplayPacer pacer = subscription.getReplayPacer();
      boolean replaying = computeReadLag(subscription.getJournalIndex()) >= MAX_LIVE_LAG;
      if (replaying && computePause(subscription) < MAX_ACTIVE_PAUSE) {
        syncDelay.markBacklog();
      }
      if (pacer.isBlocked()) {
        context.getListener().onDelivered();
      }
      pacer.update(replaying && syncDelay.isAboveTarget(), deliveredCount - sampledDeliveredCount);
    }
    sampledDeliveredCount = deliveredCount;
  }

  /** Counts the subscriptions that are too far behind to be live. */
  public long countLagging() {
    return open.getActive().keySet().stream()
            .filter(subscription -> computeReadLag(subscription.getJournalIndex()) >= MAX_LIVE_LAG)
            .count()
        + open.getDormantCountsByIndex().entrySet().stream()
            .filter(entry -> computeReadLag(entry.getKey()) >= MAX_LIVE_LAG)
            .mapToLong(Map.Entry::getValue)
            .sum();
  }

  /** A damaged batch is given up only after a catch-up, which its readers must not block. */
  @Override
  public long findProtectedIndex() {
    return open.getActive().keySet().stream()
        .filter(subscription -> subscription.protectsHistory() && !subscription.isAwaitingRepair())
        .mapToLong(JournalSubscription::getNeededIndex)
        .reduce(cursorLeases.findLowestIndex(), Math::min);
  }

  @Override
  public boolean hasLiveReaderAfter(long journalIndex) {
    return open.getDormantCountsByIndex().containsKey(journal.getDurableEnd())
        || open.getActive().keySet().stream()
            .anyMatch(
                subscription ->
                    subscription.hasStarted()
                        && subscription.getNeededIndex() > journalIndex
                        && computeReadLag(subscription.getJournalIndex())
                                + subscription.getReportedLag()
                            < MAX_LIVE_LAG);
  }

  /** Time in which there was nothing to read is no pause, although nobody polls during it. */
  private long computePause(JournalSubscription subscription) {
    return Math.min(
        context.getAge(subscription.getProgressAt()),
        computeReadLag(subscription.getJournalIndex()));
  }

  private void recordJournalEnd() {
    // On average, the records since the previous measurement are half of that interval old.
    timesByEnd.putIfAbsent(
        journal.getDurableEnd(),
        timesByEnd.isEmpty() ? 0 : context.getNow() - Links.TICK_INTERVAL / 2);
    while (timesByEnd.size() > 1
        && context.getAge(timesByEnd.higherEntry(timesByEnd.firstKey()).getValue())
            > 2 * MAX_MEASURED_LAG) {
      timesByEnd.pollFirstEntry();
    }
  }

  /**
   * Returns the age of a record at the previous measurement, so that a pause of this process does
   * not count.
   */
  private long computeReadLag(long journalIndex) {
    Map.Entry<Long, Long> end = timesByEnd.higherEntry(journalIndex);
    return end == null ? 0 : Math.max(0, measuredAt - end.getValue());
  }
}
