package io.meridel.core.node;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.membership.Readiness;
import io.meridel.protocol.query.FrontierQueries;
import io.meridel.protocol.query.MessageRouter;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.protocol.subscription.Subscriptions;
import io.meridel.protocol.view.CurrentView;
import io.meridel.services.admin.Administration;
import io.meridel.services.admin.BacklogLimitSetting;
import io.meridel.services.admin.BudgetSetting;
import io.meridel.services.admin.ConfigAnnouncer;
import io.meridel.services.admin.ConfigChange;
import io.meridel.services.admin.ConfigFetcher;
import io.meridel.services.admin.DiskAudit;
import io.meridel.services.admin.Drain;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.services.admin.LocalSettings;
import io.meridel.services.admin.LossDeclaration;
import io.meridel.services.admin.LossResponder;
import io.meridel.services.admin.PauseCatchUp;
import io.meridel.services.admin.RemainderDeclaration;
import io.meridel.services.admin.ReplicatedConfig;
import io.meridel.services.admin.RetirementRisk;
import io.meridel.services.admin.RosterChange;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import java.util.List;

/** Constructs the operator's commands, and connects durable subscriptions to the other servers. */
record AdminWiring(
    Readiness readiness,
    Links links,
    CurrentView view,
    Publishing publishing,
    FrontierQueries queries,
    MessageRouter router,
    Subscriptions subscriptions)
    implements DurableSubscriptions.Peers {
  static Administration createAdministration(NodeAssembly parts) {
    DurableSubscriptions durableSubscriptions =
        new DurableSubscriptions(
            parts.context,
            parts.roster,
            new CursorLocator(parts.journal, parts.streams),
            parts.syncQueue,
            parts.retention.pins,
            parts.retention.space,
            new AdminWiring(
                parts.readiness,
                parts.links,
                parts.view,
                parts.publishing,
                parts.queries,
                parts.router,
                parts.subscriptions),
            new PauseCatchUp(
                parts.context, parts.links, parts.view, parts.readiness, parts.barrier));
    Drain drain =
        new Drain(
            parts.context,
            parts.roster,
            parts.links,
            parts.view,
            parts.syncQueue,
            parts.journal,
            parts.admission,
            parts.publishing,
            parts.installer,
            parts.retention.custodyTransfer,
            parts.retention.coverage,
            new BackupWiring(parts),
            parts.sessions);
    RetirementRisk risk =
        new RetirementRisk(
            parts.context,
            parts.roster,
            parts.links,
            parts.streams,
            parts.view,
            parts.journal,
            parts.replicator,
            parts.deliverer,
            parts.retained,
            parts.publishing,
            durableSubscriptions,
            parts.sessions);
    LossResponder responder =
        new LossResponder(
            parts.context,
            parts.links,
            parts.streams,
            parts.sequencer,
            parts.retention.baselines,
            parts.retention.repair::mayBecomeReadable);
    ReplicatedConfig config = new ReplicatedConfig();
    ConfigAnnouncer announcer =
        new ConfigAnnouncer(
            parts.context,
            config,
            parts.publishing,
            () ->
                parts.admission.findSendBlockReason() == null
                    || (parts.admission.findSendBlockReason() == RefusalReason.DRAINING
                        && parts.readiness.isReady()));
    return new Administration(
        parts.context,
        parts.roster,
        parts.links,
        config,
        announcer,
        new ConfigFetcher(
            parts.context,
            parts.links,
            parts.journal,
            config,
            () -> parts.admission.findSendBlockReason() != null),
        new LocalSettings(parts.journal),
        parts.readiness,
        new BudgetSetting(
            parts.context,
            parts.journal,
            parts.budget,
            parts.retention.budgetAdjuster,
            config,
            announcer,
            parts.initialCatchUp::isPending,
            () -> parts.retained.getLatestState().getByteCount()),
        new BacklogLimitSetting(
            parts.context, parts.links, config, parts.replicator.getBacklog().getLimits()),
        durableSubscriptions,
        drain,
        risk,
        responder,
        request ->
            new RosterChange(
                parts.context,
                parts.roster,
                parts.links,
                parts.readiness,
                parts.publishing,
                parts.retention.custodyAudit,
                drain,
                risk,
                request),
        request ->
            request.id().equals(RemainderDeclaration.ID)
                ? new RemainderDeclaration(
                    parts.context,
                    parts.roster,
                    parts.links,
                    parts.publishing,
                    parts.retained,
                    request.dryRun())
                : new LossDeclaration(
                    parts.context,
                    parts.roster,
                    parts.links,
                    parts.streams,
                    parts.deliverer,
                    parts.publishing,
                    responder,
                    request),
        request ->
            new ConfigChange(
                parts.context,
                parts.roster,
                parts.links,
                parts.readiness,
                parts.publishing,
                config,
                request),
        () ->
            new DiskAudit(
                parts.context, parts.links, parts.publishing, parts.retention.custodyAudit));
  }

  @Override
  public boolean isReady() {
    return readiness.isReady();
  }

  @Override
  public boolean isInView(long server) {
    return view.contains(server);
  }

  @Override
  public List<Long> listViewMembers() {
    return view.getMembers();
  }

  @Override
  public Subscription openSubscription(Frontier cursor) {
    return subscriptions.open(new Subscription.Start.After(cursor), false);
  }

  @Override
  public void publishRecord(ControlRecord record, Runnable onStored) {
    publishing.publishControl(record, _ -> onStored.run());
  }
}
