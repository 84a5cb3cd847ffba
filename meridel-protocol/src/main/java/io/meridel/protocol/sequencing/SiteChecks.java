package io.meridel.protocol.sequencing;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.query.QueryRounds;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ServerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Orders a session's runs after all that some sites have delivered by now. This server asks those
 * sites, and delivers what they answer. For the others it writes a {@link
 * ControlRecord.SiteBarrier}, on which the runs depend. Time only decides which of the two applies.
 */
final class SiteChecks {
  /** Each barrier blocks side streams, so the sessions of one interval share it. */
  private static final long BARRIER_INTERVAL_MICROS = Context.SECOND;

  /** A stored message is on two disks, so one silent server cannot hide it. */
  private static final int MAX_SILENT_SERVERS = 1;

  /** What the checks that share a barrier have in common. */
  private record BarrierKey(List<String> sites, List<Long> servers, boolean hasLastFrontier) {
    static BarrierKey create(ControlRecord.SiteBarrier barrier) {
      return new BarrierKey(barrier.sites(), barrier.servers(), !barrier.lastFrontier().isEmpty());
    }
  }

  /** The wait of one session. */
  final class Check {
    private final long startedAtMicros = context.getNow();
    private final QueryRounds.Round round = rounds.requestViewRound().includeStored();
    private final Set<String> remainingSites;
    private final List<Long> previousServers;
    private final Set<Long> unknownServers;
    private final Runnable wake;
    private final Map<String, Frontier> frontiersBySite = new HashMap<>();

    /** What the previous servers had delivered, and this server lacked at the start. */
    private final Frontier lastFrontier;

    /** Asks all reachable sites, if this one's answers lacked {@link #lastFrontier}. */
    private QueryRounds.@Nullable Round componentRound;

    private boolean writingBarrier;
    private @Nullable Frontier token;

    private Check(
        Set<String> sites, List<Long> previousServers, Frontier lastFrontier, Runnable wake) {
      this.lastFrontier = streams.selectAbove(StreamState::getDelivered, lastFrontier);
      this.remainingSites = new TreeSet<>(sites);
      this.previousServers = previousServers;
      this.wake = wake;
      this.unknownServers = new HashSet<>(previousServers);
      addSitesOfKnownServers();
    }

    /** Returns what the runs must follow beyond this server's deliveries, or null until the end. */
    @Nullable Frontier findToken() {
      return token;
    }

    /** Returns whether the check can end only with a barrier that is not written yet. */
    boolean needsBarrier() {
      return !writingBarrier
          && !remainingSites.isEmpty()
          && (context.getAge(startedAtMicros) > Timing.MAX_MEMBER_LAG_MICROS
              || (round.isComplete(_ -> true)
                  && !hasAllAnswers()
                  && remainingSites.stream().noneMatch(this::isOwnSite)
                  && remainingSites.stream().allMatch(site -> findFrontier(site) == null)));
    }

    void cancel() {
      pendingChecks.remove(this);
    }

    private ControlRecord.SiteBarrier createBarrier() {
      return new ControlRecord.SiteBarrier(
          List.copyOf(remainingSites),
          previousServers.stream()
              .filter(
                  id -> {
                    ServerInfo server = links.getRoster().find(id);
                    return server == null || remainingSites.contains(server.site());
                  })
              .toList(),
          componentRound != null
              ? lastFrontier
              : streams.selectAbove(StreamState::getDelivered, lastFrontier));
    }

    private boolean isOwnSite(String site) {
      return site.equals(context.getSelf().site());
    }

    /** Answers from a component that lacks the last frontier are from the wrong side of a cut. */
    private boolean hasDeliveredLastFrontier() {
      return streams.covers(StreamState::getDelivered, lastFrontier);
    }

    private void startComponentRoundIfDue() {
      String site = context.getSelf().site();
      if (componentRound == null
          && remainingSites.contains(site)
          && hasDeliveredLastFrontier()
          && findFrontier(site) == null
          && round.findSiteFrontier(site, this::isFailedPreviousServer) != null) {
        componentRound = rounds.requestRound(_ -> true).includeStored();
      }
    }

    /** The delivery of the answers can add a previous server to the roster. */
    private void addSitesOfKnownServers() {
      for (long id : List.copyOf(unknownServers)) {
        ServerInfo server = links.getRoster().find(id);
        if (server != null) {
          unknownServers.remove(id);
          remainingSites.add(server.site());
          frontiersBySite.remove(server.site());
          round.askDirectly(server.site());
        }
      }
    }

    private @Nullable Frontier findFrontier(String site) {
      return frontiersBySite.computeIfAbsent(site, this::collectFrontier);
    }

