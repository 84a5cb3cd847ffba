package io.meridel.protocol.stability;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.Rule;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.membership.Election;
import io.meridel.protocol.membership.LeaderOverlay;
import io.meridel.protocol.membership.ProgressExchange;
import io.meridel.protocol.progress.PeerReports;
import io.meridel.protocol.progress.ProgressAggregator;
import io.meridel.protocol.progress.ReportSender;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.Announcement;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.PeerFrame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Computes the stable frontier: the minimum, over the whole roster, of what servers have durably
 * delivered. Each leader announces its group's minimum, keeps the latest minimum that covers each
 * server, passes those to every leader that it meets, and tells its site the result.
 */
public final class Stability implements LeaderOverlay.Listener {

  /** For a log that holds only seconds of traffic, all of which must be stable to be trimmed. */
  private static final long FAST_ROUND_INTERVAL_MICROS = 60 * MILLISECOND;

  private static final int SERVERS_PER_ROUND = 20;

  private record Report(MembershipFrame.Flood flood, Announcement.Minimum minimum) {}

  private final Context context;
  private final Roster roster;
  private final Links links;
  private final StreamTable streams;
  private final StableFrontier stable;
  private final BooleanSupplier fastTurnover;
  private final ProgressAggregator aggregator;
  private final PeerReports reports;
  private final ReportSender sender;
  private final LeaderOverlay overlay;
  private final Election election;
  private final ProgressExchange exchange;
  private final Map<Long, Report> reportsByServer = new TreeMap<>();

  private List<Long> blockers = List.of();
  private List<Announcement.Minimum> announced = List.of();
  private long announcedAt;
  private Frontier blockerProbe = Frontier.EMPTY;
  private long blockerProbedAt;
  private long clock;
  private long roundAt;

  private long roundCount;

  /** {@code fastTurnover} tells whether the log holds only seconds of traffic. */
  public Stability(
      Context context,
      Links links,
      StreamTable streams,
      StableFrontier stable,
      BooleanSupplier fastTurnover,
      ProgressAggregator aggregator,
      PeerReports reports,
      ReportSender sender,
      LeaderOverlay overlay,
      Election election,
      ProgressExchange exchange) {
    this.context = context;
    this.roster = links.getRoster();
    this.links = links;
    this.streams = streams;
    this.stable = stable;
    this.fastTurnover = fastTurnover;
    this.aggregator = aggregator;
    this.reports = reports;
    this.sender = sender;
    this.overlay = overlay;
    this.election = election;
    this.exchange = exchange;
    overlay.addListener(this);
  }

  /** Returns the servers that hold stability back. */
  public List<Long> getBlockers() {
    return blockers;
  }

  @Override
  public void onAnnouncement(MembershipFrame.Flood flood) {
    if (flood.announcement() instanceof Announcement.Minimum minimum) {
      clock = Math.max(clock, minimum.clock());
      Report report = new Report(flood, minimum);
      // The latest report replaces a higher one, so that the copies on a lost disk stop counting.
      listServers(minimum)
          .forEach(
              server ->
                  reportsByServer.merge(
                      server,
                      report,
                      (old, next) -> next.minimum().clock() >= old.minimum().clock() ? next : old));
    }
  }

  @Override
  public void onAdjacent(Peer leader, boolean connectedBefore) {
    if (!connectedBefore) {
      listReports().forEach(report -> leader.send(report.flood()));
    }
  }

  public void onStable(Peer peer, MembershipFrame.Stable frame) {
    stable.advance(frame.stable());
    if (election.isLedBy(peer) && frame.rosterDigest() == roster.getDigest()) {
      blockers = roster.decodeBitmap(frame.blockerBitmap());
    }
  }

  public void tick() {
    long intervalMicros =
        fastTurnover.getAsBoolean()
            ? FAST_ROUND_INTERVAL_MICROS
            : PeerReports.QUIET_INTERVAL_MICROS;
    if (!election.isLeader() || context.getAge(roundAt) < intervalMicros) {
      return;
    }
    roundAt = context.getNow();
    announceMinimums();
    List<Report> latest = listReports();
    if (roster.getMembers().stream().allMatch(this::isCounted)) {
      latest.stream()
          .map(report -> report.minimum().getDelivered())
          .reduce(Frontier::meet)
          .ifPresent(stable::advance);
    }
    updateBlockers(latest);
    trackUnstableStreams(latest);
    // In a large site this is the larger part of a leader's traffic, so it skips rounds.
    if (++roundCount % (1 + links.getLiveSitePeers().size() / SERVERS_PER_ROUND) == 0
        || fastTurnover.getAsBoolean()) {
      PeerFrame frame =
          new MembershipFrame.Stable(
              stable.getFrontier(), roster.getDigest(), roster.encodeBitmap(blockers));
      links.getLiveSitePeers().forEach(peer -> sender.sendState(peer, frame));
    }
  }

