package io.meridel.core.node;

import io.meridel.protocol.Rule;
import io.meridel.protocol.delivery.DeliveryRule;
import io.meridel.protocol.delivery.MergePacer;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.membership.ClientPlacement;
import io.meridel.protocol.membership.Ejection;
import io.meridel.protocol.membership.Election;
import io.meridel.protocol.membership.GroupFlusher;
import io.meridel.protocol.membership.LeaderOverlay;
import io.meridel.protocol.membership.ProgressExchange;
import io.meridel.protocol.membership.ViewCoordinator;
import io.meridel.protocol.membership.ViewInstaller;
import io.meridel.protocol.progress.PeerReports;
import io.meridel.protocol.progress.ProgressAggregator;
import io.meridel.protocol.progress.ReportSender;
import io.meridel.protocol.replication.Replicator;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stability.Stability;
import io.meridel.protocol.stability.StableFrontier;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.RoutedFrame;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Constructs the parts for progress reports, membership and stability, and runs them in order. */
public final class ControlPlane {
  public final PeerReports reports;
  public final Election election;
  public final Ejection ejection;
  public final ProgressExchange exchange;
  public final Stability stability;
  public final ClientPlacement placement;

  private final Links links;
  private final ProgressAggregator aggregator;
  private final ReportSender sender;
  private final LeaderOverlay overlay;
  private final MergePacer mergePacer;
  private final DeliveryRule deliveryRule;
  private final ViewInstaller installer;
  private final GroupFlusher flusher;
  private final ViewCoordinator coordinator;

  ControlPlane(
      Context context,
      Links links,
      StreamTable streams,
      Journal journal,
      CurrentView view,
      Replicator replicator,
      MergePacer mergePacer,
      DeliveryRule deliveryRule,
      ViewInstaller installer,
      StableFrontier stable,
      BooleanSupplier fastTurnover) {
    this.links = links;
    this.mergePacer = mergePacer;
    this.deliveryRule = deliveryRule;
    this.installer = installer;
    aggregator =
        new ProgressAggregator(
            context,
            streams,
            new DataPlaneAdapter(replicator, deliveryRule),
            context.isEnabled(Rule.EXPAND_ONLY_CLOSED_FRONTIERS)
                ? StreamState::getDelivered
                : StreamState::getDurable);

    reports = new PeerReports(context, links, streams, aggregator);
    sender = new ReportSender(context);
    overlay = new LeaderOverlay(context, links, streams, aggregator);
    election = new Election(context, links, reports, overlay);
    ejection = new Ejection(context, links, reports, election, aggregator.getOwnTable());
    exchange =
        new ProgressExchange(
            context,
            links,
            streams,
            journal,
            view,
            aggregator,
            reports,
            sender,
            overlay,
            election,
            ejection);
    placement = new ClientPlacement(context, links, view, election, exchange);
    flusher = new GroupFlusher(context, links, overlay, installer);
    coordinator = new ViewCoordinator(context, links, reports, overlay, view);
    stability =
        new Stability(
            context,
            links,
            streams,
            stable,
            fastTurnover,
            aggregator,
            reports,
            sender,
            overlay,
            election,
            exchange);
  }

  /** Election follows the reports, since later parts rely on each follower having a summary. */
  public void tick() {
    reports.tick();
    election.tick();
    deliveryRule.setGrantDelay(reports.computePropagationDelayMicros());
    mergePacer.tick(links.getRoster().getMembers().size(), exchange.computeFeedbackMicros());
    exchange.tick();
    deliveryRule.setStartPhase(exchange.findStartPhase());
    flusher.tick();
    coordinator.tick();
    if (election.isCatchingUp()) {
      installer.leaveView();
    }
    stability.tick();
  }

  /** Returns the next leader on the path from this server to {@code target}, or null. */
  @Nullable Peer findNextLeader(RoutedFrame.Endpoint target) {
    return election.isLeader()
        ? overlay.findNextLeader(target.server(), target.site())
        : links.find(election.getLeaderId());
  }

  public void onFrame(Peer peer, MembershipFrame frame) {
    switch (frame) {
      case MembershipFrame.Report report -> exchange.onReport(peer, report);
      case MembershipFrame.FullStateRequest request when request.group() == Ids.NONE ->
          sender.resetReports(peer);
      case MembershipFrame.FullStateRequest request -> overlay.sendFullState(peer, request.group());
      case MembershipFrame.Reachability reachability -> exchange.onReachability(peer, reachability);
      case MembershipFrame.Stable stable -> stability.onStable(peer, stable);
      case MembershipFrame.Flood flood -> overlay.onFlood(peer, flood);
      case MembershipFrame.FlushRequest request ->
          installer.flush(
              request.viewId(),
              request.timeoutMicros(),
              report -> peer.send(new MembershipFrame.FlushReply(report)));
      case MembershipFrame.FlushReply reply -> flusher.onReport(peer.getId(), reply.result());
      case MembershipFrame.FlushDecision decision -> installer.onDecision(decision.result());
    }
  }

  private record DataPlaneAdapter(Replicator replicator, DeliveryRule deliveryRule)
      implements ProgressAggregator.DataPlane {
    @Override
    public void onRemoteProgress(Frontier delivered, Frontier available) {
      replicator.onDeliveredElsewhere(delivered);
      replicator.onAvailable(available);
    }

    @Override
    public void setViewGrant(long stream, long granted, long delivered) {
      deliveryRule.setViewGrant(stream, granted, delivered);
    }
  }
}
