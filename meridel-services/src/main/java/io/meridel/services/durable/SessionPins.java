package io.meridel.services.durable;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalPosition;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.CursorLeases;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.protocol.subscription.FilterTrie;
import io.meridel.services.session.ClientSessions;
import io.meridel.services.session.ReadPosition;
import io.meridel.services.session.SessionHistory;
import io.meridel.services.session.SessionKey;
import io.meridel.wire.ControlRecord.CursorOrigin;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.SessionFrame.HistoryStatus;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the unacknowledged messages of persistent sessions beyond the history floor. Each server
 * derives these <em>pins</em> from the session table, as filtered copies that it does not publish.
 *
 * <p>A <em>sweep</em> pins each session whose cursor is in the older half of the history, so one
 * that keeps up costs nothing. The floor passes only what a sweep has examined. Between sweeps,
 * only the sessions that can have changed are examined.
 */
public final class SessionPins implements SessionHistory {
  /** No durable name contains it. */
  private static final String SEPARATOR = "\0";

  private static final int SWEEPS_PER_HISTORY = 16;
  private static final int MAX_SESSIONS_PER_TICK = 256;
  private static final long MAX_HEAP_BYTES = 64 << 20;
  private static final int PIN_OVERHEAD_BYTES = 1024;

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final DurablePins pins;
  private final SessionQuota quota;
  private final ClientSessions sessions;
  private final WaitingReaders waitingReaders = new WaitingReaders();
  private final ArrayDeque<SessionKey> unsweptKeys = new ArrayDeque<>();

  /** The sessions to examine in the next second: changed ones, and those that change unnoticed. */
  private final Set<SessionKey> dirtyKeys = new LinkedHashSet<>();

  private final Set<SessionKey> missingKeys =
      new TreeSet<>(Comparator.comparing(SessionKey::user).thenComparing(SessionKey::clientId));
  private Frontier sweepFrontier = Frontier.EMPTY;
  private long sweepIndex;
  private long sweepFloorIndex = -1;
  private long sweepCompletenessVersion;
  private long examinedAtMicros;
  private long sweptIndex;
  private long heapBytes;
  private long quotaCheckedAtMicros;

  public SessionPins(
      Context context,
      CursorLocator locator,
      DurablePins pins,
      LogSpace space,
      ClientSessions sessions) {
    this.context = context;
    this.journal = locator.journal();
    this.streams = locator.streams();
    this.pins = pins;
    this.quota = new SessionQuota(context, pins, space);
    this.sessions = sessions;
  }

  /** Returns the name for {@link DurablePins#openReader}. */
  public static String formatName(SessionKey key) {
    return SEPARATOR + key.user().length() + SEPARATOR + key.user() + key.clientId();
  }

  public static boolean isPinName(String name) {
    return name.startsWith(SEPARATOR);
  }

  private static SessionKey parseName(String name) {
    String[] parts = name.split(SEPARATOR, 3);
    int userLength = Integer.parseInt(parts[1]);
    return new SessionKey(parts[2].substring(0, userLength), parts[2].substring(userLength));
  }

  /** Returns the journal index that the floor must not pass yet, or the maximum. */
  public long getLimitIndex() {
    return hasReadPositions() ? sweptIndex : Long.MAX_VALUE;
  }

  /**
   * Opens a reader for one of the {@link WaitingReaders}. {@code journalOpener} opens a plain
   * subscription after a cursor.
   */
  public Subscription openWaitingReader(
      Frontier cursor, List<String> filters, Function<Frontier, Subscription> journalOpener) {
    SessionKey key = WaitingReaders.createKey(context.generateId());
    DurableReader reader =
        (DurableReader)
            pins.openReader(formatName(key), cursor, journalOpener, new ReaderAttachment() {});
    waitingReaders.addReader(key, reader, filters);
    // The floor may already pass all that the last sweep has examined.
    updatePin(key);
    return reader;
  }

  private boolean hasReadPositions() {
    return sessions.hasReadPositions() || !waitingReaders.getKeys().isEmpty();
  }

