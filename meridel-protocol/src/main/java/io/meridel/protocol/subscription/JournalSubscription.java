package io.meridel.protocol.subscription;

import io.meridel.protocol.Rule;
import io.meridel.protocol.Subscription;
import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalPosition;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.query.QueryRounds;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.client.LostRange;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns the journal into one subscriber's events.
 *
 * <p>A subscription with views waits at a flush record until the round ends. If a view was
 * installed, it reads the round's records twice: first for the messages in the cut, which end the
 * old view, and then for the others, which begin the new one.
 */
final class JournalSubscription implements Subscription {
  private static final int MAX_RECORDS_PER_POLL = 4096;

  /** A cache that is too small for a search must not make it repeat for ever. */
  private static final int MAX_SEARCH_PREFETCHES = 64;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;
  private static final long LAG_REPORT_VALIDITY = 100 * Context.MILLISECOND;

  /** {@code journalIndex} is not above the record that delivered the batch. */
  private record PendingRead(long journalIndex, long stream, long sequence) {}

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final ViewRecords viewRecords;
  private final CurrentView currentView;
  private final BatchSource batchSource;
  private final EventCache eventCache;
  private final boolean withViews;
  private final Consumer<JournalSubscription> usageListener;
  private final ArrayDeque<Event> events = new ArrayDeque<>();
  private final ReplayPacer replayPacer = new ReplayPacer();
  private final LagEpisode lagEpisode = new LagEpisode();
  private final ArrayDeque<PendingRead> pendingReads = new ArrayDeque<>();
  private final Frontier startCursor;
  private final CursorLocator locator;
  private final CursorWait cursorWait;
  private @Nullable ShownSet shown;
  private Frontier eventCursor;

  private long index;

  /** From this index on, the shown set is a prefix of the local delivery order. */
  private long prefixIndex;

  /** The end of the last round whose outcome this subscription has applied. */
  private long roundEnd;

  private long scanIndex;
  private long viewId;
  private long progressAt;
  private long scannedAtMicros;
  private long reportedLag;
  private long lagReportedAt;
  private long prefetchedIndex = -1;
  private int searchCount;
  private int subscriberCount = 1;
  private long roundEndedAtMicros = LONG_AGO;
  private boolean awaitingRound;
  private boolean reachedHead;
  private boolean prefetching;
  private boolean ended;
  private boolean protectsHistory = true;

  JournalSubscription(
      Context context,
      Journal journal,
      StreamTable streams,
      Roster roster,
      CurrentView currentView,
      BatchSource batchSource,
      EventCache eventCache,
      Supplier<QueryRounds.Round> roundSource,
      Start start,
      boolean withViews,
      Consumer<JournalSubscription> usageListener) {
    this.context = context;
    this.journal = journal;
    this.streams = streams;
    this.viewRecords = new ViewRecords(context, journal, streams, roster);
    this.currentView = currentView;
    this.batchSource = batchSource;
    this.eventCache = eventCache;
    this.progressAt = context.getNow();
    this.withViews = withViews;
    this.usageListener = usageListener;
    this.startCursor = start instanceof Start.After after ? after.cursor() : Frontier.EMPTY;
    this.eventCursor = startCursor;
    this.locator = new CursorLocator(journal, streams);
    this.cursorWait =
        new CursorWait(
            context,
            streams,
            roster,
            () -> currentView.getDigest() == roster.getDigest(),
            roundSource,
            startCursor);
    switch (start) {
      case Start.Earliest _ -> {
        journal.skipLostRecords(journal.getFirstIndex());
        startAt(journal.getFirstIndex(), null);
      }
      case Start.Latest _ -> startAt(journal.getDurableEnd(), null);
      case Start.After _ -> resumeIfDelivered();
    }
  }

  /** Returns false while the subscription waits for this server to deliver its start cursor. */
  boolean hasStarted() {
    return shown != null;
  }

  boolean hasEnded() {
    return ended;
  }

  @Override
  public long getJournalIndex() {
    return index;
  }

  /**
   * Returns the first journal index that the subscription needs, or the maximum if it is trimmed.
   */
  long getNeededIndex() {
    long firstIndex = journal.getFirstIndex();

    if (ended || index < firstIndex) {
      return Long.MAX_VALUE;
    }
    long eventIndex = events.isEmpty() ? index : index - 1;
    return Math.max(
        firstIndex, pendingReads.isEmpty() ? eventIndex : pendingReads.element().journalIndex());
  }

