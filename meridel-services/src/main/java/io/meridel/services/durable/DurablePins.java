package io.meridel.services.durable;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalPosition;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.retention.HistoryPins;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.subscription.BatchSource;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.protocol.subscription.CursorQueue;
import io.meridel.services.durable.FilteredCopies.Member;
import io.meridel.storage.SegmentInfo;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This server's copies of durable subscriptions, and the history that they keep. A copy that
 * matches everything pins the log from its cursor on. The filtered ones together pin it from the
 * scan index of a {@link SpillStore} on.
 */
public final class DurablePins implements HistoryPins {
  private final Context context;
  private final Journal journal;
  private final CursorLocator locator;
  private final Supplier<Frontier> floor;
  private final Map<String, JournalRecord.DurableStored> storedByName = new LinkedHashMap<>();
  private final Set<String> limitedNames = new LinkedHashSet<>();
  private final Set<String> sessionPinNames = new LinkedHashSet<>();
  private final CursorQueue unfilteredCursors;
  private final FilteredCopies filteredCopies;
  private final SpillStore store;
  private final SpillScanner scanner;
  private final SpillBuffers buffers;
  private final ScanSchedule schedule;

  /** The filtered copies whose spilled bytes may exceed their limits. */
  private final LinkedHashSet<String> uncountedNames = new LinkedHashSet<>();

  private final LogSpace space;

  /** The clients for which no scan starts, since their session pins exceed the quota. */
  private List<String> scanBlockers = List.of();

  private boolean counting;
  private boolean limitChanged;
  private long limitsCheckedAtMicros;

  /** No scan has passed this journal index. */
  private long scanLimitIndex;

  private long floorIndex = -1;
  private Frontier floorFrontier = Frontier.EMPTY;

  /** {@code floor} returns the frontier after which this server's history begins. */
  public DurablePins(
      Context context,
      CursorLocator locator,
      Supplier<Frontier> floor,
      BatchSource batchSource,
      LogSpace space) {
    this.context = context;
    this.journal = locator.journal();
    this.locator = locator;
    this.floor = floor;
    this.space = space;
    unfilteredCursors = new CursorQueue(locator, true);
    filteredCopies = new FilteredCopies(locator);
    store = new SpillStore(context, journal, locator.streams(), filteredCopies, this::addGap);
    schedule = new ScanSchedule(context, journal, space);
    buffers = new SpillBuffers(context);
    scanner =
        new SpillScanner(context, locator, batchSource, space, schedule, filteredCopies, store);
  }

  public static String formatPinName(String name) {
    return "durable subscription " + name;
  }

  @Override
  public long getLimitIndex() {
    return Math.clamp(
        Math.min(unfilteredCursors.getLowestIndex(), getFilteredIndex()),
        journal.getFirstIndex(),
        journal.getDurableEnd());
  }

  @Override
  public List<String> listLimiting() {
    return Stream.concat(
            listLimitingNames().stream().map(DurablePins::formatPinName),
            scanBlockers.stream().map(client -> "subscriber " + client))
        .toList();
  }

  /**
   * Returns some of the copies that need the record at {@link #getLimitIndex}, and in a log that is
   * within a segment of full those with the largest backlog in the spill files.
   */
  public List<String> listLimitingNames() {
    // Sends are also refused while only the other copy's server has passed its limit.
    boolean nearlyFull =
        space.isFull() || space.getPinnableBytes() < context.getLog().getNominalSegmentBytes();
    Stream<Member> spilled = nearlyFull ? store.streamLargestDurables() : Stream.empty();
    return Stream.concat(listLowestNames().stream(), spilled.map(member -> member.getCopy().name()))
        .distinct()
        .toList();
  }

  private List<String> listLowestNames() {
    if (unfilteredCursors.getLowestIndex() <= getFilteredIndex()) {
      return unfilteredCursors.getLowestIndex() < journal.getDurableEnd()
          ? unfilteredCursors.listLowest()
          : List.of();
    }
    Member blocking = scanner.getBlockingMember();
    if (blocking != null && !blocking.isSessionPin()) {
      return List.of(blocking.getCopy().name());
    }
    return store.getScanIndex() < schedule.getDueIndex()
        ? filteredCopies.cursors.listLowest().stream()
            .filter(name -> !SessionPins.isPinName(name))
            .toList()
        : List.of();
  }