  /**
   * The authors of a report may be unreachable, so this leader tracks its streams in their stead.
   */
  private void trackUnstableStreams(List<Report> latest) {
    Set<Long> tracked = new TreeSet<>();
    selectUnstable(
            latest.stream()
                .map(report -> report.minimum().tracked())
                .reduce(blockerProbe, Frontier::join))
        .forEach((stream, _) -> tracked.add(stream));
    aggregator.setLeaderTrackedStreams(tracked);
  }

  private Frontier selectUnstable(Frontier frontier) {
    return frontier.map(
        (stream, sequence) -> sequence > streams.get(stream).getStable() ? sequence : 0);
  }

  /** Members that are catching up have their own report, so that they lower nobody else's. */
  private void announceMinimums() {
    List<Announcement.Minimum> minimums =
        exchange.computeMinimums().stream()
            .map(this::describeMinimum)
            .filter(minimum -> !listServers(minimum).isEmpty())
            .toList();
    if (!minimums.equals(announced)
        || context.getAge(announcedAt) > LeaderOverlay.REFRESH_INTERVAL_MICROS) {
      announced = minimums;
      announcedAt = context.getNow();
      minimums.forEach(minimum -> overlay.announce(minimum.withClock(++clock)));
    }
  }

  private Announcement.Minimum describeMinimum(ProgressAggregator.Minimum minimum) {
    List<Long> servers = minimum.servers().stream().filter(this::hasSameRoster).toList();
    String site = context.getSelf().site();
    boolean wholeSite = Set.copyOf(servers).equals(Set.copyOf(roster.getSiteMembers(site)));
    return new Announcement.Minimum(
        0,
        roster.getSiteDigest(),
        wholeSite ? site : "",
        wholeSite ? List.of() : servers,
        minimum.table().collect(row -> row.tracked() ? row.delivered() : 0),
        minimum.table().collect(row -> row.tracked() ? 0 : row.delivered()));
  }

  private boolean hasSameRoster(long member) {
    return member == context.getSelfId()
        || !context.isEnabled(Rule.REPORT_NEEDS_SAME_ROSTER)
        || reports.getSummary(Objects.requireNonNull(links.find(member))).rosterDigest()
            == roster.getSiteDigest();
  }

  /** A report from another roster may cover messages that follow the addition of a server. */
  private boolean isCounted(long server) {
    Report report = reportsByServer.get(server);
    // The server can have changed sites since the report arrived.
    return report != null
        && listServers(report.minimum()).contains(server)
        && (report.minimum().rosterDigest() == roster.getSiteDigest()
            || !context.isEnabled(Rule.REPORT_NEEDS_SAME_ROSTER));
  }

  private List<Long> listServers(Announcement.Minimum minimum) {
    return minimum.wholeSite().isEmpty()
        ? minimum.servers()
        : roster.getSiteMembers(minimum.wholeSite());
  }

  /** Returns the distinct reports that are the latest for some server of the roster. */
  private List<Report> listReports() {
    Map<Long, Report> distinct = new LinkedHashMap<>();
    reportsByServer.forEach(
        (server, report) -> {
          if (roster.contains(server)) {
            distinct.putIfAbsent(Ids.mix(report.flood().group(), report.flood().version()), report);
          }
        });
    return List.copyOf(distinct.values());
  }

  private void updateBlockers(List<Report> latest) {
    if (streams.covers(StreamState::getStable, blockerProbe)) {
      blockers = List.of();
      blockerProbe = aggregator.getOwnTable().collect(row -> row.tracked() ? row.delivered() : 0);
      blockerProbedAt = context.getNow();
    } else if (context.getAge(blockerProbedAt) > Timing.MAX_MEMBER_LAG_MICROS) {
      Frontier unstable = selectUnstable(blockerProbe);
      Set<Report> behind =
          latest.stream()
              .filter(report -> !report.minimum().getDelivered().covers(unstable))
              .collect(Collectors.toSet());
      blockers =
          roster.getMembers().stream()
              .filter(server -> !isCounted(server) || behind.contains(reportsByServer.get(server)))
              .toList();
    }
  }
}
