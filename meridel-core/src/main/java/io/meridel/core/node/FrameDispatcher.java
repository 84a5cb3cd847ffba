package io.meridel.core.node;

import io.meridel.core.status.StatusReporter;
import io.meridel.protocol.link.Peer;
import io.meridel.storage.StreamRange;
import io.meridel.wire.peer.AdminFrame;
import io.meridel.wire.peer.CustodyFrame;
import io.meridel.wire.peer.DeliveryReport;
import io.meridel.wire.peer.LinkFrame;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.RangeFrame;
import io.meridel.wire.peer.RepairFrame;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.RetainedFrame;
import io.meridel.wire.peer.RetentionFrame;
import io.meridel.wire.peer.RoutedFrame;
import io.meridel.wire.peer.SequencingFrame;
import io.meridel.wire.peer.StatusReport;
import io.meridel.wire.peer.SubscriptionFrame;

/** Passes each frame from a peer to the parts that handle it. */
record FrameDispatcher(NodeAssembly parts, StatusReporter statusReporter) {
  void dispatchFrame(Peer peer, PeerFrame frame) {
    switch (frame) {
      case LinkFrame.Ping ping -> {
        parts.links.onPing(peer, ping);
        parts.budget.getPeerOffers().recordOffer(peer);
      }
      case LinkFrame.Preconnect _, LinkFrame.Receipt _ -> {}
      case AdminFrame _, SubscriptionFrame _, CustodyFrame.AuditAnswer _ ->
          parts.services.onFrame(peer.getId(), frame);
      case ReplicationFrame.Locate locate -> {
        Runnable answer =
            () -> {
              parts.replicator.onFrame(peer, locate);
              parts.retention.rangeServer.onLocate(locate);
            };
        if (!parts.context.getLog().prefetchLocation(locate.stream(), locate.sequence(), answer)) {
          answer.run();
        }
      }
      case ReplicationFrame.Holding holding -> {
        parts.replicator.onFrame(peer, holding);
        parts.retention.rangeFetcher.onHolding(peer, holding);
        parts.retention.custodyConfirmation.onHolding(peer, holding);
      }
      case RangeFrame range -> parts.replicator.getBacklog().onFrame(peer, range);
      case ReplicationFrame other -> parts.replicator.onFrame(peer, other);
      case CustodyFrame.CustodyRequest request -> parts.sequencer.onCustodyRequest(peer, request);
      case CustodyFrame.CustodyQuery query ->
          peer.send(parts.retention.custodyAudit.answerQuery(query));
      case CustodyFrame.CustodyAnswer answer -> parts.retention.custodyAudit.onAnswer(peer, answer);
      case CustodyFrame.AuditQuery query ->
          peer.send(parts.retention.custodyAudit.answerAudit(query));
      case CustodyFrame.CoverageQuery query ->
          peer.send(parts.retention.coverage.answerQuery(peer, query));
      case CustodyFrame.CoverageAnswer answer -> parts.retention.coverage.onAnswer(peer, answer);
      case CustodyFrame.CustodyGrant grant -> {
        parts.sequencer.onCustodyGrant(peer, grant);
        parts.retention.custodyTransfer.onGrant(peer, grant);
      }
      case SequencingFrame.Forward forward -> parts.sequencer.onForward(peer, forward);
      case SequencingFrame.ForwardHeld forward ->
          parts.sequencer.onForwardHeld(peer.getId(), forward, peer::send);
      case SequencingFrame.PredecessorQuery query ->
          parts.publishing.getProbe().onQuery(peer, query);
      case SequencingFrame.PredecessorAnswer answer ->
          parts.publishing.getProbe().onAnswer(peer, answer);
      case SequencingFrame.ForwardStored stored -> parts.publishing.onStored(stored);
      case SequencingFrame.ForwardRejected rejected -> parts.publishing.onRejected(rejected);
      case RoutedFrame routed -> parts.router.onFrame(routed);
      case MembershipFrame membership -> parts.control.onFrame(peer, membership);
      case CustodyFrame.CustodyWithdrawal withdrawal ->
          parts.custody.withdraw(
              new StreamRange(
                  withdrawal.stream(), withdrawal.firstSequence(), withdrawal.lastSequence()),
              withdrawal.acknowledged());
      case RetainedFrame retained -> parts.retained.onFrame(peer, retained);
      case DeliveryReport report -> statusReporter.onReport(peer, report);
      case StatusReport report -> statusReporter.onReport(peer, report);
      case RetentionFrame lease -> parts.leases.onFrame(peer, lease);
      case RepairFrame.RangeRequest request ->
          parts.retention.rangeServer.onRangeRequest(peer, request);
      case RepairFrame.CatchUpQuery query -> parts.initialCatchUp.onQuery(peer, query);
      case RepairFrame.CatchUpAnswer answer -> parts.initialCatchUp.onAnswer(peer, answer);
      case RepairFrame.RangeBatch batch -> parts.retention.rangeFetcher.onRangeBatch(peer, batch);
      case RepairFrame.BaselineQuery query -> {
        // A server that lacks a lost range passes over it, and keeps the history around it.
        if (!parts.losses.contains(query.stream(), query.sequence())) {
          parts.retention.baselineServer.onQuery(query);
        }
      }
      case RepairFrame.BaselineOffer offer -> parts.retention.download.onOffer(peer, offer);
      case RepairFrame.BaselineRequest request ->
          parts.retention.baselineServer.onRequest(peer, request);
      case RepairFrame.BaselinePage page -> parts.retention.download.onPage(page);
    }
  }
}