  /** Returns whether {@link #getLimitIndex} will rise without any acknowledgement. */
  public boolean isAdvancing() {
    return getFilteredIndex() < Math.min(schedule.getDueIndex(), unfilteredCursors.getLowestIndex())
        && scanner.hasSpace()
        && !isScanPaused();
  }

  /** Returns whether the scan is behind its distance from the head, and waits for no copy. */
  boolean isScanning() {
    return getFilteredIndex() < schedule.getDueIndex()
        && scanner.getBlockingMember() == null
        && !isScanPaused();
  }

  boolean isScanPaused() {
    return !scanBlockers.isEmpty();
  }

  void setScanBlockers(List<String> clientNames) {
    scanBlockers = clientNames;
  }

  public Frontier getFloor() {
    if (floorIndex != journal.getFirstIndex()) {
      floorIndex = journal.getFirstIndex();
      floorFrontier = floor.get();
    }
    return floorFrontier;
  }

  public @Nullable DurableCopy findCopy(String name) {
    return SessionPins.isPinName(name) ? null : findCopyOrPin(name);
  }

  @Nullable DurableCopy findCopyOrPin(String name) {
    JournalRecord.DurableStored stored = storedByName.get(name);
    return stored == null ? null : stored.copy();
  }

  public int getCopyCount() {
    return storedByName.size() - sessionPinNames.size();
  }

  public List<DurableCopy> listCopies() {
    return storedByName.values().stream()
        .map(JournalRecord.DurableStored::copy)
        .filter(copy -> !SessionPins.isPinName(copy.name()))
        .toList();
  }

  List<DurableCopy> listSessionPins() {
    return sessionPinNames.stream()
        .map(name -> Objects.requireNonNull(findCopyOrPin(name)))
        .toList();
  }

  SpillStore getStore() {
    return store;
  }

  long getCompletenessVersion() {
    return store.getCompletenessVersion();
  }

  long countSessionBytes() {
    return filteredCopies.hasSessionPins() ? store.countSessionBytes() : 0;
  }

  /** Returns the session pins to end next, if they keep more than {@code quotaBytes} in all. */
  List<DurableCopy> listSessionPinsOverQuota(long quotaBytes) {
    return filteredCopies.hasSessionPins()
        ? store.listSessionPinsOverQuota(quotaBytes, isScanPaused()).stream()
            .map(Member::getCopy)
            .toList()
        : List.of();
  }

  /**
   * Adds a copy, or replaces it by one whose cursor is not lower. Returns the event that does the
   * same in recovery.
   */
  public JournalRecord.DurableStored putCopy(DurableCopy copy) {
    return putCopy(copy, Frontier.EMPTY);
  }

  /** The same for a copy that matches nothing between its cursor and {@code progress}. */
  public JournalRecord.DurableStored putCopy(DurableCopy copy, Frontier progress) {
    JournalRecord.DurableStored previous = storedByName.get(copy.name());
    JournalRecord.DurableStored stored =
        previous != null && isSamePin(previous.copy(), copy)
            ? createUpdate(previous, copy)
            : locateCopy(copy, progress, false);
    replayCopy(stored);
    return stored;
  }

  /** Moves a complete copy that matches everything from the log to the spill files, or back. */
  void setSpilling(DurableCopy copy, boolean spills) {
    JournalRecord.DurableStored stored = locateCopy(copy, Frontier.EMPTY, spills);
    replayCopy(stored);
    journal.append(stored);
  }

  /** Lets the scan spill all that is needed before {@code endIndex}. 0 ends that. */
  void forceScan(long endIndex) {
    scanLimitIndex = Math.max(scanLimitIndex, endIndex);
    scanner.setForcedIndex(endIndex);
  }

  private JournalRecord.DurableStored locateCopy(
      DurableCopy copy, Frontier progress, boolean spills) {
    detectForcedFloor();
    CursorLocator.Location location =
        locator.locateCursor(copy.cursor().join(progress), journal.getFirstIndex());
    return location == null
        ? new JournalRecord.DurableStored(
            copy, journal.getFirstIndex(), store.getNextChunkId(), getFloor(), spills)
        : new JournalRecord.DurableStored(
            copy, location.index(), store.getNextChunkId(), Frontier.EMPTY, spills);
  }

