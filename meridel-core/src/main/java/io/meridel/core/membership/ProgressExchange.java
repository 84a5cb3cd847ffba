package io.meridel.core.membership;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.Rule;
import io.meridel.core.delivery.DeliveryRule;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.replication.Replicator;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.sequencing.Sequencer;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Announcement;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.PeerFrame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Spreads progress in two levels. Members send summaries to their site's leaders, leaders announce
 * their cell's aggregate to each other, and each leader briefs its site on the result.
 */
public final class ProgressExchange {
  private static final int MAX_MEMBER_SYNC_MILLIS = 1500;

  private record SentFrame(PeerFrame frame, long epoch, long sentAt) {}

  private record Channel(Peer peer, Class<?> kind) {}

  private final Context context;
  private final Roster roster;
  private final Links links;
  private final StreamTable streams;
  private final Summaries summaries;
  private final Backbone backbone;
  private final Election election;
  private final Replicator replicator;
  private final DeliveryRule deliveryRule;
  private final Stragglers stragglers;
  private final Map<Channel, SentFrame> sentFrames = new HashMap<>();
  private List<String> reachableSites = List.of();
  private Frontier lastAvailable = Frontier.EMPTY;
  private long reportedAt;

  public ProgressExchange(
      Sequencer.Services services,
      Summaries summaries,
      Backbone backbone,
      Election election,
      DeliveryRule deliveryRule) {
    this.context = services.context();
    this.roster = services.roster();
    this.links = services.links();
    this.streams = services.streams();
    this.replicator = services.replicator();
    this.summaries = summaries;
    this.backbone = backbone;
    this.election = election;
    this.deliveryRule = deliveryRule;
    this.stragglers = new Stragglers(context, streams);
  }

  /** Returns whether this server reaches {@code site}, directly or through other sites. */
  public boolean isReachable(String site) {
    return site.equals(context.getSelf().site())
        || links.findSiteLink(site) != null
        || reachableSites.contains(site);
  }

  /** Returns what reachable servers now report having, as far as it is undelivered here. */
  public Frontier getAvailable() {
    return lastAvailable;
  }

  /** Returns how long a member's progress takes to reach all other members, at most. */
  public long computeNewsDelay() {
    return 3 * (summaries.getReportInterval() + Links.TICK_INTERVAL) + links.getMaxRoundTrip();
  }

  public void onSummary(Peer sender, MembershipFrame.Summary summary) {
    summaries.onSummary(sender, summary);
    replicator.onDeliveredElsewhere(summary.delivered());
    replicator.onAvailable(summary.pending());
  }

  public void onBriefing(Peer sender, MembershipFrame.Briefing briefing) {
    onSummary(sender, briefing.summary());
    replicator.onAvailable(briefing.available());
    if (election.isLedBy(sender)) {
      lastAvailable = summaries.getExpandedDelivered(sender).join(briefing.available());
      deliveryRule.setViewGrant(
          summaries.getExpandedDelivered(sender).join(briefing.grant()), computeNewsDelay());
    }
  }

  public void onReachability(Peer sender, MembershipFrame.Reachability reachability) {
    if (election.isLedBy(sender)) {
      election.setReachableCells(reachability.cells());
      reachableSites = reachability.sites();
    }
  }

  public void tick() {
    if (election.isLeader()) {
      backbone.tick();
      announceTopology();
    }
    if (context.getAge(reportedAt) < summaries.getReportInterval()) {
      return;
    }
    reportedAt = context.getNow();
    sentFrames
        .values()
        .removeIf(
            sent ->
                context.getAge(sent.sentAt())
                    > (sent.frame() instanceof MembershipFrame.Reachability ? 3 * SECOND : SECOND));
    if (election.isLeader()) {
      lead();
    }
    boolean leaderReportDue = summaries.isReportToLeaderDue();
    for (Peer peer : links.getLivePeers()) {
      if (peer.isLocal()
          ? !election.isLeader()
              && ((peer.isLeader() && (leaderReportDue || !election.isLedBy(peer)))
                  || !peer.getState().ready())
          : !peer.getState().ready()) {
        sendIfChanged(peer, summaries.createOwn(peer));
      }
    }
  }

  /** Sends a state that differs from the last one sent, and an unchanged one now and then. */
  public void sendIfChanged(Peer peer, PeerFrame frame) {
    Channel channel = new Channel(peer, frame.getClass());
    SentFrame previous = sentFrames.get(channel);
    if (previous == null
        || previous.epoch() != peer.getEpoch()
        || !previous.frame().equals(frame)) {
      sentFrames.put(channel, new SentFrame(frame, peer.getEpoch(), context.getNow()));
      peer.send(frame);
    }
  }

