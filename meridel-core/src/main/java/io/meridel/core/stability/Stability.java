package io.meridel.core.stability;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.Rule;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.membership.Backbone;
import io.meridel.core.membership.Election;
import io.meridel.core.membership.ProgressExchange;
import io.meridel.core.membership.Summaries;
import io.meridel.core.retention.Budget;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.sequencing.Sequencer;
import io.meridel.core.stream.MessageCounts;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.Announcement;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.PeerFrame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Computes the stable frontier: the minimum, over the whole roster, of what servers have durably
 * delivered. Each leader announces its cell's minimum, keeps the latest minimum that covers each
 * server, passes those to every leader that it meets, and tells its site the result.
 */
public final class Stability implements Backbone.Listener {
  private static final long ROUND_INTERVAL = 400 * MILLISECOND;

  /** For a log that holds only seconds of traffic, all of which must be stable to be trimmed. */
  private static final long FAST_ROUND_INTERVAL = 60 * MILLISECOND;

  private static final long MAX_ROUND_INTERVAL = 4 * SECOND;
  private static final long REFRESH_INTERVAL = 2 * SECOND;
  private static final int SERVERS_PER_ROUND = 20;

  /** A server holds stability back once it has lacked a message of this server for this long. */
  private static final long BLOCKER_LAG = 3 * SECOND;

  private record Report(MembershipFrame.Flood flood, Announcement.Minimum minimum) {}

  private final Context context;
  private final Roster roster;
  private final Links links;
  private final StreamTable streams;
  private final MessageCounts counts;
  private final Budget budget;
  private final Summaries summaries;
  private final Backbone backbone;
  private final Election election;
  private final ProgressExchange exchange;
  private final Map<Long, Report> reportsByServer = new TreeMap<>();
  private Frontier stable = Frontier.EMPTY;
  private List<Long> blockers = List.of();
  private Announcement.@Nullable Minimum announced;
  private long announcedAt;
  private Frontier blockerProbe = Frontier.EMPTY;
  private long blockerProbedAt;
  private long clock;
  private long roundAt;

  /** The time from the last round to the next tick, or 0 until that tick. */
  private long roundDuration = Links.TICK_INTERVAL;

  private long roundCount;

  public Stability(
      Sequencer.Services services,
      MessageCounts counts,
      Summaries summaries,
      Backbone backbone,
      Election election,
      ProgressExchange exchange) {
    this.context = services.context();
    this.roster = services.roster();
    this.links = services.links();
    this.streams = services.streams();
    this.counts = counts;
    this.budget = services.budget();
    this.summaries = summaries;
    this.backbone = backbone;
    this.election = election;
    this.exchange = exchange;
    backbone.addListener(this);
  }

