package io.meridel.core.node;

import io.meridel.core.Rule;
import io.meridel.core.checkpoint.BaselineAdoption;
import io.meridel.core.checkpoint.BaselineDownload;
import io.meridel.core.checkpoint.BaselineServer;
import io.meridel.core.checkpoint.Baselines;
import io.meridel.core.custody.CustodyAudit;
import io.meridel.core.durable.DurablePins;
import io.meridel.core.durable.LogSpace;
import io.meridel.core.repair.DamageRepair;
import io.meridel.core.repair.RangeFetcher;
import io.meridel.core.repair.RangeServer;
import io.meridel.core.retention.BudgetAdjuster;
import io.meridel.core.retention.CustodyConfirmation;
import io.meridel.core.retention.CustodyTransfer;
import io.meridel.core.retention.HistoryFloor;
import io.meridel.core.retention.HistoryTrimmer;
import io.meridel.core.retention.Reclaimer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamRange;
import io.meridel.core.subscription.CursorLocator;
import java.util.List;

/** The parts that bound the log and repair it, with their state in checkpoints. */
public final class RetentionParts {
  private static final long ARCHIVE_INTERVAL = 2 * Context.SECOND;

  public final Baselines baselines;
  public final DurablePins pins;
  public final LogSpace space;
  public final HistoryFloor floor;

  public final Reclaimer reclaimer;
  public final BudgetAdjuster budgetAdjuster;
  public final CustodyTransfer custodyTransfer;
  public final CustodyConfirmation custodyConfirmation;
  public final CustodyAudit custodyAudit;
  public final RangeFetcher rangeFetcher;
  public final RangeServer rangeServer;
  public final DamageRepair repair;
  public final BaselineServer baselineServer;
  public final BaselineAdoption adoption;
  public final BaselineDownload download;
  private final NodeParts parts;
  private long archivedAt;

  /**
   * The state in a checkpoint.
   *
   * @param baseline the id of the baseline's checkpoint
   * @param nextStagedIndex the first journal index with adopted marks that the checkpoint lacks
   * @param stagedEndIndex the index after the last such record
   * @param damaged the ranges that wait for repair
   */
  public record Snapshot(
      long baseline, long nextStagedIndex, long stagedEndIndex, List<StreamRange> damaged) {
    /** Returns whether the checkpoint's producer marks are those of its frontier. */
    public boolean hasAllMarks() {
      return nextStagedIndex == stagedEndIndex;
    }
  }

  RetentionParts(NodeParts parts) {
    this.parts = parts;
    Context context = parts.context;
    baselines = new Baselines(parts);

    floor = new HistoryFloor(parts.journal, parts.streams);
    HistoryTrimmer trimmer =
        new HistoryTrimmer(
            parts.journal, floor, parts.segments, parts.ledger, parts.budget, parts.leases);
    reclaimer =
        new Reclaimer(
            context.getLog(),
            parts.segments,
            parts.ledger,
            parts.budget,
            parts.keepRule,
            floor,
            trimmer);
    budgetAdjuster = new BudgetAdjuster(context, parts.budget, parts.ledger);
    custodyTransfer = new CustodyTransfer(parts, this);
    custodyConfirmation = new CustodyConfirmation(parts);
    custodyAudit =
        new CustodyAudit(context, parts.links, parts.streams, parts.custody, baselines::getId);
    rangeFetcher = new RangeFetcher(parts, this);
    rangeServer = new RangeServer(parts, this);
    repair = new DamageRepair(parts, this);
    space =
        new LogSpace() {
          @Override
          public long getPinnedBytes() {
            return parts.budget.getPinnedBytes();
          }

          @Override
          public boolean hasRoom() {
            return parts.budget.hasRoom();
          }

          @Override
          public boolean canWriteState() {
            return parts.budget.canPublishState();
          }
        };
    pins =
        new DurablePins(
            context,
            new CursorLocator(parts.journal, parts.streams),
            floor::getFrontier,
            repair::readBatch,
            space);
    baselineServer = new BaselineServer(context.getLog(), parts.links, baselines);
    adoption = new BaselineAdoption(parts, this);
    download = new BaselineDownload(parts, adoption);
  }

  /** Returns the first journal index that a baseline's adoption needs, or the maximum. */
  public long getStagingIndex() {
    return Math.min(download.getStagingIndex(), adoption.getStagingIndex());
  }

  public void tick() {
    parts.budget.setPeers(parts.links.getLivePeers());
    long pinIndex = Math.max(pins.getLimitIndex(), parts.journal.getFirstIndex());
    reclaimer.setPinIndex(pinIndex < parts.journal.getDurableEnd() ? pinIndex : Long.MAX_VALUE);
    parts.budget.setPinAdvancing(pins.isAdvancing());
    parts.leases.tick();
    budgetAdjuster.tick();
    download.tick();
    adoption.tick();
    repair.tick();
    rangeFetcher.tick();
    custodyTransfer.tick();
    custodyAudit.tick();
    if (parts.context.isEnabled(Rule.CONFIRM_CLOSED_STREAMS)) {
      custodyConfirmation.tick();
    }
    if (parts.context.getAge(archivedAt) > ARCHIVE_INTERVAL) {
      archivedAt = parts.context.getNow();
      parts.streams.archiveIdle();
    }
  }

  /** Must be the last part of a cycle, since it may capture a checkpoint. */
  public void runCycle() {
    parts.ledger.runCycle();
    reclaimer.runCycle(pins::getLimitIndex, getStagingIndex());
    parts.deliverer.setWaitingForSpace(reclaimer.mustDeliveryWait());
    parts.budget.update(parts.view.getDigest() == parts.roster.getDigest());
    if (reclaimer.getMissingBytes() > 0
        || parts.budget.needsBaseline(!parts.streams.hasUnstable())) {
      baselines.requestCheckpoint(false);
    }
    baselines.runCycle();
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        baselines.getAppendedId(),
        adoption.getNextIndex(),
        adoption.getEndIndex(),
        repair.listRanges());
  }

  void restore(Snapshot snapshot) {
    baselines.restore(snapshot.baseline());
    adoption.resume(snapshot.nextStagedIndex(), snapshot.stagedEndIndex());
  }

  void completeRecovery() {
    floor.completeRecovery();
    baselines.completeRecovery();
    budgetAdjuster.completeRecovery();
    parts.ledger.completeRecovery(floor.getIndex());
    parts.leases.completeRecovery(floor.getFrontier());
    custodyAudit.completeRecovery();
  }
}
