package io.meridel.protocol.membership;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.Announcement;
import io.meridel.wire.peer.FlushResult;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.PeerFrame;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A leader's part of a flush round: it relays the round to its group and merges the reports. */
public final class GroupFlusher implements LeaderOverlay.Listener {
  private final Context context;
  private final Links links;
  private final LeaderOverlay overlay;
  private final ViewInstaller installer;
  private final Set<Long> awaitedMembers = new HashSet<>();
  private List<Long> members = List.of();
  private FlushResult result = FlushResult.createEmpty(Ids.NONE);
  private long coordinatorGroup;
  private long deadline;
  private boolean collecting;

  public GroupFlusher(
      Context context, Links links, LeaderOverlay overlay, ViewInstaller installer) {
    this.context = context;
    this.links = links;
    this.overlay = overlay;
    this.installer = installer;
    overlay.addListener(this);
  }

  @Override
  public void onAnnouncement(MembershipFrame.Flood flood) {
    Announcement announcement = flood.announcement();
    if (announcement instanceof Announcement.Proposal proposal
        && proposal.groups().contains(overlay.getOwnGroup())) {
      Announcement.Topology topology =
          overlay.find(overlay.getOwnGroup(), Announcement.Topology.class);
      members = topology == null ? List.of() : topology.members();
      awaitedMembers.clear();
      awaitedMembers.addAll(members);
      result = FlushResult.createEmpty(proposal.viewId());
      deadline = context.getNow() + proposal.timeoutMicros() * 3 / 10;
      collecting = true;
      coordinatorGroup =
          overlay.getConnectedGroups().contains(flood.group()) ? flood.group() : Ids.NONE;
      sendToMembers(
          new MembershipFrame.FlushRequest(proposal.viewId(), proposal.timeoutMicros()),
          () ->
              installer.flush(
                  proposal.viewId(),
                  proposal.timeoutMicros(),
                  report -> onReport(context.getSelfId(), report)));
    } else if (announcement instanceof Announcement.Decision decision
        && decision.result().viewId() == result.viewId()) {
      finishRound(decision.result());
    }
  }

  public void onReport(long member, FlushResult report) {
    if (collecting && report.viewId() == result.viewId() && awaitedMembers.remove(member)) {
      result = result.merge(report);
      tick();
    }
  }

  public void tick() {
    // Subscribers to views need not wait out the round of a coordinator that is cut off.
    if (coordinatorGroup != Ids.NONE && !overlay.getConnectedGroups().contains(coordinatorGroup)) {
      finishRound(FlushResult.createEmpty(result.viewId()));
    }
    if (collecting && (awaitedMembers.isEmpty() || context.getNow() > deadline)) {
      collecting = false;
      if (overlay.getOwnGroup() != Ids.NONE) {
        overlay.announce(new Announcement.GroupFlush(result));
      }
    }
  }

  private void finishRound(FlushResult decision) {
    collecting = false;
    coordinatorGroup = Ids.NONE;
    sendToMembers(
        new MembershipFrame.FlushDecision(decision), () -> installer.onDecision(decision));
  }

  private void sendToMembers(PeerFrame frame, Runnable ownAction) {
    for (long member : members) {
      Peer peer = links.find(member);
      if (peer != null) {
        peer.send(frame);
      } else if (member == context.getSelfId()) {
        ownAction.run();
      }
    }
  }
}
