package io.meridel.protocol;

import io.meridel.wire.Release;
import io.meridel.wire.ServerInfo;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The settings of one node.
 *
 * @param name this server, which {@code servers} must contain
 * @param servers the servers of the cluster file; roster records in the log amend them
 * @param bootstrap whether an empty log may found the cluster before all servers are present
 * @param streamPerServer whether each server sequences its own clients' messages
 * @param relayFanout the children of each server in a site's relay tree; 1 is a chain
 * @param pacedMerges whether backlog delivery waits for the view's minimum grant
 * @param disabledRules rules that a test switches off to show that they are needed
 */
public record NodeConfig(
    String name,
    List<ServerInfo> servers,
    boolean bootstrap,
    boolean streamPerServer,
    int relayFanout,
    boolean pacedMerges,
    Set<Rule> disabledRules,
    Host host,
    Release release) {
  /**
   * What the server finds on its machine.
   *
   * @param defaultBudget whether the log's budget is computed, since the cluster file has none
   * @param fileSystemBytes gives the present size of the log's file system
   * @param outdatedFile whether an earlier disk knew servers that the cluster file lacks
   * @param backlogMemoryBytes the limit on the backlog that is requested and not yet in the log
   * @param configuredServers reads the servers that the cluster file lists now
   */
  public record Host(
      boolean defaultBudget,
      LongSupplier fileSystemBytes,
      boolean outdatedFile,
      long backlogMemoryBytes,
      Supplier<List<ServerInfo>> configuredServers) {
    public static final Host DEFAULT = new Host(false, () -> Long.MAX_VALUE, false);

    public Host(boolean defaultBudget, LongSupplier fileSystemBytes, boolean outdatedFile) {
      this(defaultBudget, fileSystemBytes, outdatedFile, 64 << 20, List::of);
    }
  }

  public NodeConfig(
      String name,
      List<ServerInfo> servers,
      boolean bootstrap,
      boolean streamPerServer,
      int relayFanout,
      boolean pacedMerges,
      Set<Rule> disabledRules) {
    this(
        name,
        servers,
        bootstrap,
        streamPerServer,
        relayFanout,
        pacedMerges,
        disabledRules,
        Host.DEFAULT,
        Release.EMBEDDED);
  }

  public static NodeConfig createDefault(String name, List<ServerInfo> servers) {
    return new NodeConfig(name, servers, false, false, 2, true, Set.of());
  }

  public boolean isEnabled(Rule rule) {
    return !disabledRules.contains(rule);
  }
}
