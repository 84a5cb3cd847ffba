package io.meridel.core.node;

import io.meridel.core.checkpoint.BaselineAdoption;
import io.meridel.core.checkpoint.BaselineDownload;
import io.meridel.core.checkpoint.BaselineServer;
import io.meridel.core.checkpoint.Baselines;
import io.meridel.core.checkpoint.NodeSnapshot;
import io.meridel.protocol.Rule;
import io.meridel.protocol.custody.CoverageAudit;
import io.meridel.protocol.custody.CustodyAudit;
import io.meridel.protocol.custody.DiskContents;
import io.meridel.protocol.repair.DamageRepair;
import io.meridel.protocol.repair.RangeFetcher;
import io.meridel.protocol.repair.RangeServer;
import io.meridel.protocol.retention.BudgetAdjuster;
import io.meridel.protocol.retention.CustodyConfirmation;
import io.meridel.protocol.retention.CustodyTransfer;
import io.meridel.protocol.retention.HistoryFloor;
import io.meridel.protocol.retention.HistoryTrimmer;
import io.meridel.protocol.retention.ReaderPin;
import io.meridel.protocol.retention.Reclaimer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.subscription.CursorLeases;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.services.durable.BacklogFlush;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.LogSpace;
import io.meridel.services.durable.SessionPins;

/** The parts that bound the log and repair it, with their state in checkpoints. */
public final class RetentionAssembly {
  private static final long ARCHIVE_INTERVAL = 2 * Context.SECOND;

  public final Baselines baselines;
  public final DurablePins pins;
  public final LogSpace space;
  public final HistoryFloor floor;

  public final Reclaimer reclaimer;
  private final ReaderPin readerPin;
  private final BacklogFlush backlogFlush;
  public final BudgetAdjuster budgetAdjuster;
  public final CustodyTransfer custodyTransfer;
  public final CustodyConfirmation custodyConfirmation;
  public final CoverageAudit coverage;
  public final CustodyAudit custodyAudit;
  public final RangeFetcher rangeFetcher;
  public final RangeServer rangeServer;
  public final DamageRepair repair;
  public final BaselineServer baselineServer;
  public final BaselineAdoption adoption;
  public final BaselineDownload download;
  private final NodeAssembly parts;
  final SessionPins sessionPins;
  private long archivedAt;

  RetentionAssembly(NodeAssembly parts) {
    this.parts = parts;
    Context context = parts.context;
    baselines =
        new Baselines(
            context,
            parts.streams,
            parts.journal,
            parts.budget,
            parts.ledger,
            parts.stable,
            parts::captureSnapshot);

    floor = new HistoryFloor(parts.journal, parts.streams);
    HistoryTrimmer trimmer =
        new HistoryTrimmer(
            parts.journal, floor, parts.segments, parts.ledger, parts.budget, parts.leases);
    reclaimer =
        new Reclaimer(
            context, parts.segments, parts.ledger, parts.budget, parts.keepRule, floor, trimmer);
    budgetAdjuster = new BudgetAdjuster(context, parts.budget, parts.ledger);
    custodyTransfer =
        new CustodyTransfer(
            context,
            parts.roster,
            parts.links,
            parts.streams,
            parts.budget,
            parts.custody,
            baselines);
    custodyConfirmation =
        new CustodyConfirmation(context, parts.roster, parts.links, parts.streams, parts.budget);
    DiskContents contents = new CoverageWiring(parts);
    coverage =
        new CoverageAudit(
            context,
            parts.links,
            contents,
            leaving ->
                parts
                    .administration
                    .durableSubscriptions
                    .describeSoleCopy(leaving)
                    .or(() -> parts.sessions.describeSoleSession(leaving)));
    custodyAudit =
        new CustodyAudit(context, parts.links, parts.streams, parts.custody, contents, coverage);
    rangeFetcher =
        new RangeFetcher(
            context, parts.links, parts.budget, parts.custody, baselines, floor, reclaimer);
    rangeServer = new RangeServer(context, parts.streams, baselines, rangeFetcher);
    repair =
        new DamageRepair(
            context,
            parts.roster,
            parts.streams,
            parts.journal,
            parts.view,
            parts.syncQueue,
            parts.deliverer,
            parts.sequencer,
            baselines,
            floor,
            parts.custody,
            custodyAudit,
            rangeFetcher,
            this::getPinIndex);
    space = new BudgetLogSpace(parts.budget, budgetAdjuster, parts.segments);
    pins =
        new DurablePins(
            context,
            new CursorLocator(parts.journal, parts.streams),
            floor::getFrontier,
            repair::readBatch,
            space);
    readerPin = new ReaderPin(context, parts.journal, parts.segments, parts.budget, parts.leases);
    sessionPins =
        new SessionPins(
            context, new CursorLocator(parts.journal, parts.streams), pins, space, parts.sessions);
    parts.sessions.setHistory(sessionPins);
    baselineServer = new BaselineServer(context.getLog(), parts.links, baselines);
    adoption =
        new BaselineAdoption(
            context,
            parts.streams,
            parts.counts,
            parts.journal,
            parts.groups,
            parts.deliverer,
            parts.readiness,
            parts.stable,
            baselines,
            floor,
            parts);
    backlogFlush = new BacklogFlush(context, new CursorLocator(parts.journal, parts.streams), pins);
    download =
        new BaselineDownload(
            context,
            parts.links,
            parts.streams,
            parts.journal,
            parts.budget,
            parts.gate,
            parts.replicator,
            baselines,
            adoption,
            this::runAdoption);
  }

