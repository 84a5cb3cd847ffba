package io.meridel.server.config;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The rules that relate several entries of a cluster file. */
final class ClusterRules {
  private ClusterRules() {}

  static void check(SecurityConfig security, Map<String, Object> settings, List<SiteConfig> sites) {
    List<ServerConfig> servers = sites.stream().flatMap(site -> site.servers().stream()).toList();
    if (servers.size() < 2) {
      throw new ConfigException(
          "\"sites\" lists "
              + servers.size()
              + " servers; at least 2 are required, because a send is acknowledged from 2 disks");
    }
    checkSettings("settings", settings);
    Map<String, String> owners = new HashMap<>();
    for (SiteConfig site : sites) {
      claim(owners, "name " + site.name(), "site " + site.name());
    }
    for (ServerConfig server : servers) {
      String owner = "server " + server.id();
      claim(owners, "name " + server.id(), owner);
      String machine = server.peer().isLoopback() ? "localhost" : server.peer().host();
      claim(owners, "dataDir " + Path.of(server.dataDir()).normalize() + " on " + machine, owner);
      for (Address listener : server.getListeners()) {
        claim(
            owners,
            "address "
                + listener
                + (listener.isLoopback() || listener.isWildcard() ? " on " + machine : ""),
            owner);
      }
      if (!server.settings().isEmpty()) {
        checkSettings("settings of " + owner, merge(settings, server.settings()));
      }
      checkExposure(security, server);
      checkReachable(servers.getFirst(), server);
    }
  }

  static Map<String, Object> merge(Map<String, Object> base, Map<String, Object> overrides) {
    Map<String, Object> merged = new LinkedHashMap<>(base);
    merged.putAll(overrides);
    return merged;
  }

  private static void checkSettings(String context, Map<String, Object> settings) {
    try {
      Settings.DEFAULTS.override(settings);
    } catch (ConfigException e) {
      throw new ConfigException(context + ": " + e.getMessage());
    }
  }

  private static void claim(Map<String, String> owners, String resource, String owner) {
    String previous = owners.put(resource.toLowerCase(Locale.ROOT), owner);
    if (previous != null) {
      throw new ConfigException(resource + " is used twice, by " + previous + " and by " + owner);
    }
  }

  private static void checkExposure(SecurityConfig security, ServerConfig server) {
    if (security.directory() != null || Boolean.TRUE.equals(security.allowInsecure())) {
      return;
    }
    for (Address listener : server.getListeners()) {
      Address bound = server.getBindAddress(listener);
      if (!bound.isLoopback()) {
        throw new ConfigException(
            "server "
                + server.id()
                + " listens on "
                + bound
                + ", outside loopback, which requires TLS and authentication: set security.directory (see `meridel init`), or set security.allowInsecure to true");
      }
    }
  }

  private static void checkReachable(ServerConfig first, ServerConfig server) {
    if (first.peer().isLoopback() != server.peer().isLoopback()) {
      throw new ConfigException(
          "peer addresses "
              + first.peer()
              + " of "
              + first.id()
              + " and "
              + server.peer()
              + " of "
              + server.id()
              + " must both be loopback or both not, because other machines cannot reach a loopback address");
    }
  }
}
