package io.meridel.core.status;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.delivery.Deliverer;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.membership.Readiness;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.sequencing.Admission;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.protocol.stability.Stability;
import io.meridel.protocol.stream.MessageCounts;
import io.meridel.protocol.subscription.Subscriptions;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Ids;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.DeliveryReport;
import io.meridel.wire.peer.StatusReport;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Describes a node's state. */
public final class StatusReporter {
  private final Context context;
  private final Roster roster;
  private final CurrentView view;
  private final MessageCounts counts;
  private final Subscriptions subscriptions;
  private final Deliverer deliverer;
  private final Readiness readiness;
  private final Admission admission;
  private final Publishing publishing;
  private final Stability stability;
  private final Map<String, BooleanSupplier> roles;
  private final BacklogReporter backlog;
  private final LogReporter log;

  public StatusReporter(
      Context context,
      Roster roster,
      CurrentView view,
      MessageCounts counts,
      Subscriptions subscriptions,
      Deliverer deliverer,
      Readiness readiness,
      Admission admission,
      Publishing publishing,
      Stability stability,
      Map<String, BooleanSupplier> roles,
      BacklogReporter backlog,
      LogReporter log) {
    this.context = context;
    this.roster = roster;
    this.view = view;
    this.counts = counts;
    this.subscriptions = subscriptions;
    this.deliverer = deliverer;
    this.readiness = readiness;
    this.admission = admission;
    this.publishing = publishing;
    this.stability = stability;
    this.roles = roles;
    this.backlog = backlog;
    this.log = log;
  }

  public void tick() {
    log.tick();
    backlog.tick();
  }

  public void onReport(Peer peer, StatusReport report) {
    backlog.onReport(peer, report);
  }

  public void onReport(Peer peer, DeliveryReport report) {
    backlog.onReport(peer, report);
  }

  public NodeStatus createStatus() {
    RefusalReason refusal = admission.findSendBlockReason();
    List<String> blockers = roster.getSortedNames(stability.getBlockers());
    return new NodeStatus(
        context.getSelf().name(),
        context.getSelf().site(),
        new NodeStatus.ViewStatus(
            Ids.format(view.getId()), roster.getSortedNames(view.getMembers())),
        counts.getDeliveredCount(),
        backlog.countHeldMessages(),
        counts.getStableCount(),
        subscriptions.countLagging(),
        deliverer.getBacklogWaitMillis(),
        readiness.isReady(),
        refusal == null,
        refusal == null ? null : refusal.getCode(),
        new NodeStatus.Latencies(
            context.getStoreLatency().createStatus(context.getNow()),
            context.getDeliveryLatency().createStatus(context.getNow())),
        publishing.createAdmissionStatus(),
        deliverer.createMergeStatus(),
        listRoles(),
        log.describeLog(blockers),
        backlog.listSites(),
        backlog.listNeighbors(),
        backlog.listHeld(),
        blockers,
        roster.getMembers().stream()
            .map(roster::describeMember)
            .sorted(Comparator.comparing(ServerInfo::name))
            .toList());
  }

  private List<String> listRoles() {
    return roles.entrySet().stream()
        .filter(role -> role.getValue().getAsBoolean())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
