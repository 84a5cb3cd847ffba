package io.meridel.services.admin;

import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.membership.Readiness;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.service.ReplicatedStateMachine;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Ids;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.peer.AdminFrame;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.SubscriptionFrame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The operator's commands, and the state that they keep in the log. */
public final class Administration implements ReplicatedStateMachine {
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
  public final Roster roster;
  public final Drain drain;
  public final ReplicatedConfig config;
  public final ConfigAnnouncer announcer;
  public final LocalSettings localSettings;
  public final BudgetSetting budget;
  public final BacklogLimitSetting backlogLimits;
  private final ConfigFetcher fetcher;
  private final Readiness readiness;
  private final LossResponder lossResponder;
  private final Function<RosterChange.Request, Operation> rosterChangeFactory;
  private final Function<LossDeclaration.Request, Operation> lossDeclarationFactory;
  private final Function<ConfigChange.Request, Operation> configChangeFactory;
  private final Supplier<Operation> diskAuditFactory;
  private final Context context;
  private final Links links;
  private final RetirementRisk risk;
  private final Map<Long, Lease> leasesById = new LinkedHashMap<>();

  public Administration(
      Context context,
      Roster roster,
      Links links,
      ReplicatedConfig config,
      ConfigAnnouncer announcer,
      ConfigFetcher fetcher,
      LocalSettings localSettings,
      Readiness readiness,
      BudgetSetting budget,
      BacklogLimitSetting backlogLimits,
      DurableSubscriptions durableSubscriptions,
      Drain drain,
      RetirementRisk risk,
      LossResponder lossResponder,
      Function<RosterChange.Request, Operation> rosterChangeFactory,
      Function<LossDeclaration.Request, Operation> lossDeclarationFactory,
      Function<ConfigChange.Request, Operation> configChangeFactory,
      Supplier<Operation> diskAuditFactory) {
    this.diskAuditFactory = diskAuditFactory;
    this.context = context;
    this.roster = roster;
    this.links = links;
    this.config = config;
    this.announcer = announcer;
    this.fetcher = fetcher;
    this.localSettings = localSettings;
    this.readiness = readiness;
    this.budget = budget;
    this.backlogLimits = backlogLimits;
    this.configChangeFactory = configChangeFactory;
    this.lossResponder = lossResponder;
    this.rosterChangeFactory = rosterChangeFactory;
    this.lossDeclarationFactory = lossDeclarationFactory;
    this.durableSubscriptions = durableSubscriptions;
    this.drain = drain;
    this.risk = risk;
  }

  /** Returns whether this server has caught up with the servers that it reaches. */
  public boolean isReady() {
    return readiness.isReady();
  }

  /** Starts a roster change, and returns the id for {@link #pollOperation}. */
  public long startRosterChange(RosterChange.Request request) {
    return start(rosterChangeFactory.apply(request));
  }

  public long startConfigChange(ConfigChange.Request request) {
    return start(configChangeFactory.apply(request));
  }

  public long startDiskAudit() {
    return start(diskAuditFactory.get());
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
    Operation.Progress progress = lease.operation().pollProgress();
    if (progress.state() == Operation.State.RUNNING) {
      leasesById.put(id, new Lease(lease.operation(), context.getNow()));
    }
    return progress;
  }

  @Override
  public void onFrame(long senderId, PeerFrame frame) {
    Peer sender = Objects.requireNonNull(links.find(senderId));
    switch (frame) {
      case AdminFrame.DrainQuery query -> sender.send(drain.answer(query));
      case SubscriptionFrame.CursorQuery query ->
          durableSubscriptions.queries.onQuery(sender, query);
      case SubscriptionFrame.CursorAnswer answer ->
          durableSubscriptions.queries.onAnswer(sender, answer);
      case SubscriptionFrame.MatchQuery query -> durableSubscriptions.scans.onQuery(sender, query);
      case SubscriptionFrame.MatchPage page -> durableSubscriptions.fetcher.onPage(page);
      case AdminFrame.ConfigQuery query -> sender.send(config.answerQuery(query));
      case AdminFrame.ConfigPage page -> fetcher.onPage(sender, page);
      case AdminFrame.ConfigPush push -> fetcher.mergeEntries(push.entries());
      case AdminFrame.LossQuery query -> sender.send(lossResponder.answerQuery(query));
      default -> leasesById.values().forEach(lease -> lease.operation().onAnswer(senderId, frame));
    }
  }

  @Override
  public void runTimers() {
    announcer.tick();
    fetcher.tick();
    budget.tick();
    backlogLimits.tick();
    drain.tick();
    risk.tick();
    durableSubscriptions.tick();
    // An operation that nobody polls stops, so an interrupted command has no late effect.
    leasesById
        .values()
        .removeIf(lease -> context.getAge(lease.polledAt()) > Timing.LEASE_DURATION_MICROS);
    leasesById.values().forEach(lease -> lease.operation().tick());
  }

  @Override
  public void applyRecord(ControlRecord record) {
    if (record instanceof ControlRecord.ConfigEntry entry) {
      config.apply(entry);
    } else {
      durableSubscriptions.records.apply(record);
    }
  }

  @Override
  public List<ControlRecord> listRecords() {
    return Stream.concat(
            config.listRecords().stream(), durableSubscriptions.records.listRecords().stream())
        .toList();
  }

  @Override
  public void replayEvent(JournalRecord.Event event) {
    switch (event) {
      case JournalRecord.DrainChanged changed -> drain.restore(changed.leavingServers());
      case JournalRecord.BudgetChanged changed -> budget.restore(changed);
      case JournalRecord.BudgetEntryHandled handled -> budget.restore(handled);
      case JournalRecord.ConfigFetched fetched -> config.apply(fetched.entry());
      case JournalRecord.LocalSettingChanged changed -> localSettings.restore(changed);
      default -> durableSubscriptions.records.replay(event);
    }
  }

  @Override
  public List<JournalRecord.Event> listLocalEvents() {
    List<JournalRecord.Event> events = new ArrayList<>(durableSubscriptions.records.listEvents());
    events.add(budget.createHandledEvent());
    events.addAll(localSettings.listEvents());
    return events;
  }

  public Snapshot createSnapshot() {
    return new Snapshot(List.of(), drain.getLeavingServers(), budget.getCurrent());
  }

  public void restore(Snapshot snapshot) {
    snapshot
        .durableCopies()
        .forEach(copy -> replayEvent(new JournalRecord.UnfilteredDurableStored(copy)));
    drain.restore(snapshot.leavingServers());
    budget.restore(snapshot.budget());
  }

  @Override
  public void clearSuperseded() {
    durableSubscriptions.clearShared();
  }

  @Override
  public void completeRecovery() {
    budget.completeRecovery();
    durableSubscriptions.records.completeRecovery();
    drain.tick();
  }

  long start(Operation operation) {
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