  public void replayCopy(JournalRecord.DurableStored stored) {
    DurableCopy copy = stored.copy();
    JournalRecord.DurableStored previous = storedByName.get(copy.name());
    if (previous != null
        && !(isSamePin(previous.copy(), copy) && previous.spills() == stored.spills())) {
      removeCopy(copy.name());
    }
    storedByName.put(copy.name(), stored);
    if (SessionPins.isPinName(copy.name())) {
      sessionPinNames.add(copy.name());
    }
    limitedNames.remove(copy.name());
    if (copy.limitExceeded()) {
      return;
    }
    if (copy.limitBytes() > 0) {
      limitedNames.add(copy.name());
      limitChanged |= previous == null || previous.copy().limitBytes() != copy.limitBytes();
    }
    if (pinsWholeLog(stored)) {
      unfilteredCursors.putCursor(copy.name(), copy.cursor(), stored.minIndex());
      return;
    }
    Member existing = filteredCopies.findMember(copy.name());
    if (existing == null) {
      scanner.invalidateFrom(filteredCopies.getMembers().isEmpty() ? 0 : stored.minIndex());
      store.prepareForCopy(stored);
    } else if (existing.isSessionPin()) {
      // Releases the matches of any filter that the update lacks.
      markChanged(existing);
    }
    markChanged(filteredCopies.putCopy(stored));
  }

  public void replaySpillChange(JournalRecord.SpillChanged change) {
    store.replayChange(change);
  }

  public void replaySpillUnread(JournalRecord.SpillUnread unread) {
    store.replayUnread(unread);
  }

  /** Returns whether this server has all that {@code copy} matches after its cursor. */
  public boolean isComplete(DurableCopy copy) {
    return !copy.limitExceeded() && hasMatchesAfter(copy.name(), copy.cursor());
  }

  /**
   * Returns whether this server has all that the copy {@code name} matches after {@code cursor}.
   */
  public boolean hasMatchesAfter(String name, Frontier cursor) {
    Member member = findFilteredCopy(name);
    // The comparison with the floor comes last, since it visits each stream of the history.
    return (member != null
            && store.isCompleteAfter(member, cursor)
            && !store.needsUnreadableChunk(member, cursor))
        || locator.streams().implies(cursor, getFloor());
  }

  /**
   * Closes a filtered copy's gap, if it matches nothing between its cursor and {@code progress}.
   */
  public void closeGap(String name, Frontier progress) {
    Member member = findFilteredCopy(name);
    if (member != null
        && !member.stored.gap().isEmpty()
        && locator
            .streams()
            .implies(member.getCopy().cursor().join(progress), member.stored.gap())) {
      journal.append(replaceGap(member, Frontier.EMPTY));
    }
  }

  public void removeCopy(String name) {
    storedByName.remove(name);
    sessionPinNames.remove(name);
    limitedNames.remove(name);
    unfilteredCursors.removeCursor(name);
    Member member = filteredCopies.findMember(name);
    if (member != null) {
      filteredCopies.removeMember(member);
      markChanged(member);
    }
  }

  /** Returns the events that restore this state, in the order of their replay. */
  public List<JournalRecord.Event> listEvents() {
    List<JournalRecord.Event> events = new ArrayList<>();
    storedByName.values().forEach(stored -> events.add(createUpdate(stored, stored.copy())));
    events.addAll(store.listEvents());
    return events;
  }

  /** Lets the scan pass all that is delivered now, without waiting for the log to grow. */
  public void scanToHead() {
    schedule.advanceToHead();
  }

  public void completeRecovery() {
    schedule.advanceToHead();
    scanLimitIndex = schedule.getDueIndex();
    store.completeRecovery();
  }

  /**
   * Opens a reader that falls back on the spill files. {@code journalOpener} opens a plain
   * subscription after a cursor.
   */
  public Subscription openReader(
      String name,
      Frontier cursor,
      Function<Frontier, Subscription> journalOpener,
      ReaderAttachment attachment) {
    return new DurableReader(
        this,
        store,
        buffers,
        context.getLog().getSpillFiles(),
        locator,
        name,
        cursor,
        journalOpener,
        attachment);
  }

