package io.meridel.server.config;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The names of the servers that only the log lists, in a file beside the data directory. It
 * outlasts that directory, so that empty servers with an outdated cluster file do not take
 * themselves for a whole new cluster.
 */
public final class AddedServersFile {
  private static final Logger LOG = LoggerFactory.getLogger("server");

  private final Path path;
  private final Set<String> configuredNames;
  private final Set<String> recordedNames = new TreeSet<>();

  public AddedServersFile(LocalConfig config) {
    Path directory = config.getDataDirectory().toAbsolutePath().normalize();
    path = Path.of(directory + ".added-servers");
    configuredNames =
        config.cluster().getServers().stream().map(ServerConfig::id).collect(Collectors.toSet());
    try {
      if (Files.exists(path)) {
        recordedNames.addAll(Files.readAllLines(path));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path, e);
    }
  }

  /** Records {@code serverName} unless the cluster file has it. */
  public void recordServer(String serverName) {
    if (!configuredNames.contains(serverName) && recordedNames.add(serverName)) {
      try {
        Files.write(path, List.of(serverName), CREATE, APPEND, SYNC);
      } catch (IOException e) {
        LOG.warn(
            "cannot write {} ({}); add {} to the cluster file before a restore",
            path,
            e,
            serverName);
      }
    }
  }

  boolean isClusterFileOutdated() {
    return !configuredNames.containsAll(recordedNames);
  }
}
