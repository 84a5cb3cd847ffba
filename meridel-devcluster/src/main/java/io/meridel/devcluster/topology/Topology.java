package io.meridel.devcluster.topology;

import io.meridel.command.CommandException;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.config.SiteConfig;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The names of a local cluster's sites and servers, and their indexes. */
public final class Topology {
  private final Map<String, String> siteByServer = new LinkedHashMap<>();
  private final Map<String, List<String>> serversBySite = new LinkedHashMap<>();
  private final Map<String, Integer> indexByServer = new HashMap<>();

  public Topology(ClusterConfig config) {
    for (SiteConfig site : config.sites()) {
      serversBySite.put(site.name(), site.servers().stream().map(ServerConfig::id).toList());
      for (ServerConfig server : site.servers()) {
        indexByServer.put(server.id(), siteByServer.size());
        siteByServer.put(server.id(), site.name());
      }
    }
  }

  public List<String> getServers() {
    return List.copyOf(siteByServer.keySet());
  }

  public List<String> getSites() {
    return List.copyOf(serversBySite.keySet());
  }

  public boolean hasServer(String server) {
    return siteByServer.containsKey(server);
  }

  public String getSite(String server) {
    return Objects.requireNonNull(siteByServer.get(server), server);
  }

  /** Returns a distinct non-negative index for each ordered pair of servers. */
  public int getPairIndex(String source, String destination) {
    return Objects.requireNonNull(indexByServer.get(source), source) * indexByServer.size()
        + Objects.requireNonNull(indexByServer.get(destination), destination);
  }

  /** Expands a comma-separated list of sites and servers to distinct servers. */
  public List<String> resolveServers(String names) {
    Set<String> servers = new LinkedHashSet<>();
    for (String element : names.split(",", -1)) {
      String name = element.strip();
      List<String> members = hasServer(name) ? List.of(name) : serversBySite.get(name);
      if (members == null) {
        throw new CommandException(
            "no site or server is named '%s'; the sites are %s, and the servers are %s to %s"
                .formatted(name, getSites(), getServers().getFirst(), getServers().getLast()));
      }
      servers.addAll(members);
    }
    return List.copyOf(servers);
  }

  /** Splits a comma-separated list of sites. */
  public List<String> resolveSites(String names) {
    List<String> sites = Stream.of(names.split(",", -1)).map(String::strip).toList();
    for (String site : sites) {
      if (!serversBySite.containsKey(site)) {
        throw new CommandException("no site is named '" + site + "'; the sites are " + getSites());
      }
    }
    return sites;
  }
}