  /** Returns the compact stable frontier that this server has heard of since it started. */
  public Frontier getStable() {
    return stable;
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

  public void onStable(Peer sender, MembershipFrame.Stable frame) {
    advance(frame.stable());
    if (election.isLedBy(sender) && frame.rosterDigest() == roster.getDigest()) {
      blockers = roster.decodeBitmap(frame.blockerBitmap());
    }
  }

  public void tick() {
    roundDuration = roundDuration == 0 ? context.getAge(roundAt) : roundDuration;
    if (!election.isLeader() || context.getAge(roundAt) < computeRoundInterval()) {
      return;
    }
    roundDuration = 0;
    roundAt = context.getNow();
    MembershipFrame.Summary own = summaries.createOwn(null);
    announceMinimum(own);
    if (roster.getMembers().stream().allMatch(this::isCounted)) {
      listReports().stream()
          .map(report -> streams.expand(report.minimum().delivered()))
          .reduce(Frontier::meet)
          .map(streams::compact)
          .ifPresent(this::advance);
    }
    updateBlockers(own);
    // In a large site this is the larger part of a leader's traffic, so it skips rounds.
    if (++roundCount % (1 + links.getLiveSitePeers().size() / SERVERS_PER_ROUND) == 0
        || budget.isTurningOverFast()) {
      PeerFrame frame =
          new MembershipFrame.Stable(stable, roster.getDigest(), roster.encodeBitmap(blockers));
      // A full leader may lack the opening frontiers that it needs to compare this cell's report.
      links.getLivePeers().stream()
          .filter(peer -> peer.isLocal() || peer.getState().freePermille() == 0)
          .forEach(peer -> exchange.sendIfChanged(peer, frame));
    }
  }

  /** With hundreds of unstable streams a round is slow, and must leave time for delivering them. */
  private long computeRoundInterval() {
    return Math.clamp(
        4 * (roundDuration - Links.TICK_INTERVAL),
        budget.isTurningOverFast() ? FAST_ROUND_INTERVAL : ROUND_INTERVAL,
        MAX_ROUND_INTERVAL);
  }

  private void announceMinimum(MembershipFrame.Summary own) {
    List<Long> servers = new ArrayList<>(List.of(context.getSelfId()));
    Frontier minimum = streams.expand(own.delivered());
    for (Peer follower : election.getFollowers()) {
      if (Objects.requireNonNull(summaries.find(follower)).rosterDigest() == own.rosterDigest()
          || !context.isEnabled(Rule.REPORT_NEEDS_SAME_ROSTER)) {
        servers.add(follower.getId());
        minimum = minimum.meet(summaries.getExpandedDelivered(follower));
      }
    }
    String wholeSite = "";
    if (Set.copyOf(servers).equals(Set.copyOf(roster.getSiteMembers(context.getSelf().site())))) {
      wholeSite = context.getSelf().site();
      servers.clear();
    }
    Frontier compact = streams.compact(minimum);
    boolean changed =
        announced == null
            || !announced.delivered().equals(compact)
            || !announced.servers().equals(servers)
            || announced.rosterDigest() != own.rosterDigest();
    if (changed || context.getAge(announcedAt) > REFRESH_INTERVAL) {
      announced =
          new Announcement.Minimum(++clock, own.rosterDigest(), wholeSite, servers, compact);
      announcedAt = context.getNow();
      backbone.announce(announced);
    }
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
            distinct.putIfAbsent(Ids.mix(report.flood().cell(), report.flood().version()), report);
          }
        });
    return List.copyOf(distinct.values());
  }

  private void updateBlockers(MembershipFrame.Summary own) {
    if (streams.covers(StreamState::getStable, blockerProbe)) {
      blockers = List.of();
      blockerProbe = own.delivered();
      blockerProbedAt = context.getNow();
    } else if (context.getAge(blockerProbedAt) > BLOCKER_LAG) {
      Frontier unstable =
          blockerProbe.map(
              (stream, sequence) -> sequence > streams.get(stream).getStable() ? sequence : 0);
      Set<Report> behind =
          listReports().stream()
              .filter(report -> !streams.expand(report.minimum().delivered()).covers(unstable))
              .collect(Collectors.toSet());
      blockers =
          roster.getMembers().stream()
              .filter(server -> !isCounted(server) || behind.contains(reportsByServer.get(server)))
              .toList();
    }
  }

  public void advance(Frontier reported) {
    Frontier joined = streams.compact(stable.join(reported));
    // A report can skip a short stream, and the entries that only this one implies would stay for
    // ever.
    stable = joined.size() > reported.size() ? streams.compactFully(joined) : joined;
    streams.expand(stable).forEach(this::advanceStream);
  }

  /** The cap matters on a server with a wiped or old disk, which lacks some stable messages. */
  public void advanceStream(long id, long sequence) {
    StreamState stream = streams.get(id);
    long previous = stream.getStable();
    long capped = Math.min(sequence, stream.getDelivered());
    if (capped > previous) {
      streams.advanceStable(stream, capped);
      counts.addStable(id, previous, capped);
      context.getListener().onStable();
    }
  }
}