  /** Must precede {@link DurablePins#tick}, so that no scan passes the record of a new filter. */
  public void tick(CursorLeases leases) {
    if (unsweptKeys.isEmpty()) {
      selectKeys();
    }
    applyFilterChanges();
    for (int count = Math.min(unsweptKeys.size(), MAX_SESSIONS_PER_TICK); count > 0; count--) {
      updatePin(unsweptKeys.remove());
    }
    if (unsweptKeys.isEmpty()) {
      sweptIndex = sweepIndex;
    }
    quota.updateReservation(sessions.hasPersistentSessions());
    enforceQuota(leases);
  }

  /** Returns whether the pin {@code name} exists and has not been given up for the quota. */
  public boolean isPinActive(String name) {
    DurableCopy pin = pins.findCopyOrPin(name);
    return pin != null && !pin.limitExceeded();
  }

  @Override
  public HistoryStatus getStatus(SessionKey key, long generation, Frontier cursor) {
    applyFilterChanges();
    return computeStatus(key, generation, cursor);
  }

  /** A baseline can force the floor past the last sweep. */
  @Override
  public @Nullable Set<SessionKey> findMissingKeys() {
    return pins.getFloor().isEmpty() || journal.getFirstIndex() <= getLimitIndex()
        ? Collections.unmodifiableSet(missingKeys)
        : null;
  }

  private HistoryStatus computeStatus(SessionKey key, long generation, Frontier cursor) {
    DurableCopy pin = pins.findCopyOrPin(formatName(key));
    if (streams.implies(cursor, pins.getFloor())) {
      return HistoryStatus.KEPT;
    } else if (pin == null || pin.generation() != generation) {
      return HistoryStatus.MISSING;
    } else if (pin.limitExceeded()) {
      return HistoryStatus.OVER_QUOTA;
    }
    return pins.hasMatchesAfter(pin.name(), cursor) ? HistoryStatus.KEPT : HistoryStatus.MISSING;
  }

  /** The spill files lack earlier matches, so the filters of a pinned session start at the head. */
  @Override
  public Frontier addFilters(SessionKey key, List<String> filters) {
    applyFilterChanges();
    FilteredCopies.Member member = pins.findFilteredCopy(formatName(key));
    if (member == null) {
      return Frontier.EMPTY;
    }
    dirtyKeys.add(key);
    Frontier cursor = member.getCopy().cursor();
    Set<String> union = new TreeSet<>(member.getCopy().filters());
    for (String filter : filters) {
      union.remove(FilteredCopies.REMOVED_PREFIX + filter);
      union.add(filter);
      member.pendingMicrosByFilter.put(filter, context.getNow());
    }
    if (!trySetFilters(member.getCopy(), List.copyOf(union))) {
      removePin(formatName(key));
    }
    return streams
        .expand(
            journal.getDurableHead().delivered(),
            stream -> streams.implies(cursor, Frontier.of(stream.getId(), 1)))
        .subtract(cursor);
  }

  private void applyFilterChanges() {
    for (SessionKey key : sessions.pollChangedKeys()) {
      if (pins.findCopyOrPin(formatName(key)) != null) {
        updatePin(key);
      } else {
        dirtyKeys.add(key);
      }
    }
  }

  private boolean isTrimmingNear() {
    return !pins.getFloor().isEmpty()
        || context.getLog().getUsedBytes() > context.getLog().getBudgetBytes() / 3;
  }

  private void selectKeys() {
    long floorIndex = journal.getFirstIndex();
    boolean intervalPassed = context.getAge(examinedAtMicros) >= Timing.REFRESH_INTERVAL_MICROS;
    boolean sweepsSessions = hasReadPositions() && isTrimmingNear();
    boolean outdated =
        (computeSweepIndex() - sweepIndex) * SWEEPS_PER_HISTORY
            > journal.getDurableEnd() - floorIndex;
    if (sweepFloorIndex < 0
        || sweepCompletenessVersion != pins.getCompletenessVersion()
        || (sweepsSessions && sweepIndex <= floorIndex)
        || (sweepsSessions && outdated && (intervalPassed || floorIndex != sweepFloorIndex))) {
      startSweep();
    } else if (intervalPassed) {
      examinedAtMicros = context.getNow();
      waitingReaders.removeStartedReaders();
      unsweptKeys.addAll(dirtyKeys);
      dirtyKeys.clear();
    }
  }

