package io.meridel.core.checkpoint;

import io.meridel.core.Rule;
import io.meridel.core.group.Groups;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.log.DiskException;
import io.meridel.core.node.NodeParts;
import io.meridel.core.node.NodeSnapshot;
import io.meridel.core.node.RetentionParts;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamRange;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.PeerFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/**
 * Joins a peer's baseline with what this server has delivered. One journal record moves the
 * frontier. Delivery then pauses while the staged producer marks are applied, a page at a time, and
 * resumes when a checkpoint has them all. A restart continues from the staged pages.
 */
public final class BaselineAdoption {
  private static final int MAX_RECORDS_PER_TICK = 256;

  private final NodeParts parts;
  private final Context context;
  private final RetentionParts retention;

  /** The staged pages that are not applied lie in {@code nextIndex..endIndex - 1}. */
  private long nextIndex;

  private long endIndex;
  private long pinnedIndex = Long.MAX_VALUE;

  public BaselineAdoption(NodeParts parts, RetentionParts retention) {
    this.parts = parts;
    this.context = parts.context;
    this.retention = retention;
  }

  /** Returns whether the frontier has moved and no checkpoint has all of its marks yet. */
  public boolean isPending() {
    return pinnedIndex != Long.MAX_VALUE;
  }

  /** Returns the first journal index that a restart may need for marks, or the maximum. */
  public long getStagingIndex() {
    return pinnedIndex;
  }

  public long getNextIndex() {
    return nextIndex;
  }

  public long getEndIndex() {
    return endIndex;
  }

  /** Continues with the staged pages before the adoption record at {@code end - 1}, if any. */
  public void resume(long next, long end) {
    if (next < end) {
      nextIndex = next;
      endIndex = end;
      setPinnedIndex(next);
      parts.journal.advanceStart(end);
    }
  }

  /** Applies the record at {@code journalIndex}, in the same way while running and in recovery. */
  public void apply(JournalRecord.BaselineAdopted record, long journalIndex) {
    for (StreamState.Snapshot snapshot : record.streams()) {
      long logged = parts.streams.get(snapshot.id()).getLogged();
      if (snapshot.logged() > logged) {
        // The marks count these messages, since only they tell which are duplicates.
        parts.counts.skipRange(new StreamRange(snapshot.id(), logged + 1, snapshot.logged()));
        parts.streams.adopt(snapshot, journalIndex);
      }
    }
    if (record.coversOwn()) {
      parts.administration.durableSubscriptions.clearShared();
    }
    record.controlRecords().forEach(parts::applyControlRecord);
    record.joinPositions().forEach(parts.groups::addPosition);
    resume(record.firstStagedIndex(), journalIndex + 1);
  }

  public void tick() {
    if (nextIndex == endIndex || parts.journal.getDurableEnd() < endIndex) {
      return;
    }
    for (int count = 0; count < MAX_RECORDS_PER_TICK && nextIndex < endIndex; count++) {
      JournalRecord record = parts.journal.read(nextIndex);
      if (record == null) {
        throw new DiskException(
            "journal record "
                + nextIndex
                + " of an adopted baseline is damaged; start the server with an empty data directory");
      }
      nextIndex++;
      if (record.event() instanceof JournalRecord.MarksStaged page) {
        page.marks().forEach(this::applyMark);
        break;
      }
    }
    if (nextIndex == endIndex) {
      retention.baselines.runAfterCheckpoint(() -> setPinnedIndex(Long.MAX_VALUE));
    }
  }

  void adopt(NodeSnapshot baseline, long firstStagedIndex) {
    Frontier delivered = baseline.position().delivered();

    Frontier logged =
        Frontier.copyOf(
            baseline.streams().stream()
                .collect(Collectors.toMap(StreamState.Snapshot::id, StreamState.Snapshot::logged)));
    List<StreamState.Snapshot> advancing =
        baseline.streams().stream()
            .filter(stream -> stream.logged() > parts.streams.get(stream.id()).getLogged())
            .toList();
    JournalRecord.BaselineAdopted record =
        new JournalRecord.BaselineAdopted(
            firstStagedIndex,
            delivered,
            logged.covers(parts.journal.getHead().delivered()),
            advancing,
            mergeControlRecords(baseline, logged),
            baseline.joinPositions());
    long index = context.getLog().getJournalEnd();
    apply(record, index);
    parts.journal.append(
        record,
        () -> {
          for (StreamState.Snapshot snapshot : advancing) {
            parts.streams.get(snapshot.id()).advanceDurable(snapshot.logged());
            parts.streams.get(snapshot.id()).advanceDelivered(snapshot.logged());
          }
          parts.stability.advance(delivered);
          retention.floor.advanceTo(index + 1);
        });
  }

  /** A member that only one side has, and whose join the other has delivered, has left. */
  private List<ControlRecord> mergeControlRecords(NodeSnapshot baseline, Frontier logged) {
    List<ControlRecord> records = new ArrayList<>(baseline.controlRecords());
    addLeaves(records, parts.groups.listPositions(), baseline.joinPositions(), logged::get);
    addLeaves(
        records,
        baseline.joinPositions(),
        parts.groups.listPositions(),
        stream -> parts.streams.get(stream).getLogged());
    return records;
  }

  private static void addLeaves(
      List<ControlRecord> records,
      List<Groups.JoinPosition> joins,
      List<Groups.JoinPosition> otherJoins,
      LongUnaryOperator otherLogged) {
    Set<Long> otherIds =
        otherJoins.stream().map(Groups.JoinPosition::membershipId).collect(Collectors.toSet());
    for (Groups.JoinPosition join : joins) {
      if (!otherIds.contains(join.membershipId())
          && join.sequence() <= otherLogged.applyAsLong(join.stream())) {
        records.add(new ControlRecord.LeaveGroup(join.membershipId()));
      }
    }
  }

  /** Producers skip no numbers, so a mark's growth is the number of messages that are new here. */
  private void applyMark(PeerFrame.BaselineMark mark) {
    long addedCount = mark.sequence() - context.getLog().getProducerMark(mark.producer());
    if (addedCount > 0 && context.isEnabled(Rule.BASELINE_CARRIES_MARKS)) {
      context.getLog().setProducerMark(mark.producer(), mark.sequence());
    }
    if (addedCount > 0 && !mark.producer().isControl()) {
      parts.counts.addAdopted(addedCount);
    }
  }

  private void setPinnedIndex(long index) {
    pinnedIndex = index;
    parts.deliverer.setPaused(isPending());
    parts.readiness.setAdopting(isPending());
  }
}
