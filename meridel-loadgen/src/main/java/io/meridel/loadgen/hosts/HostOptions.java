package io.meridel.loadgen.hosts;

import io.meridel.command.CommandException;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ServerConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** Selects the servers of one host from a cluster file. */
final class HostOptions {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file.")
  Path configFile;

  @Option(
      names = "--host",
      required = true,
      paramLabel = "ADDRESS",
      description = "This host, as the cluster file names it.")
  String host;

  /** Returns the indexes of this host's servers in {@link ClusterConfig#getServers}. */
  List<Integer> findServerIndexes(ClusterConfig config) {
    List<ServerConfig> servers = config.getServers();
    List<Integer> indexes =
        IntStream.range(0, servers.size())
            .filter(index -> servers.get(index).peer().host().equals(host))
            .boxed()
            .toList();
    if (indexes.isEmpty()) {
      throw new CommandException(
          configFile
              + " has no server on host '"
              + host
              + "'; its first host is "
              + servers.getFirst().peer().host());
    }
    return indexes;
  }
}
