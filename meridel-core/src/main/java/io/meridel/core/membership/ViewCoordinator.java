package io.meridel.core.membership;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Links;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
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
 * Starts and decides flush rounds, in the leader of the lowest cell of a level component. It keeps
 * no state that a successor needs, and two coordinators at once only cost an abandoned round.
 */
public final class ViewCoordinator implements Backbone.Listener {
  /** Changes within this time of each other become one view change. */
  private static final long SETTLE_TIME = 150 * MILLISECOND;

  private static final long MAX_SETTLE_TIME = 3 * SECOND / 2;
  private static final long BASE_ROUND_TIMEOUT = 500 * MILLISECOND;
  private static final int MAX_BACKOFF_STEPS = 4;

  private static final class Round {
    final List<Long> cells;
    final Set<Long> awaitedCells;
    final long timeout;
    final long deadline;
    FlushResult result;

    Round(long viewId, List<Long> cells, long timeout, long deadline) {
      this.cells = cells;
      this.awaitedCells = new HashSet<>(cells);
      this.timeout = timeout;
      this.deadline = deadline;
      this.result = FlushResult.createEmpty(viewId);
    }
  }

  private final Context context;
  private final Links links;
  private final Summaries summaries;
  private final Backbone backbone;
  private @Nullable Round round;
  private long expectedDigest;
  private long expectedSince;
  private long agreedAt;
  private long leadingSince;
  private long nextRoundAt;
  private int attemptCount;

  public ViewCoordinator(Context context, Links links, Summaries summaries, Backbone backbone) {
    this.context = context;
    this.links = links;
    this.summaries = summaries;
    this.backbone = backbone;
    backbone.addListener(this);
  }

  public void tick() {
    if (backbone.getOwnCell() == Ids.NONE) {
      round = null;
      agreedAt = context.getNow();
      leadingSince = context.getNow();
      nextRoundAt = 0;
      return;
    }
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
      attemptCount = Math.min(attemptCount, 1);
    }
    long highestViewId =
        topologies.stream().mapToLong(Announcement.Topology::viewId).max().orElse(Ids.NONE);
    if (topologies.stream()
        .allMatch(
            topology -> topology.viewId() == highestViewId && topology.viewDigest() == digest)) {
      agreedAt = context.getNow();
      attemptCount = 0;
      return;
    }
    boolean coordinating = backbone.getLevelCells().iterator().next() == backbone.getOwnCell();
    boolean settled =
        context.getAge(Math.max(expectedSince, agreedAt))
                > SETTLE_TIME + summaries.getReportInterval()
            || context.getAge(agreedAt) > MAX_SETTLE_TIME;
    // A new leader first waits for its followers and for the other leaders. The wait follows the
    // current round trip, because a pause of seconds can be in the one from before.
    boolean discoveryEnded =
        context.getAge(leadingSince)
            >= 2 * SETTLE_TIME + 6 * summaries.getReportInterval() + 6 * links.getMaxRoundTrip();
    if (coordinating && settled && discoveryEnded && context.getNow() >= nextRoundAt) {
      // Later attempts wait longer, for members behind several relays or on slow disks.
      long timeout =
          (BASE_ROUND_TIMEOUT + 3 * links.getMaxRoundTrip()) * Math.max(2, 1 + attemptCount) / 2;
      long viewId = CurrentView.generateId(highestViewId, context.getRandom());
      List<Long> cells = List.copyOf(backbone.getLevelCells());
      round = new Round(viewId, cells, timeout, context.getNow() + timeout * 3 / 5);
      backbone.announce(new Announcement.Proposal(viewId, cells, timeout));
    }
  }

  @Override
  public void onAnnouncement(MembershipFrame.Flood flood) {
    long cell = flood.cell();
    Announcement announcement = flood.announcement();
    if (announcement instanceof Announcement.Proposal proposal
        && cell != backbone.getOwnCell()
        && proposal.cells().contains(backbone.getOwnCell())) {
      nextRoundAt = Math.max(nextRoundAt, context.getNow() + proposal.timeoutMicros());
    }
    Round open = round;
    if (open != null
        && announcement instanceof Announcement.CellFlush flush
        && flush.result().viewId() == open.result.viewId()
        && open.awaitedCells.remove(cell)) {
      open.result = open.result.merge(flush.result());
      if (open.awaitedCells.isEmpty()) {
        decide(open);
      }
    }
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
            + 2 * summaries.getReportInterval()
            + attemptCount * BASE_ROUND_TIMEOUT / 2;
    attemptCount = Math.min(attemptCount + 1, MAX_BACKOFF_STEPS);
    backbone.announce(
        new Announcement.Decision(
            open.cells, unchanged ? FlushResult.createEmpty(result.viewId()) : result));
  }

  private List<Announcement.Topology> listTopologies() {
    return backbone.findAll(backbone.getLevelCells(), Announcement.Topology.class).stream()
        .filter(topology -> !topology.members().isEmpty())
        .toList();
  }
}
