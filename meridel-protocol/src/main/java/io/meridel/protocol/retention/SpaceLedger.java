package io.meridel.protocol.retention;

import io.meridel.protocol.retention.KeepRule.Need;
import io.meridel.protocol.retention.StreamPrefixes.Kind;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamChanges;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.RangeSet;
import io.meridel.storage.SegmentInfo;
import io.meridel.storage.SegmentObserver;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Frontier;
import io.meridel.wire.WorkCounter;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the counters of the {@link SegmentTable} equal to what the {@link KeepRule} says.
 *
 * <p>Invariant: each batch of a counted segment is counted once, under the need that its stream's
 * <em>counted</em> prefixes give it. When a prefix or a custody range changes, only the batches in
 * between are looked up and moved, so each batch costs a constant number of steps in its life. A
 * step waits for its index blocks, which are read in the background. Nothing is stored: after a
 * restart the indexes are read in the background.
 */
public final class SpaceLedger implements SegmentObserver, RangeSet.Observer {
  /** A prefix moves this far in one step, which bounds the batches that the step visits. */
  private static final int STEP_MESSAGE_COUNT = 8192;

  /** A step costs as much as dozens of batches, so the delivery of held backlog takes few. */
  private static final long BACKLOG_STEP_INTERVAL_MICROS = 50 * Context.MILLISECOND;

  private static final int MAX_VISITS_PER_CYCLE = 4096;
  private static final int MAX_CONCURRENT_INDEX_READS = 2;
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** A stream with batches whose need can still change. */
  private static final class Account {
    final StreamState stream;
    StreamPrefixes counted;
    long highestSequence;

    /** The prefixes whose next step waits for index blocks. */
    final Set<Kind> loadingKinds = EnumSet.noneOf(Kind.class);

    /**
     * The ends of the steps whose blocks were loaded. A small cache may have dropped them again.
     */
    final Map<Kind, Long> loadedSequences = new EnumMap<>(Kind.class);

    Account(StreamState stream, StreamPrefixes counted) {
      this.stream = stream;
      this.counted = counted;
    }

    /** Returns the prefix in which every batch has the need {@link Need#NONE} for ever. */
    long getSettledSequence() {
      return Math.min(
          counted.get(Kind.UNPINNED),
          Math.min(counted.get(Kind.BASELINE), counted.get(Kind.TRIMMED)));
    }
  }

  /**
   * Moves batches from one set of prefixes to the next. Those of a segment are applied together.
   */
  private final class Step {
    private final StreamPrefixes before;
    private final StreamPrefixes after;
    private @Nullable SegmentUsage segment;
    private ByteCounts change = new ByteCounts();

    Step(StreamPrefixes before, StreamPrefixes after) {
      this.before = before;
      this.after = after;
    }

    void moveBatch(BatchLocation location) {
      visitCount++;
      int recordBytes = location.getRecordBytes();
      if (!before.covers(Kind.DELIVERY_APPENDED, location)
          && after.covers(Kind.DELIVERY_APPENDED, location)) {
        deliveredBatchBytes += recordBytes;
      }
      Need previousNeed = keepRule.findNeed(location, before);
      Need need = keepRule.findNeed(location, after);
      if (previousNeed == need && before.isReadable(location) == after.isReadable(location)) {
        return;
      }
      if (segment == null || segment.id != location.segment()) {
        applyChange();
        segment = findCountedSegment(location);
      }
      if (segment != null) {
        WorkCounter.addVisits(2);
        change.add(previousNeed, before.isReadable(location), -recordBytes);
        change.add(need, after.isReadable(location), recordBytes);
      }
    }

    void applyChange() {
      if (segment != null) {
        segments.addBytes(segment, change);
        change = new ByteCounts();
      }
    }
  }

  private final Context context;
  private final Log log;
  private final StreamTable streams;
  private final KeepRule keepRule;
  private final SegmentTable segments;
  private final StreamChanges streamChanges;
  private final Map<Long, Account> accountsByStream = new LinkedHashMap<>();
  private final SequencedSet<Account> outdatedAccounts = new LinkedHashSet<>();

