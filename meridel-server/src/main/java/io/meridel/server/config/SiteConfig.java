package io.meridel.server.config;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One site of a cluster file.
 *
 * @param peerProxies by destination site, the proxy through which this site's servers connect. Such
 *     a connection starts with the line {@code <source server> <destination server>}, to which the
 *     proxy does not reply. The local cluster injects its faults there.
 */
public record SiteConfig(
    String name, Map<String, Address> peerProxies, List<ServerConfig> servers) {
  public SiteConfig {
    ClusterConfig.requireName("name", name);
    peerProxies = Objects.requireNonNullElse(peerProxies, Map.of());
    if (servers == null || servers.isEmpty()) {
      throw new ConfigException("site " + name + " must list at least one entry in \"servers\"");
    }
  }
}