  /** Returns the deliveries before the first one that the unfiltered copy {@code name} needs. */
  Frontier findAcknowledgedPrefix(String name) {
    long index = Math.max(unfilteredCursors.getLowerBound(name), journal.getFirstIndex());
    JournalPosition position = journal.readPosition(index);
    return position == null ? getFloor() : position.delivered();
  }

  /**
   * Returns the copies that {@code isEligible} accepts and that have acknowledged all that they
   * match up to the scan index, or null if there is none.
   */
  ControlRecord.@Nullable DurableProgress describeProgress(Predicate<DurableCopy> isEligible) {
    detectForcedFloor();
    List<Long> ids =
        filteredCopies.getMembers().stream()
            .filter(
                member ->
                    store.isCompleteAfter(member, member.getCopy().cursor())
                        && (store.isEmpty()
                            || store.findNextChunk(member, 0, member.getCopy().cursor()).isEmpty()))
            .map(Member::getCopy)
            .filter(isEligible)
            .map(DurableCopy::id)
            .toList();
    JournalPosition scanned = ids.isEmpty() ? null : journal.readPosition(store.getScanIndex());
    return scanned == null ? null : new ControlRecord.DurableProgress(scanned.delivered(), ids);
  }

  /** {@code limitListener} gets each copy that keeps more than its limit. */
  public void tick(Consumer<DurableCopy> limitListener) {
    detectForcedFloor();
    unfilteredCursors.refreshLowest(journal.getFirstIndex());
    store.releaseAcknowledged();
    store.retryUnreadFiles();
    buffers.startReads();
    // A full log does not grow, and the scan still adds to the spill files.
    boolean due =
        schedule.takeSample()
            || limitChanged
            || (!space.hasFreeSpace()
                && context.getAge(limitsCheckedAtMicros) >= Timing.REFRESH_INTERVAL_MICROS);
    if (due && !limitedNames.isEmpty()) {
      limitChanged = false;
      limitsCheckedAtMicros = context.getNow();
      checkLimits(limitListener);
    }
    countSpilledBytes(limitListener);
    schedule.limitPinnedBytes(
        getFilteredIndex() >= schedule.getTrailingIndex()
            && getFilteredIndex() < unfilteredCursors.getLowestIndex(),
        filteredCopies.hasSessionPins());
    long endIndex =
        filteredCopies.hasOnlySessionPins()
            ? schedule.findSessionDueIndex()
            : schedule.getDueIndex();
    scanLimitIndex = Math.max(scanLimitIndex, endIndex);
    scanner.startJob(isScanPaused() ? 0 : endIndex);
  }

  /** Returns a frontier that covers all that the scan has passed, or is about to. */
  Frontier findScanLimit() {
    long index = Math.max(scanLimitIndex, store.getScanIndex());
    JournalPosition position =
        journal.readPosition(Math.clamp(index, journal.getFirstIndex(), journal.getDurableEnd()));
    return Objects.requireNonNullElse(position, journal.getDurableHead()).delivered();
  }

  /** Returns a filtered copy, after bringing the store's invariant up to date. */
  @Nullable Member findFilteredCopy(String name) {
    detectForcedFloor();
    return filteredCopies.findMember(name);
  }

  public void wakeReaders() {
    context.getListener().onDelivered();
  }

  long getFilteredIndex() {
    return filteredCopies.getMembers().isEmpty() ? Long.MAX_VALUE : store.getScanIndex();
  }

  private void detectForcedFloor() {
    if (journal.getFirstIndex() > getFilteredIndex()) {
      scanner.invalidateFrom(0);
      List.copyOf(filteredCopies.getMembers()).forEach(this::dropChunksAfterGap);
      store.recordGap(journal.getFirstIndex(), getFloor());
    }
  }

  /** Keeps the matches that a copy's gap covers contiguous, before a second gap joins it. */
  private void dropChunksAfterGap(Member member) {
    JournalRecord.DurableStored stored = member.stored;
    if (!locator.streams().implies(member.getCopy().cursor(), stored.gap())
        && store
            .findNextChunk(member, 0, member.getCopy().cursor().join(stored.gap()))
            .isPresent()) {
      JournalRecord.DurableStored changed =
          new JournalRecord.DurableStored(
              stored.copy(), stored.minIndex(), store.sealChunks(), stored.gap(), stored.spills());
      replayCopy(changed);
      journal.append(changed);
    }
  }