  /** The accounts whose delivered batches still count as held, until the next interval. */
  private final Set<Account> deferredAccounts = new LinkedHashSet<>();

  private final Set<Account> loadingAccounts = new HashSet<>();
  private final ArrayDeque<SegmentInfo> unreadSegments = new ArrayDeque<>();
  private int indexReadCount;
  private long visitCount;
  private long deferredMovedAt;
  private long appendedBatchBytes;
  private long deliveredBatchBytes;

  public SpaceLedger(
      Context context, StreamTable streams, KeepRule keepRule, SegmentTable segments) {
    this.context = context;
    this.log = context.getLog();
    this.streams = streams;
    this.keepRule = keepRule;
    this.segments = segments;
    this.streamChanges = streams.openChangeFeed();
  }

  /**
   * Starts counting. The segments from {@code floorIndex} on come first, as they are freed next.
   */
  public void completeRecovery(long floorIndex) {
    log.setSegmentObserver(this);
    log.listSegments().stream()
        .sorted(Comparator.comparing(segment -> segment.journalEnd() <= floorIndex))
        .forEach(
            segment -> {
              SegmentUsage usage = segments.add(segment.id(), false);
              if (segment.checkpointed()) {
                unreadSegments.add(segment);
                segments.addUncountedBytes(segment.sizeBytes());
              } else {
                countSegment(usage, segment, log.listBatches(segment.id()));
              }
            });
    readIndexes();
  }

  /** Returns whether the counters include every segment and every change so far. */
  public boolean isExact() {
    return isCurrent()
        && loadingAccounts.isEmpty()
        && deferredAccounts.isEmpty()
        && hasCountedAllSegments()
        && !streamChanges.hasChanges();
  }

  public boolean hasCountedAllSegments() {
    return indexReadCount == 0;
  }

  /**
   * Returns whether the previous cycle has moved every prefix that the history floor depends on.
   */
  boolean isCurrent() {
    return outdatedAccounts.isEmpty()
        && loadingAccounts.stream()
            .noneMatch(account -> account.loadingKinds.contains(Kind.TRIMMED));
  }

  /**
   * Returns a counter that grows by the history that is delivered. A journal record counts twice,
   * since the index repeats it.
   */
  long getDeliveredBytes() {
    return deliveredBatchBytes + 2 * (log.getAppendedPosition() - appendedBatchBytes);
  }

  /**
   * Returns a counter that grows by each batch's size at its delivery, however long it was held.
   */
  public long getDeliveredBatchBytes() {
    return deliveredBatchBytes;
  }

  /** Moves the batches that prefixes have passed since the previous cycle, up to a bound. */
  public void runCycle() {
    streamChanges.drain(this::onStreamChanged);
    if (context.getAge(deferredMovedAt) >= BACKLOG_STEP_INTERVAL_MICROS) {
      deferredMovedAt = context.getNow();
      deferredAccounts.forEach(account -> markOutdated(account.stream.getId()));
      deferredAccounts.clear();
    }
    long visitLimit = visitCount + MAX_VISITS_PER_CYCLE;
    while (!outdatedAccounts.isEmpty() && visitCount < visitLimit) {
      Account account = outdatedAccounts.removeFirst();
      if (!movePrefixes(account)) {
        outdatedAccounts.add(account);
      } else if (account.getSettledSequence() >= account.highestSequence
          && account.loadingKinds.isEmpty()) {
        accountsByStream.remove(account.stream.getId());
      }
    }
    if (!outdatedAccounts.isEmpty()) {
      context.wakeAt(context.getNow() + 1);
    }
  }