    /**
     * An app that stays in this site does not wait for its absent servers, if the site's answers
     * have its last frontier. Otherwise all reachable sites answer, after that frontier. In another
     * site no server can answer for a silent one, since the second copy of its deliveries can be
     * anywhere.
     */
    private @Nullable Frontier collectFrontier(String site) {
      if (isOwnSite(site)) {
        Frontier answered = round.findSiteFrontier(site, this::isFailedPreviousServer);
        if (answered != null && streams.implies(answered, lastFrontier)) {
          return answered;
        }
        if (componentRound != null && componentRound.isComplete(_ -> true)) {
          Frontier frontier = componentRound.getFrontier(_ -> true);
          if (streams.covers(StreamState::getDelivered, frontier)
              && componentRound.isStoredDeliveredOrBlocked()) {
            return frontier;
          }
        }
      }
      List<Long> servers = createBarrier().selectServers(links.getRoster().getSiteMembers(site));
      return servers.stream().allMatch(round::hasWholeAnswer)
              && links.getRoster().selectRetired(previousServers, site).isEmpty()
          ? round.findSiteFrontier(site, _ -> true)
          : null;
    }

    private boolean isFailedPreviousServer(long server) {
      Peer peer = links.find(server);
      return previousServers.contains(server) && (peer == null || !peer.isResponsive());
    }

    /** Returns whether the answers include a holder of each message that is delivered anywhere. */
    private boolean hasAllAnswers() {
      Set<Long> silentServers = new HashSet<>(links.getRoster().getMembers());
      silentServers.addAll(unknownServers);
      links.getRoster().listUndrained().stream()
          .filter(previousServers::contains)
          .forEach(silentServers::add);
      silentServers.removeIf(round::hasWholeAnswer);
      return silentServers.size() <= MAX_SILENT_SERVERS
          && (round.isComplete(_ -> true)
              || silentServers.stream().allMatch(this::isFailedPreviousServer));
    }

    private boolean hasDeliveredAllAnswers() {
      return hasAllAnswers()
          && hasDeliveredLastFrontier()
          && links.getRoster().getSites().stream()
              .map(site -> round.findSiteFrontier(site, _ -> true))
              .allMatch(
                  frontier ->
                      frontier == null || streams.covers(StreamState::getDelivered, frontier))
          && round.isStoredDeliveredOrBlocked();
    }

    private boolean isDelivered(String site) {
      Frontier frontier = findFrontier(site);
      return frontier != null && streams.covers(StreamState::getDelivered, frontier);
    }
  }

  private final Context context;
  private final Links links;
  private final StreamTable streams;
  private final QueryRounds rounds;
  private final SideStreams sideStreams;
  private final Set<Check> pendingChecks = new LinkedHashSet<>();
  private long barrierWrittenAtMicros;

  SiteChecks(
      Context context,
      Links links,
      StreamTable streams,
      QueryRounds rounds,
      SideStreams sideStreams) {
    this.context = context;
    this.links = links;
    this.streams = streams;
    this.rounds = rounds;
    this.sideStreams = sideStreams;
  }

  /** Runs {@code wake} at each tick, up to the one at which the check has its token. */
  Check startCheck(
      Set<String> sites, List<Long> previousServers, Frontier lastFrontier, Runnable wake) {
    Check check = new Check(sites, previousServers, lastFrontier, wake);
    pendingChecks.add(check);
    return check;
  }

  /** Advances the checks, and writes their barriers if {@code canWrite}. */
  void tick(boolean canWrite) {
    if (pendingChecks.isEmpty()) {
      return;
    }
    Map<BarrierKey, List<Check>> checksByBarrier = new LinkedHashMap<>();
    for (Check check : List.copyOf(pendingChecks)) {
      check.addSitesOfKnownServers();
      check.startComponentRoundIfDue();
      check.remainingSites.removeIf(check::isDelivered);
      if (check.remainingSites.isEmpty() || check.hasDeliveredAllAnswers()) {
        check.token = Frontier.EMPTY;
      } else if (check.needsBarrier()) {
        checksByBarrier
            .computeIfAbsent(BarrierKey.create(check.createBarrier()), _ -> new ArrayList<>())
            .add(check);
      }
      check.wake.run();
    }
    pendingChecks.removeIf(check -> check.token != null);
    if (canWrite && context.getAge(barrierWrittenAtMicros) >= BARRIER_INTERVAL_MICROS) {
      checksByBarrier.values().forEach(this::writeBarrier);
    }
  }

  /** The barrier has the latest of the last frontiers of {@code checks}. */
  private void writeBarrier(List<Check> checks) {
    ControlRecord.SiteBarrier barrier =
        checks.stream()
            .map(Check::createBarrier)
            .reduce(
                (first, second) ->
                    second.lastFrontier().covers(first.lastFrontier()) ? second : first)
            .orElseThrow();
    barrierWrittenAtMicros = context.getNow();
    checks.forEach(check -> check.writingBarrier = true);
    sideStreams.writeBarrier(
        barrier,
        token -> checks.forEach(check -> check.token = token),
        () -> checks.forEach(check -> check.writingBarrier = false));
  }
}
