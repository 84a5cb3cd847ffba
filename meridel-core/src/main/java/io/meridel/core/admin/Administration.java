package io.meridel.core.admin;

import io.meridel.core.durable.DurablePins;
import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.link.Peer;
import io.meridel.core.retention.Budget;
import io.meridel.core.retention.BudgetAdjuster;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Ids;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.peer.AdminFrame;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.SubscriptionFrame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The operator's commands, and the state that they keep in the log. */
public final class Administration {
  private static final int MAX_OPERATION_COUNT = 16;

  /**
   * The local state in a checkpoint. A server that adopts the checkpoint ignores it. Only release
   * 0.1.0 wrote {@code durableCopies}.
   */
  public record Snapshot(
      List<ControlRecord.UnfilteredDurableCopy> durableCopies,
      List<Long> leavingServers,
      JournalRecord.BudgetChanged budget) {}

  private record Lease(Operation operation, long polledAt) {}

  public final DurableSubscriptions durableSubscriptions;
  public final Drain drain;
  private final Journal journal;
  private final Budget logBudget;
  private final DurablePins pins;
  private final BudgetAdjuster budgetAdjuster;
  private final LossResponder lossResponder;
  private final Function<RosterChange.Request, Operation> rosterChangeFactory;
  private final Function<LossDeclaration.Request, Operation> lossDeclarationFactory;
  private final Context context;
  private final RetirementRisk risk;
  private final long configuredBudgetBytes;
  private final Map<Long, Lease> leasesById = new LinkedHashMap<>();
  private JournalRecord.BudgetChanged budget;

  public Administration(
      Context context,
      Journal journal,
      Budget logBudget,
      DurablePins pins,
      BudgetAdjuster budgetAdjuster,
      DurableSubscriptions durableSubscriptions,
      Drain drain,
      RetirementRisk risk,
      LossResponder lossResponder,
      Function<RosterChange.Request, Operation> rosterChangeFactory,
      Function<LossDeclaration.Request, Operation> lossDeclarationFactory) {
    this.context = context;
    this.journal = journal;
    this.logBudget = logBudget;
    this.pins = pins;
    this.budgetAdjuster = budgetAdjuster;
    this.lossResponder = lossResponder;
    this.rosterChangeFactory = rosterChangeFactory;
    this.lossDeclarationFactory = lossDeclarationFactory;
    this.durableSubscriptions = durableSubscriptions;
    this.drain = drain;
    this.risk = risk;
    configuredBudgetBytes = context.getLog().getBudgetBytes();
    budget = new JournalRecord.BudgetChanged(configuredBudgetBytes, configuredBudgetBytes);
  }

  /** Starts a roster change, and returns the id for {@link #pollOperation}. */
  public long startRosterChange(RosterChange.Request request) {
    return start(rosterChangeFactory.apply(request));
  }

  public long startDrain() {
    return start(drain.createOperation());
  }

  public long startLossDeclaration(LossDeclaration.Request request) {
    return start(lossDeclarationFactory.apply(request));
  }

  /** Returns an operation's progress and renews its lease. A final result is returned once. */
  public Operation.Progress pollOperation(long id) {
    Lease lease = leasesById.remove(id);
    if (lease == null) {
      throw new AdminException(
          ErrorCode.NOT_FOUND,
          "operation "
              + Ids.format(id)
              + " has ended or its server restarted; check the status and repeat the command");
    }
    Operation.Progress progress = lease.operation().getProgress();
    if (progress.state() == Operation.State.RUNNING) {
      leasesById.put(id, new Lease(lease.operation(), context.getNow()));
    }
    return progress;
  }

  /** Changes the budget, also for later starts until the configured budget is changed. */
  public void changeBudget(long budgetBytes, Runnable onDurable) {
    long pinnedBytes = logBudget.getPinnedBytes();
    if (budgetBytes < context.getLog().getBudgetBytes() && pinnedBytes > budgetBytes / 4 * 3) {
      throw AdminException.createConflict(
          pinnedBytes
              + " bytes cannot be freed, which is over 3/4 of a budget of "
              + budgetBytes
              + " bytes; see log.pinnedBy in the status");
    }
    budget = new JournalRecord.BudgetChanged(budgetBytes, configuredBudgetBytes);
    budgetAdjuster.setTargetBytes(budgetBytes);
    journal.append(budget, onDurable);
    context.logInfo("the log budget is now " + budgetBytes + " bytes");
  }

  public void onFrame(Peer sender, PeerFrame frame) {
    switch (frame) {
      case AdminFrame.DrainQuery query -> sender.send(drain.answer(query));
      case SubscriptionFrame.CursorQuery query ->
          sender.send(durableSubscriptions.answerQuery(query));
      case SubscriptionFrame.CursorAnswer answer -> durableSubscriptions.onAnswer(answer);
      case AdminFrame.LossQuery query -> sender.send(lossResponder.answerQuery(query));
      default ->
          leasesById.values().forEach(lease -> lease.operation().onAnswer(sender.getId(), frame));
    }
  }

  public void tick() {
    drain.tick();
    risk.tick();
    durableSubscriptions.tick();
    // An operation that nobody polls stops, so an interrupted command has no late effect.
    leasesById
        .values()
        .removeIf(lease -> context.getAge(lease.polledAt()) > Timing.LEASE_DURATION_MICROS);
    leasesById.values().forEach(lease -> lease.operation().tick());
  }

  /** Applies a delivered record. */
  public void apply(ControlRecord record) {
    durableSubscriptions.apply(record);
  }

  /** Returns the records from which {@link #apply} restores the replicated state. */
  public List<ControlRecord> listRecords() {
    return durableSubscriptions.listRecords();
  }

  /** Applies a journal record during recovery. Records of other parts have no effect. */
  public void replay(JournalRecord.Event event) {
    switch (event) {
      case JournalRecord.DrainChanged changed -> drain.restore(changed.leavingServers());
      case JournalRecord.BudgetChanged changed -> budget = changed;
      default -> durableSubscriptions.replay(event);
    }
  }

  /** Returns the events from which {@link #replay} restores the state outside the snapshot. */
  public List<JournalRecord.Event> listLocalEvents() {
    return pins.listEvents();
  }

  public Snapshot createSnapshot() {
    return new Snapshot(List.of(), drain.getLeavingServers(), budget);
  }

  public void restore(Snapshot snapshot) {
    snapshot
        .durableCopies()
        .forEach(copy -> replay(new JournalRecord.UnfilteredDurableStored(copy)));
    drain.restore(snapshot.leavingServers());
    budget = snapshot.budget();
  }

  public void completeRecovery() {
    if (budget.configuredBytes() != configuredBudgetBytes) {
      budget = new JournalRecord.BudgetChanged(configuredBudgetBytes, configuredBudgetBytes);
      journal.append(budget);
    } else if (budget.budgetBytes() != configuredBudgetBytes) {

      context.logInfo(
          "the log budget is " + budget.budgetBytes() + " bytes, as an operator set it");
      budgetAdjuster.restoreTargetBytes(budget.budgetBytes());
    }
    durableSubscriptions.completeRecovery();
    drain.tick();
  }

  private long start(Operation operation) {
    if (leasesById.size() >= MAX_OPERATION_COUNT) {
      throw new AdminException(
          ErrorCode.LIMIT_EXCEEDED,
          "this server runs the limit of " + MAX_OPERATION_COUNT + " operations");
    }
    long id = context.generateId();
    leasesById.put(id, new Lease(operation, context.getNow()));
    return id;
  }
}
