package io.meridel.core.durable;

import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalPosition;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.core.session.ClientSessions;
import io.meridel.core.session.ReadPosition;
import io.meridel.core.session.SessionKey;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.subscription.CursorLocator;
import io.meridel.core.subscription.FilterTrie;
import io.meridel.wire.ControlRecord.CursorOrigin;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps the unacknowledged messages of persistent sessions beyond the history floor. Each server
 * derives these <em>pins</em> from the session table, as filtered copies that it does not publish.
 *
 * <p>A <em>sweep</em> pins each session whose cursor is in the older half of the history, so one
 * that keeps up costs nothing. The floor passes only what a sweep has examined.
 */
public final class SessionPins {
  /** No durable name contains it. */
  private static final String SEPARATOR = "\0";

  private static final int BUDGET_DIVISOR = 8;
  private static final int MAX_SESSIONS_PER_TICK = 256;
  private static final long MAX_HEAP_BYTES = 64 << 20;
  private static final int PIN_OVERHEAD_BYTES = 1024;

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final DurablePins pins;
  private final ClientSessions sessions;
  private final ArrayDeque<SessionKey> unsweptKeys = new ArrayDeque<>();
  private Frontier sweepFrontier = Frontier.EMPTY;
  private long sweepIndex;
  private long sweepFloorIndex = -1;
  private long sweepStartedAtMicros;
  private long sweptIndex;
  private long heapBytes;
  private long spillBytesBeforeFull = -1;

  public SessionPins(
      Context context, CursorLocator locator, DurablePins pins, ClientSessions sessions) {
    this.context = context;
    this.journal = locator.journal();
    this.streams = locator.streams();
    this.pins = pins;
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
    return sessions.hasReadPositions() ? sweptIndex : Long.MAX_VALUE;
  }

  /** Must precede {@link DurablePins#tick}, so that no scan passes the record of a new filter. */
  public void tick(boolean logFull) {
    if (unsweptKeys.isEmpty()
        && (journal.getFirstIndex() != sweepFloorIndex
            || context.getAge(sweepStartedAtMicros) >= Timing.REFRESH_INTERVAL_MICROS
            || (sweepIndex <= journal.getFirstIndex() && isTrimmingNear()))) {
      startSweep();
    }
    for (SessionKey key : sessions.pollChangedKeys()) {
      if (pins.findCopyOrPin(formatName(key)) != null) {
        updatePin(key);
      }
    }
    for (int count = Math.min(unsweptKeys.size(), MAX_SESSIONS_PER_TICK); count > 0; count--) {
      updatePin(unsweptKeys.remove());
    }
    if (unsweptKeys.isEmpty()) {
      sweptIndex = sweepIndex;
    }
    enforceQuota(logFull);
  }

  private boolean isTrimmingNear() {
    return !pins.getFloor().isEmpty()
        || context.getLog().getUsedBytes() > context.getLog().getBudgetBytes() / 3;
  }

  private void startSweep() {
    sweepStartedAtMicros = context.getNow();
    sweepFloorIndex = journal.getFirstIndex();
    List<DurableCopy> existing = pins.listSessionPins();
    existing.forEach(pin -> unsweptKeys.add(parseName(pin.name())));
    heapBytes = existing.stream().mapToLong(pin -> estimateHeapBytes(pin.filters())).sum();
    if (sessions.hasReadPositions() && isTrimmingNear()) {
      sweepIndex = (sweepFloorIndex + journal.getDurableEnd() + 1) / 2;
      JournalPosition position = journal.readPosition(sweepIndex);
      sweepFrontier = (position != null ? position : journal.getDurableHead()).delivered();
      unsweptKeys.addAll(sessions.getKeys());
    }
  }

  private void updatePin(SessionKey key) {
    String name = formatName(key);
    DurableCopy pin = pins.findCopyOrPin(name);
    ReadPosition position = sessions.findReadPosition(key);
    if (position != null && streams.implies(position.cursor(), sweepFrontier)) {
      position = null;
    }
    if (pin != null) {
      if (position != null && tryAdvance(pin, position, sessions.isOwnedHere(key))) {
        return;
      }
      pins.removeCopy(name);
      journal.append(new JournalRecord.DurableDeleted(name, List.of()));
    }
    if (position != null && streams.implies(position.cursor(), pins.getFloor())) {
      createPin(key, position);
    }
  }

  /**
   * A new filter has no matches in the existing spill files. Only at the owner do all of those
   * precede its acknowledgement: another server may have delivered later ones before the record.
   */
  private boolean tryAdvance(DurableCopy pin, ReadPosition position, boolean ownedHere) {
    if (pin.generation() != position.generation()) {
      return false;
    }
    Set<String> filters = new TreeSet<>(pin.filters());
    if (filters.addAll(position.filters())) {
      if (!ownedHere
          || !tryReserveHeap(estimateHeapBytes(filters) - estimateHeapBytes(pin.filters()))) {
        return false;
      }
      journal.append(pins.putCopy(pin.withFilters(List.copyOf(filters))));
    } else if (!streams.implies(pin.cursor(), position.cursor())) {
      // The journal already has the session's record with this cursor.
      pins.putCopy(
          pin.withCursor(streams.compact(pin.cursor().join(position.cursor())), pin.origin()));
    }
    return true;
  }

  private void createPin(SessionKey key, ReadPosition position) {
    Set<String> filters = new TreeSet<>(position.filters());
    if (position.needsUnmatched()) {
      filters.add("#");
    }
    if (tryReserveHeap(estimateHeapBytes(filters))) {
      journal.append(
          pins.putCopy(
              new DurableCopy(
                  context.generateId(),
                  context.getSelfId(),
                  formatName(key),
                  key.user(),
                  position.generation(),
                  List.copyOf(filters),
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

  /** Backlog passes through the reserve of a full log, of which pins may take only one segment. */
  private void enforceQuota(boolean logFull) {
    if (!logFull || spillBytesBeforeFull < 0) {
      spillBytesBeforeFull = context.getLog().getSpillFiles().getTotalBytes();
    }
    long quotaBytes =
        Math.min(
            context.getLog().getBudgetBytes() / BUDGET_DIVISOR,
            spillBytesBeforeFull + context.getLog().getNominalSegmentBytes());
    for (DurableCopy pin : pins.listSessionPinsOverQuota(quotaBytes)) {
      journal.append(pins.putCopy(pin.withLimit(0, true)));
      context.logWarning(
          "the unacknowledged messages of persistent sessions exceed "
              + quotaBytes
              + " bytes; those of client "
              + parseName(pin.name()).clientId()
              + " now last only as long as the history");
    }
  }
}