  /** Returns the middle of the history. */
  private long computeSweepIndex() {
    return (journal.getFirstIndex() + journal.getDurableEnd() + 1) / 2;
  }

  private void startSweep() {
    examinedAtMicros = context.getNow();
    sweepCompletenessVersion = pins.getCompletenessVersion();
    dirtyKeys.clear();
    sweepFloorIndex = journal.getFirstIndex();
    missingKeys.retainAll(sessions.getKeys());
    List<DurableCopy> existing = pins.listSessionPins();
    existing.forEach(pin -> unsweptKeys.add(parseName(pin.name())));
    heapBytes = existing.stream().mapToLong(pin -> estimateHeapBytes(pin.filters())).sum();
    waitingReaders.removeStartedReaders();
    if (hasReadPositions() && isTrimmingNear()) {
      sweepIndex = computeSweepIndex();
      JournalPosition position = journal.readPosition(sweepIndex);
      sweepFrontier = (position != null ? position : journal.getDurableHead()).delivered();
      unsweptKeys.addAll(sessions.getKeys());
      unsweptKeys.addAll(waitingReaders.getKeys());
    }
  }

  private void updatePin(SessionKey key) {
    String name = formatName(key);
    DurableCopy pin = pins.findCopyOrPin(name);
    if (sessions.isEndingHere(key)) {
      dirtyKeys.add(key);
      return;
    }
    boolean waiting = WaitingReaders.isPinName(name);
    ReadPosition position =
        waiting ? waitingReaders.findReadPosition(key) : sessions.findReadPosition(key);
    if (position != null && streams.implies(position.cursor(), sweepFrontier)) {
      position = null;
    }
    if (pin == null || position == null || !tryAdvance(pin, position)) {
      if (pin != null) {
        removePin(name);
      }
      if (position != null && streams.implies(position.cursor(), pins.getFloor())) {
        createPin(key, position);
      }
    }
    FilteredCopies.Member member = position == null ? null : pins.findFilteredCopy(name);
    if (position != null && member != null) {
      member.removedFiltersEnd = position.removed().end();
    }
    if (position != null
        && !waiting
        && computeStatus(key, position.generation(), position.cursor()) != HistoryStatus.KEPT) {
      missingKeys.add(key);
    } else {
      missingKeys.remove(key);
    }
    // The floor can pass a session that is behind and has no active pin.
    if (position != null
        && (waiting
            || sessions.isAttached(key)
            || (member == null
                ? !missingKeys.contains(key)
                : !member.pendingMicrosByFilter.isEmpty()))) {
      dirtyKeys.add(key);
    }
  }

  /** Returns false if {@code pin} cannot serve {@code position}, and a new pin may. */
  private boolean tryAdvance(DurableCopy pin, ReadPosition position) {
    if (pin.generation() != position.generation()
        || (!streams.implies(position.cursor(), pin.cursor())
            && streams.implies(position.cursor(), pins.getFloor()))) {
      return false;
    }
    DurableCopy advanced =
        pin.withCursor(streams.compact(pin.cursor().join(position.cursor())), pin.origin());
    FilteredCopies.Member member = pins.findFilteredCopy(pin.name());
    if (member != null) {
      Map<String, Long> pending = member.pendingMicrosByFilter;
      position.filters().forEach(pending::remove);
      pending.values().removeIf(micros -> context.getAge(micros) > Timing.LEASE_DURATION_MICROS);
      List<String> filters = listPinFilters(position, pending.keySet());
      if (!filters.equals(pin.filters())) {
        return hasEarlierMatches(pin, filters, position) && trySetFilters(advanced, filters);
      }
    }
    if (!streams.implies(pin.cursor(), position.cursor())) {
      // The journal already has the session's record with this cursor.
      pins.putCopy(advanced);
    }
    return true;
  }