  /**
   * Returns whether the history floor must not pass {@link #getNeededIndex}. A wait for this
   * server's disk is no stall of the subscriber.
   */
  boolean protectsHistory() {
    return protectsHistory
        && (prefetching
            || !pendingReads.isEmpty()
            || context.getAge(Math.max(progressAt, scannedAtMicros))
                < HistoryReaders.STALL_TIMEOUT_MICROS);
  }

  @Override
  public void allowTrimming() {
    protectsHistory = false;
  }

  /**
   * Returns whether a slower merge could reduce the lag: the subscription has been at the head, or
   * its client has reported that it is the bottleneck.
   */
  boolean canPaceMerge() {
    return reachedHead || reportedLag > 0;
  }

  /** Returns the time since the subscription last waited for the end of a flush round. */
  long getReadableMicros() {
    return awaitingRound ? 0 : context.getAge(roundEndedAtMicros);
  }

  LagEpisode getLagEpisode() {
    return lagEpisode;
  }

  ReplayPacer getReplayPacer() {
    return replayPacer;
  }

  /** Returns when the subscriber last took an event or a batch, or was at the head. */
  long getProgressAt() {
    return progressAt;
  }

  /** Returns whether nothing changes until the subscriber calls again. */
  boolean isQuiescent() {
    return pendingReads.isEmpty() && !replayPacer.isBlocked() && getReportedLag() == 0;
  }

  boolean isAwaitingRepair() {
    PendingRead oldest = pendingReads.peek();
    return oldest != null && context.getLog().findBatch(oldest.stream(), oldest.sequence()) == null;
  }

  /** A longer lag takes longer to drain, so its report is valid for longer. */
  long getReportedLag() {
    return context.getAge(lagReportedAt) < Math.max(LAG_REPORT_VALIDITY, reportedLag)
        ? reportedLag
        : 0;
  }

  int getSubscriberCount() {
    return subscriberCount;
  }

  @Override
  public void setSubscriberCount(int count) {
    subscriberCount = count;
  }

  @Override
  public void reportLag(long lagMicros) {
    reportedLag = lagMicros;
    lagReportedAt = context.getNow();
    usageListener.accept(this);
  }

  @Override
  public @Nullable Event poll() {
    if ((prefetching || replayPacer.isBlocked()) && !ended && events.isEmpty()) {
      return null;
    }

    if (shown == null && !ended) {
      resumeIfDelivered();
    }
    usageListener.accept(this);
    scannedAtMicros = context.getNow();
    for (int count = 0; events.isEmpty() && !ended && shown != null && readRecord(shown); count++) {
      if (count == MAX_RECORDS_PER_POLL && events.isEmpty()) {
        context.getListener().onDelivered();
        context.wakeAt(context.getNow());
        return null;
      }
    }
    Event event = events.poll();
    reachedHead |= index == journal.getDurableEnd();
    if (event != null || isAtHead()) {
      progressAt = context.getNow();
    }
    if (event instanceof Messages messages) {
      replayPacer.recordRead(messages.count());
      eventCursor =
          messages
              .cursorBefore()
              .advance(messages.stream(), messages.firstSequence() + messages.count() - 1);
    } else if (event instanceof Lost lost) {
      eventCursor = lost.cursor();
    }
    return event;
  }

  @Override
  public void readBatch(Messages messages, Consumer<@Nullable Batch> callback) {
    PendingRead read = new PendingRead(index - 1, messages.stream(), messages.firstSequence());
    pendingReads.add(read);
    Runnable readBody =
        () ->
            batchSource.readBatch(
                read.stream(),
                read.sequence(),
                batch -> {
                  pendingReads.remove(read);
                  progressAt = batch == null ? progressAt : context.getNow();
                  callback.accept(batch);
                });
    if (!context.getLog().prefetchLocation(read.stream(), read.sequence(), readBody)) {
      readBody.run();
    }
  }

  @Override
  public @Nullable Batch findCachedBatch(Messages messages) {
    return context.getLog().findCachedBatch(messages.stream(), messages.firstSequence());
  }

  @Override
  public boolean isUnobtainable(Messages messages) {
    return batchSource.isUnobtainable(messages.stream(), messages.firstSequence());
  }

