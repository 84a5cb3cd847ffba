package io.meridel.devcluster;

import com.sun.management.UnixOperatingSystemMXBean;
import io.meridel.server.config.Address;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.SecurityConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.config.SiteConfig;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates the cluster file of a local cluster: names, ports and the assignment of proxies. */
public final class ClusterLayout {
  private final ClusterSpec spec;
  private final PortReservations reservations;
  private final Map<String, ServerConfig> previousServers = new HashMap<>();

  private final Map<String, Integer> previousCountsBySite = new HashMap<>();

  private ClusterLayout(ClusterSpec spec, PortReservations reservations) {
    this.spec = spec;
    this.reservations = reservations;
  }

  /** Keeps the id of {@code previous}, and those of its server ports that are still free. */
  static ClusterConfig createConfig(
      ClusterSpec spec, @Nullable ClusterConfig previous, PortReservations reservations) {
    ClusterLayout layout = new ClusterLayout(spec, reservations);
    String clusterId = "dev-" + HexFormat.of().toHexDigits(new Random().nextLong());
    if (previous != null) {
      clusterId = previous.clusterId();
      previous
          .sites()
          .forEach(site -> layout.previousCountsBySite.put(site.name(), site.servers().size()));
      previous.getServers().forEach(server -> layout.previousServers.put(server.id(), server));
    }
    return new ClusterConfig(
        ClusterConfig.VERSION,
        clusterId,
        spec.useTls()
            ? new SecurityConfig(ClusterDirectory.SECURITY_DIRECTORY, null)
            : SecurityConfig.LOOPBACK_ONLY,
        spec.settings(),
        layout.createSites());
  }

  /** Returns {@code config} with one more server at the end of {@code siteName}. */
  static ClusterConfig addServer(
      ClusterSpec spec, ClusterConfig config, String siteName, PortReservations reservations) {
    List<SiteConfig> sites = new ArrayList<>();
    for (SiteConfig site : config.sites()) {
      List<ServerConfig> servers = new ArrayList<>(site.servers());
      if (site.name().equals(siteName)) {
        servers.add(
            new ClusterLayout(spec, reservations)
                .createServer(siteName + "-" + (servers.size() + 1)));
      }
      sites.add(new SiteConfig(site.name(), site.peerProxies(), servers));
    }
    return new ClusterConfig(
        config.version(), config.clusterId(), config.security(), config.settings(), sites);
  }

  /** Returns the address of each proxy process, in the order of their indexes. */
  public static List<Address> getProxyAddresses(ClusterConfig config) {
    return config.sites().stream()
        .flatMap(site -> site.peerProxies().values().stream())
        .distinct()
        .sorted(Comparator.comparingInt(Address::port))
        .toList();
  }

  private List<SiteConfig> createSites() {
    // Previous ports are reserved before any new one is drawn, which might otherwise be one of
    // them.
    previousServers
        .values()
        .removeIf(server -> !server.getListeners().stream().allMatch(reservations::tryReserve));
    List<Map<String, Address>> proxiesBySite = assignProxies();
    List<SiteConfig> sites = new ArrayList<>();
    for (int site = 0; site < spec.siteCount(); site++) {
      String name = ClusterSpec.formatSiteName(site);
      List<ServerConfig> servers =
          IntStream.rangeClosed(1, previousCountsBySite.getOrDefault(name, spec.getSiteSize(site)))
              .mapToObj(number -> createServer(name + "-" + number))
              .toList();
      sites.add(new SiteConfig(name, proxiesBySite.get(site), servers));
    }
    return sites;
  }

  private ServerConfig createServer(String id) {
    ServerConfig previous = previousServers.get(id);
    return previous != null
        ? previous
        : new ServerConfig(
            id,
            reservations.reserveFreePort(),
            reservations.reserveFreePort(),
            reservations.reserveFreePort(),
            reservations.reserveFreePort(),
            null,
            "data/" + id,
            Map.of());
  }

  /**
   * Fills proxies with site pairs up to the open-file limit of a process. Both directions of a pair
   * are in one proxy, because all connections between two sites share its bottlenecks.
   */
  private List<Map<String, Address>> assignProxies() {
    List<Map<String, Address>> proxiesBySite =
        Stream.<Map<String, Address>>generate(TreeMap::new).limit(spec.siteCount()).toList();
    long capacity = getSocketCapacity();
    long socketCount = 0;
    Address proxy = null;
    for (int first = 0; first < spec.siteCount() && spec.useProxy(); first++) {
      for (int second = spec.bypassProxyInsideSites() ? first + 1 : first;
          second < spec.siteCount();
          second++) {
        // Each server has a control connection to each site peer, and few connections of other
        // kinds.
        long connectionsPerServer = first == second ? spec.getSiteSize(first) + 16 : 8;
        long pairSocketCount =
            2 * connectionsPerServer * Math.max(spec.getSiteSize(first), spec.getSiteSize(second));
        if (proxy == null || socketCount + pairSocketCount > capacity) {
          proxy = reservations.reserveFreePort();
          socketCount = 0;
        }
        socketCount += pairSocketCount;
        proxiesBySite.get(first).put(ClusterSpec.formatSiteName(second), proxy);
        proxiesBySite.get(second).put(ClusterSpec.formatSiteName(first), proxy);
      }
    }
    return proxiesBySite;
  }

  /**
   * Half of the limit is left for connections that a cut has orphaned. The fixed bound keeps the
   * connections to one proxy port well below the number of ephemeral ports.
   */
  private static long getSocketCapacity() {
    long openFileLimit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    return Math.min(openFileLimit / 2, 16_000);
  }
}
