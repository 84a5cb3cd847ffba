package io.meridel.services.durable;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.wire.ControlRecord.DurableCopy;
import org.jspecify.annotations.Nullable;

/**
 * Moves the backlogs of durable subscriptions to the spill files before the adoption of a baseline
 * discards the history. After a restore, no other server may have them.
 */
public final class BacklogFlush {
  /** The adoption goes ahead if the scan stands for this long, as at an unreadable batch. */
  private static final long STALL_TIMEOUT_MICROS = 10 * SECOND;

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final DurablePins pins;
  private @Nullable Runnable adoption;
  private long endIndex = -1;
  private long scannedIndex;
  private long scannedAtMicros;
  private long checkedAtMicros;

  public BacklogFlush(Context context, CursorLocator locator, DurablePins pins) {
    this.context = context;
    this.journal = locator.journal();
    this.streams = locator.streams();
    this.pins = pins;
  }

  /** Runs {@code action}, which must move the history floor to the journal's end, afterwards. */
  public void runAfterFlush(Runnable action) {
    if (pins.listCopies().stream().allMatch(DurableCopy::limitExceeded)) {
      action.run();
      return;
    }
    for (DurableCopy copy : pins.listCopies()) {
      // A copy of release 0.1.0 gets its filters, and so a new pin, at its next attachment.
      if (copy.filters().contains("#") && !isSpilling(copy) && pins.isComplete(copy)) {
        pins.setSpilling(copy, true);
      }
    }
    adoption = action;
    endIndex = journal.getDurableEnd();
    scannedAtMicros = context.getNow();
    pins.forceScan(endIndex);
  }

  public void tick() {
    Runnable action = adoption;
    if (action == null) {
      restoreLogPins();
      return;
    }
    if (pins.getFilteredIndex() != scannedIndex) {
      scannedIndex = pins.getFilteredIndex();
      scannedAtMicros = context.getNow();
    }
    if (scannedIndex >= endIndex || context.getAge(scannedAtMicros) > STALL_TIMEOUT_MICROS) {
      adoption = null;
      pins.forceScan(0);
      action.run();
      endIndex = context.getLog().getJournalEnd();
    }
  }

  /** A copy that matches everything pins the log again once its cursor has passed the floor. */
  private void restoreLogPins() {
    if (journal.getDurableEnd() < endIndex
        || context.getAge(checkedAtMicros) < Timing.REFRESH_INTERVAL_MICROS) {
      return;
    }
    checkedAtMicros = context.getNow();
    for (DurableCopy copy : pins.listCopies()) {
      if (copy.matchesEverything()
          && isSpilling(copy)
          && streams.implies(copy.cursor(), pins.getFloor())) {
        pins.setSpilling(copy, false);
      }
    }
  }

  private boolean isSpilling(DurableCopy copy) {
    return pins.findFilteredCopy(copy.name()) != null;
  }
}
