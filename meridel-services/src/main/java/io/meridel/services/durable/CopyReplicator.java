package io.meridel.services.durable;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Publishes the differences between this server's copies and {@link SharedCopies}. Its work is
 * proportional to the names that changed, and bounded in each tick.
 */
public final class CopyReplicator {
  /** Every server delivers every record, so all servers share this rate by their copies. */
  private static final int MAX_CURSORS_PER_SECOND = 100;

  /**
   * Published cursors are at most this part of the budget old, so any server's history has them.
   */
  private static final int BUDGET_DIVISOR = 32;

  private static final int MAX_NAMES_PER_TICK = 256;
  private static final int MAX_IDS_PER_RECORD = 4096;

  /** Publishes a control record, and runs {@code onStored} once two servers have it. */
  public interface RecordPublisher {
    void publishRecord(ControlRecord record, Runnable onStored);
  }

  private final Context context;
  private final Roster roster;
  private final DurablePins pins;
  private final SharedCopies shared;
  private final DurableRanges ranges;
  private final RecordPublisher publisher;
  private final Set<String> advancedNames = new LinkedHashSet<>();
  private final LinkedHashSet<String> dueNames = new LinkedHashSet<>();

  private final ArrayDeque<ControlRecord> dueCommands = new ArrayDeque<>();
  private final Set<Long> publishingIds = new HashSet<>();

  /** The names whose change waits until the previous record of a copy is stored. */
  private final Set<String> deferredNames = new LinkedHashSet<>();

  private long deferredAtMicros;
  private long cursorsPublishedAtMicros;
  private long cursorsLogPosition;
  private long publishedCursorCount;
  private long progressLogPosition;

  /**
   * Whether the progress must be published again when the scan rests, even if the log does not
   * grow.
   */
  private boolean progressProvisional = true;

  public CopyReplicator(
      Context context,
      Roster roster,
      DurablePins pins,
      SharedCopies shared,
      DurableRanges ranges,
      RecordPublisher publisher) {
    this.ranges = ranges;
    this.context = context;
    this.roster = roster;
    this.pins = pins;
    this.shared = shared;
    this.publisher = publisher;
  }

  /** Publishes the changes of {@code name} in the next tick. */
  public void markChanged(String name) {
    dueNames.add(name);
  }

  /** Publishes the cursor of {@code name} together with the others that advanced. */
  public void markAdvanced(String name) {
    advancedNames.add(name);
  }

  /** Publishes the progress when the scan next rests, even if the log does not grow. */
  public void markProgressProvisional() {
    progressProvisional = true;
  }

  /** Publishes a deletion or a limit, before any later change of a copy. */
  public void publishCommand(ControlRecord command) {
    dueCommands.add(command);
  }

  /** The caller has checked that this server may publish. */
  public void publishChanges() {
    for (int count = Math.min(dueCommands.size(), MAX_NAMES_PER_TICK); count > 0; count--) {
      publisher.publishRecord(dueCommands.remove(), () -> {});
    }
    // A server that delivered a removal first could create a copy that the tombstone then deletes.
    if (!dueCommands.isEmpty()) {
      return;
    }
    if (!advancedNames.isEmpty() && areCursorsDue()) {
      cursorsPublishedAtMicros = context.getNow();
      cursorsLogPosition = context.getLog().getAppendedPosition();
      publishedCursorCount = advancedNames.size();
      dueNames.addAll(advancedNames);
      advancedNames.clear();
    }
    if (context.getAge(deferredAtMicros) >= Timing.REFRESH_INTERVAL_MICROS) {
      deferredAtMicros = context.getNow();
      dueNames.addAll(deferredNames);
      deferredNames.clear();
    }
    for (int count = Math.min(dueNames.size(), MAX_NAMES_PER_TICK); count > 0; count--) {
      String name = dueNames.removeFirst();
      if (!publishName(name)) {
        deferredNames.add(name);
      }
    }
    publishProgress();
  }

  /** A server takes the whole rate for itself only if its cursors would otherwise be too old. */
  private boolean areCursorsDue() {
    long intervalMicros = publishedCursorCount * SECOND / MAX_CURSORS_PER_SECOND;
    if (!hasLogGrownSince(cursorsLogPosition)) {
      int localCount = Math.max(1, pins.getCopyCount());
      intervalMicros = intervalMicros * Math.max(localCount, shared.getCopyCount()) / localCount;
    }
    return publishedCursorCount == 0
        || context.getAge(cursorsPublishedAtMicros)
            >= Math.max(Timing.REFRESH_INTERVAL_MICROS, intervalMicros);
  }

  private boolean hasLogGrownSince(long logPosition) {
    return context.getLog().getAppendedPosition() - logPosition
        >= context.getLog().getBudgetBytes() / BUDGET_DIVISOR;
  }

  /** Keeps the cursors of idle filtered copies above the other servers' history floors. */
  private void publishProgress() {
    if (!hasLogGrownSince(progressLogPosition) && (!progressProvisional || pins.isScanning())) {
      return;
    }
    progressProvisional = pins.isScanning();
    progressLogPosition = context.getLog().getAppendedPosition();
    ControlRecord.DurableProgress progress = pins.describeProgress(this::isCursorPublished);
    for (int start = 0;
        progress != null && start < progress.ids().size();
        start += MAX_IDS_PER_RECORD) {
      List<Long> ids =
          progress
              .ids()
              .subList(start, Math.min(progress.ids().size(), start + MAX_IDS_PER_RECORD));
      publisher.publishRecord(
          new ControlRecord.DurableProgress(progress.frontier(), ids), () -> {});
    }
  }

  /** Progress also passes acknowledged matches, so other servers must know their cursor first. */
  private boolean isCursorPublished(DurableCopy local) {
    return shared.listSameGeneration(local).stream()
        .filter(copy -> copy.id() == local.id() || copy.isAcknowledged())
        .map(DurableCopy::cursor)
        .reduce(Frontier.EMPTY, Frontier::join)
        .covers(local.cursor());
  }

  /** Returns false if a change must wait for the previous record of its copy to be stored. */
  private boolean publishName(String name) {
    DurableCopy local = pins.findCopy(name);
    // A copy is published before the removal of any that it replaces.
    if (local != null) {
      boolean complete = pins.isComplete(local);
      if (!(local.equals(shared.getCopies(name).get(local.id()))
              && complete == shared.isComplete(local.id()))
          && !publishRecord(local.id(), SharedCopies.createRecord(local, complete))) {
        return false;
      }
    }
    boolean published = true;
    for (DurableCopy copy : shared.getCopies(name).values()) {
      boolean deleted = shared.isDeleted(copy.id());
      // A record that needs messages before the local start is the evidence that they are missing.
      boolean replaced =
          local != null
              && local.id() != copy.id()
              && local.isSameSubscription(copy)
              && (copy.server() == context.getSelfId()
                  || copy.limitExceeded()
                  || !copy.isConfirmed()
                  || ranges.covers(copy.getRange(), local.skipped()));
      boolean removable = copy.server() == context.getSelfId() || roster.isRetired(copy.server());
      if (removable && (deleted || replaced)) {
        published &=
            publishRecord(copy.id(), new ControlRecord.DurableCopyRemoved(name, copy.id()));
      } else if (deleted) {
        published &=
            publishRecord(
                copy.id(), new ControlRecord.DeleteDurableCopies(name, List.of(copy.id())));
      }
    }
    return published;
  }

  private boolean publishRecord(long id, ControlRecord record) {
    boolean idle = publishingIds.add(id);
    if (idle) {
      publisher.publishRecord(record, () -> publishingIds.remove(id));
    }
    return idle;
  }
}