  /** Sets the deliveries before the lowest pin of a durable subscription, or null for no pin. */
  void setUnpinned(@Nullable Frontier unpinned) {
    Frontier previous = keepRule.getUnpinned();
    keepRule.setUnpinned(unpinned);
    if (previous == null || unpinned == null) {
      outdatedAccounts.addAll(accountsByStream.values());
    } else {
      previous.subtract(unpinned).forEach((stream, _) -> markOutdated(stream));
      unpinned.subtract(previous).forEach((stream, _) -> markOutdated(stream));
    }
  }

  /**
   * Returns the readable bytes that a floor at {@code delivered} would pass, or some number above
   * {@code maxBytes} if they exceed that.
   */
  long sumReadableBytes(Frontier delivered, long maxBytes) {
    long[] byteCount = {0};
    for (int index = 0; index < delivered.size(); index++) {
      Account account = accountsByStream.get(delivered.getStreamAt(index));
      if (account == null) {
        continue;
      }
      long last = Math.min(delivered.getSequenceAt(index), account.highestSequence);
      long passed = account.counted.get(Kind.TRIMMED);
      while (passed < last && byteCount[0] <= maxBytes) {
        long stepEnd = Math.min(last, passed + STEP_MESSAGE_COUNT);
        log.forEachBatch(
            new StreamRange(account.stream.getId(), passed + 1, stepEnd),
            batch -> byteCount[0] += batch.lastSequence() <= stepEnd ? batch.getRecordBytes() : 0);
        passed = stepEnd;
      }
    }
    return byteCount[0];
  }

  @Override
  public void onBatchAppended(BatchLocation location) {
    appendedBatchBytes += location.getRecordBytes();
    addBatch(findOrAddSegment(location.segment()), location);
  }

  @Override
  public void onSegmentCheckpointed(SegmentInfo segment) {
    segments.describe(findOrAddSegment(segment.id()), segment);
  }

  @Override
  public void onSegmentRewritten(SegmentInfo segment, List<BatchLocation> batches) {
    SegmentUsage previous = segments.find(segment.id());
    segments.remove(segment.id());
    SegmentUsage usage = segments.add(segment.id(), false);
    usage.compacting = previous != null && previous.compacting;
    countSegment(usage, segment, batches);
  }

  @Override
  public void onSegmentFreed(long segment) {
    segments.remove(segment);
  }

  @Override
  public void beforeChange(StreamRange custodyRange) {
    addCustodyRange(custodyRange, -1);
  }

  @Override
  public void afterChange(StreamRange custodyRange) {
    addCustodyRange(custodyRange, 1);
  }

  private void addCustodyRange(StreamRange range, int sign) {
    Account account = accountsByStream.get(range.stream());
    if (account != null) {
      long first = Math.max(range.firstSequence(), account.counted.get(Kind.BASELINE) + 1);
      log.forEachBatch(
          new StreamRange(range.stream(), first, range.lastSequence()),
          location -> {
            SegmentUsage segment = findCountedSegment(location);
            if (segment != null) {
              addBytes(segment, location, account.counted, sign);
            }
          });
    }
  }

  /** Moves each counted prefix by one step. Returns false if another step can follow at once. */
  private boolean movePrefixes(Account account) {
    StreamPrefixes target = keepRule.capturePrefixes(account.stream);
    boolean done = true;
    for (Kind kind : KINDS) {
      if (account.counted.get(kind) != target.get(kind) && !account.loadingKinds.contains(kind)) {
        done &= movePrefix(account, kind, target.get(kind));
      }
    }
    return done;
  }

