package io.meridel.core.node;

import io.meridel.core.checkpoint.NodeSnapshot;
import io.meridel.core.checkpoint.ReplicatedState;
import io.meridel.core.status.BacklogReporter;
import io.meridel.core.status.LogReporter;
import io.meridel.core.status.MergeForecast;
import io.meridel.core.status.NeighborReports;
import io.meridel.core.status.StatusReporter;
import io.meridel.protocol.BatchEncoder;
import io.meridel.protocol.Network;
import io.meridel.protocol.delivery.ComponentBarrier;
import io.meridel.protocol.delivery.DeclaredLosses;
import io.meridel.protocol.delivery.Deliverer;
import io.meridel.protocol.delivery.DeliveryRule;
import io.meridel.protocol.delivery.DeliveryState;
import io.meridel.protocol.delivery.MergePacer;
import io.meridel.protocol.delivery.NamedMessageEnd;
import io.meridel.protocol.delivery.SiteBarrierResponder;
import io.meridel.protocol.delivery.SiteBarriers;
import io.meridel.protocol.journal.JoinPosition;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.membership.InitialCatchUp;
import io.meridel.protocol.membership.Readiness;
import io.meridel.protocol.membership.ViewInstaller;
import io.meridel.protocol.query.FrontierQueries;
import io.meridel.protocol.query.MessageRouter;
import io.meridel.protocol.query.QueryRounds;
import io.meridel.protocol.replication.Replicator;
import io.meridel.protocol.replication.ReserveGate;
import io.meridel.protocol.retention.BacklogAdmission;
import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.retention.Custody;
import io.meridel.protocol.retention.FillForecast;
import io.meridel.protocol.retention.HistoryLeases;
import io.meridel.protocol.retention.KeepRule;
import io.meridel.protocol.retention.SegmentTable;
import io.meridel.protocol.retention.SpaceLedger;
import io.meridel.protocol.retention.ThirdCopyPolicy;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.sequencing.Admission;
import io.meridel.protocol.sequencing.PredecessorAvailability;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.protocol.sequencing.Sequencer;
import io.meridel.protocol.service.ServiceRegistry;
import io.meridel.protocol.stability.StableFrontier;
import io.meridel.protocol.stream.MessageCounts;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.BatchSource;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.protocol.subscription.Subscriptions;
import io.meridel.protocol.view.CurrentView;
import io.meridel.services.admin.Administration;
import io.meridel.services.admin.FeatureLevels;
import io.meridel.services.admin.LocalSettings;
import io.meridel.services.group.Groups;
import io.meridel.services.group.JoinQuota;
import io.meridel.services.investigation.Investigation;
import io.meridel.services.retained.GapStarts;
import io.meridel.services.retained.RetainedBatches;
import io.meridel.services.retained.RetainedStore;
import io.meridel.services.session.ClientSessions;
import io.meridel.wire.Batch;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.ConsumerFrame;
import io.meridel.wire.peer.QueryMessage;
import io.meridel.wire.peer.RoutedFrame;
import io.meridel.wire.peer.RoutedMessage;
import io.meridel.wire.peer.SessionFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The composition root: it constructs the parts of a node and passes each its collaborators. No
 * part refers to it.
 */
public final class NodeAssembly implements ReplicatedState {
  public final Context context;
  public final Roster roster;
  public final Links links;
  public final StreamTable streams;
  public final MessageCounts counts = new MessageCounts();
  public final CurrentView view = new CurrentView();
  public final SyncQueue syncQueue;
  public final Journal journal;
  final Investigation investigation;
  public final SegmentTable segments = new SegmentTable();
  public final Budget budget;
  public final KeepRule keepRule;
  public final SpaceLedger ledger;
  public final HistoryLeases leases;
  public final Custody custody;
  public final Groups groups;
  public final Subscriptions subscriptions;
  public final RetainedBatches retainedBatches = new RetainedBatches();
  public final RetainedStore retained;
  public final DeliveryState deliveryState;
  public final Deliverer deliverer;
  public final MergePacer mergePacer;
  public final ReserveGate gate;
  public final Replicator replicator;

  public final InitialCatchUp initialCatchUp;
  public final Readiness readiness;