  @Override
  public int estimateBatchBytes(Messages messages) {
    Log log = context.getLog();
    BatchLocation location =
        log.prefetchLocation(messages.stream(), messages.firstSequence(), () -> {})
            ? null
            : log.findBatch(messages.stream(), messages.firstSequence());
    return location == null ? Subscription.super.estimateBatchBytes(messages) : location.length();
  }

  @Override
  public boolean isAtHead() {
    return shown != null
        && !ended
        && events.isEmpty()
        && index == journal.getDurableEnd()
        && index >= prefixIndex;
  }

  @Override
  public Frontier getCursor() {
    return shown != null && events.isEmpty() ? shown.getCursor() : eventCursor;
  }

  @Override
  public @Nullable Wait getWait() {
    return shown != null || ended || searchCount > 0 ? null : cursorWait.describeWait();
  }

  @Override
  public @Nullable Position findPosition() {
    if (shown == null
        || ended
        || withViews
        || !events.isEmpty()
        || index < journal.getFirstIndex()) {
      return null;
    }
    JournalPosition position = journal.readPosition(index);
    if (position == null) {
      return null;
    }
    if (index >= prefixIndex) {
      shown.resetTo(position.delivered());
    }
    return shown.createPosition(index, position.delivered(), prefixIndex);
  }

  @Override
  public void close() {
    ended = true;
    events.clear();
    usageListener.accept(this);
  }

  /** Starts at the last record before which the cursor covers everything. */
  private void resumeIfDelivered() {
    if (!locator.isDelivered(startCursor)) {
      return;
    }
    boolean mayPrefetch = ++searchCount <= MAX_SEARCH_PREFETCHES;
    CursorLocator.Location location =
        locator.locateCursor(
            startCursor,
            journal.getFirstIndex(),
            probed -> !(mayPrefetch && prefetchRecord(probed)));
    if (prefetching) {
      return;
    }
    Map<ProducerId, Long> marks = new HashMap<>();
    if (location == null
        || (context.isEnabled(Rule.CURSOR_COVERS_ANY_COPY)
            && !locator.collectCoveredDuplicates(location, marks))) {
      endTrimmed();
      return;
    }
    prefixIndex = locator.findCoveredEnd(location);
    startAt(location.index(), new ShownSet(streams, startCursor, location.covered(), marks));
  }

  /** Returns whether the subscription must wait for a record to be loaded from disk. */
  private boolean prefetchRecord(long recordIndex) {
    prefetching =
        prefetching
            || journal.prefetchRecord(
                recordIndex,
                () -> {
                  prefetching = false;
                  context.getListener().onDelivered();
                });
    return prefetching;
  }

  private void startAt(long startIndex, @Nullable ShownSet resumed) {
    JournalPosition position = journal.readPosition(startIndex);
    if (position == null) {
      endTrimmed();
      return;
    }
    index = startIndex;
    reachedHead = index == journal.getDurableEnd();
    viewId = position.viewId();
    shown =
        resumed != null
            ? resumed
            : new ShownSet(streams, position.delivered(), Frontier.EMPTY, new HashMap<>());
    eventCursor = shown.getCursor();
    ViewChange view =
        withViews && viewId != Ids.NONE
            ? viewRecords.findInitialView(position, currentView, eventCursor)
            : null;
    if (view != null) {
      events.add(view);
    }
  }