  /** A server whose disk is stalled cannot log a flush record, so it is left out of views. */
  private void announceTopology() {
    Map<Long, MembershipFrame.Summary> members = new TreeMap<>();
    members.put(context.getSelfId(), summaries.createOwn(null));
    election
        .getFollowers()
        .forEach(
            follower ->
                members.put(follower.getId(), Objects.requireNonNull(summaries.find(follower))));
    long viewId =
        members.values().stream().mapToLong(MembershipFrame.Summary::viewId).max().orElseThrow();
    members
        .keySet()
        .removeIf(
            server ->
                !roster.contains(server)
                    || links.getState(server).syncDelayMillis() > MAX_MEMBER_SYNC_MILLIS);
    boolean agreed = members.values().stream().allMatch(summary -> summary.viewId() == viewId);
    long digest =
        agreed
            ? members.values().stream()
                .mapToLong(MembershipFrame.Summary::viewDigest)
                .findFirst()
                .orElse(Ids.NONE)
            : Ids.NONE;
    backbone.announceState(
        new Announcement.Topology(
            context.getSelfId(),
            List.copyOf(members.keySet()),
            backbone.listOwnLinks(),
            viewId,
            digest));
  }

  private void lead() {
    MembershipFrame.Summary own = summaries.createOwn(null);
    Frontier available = own.pending();
    Frontier grant = computeCellGrant(own);
    for (Peer follower : election.getFollowers()) {
      MembershipFrame.Summary summary = Objects.requireNonNull(summaries.find(follower));
      available = available.join(summary.delivered()).join(summary.pending());
    }
    backbone.announceState(
        new Announcement.Progress(
            own.delivered(), selectUndelivered(available), selectUndelivered(grant)));
    for (long cell : backbone.getConnectedCells()) {
      Announcement.Progress progress = backbone.find(cell, Announcement.Progress.class);
      if (progress != null && cell != backbone.getOwnCell()) {
        available =
            available
                .join(streams.expandUndelivered(progress.delivered()))
                .join(progress.available());
        replicator.onDeliveredElsewhere(progress.delivered());
        if (backbone.getLevelCells().contains(cell)) {
          grant = grant.meet(streams.expand(progress.delivered()).join(progress.grant()));
        }
      }
    }
    lastAvailable = available;
    replicator.onAvailable(available);
    deliveryRule.setViewGrant(grant, computeNewsDelay());
    reachableSites =
        backbone.findAll(backbone.getConnectedCells(), Announcement.Topology.class).stream()
            .map(topology -> roster.find(topology.leader()))
            .filter(Objects::nonNull)
            .map(ServerInfo::site)
            .distinct()
            .sorted()
            .toList();
    PeerFrame reachability =
        new MembershipFrame.Reachability(List.copyOf(backbone.getConnectedCells()), reachableSites);
    Frontier undeliveredAvailable = selectUndelivered(available);
    Frontier undeliveredGrant = selectUndelivered(grant);
    for (Peer peer : links.getLiveSitePeers()) {
      // The leader's own pending entries are among the available ones.
      MembershipFrame.Summary summary =
          new MembershipFrame.Summary(
              summaries.isLevelWith(peer),
              own.viewId(),
              own.viewDigest(),
              own.rosterDigest(),
              own.delivered(),
              Frontier.EMPTY,
              Frontier.EMPTY);
      sendIfChanged(
          peer, new MembershipFrame.Briefing(summary, undeliveredAvailable, undeliveredGrant));
      if (election.getFollowers().contains(peer)) {
        sendIfChanged(peer, reachability);
      }
    }
  }

  /** Returns the lowest grant of the cell's members, stragglers aside. */
  private Frontier computeCellGrant(MembershipFrame.Summary own) {
    if (stragglers.isSampleDue() && context.isEnabled(Rule.STRAGGLER_LEAVES_VIEW)) {
      stragglers.sample(collectFrontiers(own, MembershipFrame.Summary::pending));
    }
    Map<Long, Frontier> grants = collectFrontiers(own, MembershipFrame.Summary::grant);
    grants.keySet().removeIf(stragglers::contains);
    return grants.values().stream().reduce(Frontier::meet).orElse(Frontier.EMPTY);
  }

  /** Returns each member's expanded delivered frontier, joined with {@code entries}. */
  private Map<Long, Frontier> collectFrontiers(
      MembershipFrame.Summary own, Function<MembershipFrame.Summary, Frontier> entries) {
    Map<Long, Frontier> frontiers = new HashMap<>();
    frontiers.put(context.getSelfId(), streams.expand(own.delivered()).join(entries.apply(own)));
    for (Peer follower : election.getFollowers()) {
      MembershipFrame.Summary summary = Objects.requireNonNull(summaries.find(follower));
      frontiers.put(
          follower.getId(), summaries.getExpandedDelivered(follower).join(entries.apply(summary)));
    }
    return frontiers;
  }

  private Frontier selectUndelivered(Frontier frontier) {
    return frontier.map(
        (stream, sequence) -> sequence > streams.get(stream).getDelivered() ? sequence : 0);
  }
}