  public final Admission admission;
  public final Sequencer sequencer;
  public final Publishing publishing;
  public final ControlPlane control;
  public final ViewInstaller installer;
  public final StableFrontier stable;
  public final MessageRouter router;
  public final FrontierQueries queries;
  public final QueryRounds queryRounds;
  public final ComponentBarrier barrier;
  public final ClientSessions sessions;
  public final RetentionAssembly retention;
  public final DeclaredLosses losses = new DeclaredLosses();
  public final NamedMessageEnd namedMessageEnd;
  public final GapStarts gapStarts = new GapStarts();
  public final SiteBarriers siteBarriers;
  public final SiteBarrierResponder siteBarrierResponder;
  public final Administration administration;
  public final ServiceRegistry services;

  public NodeAssembly(Context context, Network network, BatchEncoder encoder) {
    this.context = context;
    streams = new StreamTable(context.getLog());
    roster = new Roster(context.getConfig().servers());
    links = new Links(context, network, roster);
    syncQueue = new SyncQueue(context);
    journal = new Journal(context, syncQueue, streams);
    investigation = new Investigation(context, journal, streams);
    budget = new Budget(context.getLog(), segments);
    custody = new Custody(context, streams, journal, syncQueue, budget);
    groups = new Groups(context, roster, view, new JoinQuota(context.getLog(), streams, budget));
    subscriptions =
        new Subscriptions(
            context, journal, streams, roster, view, createBatchSource(), this::requestWholeRound);
    deliveryState =
        new DeliveryState(
            context, streams, counts, this::deliverControlRecord, retainedBatches::onDelivered);
    mergePacer = new MergePacer(context, subscriptions, view);
    siteBarriers = new SiteBarriers(streams);
    DeliveryRule deliveryRule =
        new DeliveryRule(context, streams, links, view, budget, losses, siteBarriers);

    deliverer =
        new Deliverer(context, streams, journal, deliveryRule, deliveryState, counts, mergePacer);
    keepRule = new KeepRule(context, streams, custody, new ThirdCopyPolicy(context, roster, links));
    ledger = new SpaceLedger(context, streams, keepRule, segments);
    custody.setObserver(ledger);
    leases =
        new HistoryLeases(
            context,
            new CursorLocator(journal, streams),
            segments,
            links,
            budget,
            ledger,
            subscriptions);
    BacklogAdmission backlogAdmission =
        new BacklogAdmission(
            streams, budget, leases, deliverer::getHeldBytes, deliverer::computeHeldShare);
    gate =
        new ReserveGate(context, streams, budget, custody, losses, siteBarriers, backlogAdmission);
    replicator = new Replicator(context, streams, links, syncQueue, deliverer, gate, view);
    installer = new ViewInstaller(context, roster, streams, journal, view, replicator, deliverer);
    stable = new StableFrontier(streams, counts, context.getListener()::onStable);
    control =
        new ControlPlane(
            context,
            links,
            streams,
            journal,
            view,
            replicator,
            mergePacer,
            deliveryRule,
            installer,
            stable,
            budget::needsFastStability);

    initialCatchUp = new InitialCatchUp(context, links, streams, journal, view);
    readiness = new Readiness(context, roster, links, initialCatchUp, control.reports);

    admission =
        new Admission(
            context,
            roster,
            links,
            streams,
            budget,
            journal,
            readiness,
            losses,
            new PredecessorAvailability(
                context.getLog(), streams, deliverer, replicator::isOffered));
    sequencer =
        new Sequencer(
            context, roster, links, streams, view, budget, custody, replicator, encoder, admission);

    router = new MessageRouter(context, links, control::findNextLeader, this::onRoutedMessage);
    queries =
        new FrontierQueries(
            context,
            router,
            new QueryWiring(
                context.getSelf().site(),
                streams,
                journal,
                readiness,
                initialCatchUp,
                admission,
                deliverer,
                gate));
    queryRounds =
        new QueryRounds(
            context,
            links,
            view,
            router,
            queries,
            control.exchange::isReachable,
            control.reports::getIntervalMicros);
    publishing =
        new Publishing(context, links, streams, journal, admission, sequencer, queryRounds);
    namedMessageEnd = new NamedMessageEnd(context, roster, streams, queryRounds);
    BarrierWiring component = new BarrierWiring(links, readiness, control.exchange);
    barrier = new ComponentBarrier(context, streams, deliverer, component, queryRounds);
    siteBarrierResponder =
        new SiteBarrierResponder(context, links, siteBarriers, barrier, this::publishControl);
    sessions =
        new ClientSessions(
            context,
            roster,
            new SessionWiring(
                context.getSelfId(),
                context.getLog(),
                journal,
                links,
                streams,
                view,
                budget,
                admission,
                publishing,
                sequencer,
                component,
                barrier,
                router,
                queries,
                this::getLocalSettings));
    retention = new RetentionAssembly(this);
    retained =
        new RetainedStore(
            context,
            streams,
            journal,
            links,
            retainedBatches,
            gapStarts,
            this::readBatch,
            budget::hasReserve,
            retention.adoption::isPending);
    administration = AdminWiring.createAdministration(this);
    services =
        new ServiceRegistry(
            // The first service stops an older build before another decodes a record.
            new FeatureLevels(
                context, links, view, syncQueue, initialCatchUp, publishing, administration),
            roster,
            groups,
            sessions,
            losses,
            gapStarts,
            siteBarriers,
            administration);
  }

