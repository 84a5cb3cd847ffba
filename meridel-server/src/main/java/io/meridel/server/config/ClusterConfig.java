package io.meridel.server.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The cluster file, which is the same on every server. An instance is always valid.
 *
 * @param version the file format, {@link #VERSION}
 * @param clusterId the name that keeps servers, clients, tokens and disks of two clusters apart
 * @param settings overrides of {@link Settings#DEFAULTS}
 */
public record ClusterConfig(
    int version,
    String clusterId,
    SecurityConfig security,
    Map<String, Object> settings,
    List<SiteConfig> sites) {
  public static final int VERSION = 1;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  public ClusterConfig {
    if (version != VERSION) {
      throw new ConfigException("version " + version + " is not supported; expected " + VERSION);
    }
    requireName("clusterId", clusterId);
    security = Objects.requireNonNullElse(security, SecurityConfig.LOOPBACK_ONLY);
    settings = Objects.requireNonNullElse(settings, Map.of());
    ClusterRules.check(security, settings, Objects.requireNonNullElse(sites, List.of()));
  }

  /** Reads {@code file}, or throws a {@link ConfigException} that names the file and the cause. */
  public static ClusterConfig read(Path file) {
    return JsonFiles.read(file, ClusterConfig.class);
  }

  public void write(Path file) throws IOException {
    Files.writeString(file, JsonFiles.format(this));
  }

  /** Returns the id of the cluster in frames, tokens and data files. */
  public long computeClusterId() {
    return Ids.hashName(clusterId);
  }

  @JsonIgnore
  public List<ServerConfig> getServers() {
    return sites.stream().flatMap(site -> site.servers().stream()).toList();
  }

  @JsonIgnore
  public List<ServerInfo> getRoster() {
    return sites.stream()
        .flatMap(
            site ->
                site.servers().stream()
                    .map(
                        server ->
                            new ServerInfo(server.id(), site.name(), server.peer().toString())))
        .toList();
  }

  /** Selects one server. Relative paths start at {@code baseDirectory}, the cluster file's. */
  public LocalConfig select(String serverId, Path baseDirectory) {
    for (SiteConfig site : sites) {
      for (ServerConfig server : site.servers()) {
        if (server.id().equals(serverId)) {
          long diskBytes = LocalConfig.readDiskBytes(baseDirectory.resolve(server.dataDir()));
          Map<String, Object> overrides = ClusterRules.merge(settings, server.settings());
          overrides.putIfAbsent("logBudget", Settings.computeDefaultBudget(diskBytes).toString());
          Settings effective = Settings.DEFAULTS.override(overrides);
          return new LocalConfig(this, site, server, effective, baseDirectory, null);
        }
      }
    }
    throw new ConfigException(
        "cluster "
            + clusterId
            + " has no server \""
            + serverId
            + "\"; its ids start with "
            + getServers().stream().limit(10).map(ServerConfig::id).toList());
  }

  /** Names appear in file names, certificates and metric labels, so their alphabet is small. */
  public static void requireName(String key, @Nullable String name) {
    JsonFiles.requireKey(key, name);
    if (!NAME.matcher(name).matches()) {
      throw new ConfigException(
          key
              + " \""
              + name
              + "\" must be 1 to 63 ASCII letters, digits, '.', '_' or '-', and start with a letter or digit");
    }
  }
}