  /** Reads the record at {@code index}. Returns false if the subscription must wait. */
  private boolean readRecord(ShownSet shownSet) {
    if (index >= journal.getDurableEnd()) {
      if (index >= prefixIndex) {
        shownSet.resetTo(journal.getDurableHead().delivered());
      }
      return false;
    }
    boolean shareable = !withViews && index >= Math.max(prefixIndex, journal.getStart());
    EventCache.Entry cached = shareable ? eventCache.findEntry(index) : null;
    if (cached != null) {
      eventCursor = cached.cursorBefore();
      events.addAll(cached.events());
      shownSet.resetTo(cached.cursorAfter());
      index++;
      return true;
    }
    if (prefetchedIndex != index && prefetchRecord(index)) {
      prefetchedIndex = index;
      return false;
    }
    JournalRecord record = readOrEnd(index);
    if (record == null) {
      return false;
    }
    JournalPosition before = record.before();
    if (index >= prefixIndex) {
      shownSet.resetTo(before.delivered());
    }
    eventCursor = shownSet.getCursor();
    if (withViews
        && index >= roundEnd
        && (before.flushingViewId() != Ids.NONE
            || record.event() instanceof JournalRecord.Installed)) {
      return finishRound(shownSet);
    }
    long shownViewId = withViews ? viewId : before.viewId();
    long nextViewId =
        withViews || before.flushingViewId() == Ids.NONE ? shownViewId : before.flushingViewId();
    long exposureMillis = findExposureMillis();
    for (DeliveredBatch batch : getBatches(record)) {
      show(shownSet, batch, shownViewId, nextViewId, exposureMillis);
    }
    if (shareable) {
      eventCache.addEntry(
          new EventCache.Entry(index, eventCursor, List.copyOf(events), shownSet.getCursor()));
    }
    index++;
    return true;
  }

  /** Applies the outcome of the round that is open at {@code index}, if that is durable yet. */
  private boolean finishRound(ShownSet shownSet) {
    for (scanIndex = Math.max(scanIndex, index); scanIndex < journal.getDurableEnd(); scanIndex++) {
      JournalRecord record = readOrEnd(scanIndex);
      if (record == null) {
        return false;
      }
      if (record.event() instanceof JournalRecord.Installed install) {
        showCut(shownSet, install);
      }
      if (record.event() instanceof JournalRecord.Installed
          || record.event() instanceof JournalRecord.Abandoned) {
        roundEnd = scanIndex + 1;
        roundEndedAtMicros = awaitingRound ? context.getNow() : roundEndedAtMicros;
        awaitingRound = false;
        return true;
      }
    }
    awaitingRound = true;
    return false;
  }

  private void showCut(ShownSet shownSet, JournalRecord.Installed install) {
    long exposureMillis = findExposureMillis();
    List<ViewChange> changes =
        viewRecords.showCut(
            shownSet,
            new ViewRecords.Round(index, scanIndex, viewId, install),
            this::readOrEnd,
            batch -> show(shownSet, batch, viewId, install.viewId(), exposureMillis));
    if (!ended) {
      events.addAll(changes);
      viewId = install.viewId();
      prefixIndex = Math.max(prefixIndex, scanIndex + 1);
    }
  }

  private long findExposureMillis() {
    return journal.findExposureMillis(Math.max(index, roundEnd - 1));
  }

  private void show(
      ShownSet shownSet,
      DeliveredBatch batch,
      long shownViewId,
      long nextViewId,
      long exposureMillis) {
    boolean hasControlRecords = !batch.controlRecords().isEmpty();
    long coveredSequence = hasControlRecords ? shownSet.getCoveredSequence(batch.stream()) : 0;
    for (ShownSet.Range range : shownSet.show(batch)) {
      events.add(
          new Messages(
              batch.stream(),
              range.firstSequence(),
              range.count(),
              range.cursorBefore(),
              shownViewId,
              nextViewId,
              exposureMillis));
    }
    if (!hasControlRecords) {
      return;
    }
    if (batch.isLoss()
        && streams.implies(startCursor, Frontier.of(batch.stream(), batch.firstSequence()))
        && !streams.implies(startCursor, LostRanges.getNoticePosition(batch))) {
      coveredSequence = 0;
    }
    for (LostRange lost : LostRanges.listRanges(batch, coveredSequence)) {
      events.add(new Lost(lost, LostRanges.getNoticePosition(batch), shownSet.getCursor()));
    }
  }

  private @Nullable JournalRecord readOrEnd(long recordIndex) {
    JournalRecord record = recordIndex < journal.getStart() ? null : journal.read(recordIndex);
    if (record == null) {
      journal.skipLostRecords(recordIndex);
      endTrimmed();
    }
    return record;
  }

  private void endTrimmed() {
    JournalPosition earliest =
        Objects.requireNonNullElse(
            journal.readPosition(journal.getFirstIndex()), journal.getDurableHead());
    events.add(new Trimmed(earliest.delivered()));
    ended = true;
    usageListener.accept(this);
  }

  static List<DeliveredBatch> getBatches(JournalRecord record) {
    return record.event() instanceof JournalRecord.Delivered delivery
        ? delivery.batches()
        : List.of();
  }
}