  private void markChanged(Member member) {
    store.markChanged(member);
    scanner.markChanged(member);
  }

  private void checkLimits(Consumer<DurableCopy> limitListener) {
    NavigableMap<Long, Long> laterBytesByEnd = sumLaterSegments(unfilteredCursors.getLowestIndex());
    for (String name : List.copyOf(limitedNames)) {
      DurableCopy copy = Objects.requireNonNull(findCopy(name));
      Member member = filteredCopies.findMember(name);
      LongPredicate exceedsLimit =
          index -> laterBytesByEnd.ceilingEntry(index).getValue() > copy.limitBytes();
      if (member != null) {
        if (member.spilledBytesEstimate > copy.limitBytes()) {
          uncountedNames.add(name);
        }
      } else if (exceedsLimit.test(unfilteredCursors.getLowerBound(name))
          && exceedsLimit.test(unfilteredCursors.locateIndex(name, journal.getFirstIndex()))) {
        limitListener.accept(copy);
      }
    }
  }

  /**
   * Maps each journal index from {@code minIndex} on, by its ceiling entry, to the bytes of the
   * closed segments after the one that contains it.
   */
  private NavigableMap<Long, Long> sumLaterSegments(long minIndex) {
    TreeMap<Long, Long> laterBytesByEnd = new TreeMap<>(Map.of(Long.MAX_VALUE, 0L));
    if (minIndex == Long.MAX_VALUE) {
      return laterBytesByEnd;
    }
    List<SegmentInfo> segments = context.getLog().listSegments();
    long laterBytes = 0;
    for (SegmentInfo segment : segments.subList(0, segments.size() - 1).reversed()) {
      if (segment.journalEnd() <= minIndex) {
        break;
      }
      laterBytesByEnd.put(segment.journalEnd() - 1, laterBytes);
      laterBytes += segment.sizeBytes();
    }
    return laterBytesByEnd;
  }

  /** Only a lower bound of a filtered copy's bytes may end it. One copy is counted at a time. */
  private void countSpilledBytes(Consumer<DurableCopy> limitListener) {
    Member member =
        counting || uncountedNames.isEmpty()
            ? null
            : filteredCopies.findMember(uncountedNames.removeFirst());
    if (member == null) {
      return;
    }
    counting = true;
    long previousEstimate = member.spilledBytesEstimate;
    LongConsumer onCounted =
        byteCount -> {
          counting = false;
          member.spilledBytesEstimate += byteCount - previousEstimate;
          DurableCopy copy = member.getCopy();
          if (member.equals(filteredCopies.findMember(copy.name()))
              && copy.limitBytes() > 0
              && byteCount > copy.limitBytes()) {
            limitListener.accept(copy);
          }
        };
    new SpillCounter(store, context.getLog().getSpillFiles(), locator.streams(), member, onCounted)
        .countFrom(0);
  }

  private void addGap(Frontier gap) {
    filteredCopies
        .getMembers()
        .forEach(member -> replaceGap(member, member.stored.gap().join(gap)));
  }

  private JournalRecord.DurableStored replaceGap(Member member, Frontier gap) {
    JournalRecord.DurableStored stored = member.stored;
    member.stored =
        new JournalRecord.DurableStored(
            stored.copy(), stored.minIndex(), stored.firstChunkId(), gap, stored.spills());
    storedByName.put(stored.copy().name(), member.stored);
    return member.stored;
  }

  private JournalRecord.DurableStored createUpdate(
      JournalRecord.DurableStored previous, DurableCopy copy) {
    CursorQueue cursors = pinsWholeLog(previous) ? unfilteredCursors : filteredCopies.cursors;
    return new JournalRecord.DurableStored(
        copy,
        cursors.getLowerBound(copy.name()),
        previous.firstChunkId(),
        previous.gap(),
        previous.spills());
  }

  private static boolean pinsWholeLog(JournalRecord.DurableStored stored) {
    return stored.copy().matchesEverything()
        && !stored.spills()
        && !SessionPins.isPinName(stored.copy().name());
  }

  private static boolean isSamePin(DurableCopy first, DurableCopy second) {
    return first.id() == second.id()
        && (first.filters().equals(second.filters()) || SessionPins.isPinName(first.name()))
        && first.limitExceeded() == second.limitExceeded();
  }
}