  /**
   * Returns whether each of {@code filters} is in {@code pin}, or starts after all that the scan
   * has passed. This server may have delivered later messages before the session's record.
   */
  private boolean hasEarlierMatches(DurableCopy pin, List<String> filters, ReadPosition position) {
    Set<String> previous = Set.copyOf(pin.filters());
    return filters.stream()
        .filter(filter -> !previous.contains(filter))
        .map(FilteredCopies::stripPrefix)
        .filter(filter -> !previous.contains(filter))
        .map(filter -> position.startsByFilter().getOrDefault(filter, Frontier.EMPTY))
        .distinct()
        .allMatch(start -> streams.implies(position.cursor().join(start), pins.findScanLimit()));
  }

  private boolean trySetFilters(DurableCopy pin, List<String> filters) {
    boolean reserved =
        tryReserveHeap(estimateHeapBytes(filters) - estimateHeapBytes(pin.filters()));
    if (reserved) {
      journal.append(pins.putCopy(pin.withFilters(filters)));
    }
    return reserved;
  }

  private static List<String> listPinFilters(ReadPosition position, Set<String> pendingFilters) {
    Set<String> filters = new TreeSet<>(position.filters());
    filters.addAll(pendingFilters);
    for (String filter : position.removed().filters()) {
      if (!filters.contains(filter)) {
        filters.add(FilteredCopies.REMOVED_PREFIX + filter);
      }
    }
    return List.copyOf(filters);
  }

  private void removePin(String name) {
    heapBytes -= estimateHeapBytes(Objects.requireNonNull(pins.findCopyOrPin(name)).filters());
    dirtyKeys.add(parseName(name));
    pins.removeCopy(name);
    journal.append(new JournalRecord.DurableDeleted(name, List.of()));
  }

  private void createPin(SessionKey key, ReadPosition position) {
    List<String> filters = listPinFilters(position, Set.of());
    if (tryReserveHeap(estimateHeapBytes(filters))) {
      journal.append(
          pins.putCopy(
              new DurableCopy(
                  context.generateId(),
                  context.getSelfId(),
                  formatName(key),
                  key.user(),
                  position.generation(),
                  filters,
                  Frontier.EMPTY,
                  position.cursor(),
                  CursorOrigin.ACKNOWLEDGEMENT,
                  0,
                  false)));
    }
  }

  private boolean tryReserveHeap(long byteCount) {
    boolean fits = heapBytes + byteCount <= MAX_HEAP_BYTES;
    heapBytes += fits ? byteCount : 0;
    return fits;
  }

  private static long estimateHeapBytes(Collection<String> filters) {
    return PIN_OVERHEAD_BYTES + filters.stream().mapToLong(FilterTrie::estimateBytes).sum();
  }

  /**
   * A pin whose client is reading it here stays, and stops the scan until that client reaches the
   * history.
   */
  private void enforceQuota(CursorLeases leases) {
    boolean scanPaused = pins.isScanPaused();
    if (scanPaused && context.getAge(quotaCheckedAtMicros) < Timing.RETRY_INTERVAL_MICROS) {
      return;
    }
    quotaCheckedAtMicros = context.getNow();
    long quotaBytes = quota.getLimitBytes();
    List<DurableCopy> excessPins = pins.listSessionPinsOverQuota(quotaBytes);
    Map<String, String> clientsByPin =
        excessPins.isEmpty() ? Map.of() : leases.findSpillReaders(pins.getFloor());
    pins.setScanBlockers(
        excessPins.stream()
            .map(pin -> clientsByPin.get(pin.name()))
            .filter(Objects::nonNull)
            .toList());
    for (DurableCopy pin : excessPins) {
      if (clientsByPin.containsKey(pin.name())) {
        continue;
      }
      journal.append(pins.putCopy(pin.withLimit(0, true)));
      dirtyKeys.add(parseName(pin.name()));
      context.logWarning(formatQuotaWarning(pin.name(), quotaBytes));
    }
  }

  static String formatQuotaWarning(String pinName, long quotaBytes) {
    return WaitingReaders.isPinName(pinName)
        ? "the spill files exceed "
            + quotaBytes
            + " bytes; the unread messages of a subscription whose cursor is ahead of this server"
            + " now last only as long as the history"
        : "the unacknowledged messages of persistent sessions exceed "
            + quotaBytes
            + " bytes; those of client "
            + parseName(pinName).clientId()
            + " now last only as long as the history";
  }
}
