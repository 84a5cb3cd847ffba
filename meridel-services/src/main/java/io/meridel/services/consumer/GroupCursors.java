package io.meridel.services.consumer;

import io.meridel.protocol.journal.JournalRecord.PartitionCursorsStored;
import io.meridel.services.durable.DurableRanges;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.DurableRange;
import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.Partitioning;
import io.meridel.wire.peer.ConsumerFrame.Cursors;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Keeps a group's {@link PartitionTable} in the journal, and consistent with this server's copy of
 * its subscription. The copy's cursor applies to every partition, and alone pins the log. The table
 * only says how far each partition is beyond it.
 */
public final class GroupCursors {
  /** Bounds a frame or a record. Further partitions are sent with their epochs only. */
  private static final int MAX_CURSOR_ENTRIES = 1 << 16;

  final PartitionTable table;
  final Partitioning partitioning;
  private final GroupEnvironment environment;
  private final DurableRanges ranges;
  private final String name;
  private final long generation;

  /** The partitions whose positions the journal lacks. */
  private final BitSet unlogged = new BitSet();

  /** The messages that the cursors pass and do not acknowledge; see {@link DurableRange}. */
  private Frontier skipped = Frontier.EMPTY;

  /** The part of {@link #skipped} that this server's members have. */
  private Frontier localSkipped = Frontier.EMPTY;

  private boolean advanced = true;

  GroupCursors(GroupEnvironment environment, DurableCopy copy) {
    this.environment = environment;
    ranges = new DurableRanges(environment.streams());
    name = copy.name();
    generation = copy.generation();
    partitioning = copy.findPartitioning().orElseThrow();
    table = new PartitionTable(environment.streams(), partitioning.partitionCount());
  }

  /** Returns whether these are the cursors of {@code copy}, and not of an earlier subscription. */
  public boolean belongsTo(DurableCopy copy) {
    return copy.generation() == generation
        && partitioning.equals(copy.findPartitioning().orElse(null));
  }

  /** Sets what the acknowledgements of this server's members skip. */
  public void addSkipped(Frontier memberSkipped, boolean acceptsGap) {
    discardIfRewound();
    localSkipped = memberSkipped;
    skipped = acceptsGap ? memberSkipped : skipped.join(memberSkipped);
  }

  /** Returns whether {@link #takeCommonRange} may have a new result. */
  public boolean hasAdvanced() {
    return advanced;
  }

  /** Returns the messages that all partitions have acknowledged. */
  public DurableRange takeCommonRange() {
    discardIfRewound();
    advanced = false;
    return new DurableRange(skipped, table.computeCommonCursor());
  }

  /** Returns the event that restores all cursors. */
  public PartitionCursorsStored createEvent() {
    return createEvent(table.getAllPartitions());
  }

  public void replayEvent(PartitionCursorsStored event) {
    if (event.generation() == generation) {
      skipped = skipped.join(event.skipped());
      event
          .entries()
          .forEach(entry -> table.restoreEntry(partitioning.createSet(entry.partitions()), entry));
    }
  }

  DurableCopy getCopy() {
    return Objects.requireNonNull(environment.pins().findCopy(name));
  }

  /**
   * A name that was created twice can go back to the earlier start, whose messages the cursors have
   * passed. That has ended this server's memberships, unless only a peer's start was later.
   */
  void discardIfRewound() {
    if (!ranges.covers(getCopy().getRange(), skipped)) {
      table.clearCursors();
      skipped = ranges.covers(getCopy().getRange(), localSkipped) ? localSkipped : Frontier.EMPTY;
    }
  }

  /** Returns the partitions that another server's {@code cursors} have changed. */
  BitSet joinCursors(Cursors cursors) {
    BitSet changed = new BitSet();
    if (cursors.entries().isEmpty()) {
      return changed;
    }
    discardIfRewound();
    boolean applicable = ranges.covers(getCopy().getRange(), cursors.skipped());
    if (applicable) {
      skipped = skipped.join(cursors.skipped());
    }
    for (PartitionCursor entry : cursors.entries()) {
      changed.or(
          table.joinPosition(
              partitioning.createSet(entry.partitions()),
              entry.epoch(),
              entry.overlap(),
              applicable ? entry.cursor() : Frontier.EMPTY));
    }
    markChanged(changed);
    return changed;
  }

  void markChanged(BitSet partitions) {
    unlogged.or(partitions);
    advanced |= !partitions.isEmpty();
  }

  void appendChanges() {
    if (!unlogged.isEmpty()) {
      environment.journal().append(createEvent(unlogged));
      unlogged.clear();
    }
  }

  Cursors describeCursors(BitSet partitions) {
    if (partitions.isEmpty()) {
      return Cursors.EMPTY;
    }
    List<PartitionCursor> entries = new ArrayList<>();
    int entryCount = 0;
    for (PartitionCursor entry : table.listEntries(partitions)) {
      entryCount += entry.cursor().size();
      entries.add(
          entryCount <= MAX_CURSOR_ENTRIES
              ? entry
              : new PartitionCursor(
                  entry.partitions(), entry.epoch(), entry.overlap(), Frontier.EMPTY));
    }
    return new Cursors(skipped, entries);
  }

  private PartitionCursorsStored createEvent(BitSet partitions) {
    return new PartitionCursorsStored(
        name, generation, skipped, describeCursors(partitions).entries());
  }
}
