package io.meridel.server.config;

import io.meridel.protocol.NodeConfig;
import io.meridel.wire.ServerInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster file as one server sees it.
 *
 * @param clusterFile null if {@code cluster} was not read from a file
 */
public record LocalConfig(
    ClusterConfig cluster,
    SiteConfig site,
    ServerConfig server,
    Settings settings,
    Path baseDirectory,
    @Nullable Path clusterFile) {
  private static final Logger LOG = LoggerFactory.getLogger("server");

  public static LocalConfig read(Path clusterFile, String serverId) {
    LocalConfig config =
        ClusterConfig.read(clusterFile)
            .select(serverId, clusterFile.toAbsolutePath().resolveSibling(""));
    return new LocalConfig(
        config.cluster,
        config.site,
        config.server,
        config.settings,
        config.baseDirectory,
        clusterFile);
  }

  public ServerInfo getServerInfo() {
    return new ServerInfo(server.id(), site.name(), server.peer().toString());
  }

  public Path getDataDirectory() {
    return baseDirectory.resolve(server.dataDir());
  }

  /**
   * Throws a {@link ConfigException} if the log budget exceeds the data directory's file system.
   */
  public void checkDiskBytes() {
    Path directory = getDataDirectory();
    long diskBytes = readDiskBytes(directory);
    if (settings.logBudget().bytes() > diskBytes) {
      throw new ConfigException(
          "logBudget %s of %s exceeds the %d MiB of the file system at %s; lower it in the cluster file"
              .formatted(settings.logBudget(), server.id(), diskBytes >> 20, directory));
    }
  }

  /** {@code path} need not exist. A file system that reports no size counts as unlimited. */
  static long readDiskBytes(Path path) {
    Path existing = path.toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    long diskBytes = existing.toFile().getTotalSpace();
    return diskBytes == 0 ? Long.MAX_VALUE : diskBytes;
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
        Set.of(),
        new NodeConfig.Host(
            !ClusterRules.merge(cluster.settings(), server.settings()).containsKey("logBudget"),
            () -> readDiskBytes(getDataDirectory()),
            new AddedServersFile(this).isClusterFileOutdated(),
            readMemoryLimits().computeBacklogBytes(),
            this::readConfiguredServers),
        Build.RELEASE);
  }

  /** Returns the servers that the cluster file lists now, or at the start if it is unusable. */
  private List<ServerInfo> readConfiguredServers() {
    try {
      ClusterConfig current = clusterFile == null ? cluster : ClusterConfig.read(clusterFile);
      return (current.clusterId().equals(cluster.clusterId()) ? current : cluster).getRoster();
    } catch (ConfigException e) {
      LOG.warn("cannot read the cluster file again: {}", e.getMessage());
      return cluster.getRoster();
    }
  }

  public MemoryLimits readMemoryLimits() {
    return MemoryLimits.readFromJvm(settings.cores());
  }
}