  private boolean movePrefix(Account account, Kind kind, long targetSequence) {
    // No batch lies above the highest sequence number, so a prefix moves freely there.
    long from = Math.min(account.counted.get(kind), account.highestSequence);
    long goal = Math.min(targetSequence, account.highestSequence);
    Long loaded = account.loadedSequences.remove(kind);
    long to =
        loaded == null
            ? Math.clamp(goal, from - STEP_MESSAGE_COUNT, from + STEP_MESSAGE_COUNT)
            : Math.clamp(loaded, Math.min(from, goal), Math.max(from, goal));
    StreamRange range =
        new StreamRange(account.stream.getId(), Math.min(from, to) + 1, Math.max(from, to));
    if (kind == Kind.ACKNOWLEDGED
        && Math.min(from, goal) >= account.counted.get(Kind.DELIVERY_APPENDED)) {
      // A batch that is not delivered is held, whether or not it is acknowledged.
      account.counted = account.counted.with(kind, targetSequence);
      return true;
    }
    visitCount++;
    if (loaded == null && log.prefetchLocations(range, () -> finishLoad(account, kind, to))) {
      account.loadingKinds.add(kind);
      loadingAccounts.add(account);
      return true;
    }
    StreamPrefixes before = account.counted;
    StreamPrefixes after = before.with(kind, to == goal ? targetSequence : to);
    account.counted = after;
    Step step = new Step(before, after);
    log.forEachBatch(range, step::moveBatch);
    step.applyChange();
    return to == goal;
  }

  private void finishLoad(Account account, Kind kind, long sequence) {
    account.loadingKinds.remove(kind);
    if (account.loadingKinds.isEmpty()) {
      loadingAccounts.remove(account);
    }
    account.loadedSequences.put(kind, sequence);
    outdatedAccounts.add(account);
  }

  private void readIndexes() {
    while (indexReadCount < MAX_CONCURRENT_INDEX_READS && !unreadSegments.isEmpty()) {
      SegmentInfo segment = unreadSegments.remove();
      indexReadCount++;
      log.readBatchLocations(
          segment.id(),
          batches -> {
            indexReadCount--;
            segments.addUncountedBytes(-segment.sizeBytes());
            // An index repair may have counted the segment meanwhile.
            SegmentUsage usage = segments.find(segment.id());
            if (usage != null && !usage.counted) {
              countSegment(usage, segment, batches);
            }
            readIndexes();
          });
    }
  }

  private void countSegment(SegmentUsage usage, SegmentInfo info, List<BatchLocation> batches) {
    batches.forEach(location -> addBatch(usage, location));
    segments.describe(usage, info);
  }

  private void addBatch(SegmentUsage segment, BatchLocation location) {
    Account account = accountsByStream.get(location.stream());
    if (account == null) {
      StreamState stream = streams.get(location.stream());
      account = new Account(stream, keepRule.capturePrefixes(stream));
      accountsByStream.put(location.stream(), account);
      // The next cycle closes the account if the stream is settled already.
      outdatedAccounts.add(account);
    }
    account.highestSequence = Math.max(account.highestSequence, location.lastSequence());
    addBytes(segment, location, account.counted, 1);
  }

  private void addBytes(
      SegmentUsage segment, BatchLocation location, StreamPrefixes prefixes, long sign) {
    WorkCounter.addVisits(1);
    segments.addBytes(
        segment,
        keepRule.findNeed(location, prefixes),
        prefixes.isReadable(location),
        sign * location.getRecordBytes());
  }

  private @Nullable SegmentUsage findCountedSegment(BatchLocation location) {
    SegmentUsage segment = segments.find(location.segment());
    return segment != null && segment.counted ? segment : null;
  }

  private SegmentUsage findOrAddSegment(long segment) {
    SegmentUsage usage = segments.find(segment);
    return usage != null ? usage : segments.add(segment, true);
  }

  private void onStreamChanged(StreamState stream) {
    Account account = accountsByStream.get(stream.getId());
    if (account != null) {
      boolean deferred =
          stream.getReceived() - stream.getDeliveryAppended() > STEP_MESSAGE_COUNT
              && account.counted.get(Kind.TRIMMED) == stream.getTrimmed()
              && account.counted.get(Kind.BASELINE) == stream.getBaseline();
      (deferred ? deferredAccounts : outdatedAccounts).add(account);
    }
  }

  private void markOutdated(long stream) {
    Account account = accountsByStream.get(stream);
    if (account != null) {
      outdatedAccounts.add(account);
    }
  }
}
