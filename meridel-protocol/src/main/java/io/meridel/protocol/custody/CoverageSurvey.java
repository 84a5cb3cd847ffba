package io.meridel.protocol.custody;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.CustodyFrame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds <em>holders</em>: servers that are not leaving and whose disks have what this one had at
 * the start of the survey. Only an answer makes a holder, and only until its link fails.
 */
final class CoverageSurvey {
  private static final long ROUND_INTERVAL_MICROS = Timing.REFRESH_INTERVAL_MICROS / 2;
  private static final int CANDIDATES_PER_ROUND = 4;
  private static final int ROUNDS_PER_CANDIDATE = 16;

  private final Context context;
  private final Links links;
  private final DiskContents contents;
  private final int requiredCount;
  private final List<ServerInfo> candidates;
  private final long queryId;
  private final Frontier delivered;
  private final List<Frontier> baselines;
  private final Map<Peer, Long> epochsByHolder = new LinkedHashMap<>();
  private final Map<String, String> deficitsByName = new TreeMap<>();
  private long queriedAt;
  private int roundCount;

  CoverageSurvey(
      Context context,
      Links links,
      DiskContents contents,
      int requiredCount,
      List<ServerInfo> candidates) {
    this.context = context;
    this.links = links;
    this.contents = contents;
    this.requiredCount = requiredCount;
    this.candidates = candidates;
    queryId = context.generateId();
    delivered = contents.getDelivered();
    baselines = contents.listBaselines();
  }

  /** Returns why this disk is still needed, or nothing. */
  List<String> listDeficits() {
    if (hasEnoughHolders()) {
      return List.of();
    }
    List<String> deficits = new ArrayList<>();
    deficits.add(
        epochsByHolder.size()
            + " of the "
            + requiredCount
            + " required servers have its history, baseline and retained state");
    deficitsByName.entrySet().stream()
        .limit(CANDIDATES_PER_ROUND)
        .forEach(entry -> deficits.add(entry.getKey() + " " + entry.getValue()));
    return deficits;
  }

  void onAnswer(Peer sender, CustodyFrame.CoverageAnswer answer) {
    if (answer.queryId() != queryId) {
      return;
    }
    if (!answer.deficit().isEmpty()) {
      epochsByHolder.remove(sender);
      deficitsByName.put(sender.getInfo().name(), answer.deficit());
    } else if (!hasEnoughHolders()) {
      epochsByHolder.put(sender, sender.getEpoch());
      deficitsByName.remove(sender.getInfo().name());
    }
  }

  /** Holders are asked again now and then, since a failed read can take a copy away. */
  void tick() {
    boolean complete = hasEnoughHolders();
    epochsByHolder.keySet().forEach(Peer::require);
    if (context.getAge(queriedAt)
        < (complete ? Timing.REQUEST_TIMEOUT_MICROS : ROUND_INTERVAL_MICROS)) {
      return;
    }
    queriedAt = context.getNow();
    epochsByHolder.keySet().forEach(holder -> holder.send(createQuery(false)));
    if (!complete) {
      queryCandidates();
    }
  }

  private boolean hasEnoughHolders() {
    epochsByHolder
        .entrySet()
        .removeIf(
            entry -> !entry.getKey().isLive() || entry.getKey().getEpoch() != entry.getValue());
    return epochsByHolder.size() >= requiredCount;
  }

  /** The first round only asks. Then the best candidates get the baselines, and others in turn. */
  private void queryCandidates() {
    List<ServerInfo> ranked = new ArrayList<>(candidates);
    ranked.removeIf(
        server ->
            links.isLeaving(server.computeId())
                || epochsByHolder.containsKey(links.find(server.computeId())));
    ranked.sort(
        Comparator.comparing((ServerInfo server) -> !isLive(server))
            .thenComparing(server -> !links.getState(server.computeId()).ready())
            .thenComparing(server -> !server.site().equals(context.getSelf().site()))
            .thenComparingLong(server -> Ids.mix(context.getSelfId(), server.computeId())));
    Collections.rotate(ranked, -(roundCount / ROUNDS_PER_CANDIDATE));
    for (int index = 0; index < Math.min(ranked.size(), CANDIDATES_PER_ROUND); index++) {
      boolean obtain = roundCount > 0 && index < requiredCount - epochsByHolder.size();
      links.require(ranked.get(index)).send(createQuery(obtain));
    }
    roundCount++;
  }

  private boolean isLive(ServerInfo server) {
    Peer peer = links.find(server.computeId());
    return peer != null && peer.isLive();
  }

  private CustodyFrame.CoverageQuery createQuery(boolean obtain) {
    return new CustodyFrame.CoverageQuery(
        queryId,
        delivered,
        baselines.stream()
            .map(frontier -> new CustodyFrame.Baseline(frontier, contents.findBaseline(frontier)))
            .toList(),
        obtain);
  }
}
