package io.meridel.server.config;

import io.meridel.core.NodeConfig;
import io.meridel.wire.ServerInfo;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The cluster file as one server sees it. */
public record LocalConfig(
    ClusterConfig cluster,
    SiteConfig site,
    ServerConfig server,
    Settings settings,
    Path baseDirectory) {
  public static LocalConfig read(Path clusterFile, String serverId) {
    return ClusterConfig.read(clusterFile)
        .select(serverId, clusterFile.toAbsolutePath().resolveSibling(""));
  }

  public ServerInfo getServerInfo() {
    return new ServerInfo(server.id(), site.name(), server.peer().toString());
  }

  public Path getDataDirectory() {
    return baseDirectory.resolve(server.dataDir());
  }

  /** Returns null if the cluster runs without TLS and authentication. */
  public @Nullable Path getSecurityDirectory() {
    String directory = cluster.security().directory();
    return directory == null ? null : baseDirectory.resolve(directory);
  }

  public NodeConfig createNodeConfig(boolean bootstrap) {
    return new NodeConfig(
        server.id(),
        cluster.getRoster(),
        bootstrap,
        settings.streamPerServer(),
        settings.relayFanout(),
        settings.pacedMerges(),
        Set.of());
  }
}
