package io.meridel.protocol.backlog;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Routes the backlog of a long or slow link over one TCP connection. Several would take turns, each
 * at a rate that it has estimated beside the others, and delivery would wait for the slowest.
 *
 * <p>One server of this site, the link's <b>concentrator</b>, forwards the owners' requests over
 * its site link. The owners stay the same, so servers that disagree fetch nothing twice. See
 * journal/one-connection-on-slow-links.md.
 */
final class Concentrators {
  /** Above this rate of all links together, the work is worth spreading over the site's servers. */
  private static final double FAST_BYTES_PER_SECOND = 8e6;

  /** Half of what a server with an interface of 1 Gbit/s can forward. */
  private static final double LONG_PATH_FAST_BYTES_PER_SECOND = 60e6;

  private final Context context;
  private final Links links;
  private final LinkMeter meter;
  private final Map<String, Long> suspendedUntilBySite = new HashMap<>();

  /** The server of each other site over which this one has last routed a request. */
  private final Map<String, Long> entryServersBySite = new HashMap<>();

  Concentrators(Context context, Links links, LinkMeter meter) {
    this.context = context;
    this.links = links;
    this.meter = meter;
  }

  /** Returns the servers that this server's request for the holder at {@code path} passes. */
  HolderPath selectRoute(HolderPath path) {
    String site = path.peer().getInfo().site();
    if (path.peer().isLocal()
        || context.getNow() < suspendedUntilBySite.getOrDefault(site, 0L)
        || !isConcentrated(site)) {
      return path;
    }
    List<Long> servers = new ArrayList<>(path.hops());
    servers.addFirst(path.peer().getId());
    Peer concentrator =
        streamCandidates(site)
            .max(Comparator.comparingLong(server -> Ids.mix(Ids.hashName(site), server)))
            .map(links::find)
            .orElse(null);
    HolderPath route =
        concentrator == null
            ? routeOverSiteLink(site, servers)
            : new HolderPath(concentrator, servers);
    return route == null ? path : route;
  }

  /** Returns the rest of the route of a request that this server forwards, or null without one. */
  @Nullable HolderPath findNextRoute(ServedRange range) {
    List<Long> hops = range.getRequest().hops();
    Peer next = links.find(hops.getFirst());
    HolderPath direct =
        next != null && next.isLive() ? new HolderPath(next, hops.subList(1, hops.size())) : null;
    ServerInfo server = links.getRoster().find(hops.getFirst());
    if (server == null
        || !range.isFromSitePeer()
        || range.getRequest().urgent()
        || (direct != null && !isConcentrated(server.site()))) {
      return direct;
    }
    HolderPath route = routeOverSiteLink(server.site(), hops);
    return route == null ? direct : route;
  }

  /**
   * Another connection takes ten round trips to fill the link, so on a long path both ends keep
   * their roles for as long as they respond, even if they are ejected.
   */
  private Stream<Long> streamCandidates(String site) {
    return links.isLongPath(site)
        ? Stream.concat(
            Stream.of(context.getSelfId()),
            links.getLiveSitePeers().stream().filter(Peer::isResponsive).map(Peer::getId))
        : links.listRelays().stream();
  }

  private @Nullable HolderPath routeOverSiteLink(String site, List<Long> servers) {
    Peer previous = links.find(entryServersBySite.getOrDefault(site, Ids.NONE));
    Peer link =
        previous != null && previous.isLongPath() && previous.isResponsive()
            ? previous
            : links.findSiteLink(site);
    if (link == null || !link.isResponsive()) {
      return null;
    }
    entryServersBySite.put(site, link.getId());
    return new HolderPath(link, servers.subList(servers.indexOf(link.getId()) + 1, servers.size()));
  }

  /**
   * Makes the next requests go directly, which shows whether the holder or the route has failed.
   */
  void suspend(String site) {
    suspendedUntilBySite.put(site, context.getNow() + Timing.TRANSFER_TIMEOUT_MICROS);
  }

  /**
   * With a third site, ranges move between links, and a forwarder drops the answers to cancelled
   * requests. Only a long path gains more than that costs.
   */
  private boolean isConcentrated(String site) {
    double bytesPerSecond = meter.getPeakBytesPerSecond();
    return links.isLongPath(site)
        ? bytesPerSecond < LONG_PATH_FAST_BYTES_PER_SECOND
        : bytesPerSecond < FAST_BYTES_PER_SECOND && links.getRoster().getSites().size() <= 2;
  }
}
