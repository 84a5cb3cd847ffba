package io.meridel.protocol.membership;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.progress.PeerReports;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.Announcement;
import io.meridel.wire.peer.FlushResult;
import io.meridel.wire.peer.MembershipFrame;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Starts and decides flush rounds, in the leader of the lowest group of an in-sync component. It
 * keeps no state that a successor needs, and two coordinators at once only cost an abandoned round.
 */
public final class ViewCoordinator implements LeaderOverlay.Listener {
  /** Changes within this time of each other become one view change. */
  private static final long SETTLE_TIME_MICROS = 150 * MILLISECOND;

  private static final class Round {
    final List<Long> groups;
    final Set<Long> awaitedGroups;
    final long timeout;
    final long deadline;
    FlushResult result;

    Round(long viewId, List<Long> groups, long timeout, long deadline) {
      this.groups = groups;
      this.awaitedGroups = new HashSet<>(groups);
      this.timeout = timeout;
      this.deadline = deadline;
      this.result = FlushResult.createEmpty(viewId);
    }
  }

  private final Context context;
  private final Links links;
  private final PeerReports reports;
  private final LeaderOverlay overlay;
  private final CurrentView view;
  private final RoundBackoff backoff = new RoundBackoff();
  private @Nullable Round round;
  private Set<Long> knownGroups = Set.of();
  private long regroupedAt;
  private long expectedDigest;
  private long expectedSince;
  private long agreedAt;
  private long leadingSince;
  private long nextRoundAt;

  public ViewCoordinator(
      Context context, Links links, PeerReports reports, LeaderOverlay overlay, CurrentView view) {
    this.view = view;
    this.context = context;
    this.links = links;
    this.reports = reports;
    this.overlay = overlay;
    overlay.addListener(this);
  }

  public void tick() {
    if (overlay.getOwnGroup() == Ids.NONE) {
      round = null;
      agreedAt = context.getNow();
      leadingSince = context.getNow();
      nextRoundAt = 0;
      return;
    }
    detectRegrouping();
    if (round != null) {
      if (context.getNow() > round.deadline) {
        decide(round);
      }
      return;
    }
    List<Announcement.Topology> topologies = listTopologies();
    long digest =
        Roster.computeDigest(
            topologies.stream()
                .flatMap(topology -> topology.members().stream())
                .collect(Collectors.toSet()));
    if (digest != expectedDigest) {
      expectedDigest = digest;
      expectedSince = context.getNow();
      backoff.recordMembershipChange();
    }
    long highestViewId =
        topologies.stream().mapToLong(Announcement.Topology::viewId).max().orElse(Ids.NONE);
    if (topologies.stream()
        .allMatch(
            topology -> topology.viewId() == highestViewId && topology.viewDigest() == digest)) {
      agreedAt = context.getNow();
      backoff.recordAgreement();
      return;
    }
    boolean coordinating = overlay.getInSyncGroups().iterator().next() == overlay.getOwnGroup();
    boolean settled =
        (context.getAge(Math.max(expectedSince, agreedAt))
                    > SETTLE_TIME_MICROS + reports.getIntervalMicros()
                && context.getAge(regroupedAt) > Timing.DISCOVERY_TIMEOUT_MICROS)
            || context.getAge(agreedAt) > Timing.DISCOVERY_TIMEOUT_MICROS;
    if (coordinating && settled && hasDiscoveryEnded() && context.getNow() >= nextRoundAt) {
      long timeout = backoff.computeTimeoutMicros(links.getMaxRoundTrip());
      long viewId = CurrentView.generateId(highestViewId, context.getRandom());
      List<Long> groups = List.copyOf(overlay.getInSyncGroups());
      round = new Round(viewId, groups, timeout, context.getNow() + timeout * 3 / 5);
      overlay.announce(new Announcement.Proposal(viewId, groups, timeout));
    }
  }

  @Override
  public void onAnnouncement(MembershipFrame.Flood flood) {
    long group = flood.group();
    Announcement announcement = flood.announcement();
    if (announcement instanceof Announcement.Proposal proposal
        && group != overlay.getOwnGroup()
        && proposal.groups().contains(overlay.getOwnGroup())) {
      nextRoundAt = Math.max(nextRoundAt, context.getNow() + proposal.timeoutMicros());
    }
    Round open = round;
    if (open != null
        && announcement instanceof Announcement.GroupFlush flush
        && flush.result().viewId() == open.result.viewId()
        && open.awaitedGroups.remove(group)) {
      open.result = open.result.merge(flush.result());
      if (open.awaitedGroups.isEmpty()) {
        decide(open);
      }
    }
  }

  /**
   * A new leader first waits for its followers and for the other leaders. The wait follows the
   * current round trip, because a pause of seconds can be in the one from before.
   */
  private boolean hasDiscoveryEnded() {
    return context.getAge(leadingSince)
        >= 2 * SETTLE_TIME_MICROS + 6 * reports.getIntervalMicros() + 6 * links.getMaxRoundTrip();
  }

  /**
   * Notes a new group that a member of this view leads. Its site is changing its leader, and no
   * topology lists those members meanwhile, so a round would remove them although they keep up.
   */
  private void detectRegrouping() {
    Set<Long> groups = overlay.getConnectedGroups();
    for (long group : groups) {
      Announcement.Topology topology = overlay.find(group, Announcement.Topology.class);
      if (!knownGroups.contains(group)
          && topology != null
          && view.contains(topology.leader())
          && hasDiscoveryEnded()) {
        regroupedAt = context.getNow();
      }
    }
    knownGroups = groups;
  }

  /** Late members are left out. If the others would only reinstall their view, they abandon. */
  private void decide(Round open) {
    FlushResult result = open.result;
    long digest = Roster.computeDigest(result.listMembers());
    boolean unchanged =
        result.sets().size() == 1
            && digest != expectedDigest
            && listTopologies().stream()
                .anyMatch(
                    topology ->
                        topology.viewDigest() == digest
                            && topology.viewId() == result.sets().getFirst().previousViewId());
    round = null;
    agreedAt = context.getNow();
    nextRoundAt =
        context.getNow()
            + open.timeout / 2
            + 2 * reports.getIntervalMicros()
            + backoff.recordRound();
    overlay.announce(
        new Announcement.Decision(
            open.groups, unchanged ? FlushResult.createEmpty(result.viewId()) : result));
  }

  private List<Announcement.Topology> listTopologies() {
    return overlay.findAll(overlay.getInSyncGroups(), Announcement.Topology.class).stream()
        .filter(topology -> !topology.members().isEmpty())
        .toList();
  }
}
