package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.DelayEstimator;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.ServerInfo;
import java.util.HashMap;
import java.util.Map;

/** Finds the sites whose links are full, which shows as a standing queue in their round trips. */
final class SiteQueues {
  private final Context context;
  private final Links links;
  private final Map<String, DelayEstimator> roundTripsBySite = new HashMap<>();
  private final Map<String, Long> queuedAtBySite = new HashMap<>();

  SiteQueues(Context context, Links links) {
    this.context = context;
    this.links = links;
  }

  void tick() {
    for (Peer link : links.getSiteLinks()) {
      if (link.getRoundTrip() > 0) {
        String site = link.getInfo().site();
        DelayEstimator roundTrips =
            roundTripsBySite.computeIfAbsent(site, _ -> new DelayEstimator());
        roundTrips.record(link.getRoundTrip(), context.getNow());
        // Busy processors lengthen a round trip too.
        if (roundTrips.getQueueingDelay()
            > 2 * (Links.TICK_INTERVAL + context.getLoad().getRecentQueueDelayMicros())) {
          queuedAtBySite.put(site, context.getNow());
        }
      }
    }
  }

  /**
   * Notes a batch that has arrived long after its request was cancelled. No window counts such
   * batches and pings overtake them, so nothing else shows that each request adds to their queue.
   */
  void recordOverdueBatch(Peer sender) {
    if (!sender.isLocal()) {
      queuedAtBySite.put(sender.getInfo().site(), context.getNow());
    }
  }

  /**
   * Returns whether the link over which {@code source} enters this site was full in the last
   * second.
   */
  boolean isFull(Source source) {
    return context.getAge(queuedAtBySite.getOrDefault(findSite(source), 0L)) < SECOND;
  }

  /** Returns the other site from which {@code source} enters this one, or else an empty string. */
  String findSite(Source source) {
    ServerInfo sender =
        source.peer().isLocal()
            ? links.getRoster().find(source.upstream())
            : source.peer().getInfo();
    return sender == null ? "" : sender.site();
  }
}