  private LocalSettings getLocalSettings() {
    return administration.localSettings;
  }

  StatusReporter createStatusReporter() {
    return new StatusReporter(
        context,
        roster,
        view,
        counts,
        subscriptions,
        deliverer,
        readiness,
        admission,
        publishing,
        control.stability,
        Map.of(
            "leader", control.election::isLeader,
            "sequencer", sequencer::isActive,
            "standby", publishing::isStandby,
            "gateway", replicator::isGateway,
            "relay", replicator::isRelay,
            "custodian", replicator::isCustodian),
        new BacklogReporter(
            context,
            roster,
            streams,
            view,
            deliverer,
            replicator,
            control.exchange,
            new NeighborReports(context, links),
            new MergeForecast(
                context,
                links,
                streams,
                view,
                journal,
                replicator.getBacklog().getLimits(),
                ledger::getDeliveredBatchBytes,
                control.exchange::isReachable)),
        new LogReporter(
            context.getLog(),
            budget,
            ledger,
            retention.budgetAdjuster,
            new FillForecast(context, links, budget),
            retention.floor,
            retention.pins,
            subscriptions.getCursorLeases(),
            retention.repair,
            retention.custodyAudit));
  }

  /** Captures the state as of the log's appended position. */
  NodeSnapshot captureSnapshot() {
    List<JournalRecord.Event> localEvents = new ArrayList<>(journal.listLocalEvents());
    localEvents.addAll(services.listLocalEvents());
    localEvents.addAll(retainedBatches.listLocalEvents());
    localEvents.addAll(initialCatchUp.listLocalEvents());

    return new NodeSnapshot(
        readiness.isEstablished(),
        journal.getHead(),
        journal.getStart(),
        view.getInstalled(),
        streams.createSnapshot(),
        counts.createSnapshot(),
        services.listRecords(),
        groups.listPositions(),
        custody.createSnapshot(),
        retention.createSnapshot(),
        administration.createSnapshot(),
        localEvents);
  }

  @Override
  public void clearSuperseded() {
    services.clearSuperseded();
  }

  @Override
  public void prepareAdoption(NodeSnapshot baseline) {
    retained.prepareAdoption(baseline.localEvents(), baseline.position().delivered());
  }

  @Override
  public void applyControlRecord(ControlRecord record) {
    services.applyRecord(record);
  }

  private void onRoutedMessage(RoutedFrame.Endpoint origin, RoutedMessage message) {
    switch (message) {
      case QueryMessage query -> queryRounds.onMessage(origin, query);
      case ConsumerFrame frame -> administration.durableSubscriptions.groups.onFrame(origin, frame);
      case SessionFrame frame ->
          sessions.onFrame(origin.site(), frame, reply -> router.send(origin, reply));
    }
  }

  private void publishControl(ControlRecord record) {
    publishing.publishControl(record, _ -> {});
  }

  private BatchSource createBatchSource() {
    return new BatchSource() {
      @Override
      public void readBatch(long stream, long sequence, Consumer<@Nullable Batch> callback) {
        NodeAssembly.this.readBatch(stream, sequence, callback);
      }

      @Override
      public boolean isUnobtainable(long stream, long sequence) {
        return retention.repair.isUnobtainable(stream, sequence);
      }
    };
  }

  private void readBatch(long stream, long sequence, Consumer<@Nullable Batch> callback) {
    retention.repair.readBatch(stream, sequence, callback);
  }

  private void deliverControlRecord(ControlRecord record, long stream, long sequence) {
    applyControlRecord(
        record instanceof ControlRecord.LostStreamRange loss
            ? loss.withDeclaration(Frontier.of(stream, sequence))
            : record);
    if (record instanceof ControlRecord.JoinGroup join) {
      groups.addPosition(new JoinPosition(join.membershipId(), stream, sequence));
    }
  }

  private QueryRounds.Round requestWholeRound() {
    return queryRounds.requestRound(_ -> true);
  }
}