  /** Returns the first journal index that a baseline's adoption needs, or the maximum. */
  public long getStagingIndex() {
    return Math.min(download.getStagingIndex(), adoption.getStagingIndex());
  }

  public void tick() {
    CursorLeases cursorLeases = parts.subscriptions.getCursorLeases();
    sessionPins.tick(cursorLeases);
    parts.budget.getPeerOffers().setPeers(parts.links.getLivePeers());
    long retainedIndex = parts.retained.isStalled() ? parts.retained.getPinIndex() : Long.MAX_VALUE;
    cursorLeases.updateSessionLeases(!parts.budget.canPublishState(), sessionPins::isPinActive);
    parts.leases.tick();
    parts.sessions.setDeliveryBlocked(
        !parts.budget.canPublishState() || parts.leases.isPausingBacklog());
    readerPin.tick(reclaimer.getMissingBytes());
    parts.context.getLoad().setBlockedBySubscriber(readerPin.isBlockingLog());
    long pinIndex =
        Math.max(
            Math.min(Math.min(pins.getLimitIndex(), retainedIndex), readerPin.getIndex()),
            parts.journal.getFirstIndex());
    reclaimer.setPinIndex(pinIndex < parts.journal.getDurableEnd() ? pinIndex : Long.MAX_VALUE);
    boolean advancing =
        readerPin.getIndex() < pins.getLimitIndex() ? readerPin.isAdvancing() : pins.isAdvancing();
    parts.budget.setPinAdvancing(advancing && retainedIndex == Long.MAX_VALUE);
    budgetAdjuster.tick();
    download.tick();
    backlogFlush.tick();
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
    reclaimer.runCycle(
        () ->
            Math.min(
                Math.min(pins.getLimitIndex(), sessionPins.getLimitIndex()),
                parts.retained.getPinIndex()),
        getStagingIndex());
    parts.deliverer.setWaitingForSpace(reclaimer.mustDeliveryWait());
    parts.budget.update(parts.view.getDigest() == parts.roster.getDigest());
    if (reclaimer.getMissingBytes() > 0
        || parts.budget.needsBaseline(!parts.streams.hasUnstable())) {
      baselines.requestCheckpoint(false);
    }
    baselines.runCycle();
  }

  NodeSnapshot.Retention createSnapshot() {
    return new NodeSnapshot.Retention(
        baselines.getAppendedId(),
        adoption.getNextIndex(),
        adoption.getEndIndex(),
        repair.listRanges());
  }

  void restore(NodeSnapshot.Retention snapshot) {
    baselines.restore(snapshot);
    adoption.resume(snapshot.nextStagedIndex(), snapshot.stagedEndIndex());
  }

  void completeRecovery() {
    floor.completeRecovery();
    baselines.completeRecovery();
    budgetAdjuster.completeRecovery();
    parts.ledger.completeRecovery(floor.getIndex());
    custodyAudit.completeRecovery();
  }

  /** A disk that was empty has no message that its sources lack. */
  private void runAdoption(Runnable action) {
    if (parts.initialCatchUp.isPending()) {
      action.run();
    } else {
      backlogFlush.runAfterFlush(action);
    }
  }

  private long getPinIndex() {
    return pins.getLimitIndex();
  }
}
