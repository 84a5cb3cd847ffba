package io.meridel.core.status;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.peer.StatusReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Exchanges {@link StatusReport}s. They are coarse, so a steady cluster sends few. */
public final class NeighborReports {
  /** The period in which an unchanged report is repeated, in case it was lost. */
  private static final long REPEAT_INTERVAL_MICROS = 30 * SECOND;

  /** The lowest bound that is reported, so that ordinary variation changes no report. */
  private static final long MIN_BOUND_MILLIS = 250;

  private record Sent(StatusReport report, long peerEpoch, long sentAt) {}

  private final Context context;
  private final Links links;
  private final Map<Long, Sent> sentByServer = new HashMap<>();
  private final Map<Long, StatusReport> reportsByServer = new HashMap<>();

  public NeighborReports(Context context, Links links) {
    this.context = context;
    this.links = links;
  }

  void onReport(Peer peer, StatusReport report) {
    reportsByServer.put(peer.getId(), report);
  }

  /** Sends this server's report to the neighbours that lack it. */
  void sendReports(long backlogCount, @Nullable Double catchUpSeconds) {
    StatusReport report =
        new StatusReport(
            roundUpLatency(context.getDeliveryLatency().computeP99Millis(context.getNow())),
            backlogCount,
            catchUpSeconds == null ? 0 : (long) Math.ceil(catchUpSeconds),
            links.getSiteLinks().stream().map(peer -> peer.getInfo().site()).sorted().toList());
    for (Peer peer : links.getLivePeers()) {
      Sent sent = sentByServer.get(peer.getId());
      if (sent == null
          || !sent.report().equals(report)
          || sent.peerEpoch() != peer.getEpoch()
          || context.getAge(sent.sentAt()) > REPEAT_INTERVAL_MICROS) {
        sentByServer.put(peer.getId(), new Sent(report, peer.getEpoch(), context.getNow()));
        peer.send(report);
      }
    }
  }

  List<NodeStatus.NeighborStatus> listNeighbors() {
    return links.getLivePeers().stream()
        .map(this::describeNeighbor)
        .sorted(Comparator.comparing(NodeStatus.NeighborStatus::id))
        .toList();
  }

  boolean isLinked(String site) {
    return site.equals(context.getSelf().site()) || links.findSiteLink(site) != null;
  }

  /** Returns the linked sites that report a link to {@code site}. */
  List<String> listRelays(String site) {
    return links.getSiteLinks().stream()
        .filter(peer -> getReport(peer).linkedSites().contains(site))
        .map(peer -> peer.getInfo().site())
        .sorted()
        .toList();
  }

  private NodeStatus.NeighborStatus describeNeighbor(Peer peer) {
    StatusReport report = getReport(peer);
    return new NodeStatus.NeighborStatus(
        peer.getInfo().name(),
        peer.getInfo().site(),
        report.deliveryP99Millis() == 0 ? null : report.deliveryP99Millis(),
        report.backlogCount(),
        report.backlogCount() > 0 && report.catchUpSeconds() == 0
            ? null
            : (double) report.catchUpSeconds(),
        peer.getState().freePermille() > 0);
  }

  private StatusReport getReport(Peer peer) {
    return reportsByServer.getOrDefault(peer.getId(), new StatusReport(0, 0, 0, List.of()));
  }

  private static long roundUpLatency(@Nullable Long millis) {
    if (millis == null) {
      return 0;
    }
    return Stream.concat(NodeStatus.LatencyStatus.BUCKET_BOUNDS_MILLIS.stream(), Stream.of(millis))
        .filter(bound -> bound >= Math.max(millis, MIN_BOUND_MILLIS))
        .findFirst()
        .orElseThrow();
  }
}
