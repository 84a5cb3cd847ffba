package io.meridel.core.node;

import io.meridel.core.checkpoint.NodeSnapshot;
import io.meridel.protocol.Rule;
import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.stream.StreamState;
import io.meridel.storage.Log;
import io.meridel.storage.RangeSet;
import io.meridel.storage.StreamRange;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rebuilds a node's state from its log. */
public final class Recovery implements Log.Replay {
  private final NodeAssembly parts;
  private final RangeSet missingBatches = new RangeSet();
  private long lastRolledBackIndex = -1;

  private Recovery(NodeAssembly parts) {
    this.parts = parts;
  }

  /** Replays the log into {@code parts}, and starts the node in a view of its own. */
  public static void recover(NodeAssembly parts, Log.Listener listener) {
    Recovery recovery = new Recovery(parts);
    Log log = parts.context.getLog();
    log.recover(recovery, listener);
    parts.streams.completeRecovery(parts.context.isEnabled(Rule.RECOVERED_BATCH_IS_COPY));
    parts.counts.setDeliveredCount(parts.counts.getAppendedCount());
    parts.journal.completeRecovery();
    parts.retainedBatches.completeRecovery(parts.journal);
    parts.deliverer.completeRecovery();
    parts.retention.completeRecovery();
    for (StreamRange range : recovery.missingBatches.listRanges()) {
      parts.retention.repair.onDamage(range, "their batch is missing or unreadable");
    }
    if (recovery.lastRolledBackIndex >= 0) {
      parts.retention.baselines.writeCheckpoint();
    }
    parts.retained.completeRecovery();
    parts.installer.start();
    parts.services.completeRecovery();
  }

  @Override
  public void onCheckpoint(byte[] state) {
    NodeSnapshot snapshot = NodeSnapshot.decode(state);
    restoreSnapshot(snapshot);
    snapshot.retention().damaged().forEach(missingBatches::add);
  }

  private void restoreSnapshot(NodeSnapshot snapshot) {
    if (snapshot.established()) {
      parts.initialCatchUp.replay(new JournalRecord.Established());
    }
    snapshot.localEvents().forEach(parts.initialCatchUp::replay);
    parts.journal.restore(snapshot.position(), snapshot.historyStart());
    snapshot.localEvents().forEach(parts.journal::restoreLocalEvent);
    parts.view.set(snapshot.view());
    parts.streams.restore(snapshot.streams());
    parts.counts.restore(snapshot.counts());
    snapshot.controlRecords().forEach(parts::applyControlRecord);
    snapshot.joinPositions().forEach(parts.groups::addPosition);
    parts.custody.restore(snapshot.custody());
    parts.retention.restore(snapshot.retention());
    parts.administration.restore(snapshot.administration());
    snapshot.localEvents().forEach(parts.services::replayEvent);
    snapshot.localEvents().forEach(parts.retainedBatches::applyEvent);
  }

  @Override
  public void onBatch(BatchHeader header) {
    StreamState stream = parts.streams.get(header.stream());
    stream.describe(header);
    missingBatches.remove(
        new StreamRange(header.stream(), header.firstSequence(), header.computeLastSequence()));
    // A batch after a damaged one is fetched again, since the received prefix has no gaps.
    if (header.firstSequence() == stream.getReceived() + 1) {
      parts.streams.advanceReceived(stream, header.computeLastSequence());
    }
  }

  /**
   * After a damaged record, a record extends the delivery order only if it starts at the replayed
   * position. The others are rolled back, and their batches are delivered again after the start.
   */
  @Override
  public void onJournal(long index, byte @Nullable [] bytes) {
    if (bytes == null) {
      parts.context.logWarning(
          "journal record " + index + " is damaged; the deliveries that depend on it are repeated");
    } else {
      JournalRecord record = JournalRecord.CODEC.decode(bytes);
      if (lastRolledBackIndex < 0 || continuesOrder(record)) {
        apply(record.event(), index);
        parts.journal.advanceHead(index, record.event());
        return;
      }
      applyOutsideOrder(record, index);
    }
    lastRolledBackIndex = index;
    parts.journal.rollBack(index);
  }

  private boolean continuesOrder(JournalRecord record) {
    return record.before().equals(parts.journal.getHead())
        && !(record.event() instanceof JournalRecord.BaselineAdopted adopted
            && adopted.firstStagedIndex() <= lastRolledBackIndex);
  }

  /** Applies what remains true of a record that is rolled back. */
  private void applyOutsideOrder(JournalRecord record, long index) {
    parts.streams.expandUndelivered(record.before().delivered()).forEach(this::markCopied);
    switch (record.event()) {
      case JournalRecord.Delivered delivery ->
          delivery.batches().forEach(batch -> markCopied(batch.stream(), batch.lastSequence()));
      case JournalRecord.Installed install -> {
        // The next view needs a higher id, and records the members of the last readable view.
        List<Long> members = parts.view.getMembers();
        parts.view.set(
            new JournalRecord.Installed(
                install.viewId(), members, members, members, Frontier.EMPTY));
      }
      case JournalRecord.BaselineAdopted _ -> {}
      default -> apply(record.event(), index);
    }
  }

  /** A delivery proves a second copy, so repeating it needs no peer. */
  private void markCopied(long stream, long sequence) {
    parts.streams.get(stream).advanceCopied(sequence, true);
  }

  private void apply(JournalRecord.Event event, long index) {
    switch (event) {
      case JournalRecord.Delivered delivery ->
          delivery.batches().forEach(batch -> replayDelivery(batch, index));
      case JournalRecord.Installed install -> parts.view.set(install);
      case JournalRecord.CustodyAccepted custody -> parts.custody.restoreAccepted(custody.range());
      case JournalRecord.CustodyDeclined custody -> parts.custody.applyDeclined(custody.range());
      case JournalRecord.Established _, JournalRecord.CatchUpIncomplete _ ->
          parts.initialCatchUp.replay(event);
      case JournalRecord.HistoryTrimmed trimmed -> parts.journal.advanceStart(trimmed.index());
      case JournalRecord.BaselineAdvanced baseline ->
          parts.retention.baselines.restore(baseline.checkpoint());
      case JournalRecord.BaselineAdopted adopted -> parts.retention.adoption.apply(adopted, index);
      case JournalRecord.RetainedSaved _, JournalRecord.RetainedUnsaved _ ->
          parts.retainedBatches.applyEvent(event);
      case JournalRecord.CommonPastAdvanced _ -> {}
      case JournalRecord.Flushed _,
          JournalRecord.Abandoned _,
          JournalRecord.RolledBack _,
          JournalRecord.MarksStaged _,
          JournalRecord.StreamsStaged _ -> {}
      default -> parts.services.replayEvent(event);
    }
  }

  /**
   * The log cannot name a batch whose record header is destroyed. An undelivered one ends the
   * received prefix, but a delivery record moves that prefix on, and this server may be the batch's
   * custodian.
   */
  private void replayDelivery(DeliveredBatch batch, long index) {
    if (!batch.isLoss()
        && batch.firstSequence() > parts.streams.get(batch.stream()).getReceived()
        && parts.context.getLog().findBatch(batch.stream(), batch.firstSequence()) == null) {
      missingBatches.add(
          new StreamRange(batch.stream(), batch.firstSequence(), batch.lastSequence()));
    }
    parts.deliveryState.replay(batch, index);
  }
}
