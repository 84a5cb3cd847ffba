package io.meridel.protocol.custody;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.CatchUpState;
import io.meridel.wire.peer.CustodyFrame;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the {@link DiskContents} of this server exist elsewhere. With its custody, that
 * is the condition for discarding its disk: one other copy for a disk that is replaced, and two for
 * a server that is retired.
 *
 * <p>Each custodian of a batch keeps it until it can offer a baseline in its place, so an advancing
 * baseline needs no new survey. One is needed when a disk may have been lost, or when the baseline
 * passes batches that have no confirmed second custodian, or whose second one may be absent.
 */
public final class CoverageAudit {
  /** {@code drained} is false for a disk that is only replaced. */
  private record Retirement(CoverageSurvey survey, boolean drained, long polledAt) {}

  private final Context context;
  private final Links links;
  private final Roster roster;
  private final DiskContents contents;
  private final Function<List<Long>, Optional<String>> durableDeficit;
  private final Map<Long, Long> incarnationsByServer = new HashMap<>();
  private final Map<Long, Retirement> retirementsByCommand = new LinkedHashMap<>();
  private @Nullable CoverageSurvey survey;
  private long surveyedBaselineId;
  private long surveyedRosterDigest;

  /**
   * {@code durableDeficit} names a durable subscription that has no other complete copy outside the
   * given servers.
   */
  public CoverageAudit(
      Context context,
      Links links,
      DiskContents contents,
      Function<List<Long>, Optional<String>> durableDeficit) {
    this.durableDeficit = durableDeficit;
    this.context = context;
    this.links = links;
    this.roster = links.getRoster();
    this.contents = contents;
  }

  /**
   * Returns why the disk of this drained server is still needed, or nothing. The first call for
   * {@code commandId} starts a survey. The drain must be durable, so that two leaving servers
   * cannot count each other.
   */
  public List<String> pollRetirement(
      long commandId, List<Long> leavingServers, List<ServerInfo> addedServers) {
    return pollSurvey(commandId, true, leavingServers, addedServers);
  }

  /**
   * Returns why this disk is still needed if those of {@code damagedServers} do not count, or
   * nothing. The first call for {@code commandId} starts a survey.
   */
  List<String> pollReplacement(long commandId, List<Long> damagedServers) {
    return pollSurvey(commandId, false, damagedServers, List.of());
  }

  private List<String> pollSurvey(
      long commandId, boolean drained, List<Long> leavingServers, List<ServerInfo> addedServers) {
    Retirement previous = retirementsByCommand.get(commandId);
    CoverageSurvey retirementSurvey =
        previous != null
            ? previous.survey()
            : new CoverageSurvey(
                context,
                links,
                contents,
                drained ? 2 : 1,
                listCandidates(leavingServers, addedServers));
    retirementsByCommand.put(
        commandId, new Retirement(retirementSurvey, drained, context.getNow()));
    retirementSurvey.tick();
    return Stream.concat(
            retirementSurvey.listDeficits().stream(), durableDeficit.apply(leavingServers).stream())
        .toList();
  }

  /** Discards the surveys of {@link #pollRetirement}, since a hand-over has begun again. */
  public void resetRetirements() {
    retirementsByCommand.values().removeIf(Retirement::drained);
  }

  public CustodyFrame.CoverageAnswer answerQuery(Peer sender, CustodyFrame.CoverageQuery query) {
    return new CustodyFrame.CoverageAnswer(query.queryId(), findDeficit(sender, query));
  }

  public void onAnswer(Peer sender, CustodyFrame.CoverageAnswer answer) {
    if (survey != null) {
      survey.onAnswer(sender, answer);
    }
    retirementsByCommand
        .values()
        .forEach(retirement -> retirement.survey().onAnswer(sender, answer));
  }

  /** Returns whether this disk and another one have all the {@link DiskContents}. */
  boolean isCovered() {
    return survey != null && contents.hasRetainedState() && survey.listDeficits().isEmpty();
  }

  /** Describes a durable subscription that needs this disk, or returns an empty string. */
  String describeSoleCopy() {
    return durableDeficit.apply(List.of()).orElse("");
  }

  /** {@code custodyConfirmed} is whether no batch in this server's custody may lack a partner. */
  void tick(boolean custodyConfirmed) {
    retirementsByCommand
        .values()
        .removeIf(
            retirement -> context.getAge(retirement.polledAt()) > Timing.LEASE_DURATION_MICROS);
    if (recordIncarnations()
        || surveyedRosterDigest != roster.getDigest()
        || (!(custodyConfirmed && contents.isRosterInView())
            && surveyedBaselineId != contents.getBaselineId())) {
      survey = null;
    }
    if (survey == null
        && custodyConfirmed
        && links.getState(context.getSelfId()).catchUp() != CatchUpState.PENDING) {
      surveyedRosterDigest = roster.getDigest();
      surveyedBaselineId = contents.getBaselineId();
      survey =
          new CoverageSurvey(context, links, contents, 1, listCandidates(List.of(), List.of()));
    }
    if (survey != null) {
      survey.tick();
    }
  }

  /** Returns whether a neighbour has started since the last call, possibly with another disk. */
  private boolean recordIncarnations() {
    boolean changed = false;
    for (Peer peer : links.getLivePeers()) {
      Long previous = incarnationsByServer.put(peer.getId(), peer.getIncarnation());
      changed |= previous == null || previous != peer.getIncarnation();
    }
    return changed;
  }

  private List<ServerInfo> listCandidates(List<Long> excluded, List<ServerInfo> added) {
    return Stream.concat(
            roster.getMembers().stream().map(id -> Objects.requireNonNull(roster.find(id))),
            added.stream().filter(server -> !roster.contains(server.computeId())))
        .filter(
            server ->
                server.computeId() != context.getSelfId() && !excluded.contains(server.computeId()))
        .toList();
  }

  private String findDeficit(Peer sender, CustodyFrame.CoverageQuery query) {
    if (links.isLeaving(context.getSelfId())) {
      return "is draining";
    }
    if (!contents.hasDelivered(query.delivered())) {
      return "is catching up";
    }
    if (!contents.hasRetainedState()) {
      return "lacks the retained state";
    }
    for (CustodyFrame.Baseline baseline : query.baselines()) {
      if (contents.findBaseline(baseline.delivered()) == Ids.NONE) {
        if (query.obtain()) {
          contents.obtainBaseline(sender, baseline);
        }
        return "lacks the baseline";
      }
    }
    return "";
  }
}
