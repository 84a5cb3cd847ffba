package io.meridel.core.node;

import io.meridel.core.admin.Administration;
import io.meridel.core.admin.BacklogLimitSetting;
import io.meridel.core.admin.BudgetSetting;
import io.meridel.core.admin.ConfigAnnouncer;
import io.meridel.core.admin.ConfigChange;
import io.meridel.core.admin.ConfigFetcher;
import io.meridel.core.admin.DiskAudit;
import io.meridel.core.admin.Drain;
import io.meridel.core.admin.DurableSubscriptions;
import io.meridel.core.admin.LocalSettings;
import io.meridel.core.admin.LossDeclaration;
import io.meridel.core.admin.LossResponder;
import io.meridel.core.admin.PauseCatchUp;
import io.meridel.core.admin.RemainderDeclaration;
import io.meridel.core.admin.ReplicatedConfig;
import io.meridel.core.admin.RetirementRisk;
import io.meridel.core.admin.RosterChange;
import io.meridel.core.link.Links;
import io.meridel.core.membership.Readiness;
import io.meridel.core.query.FrontierQueries;
import io.meridel.core.sequencing.Publishing;
import io.meridel.core.subscription.CursorLocator;
import io.meridel.core.view.CurrentView;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.RefusalReason;

/** Constructs the operator's commands, and connects durable subscriptions to the other servers. */
record AdminWiring(
    Readiness readiness,
    Links links,
    CurrentView view,
    Publishing publishing,
    FrontierQueries queries)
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
                parts.readiness, parts.links, parts.view, parts.publishing, parts.queries),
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
  public void publishRecord(ControlRecord record, Runnable onStored) {
    publishing.publishControl(record, _ -> onStored.run());
  }
}
