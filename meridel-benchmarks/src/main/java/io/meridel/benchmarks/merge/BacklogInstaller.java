package io.meridel.benchmarks.merge;

import io.meridel.command.CommandException;
import io.meridel.command.StateFiles;
import io.meridel.devcluster.LocalCluster;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.config.Settings;
import io.meridel.server.config.SiteConfig;
import io.meridel.wire.Ids;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;

/** Restarts the servers of a side with a backlog in their logs. */
final class BacklogInstaller {
  private static final Duration DELIVERY_TIMEOUT = Duration.ofMinutes(30);

  private BacklogInstaller() {}

  /**
   * {@code settings} apply from the restart on. Without a {@code logBudget} among them, the budgets
   * grow by twice the largest share of the backlog.
   */
  static void installBacklog(LocalCluster cluster, Backlog backlog, Map<String, Object> settings)
      throws InterruptedException, ExecutionException, IOException {
    List<String> ids = backlog.getServers().stream().map(LoadPlan.Server::id).toList();
    String names = String.join(",", ids);
    cluster.killServers(names);
    Path configFile = cluster.getDirectory().getConfigFile();
    Map<String, Object> allSettings = new HashMap<>(settings);
    long budgetBytes = Settings.DEFAULTS.override(cluster.getSpec().settings()).logBudget().bytes();
    long shareBytes =
        ids.parallelStream()
            .mapToLong(id -> backlog.estimateStoredBytes(Ids.hashName(id)))
            .max()
            .orElseThrow();
    allSettings.putIfAbsent("logBudget", ((budgetBytes + 2 * shareBytes) >> 20) + "MiB");
    ClusterConfig config = overrideSettings(ClusterConfig.read(configFile), ids, allSettings);
    config.write(configFile);
    List<Callable<Void>> writers = new ArrayList<>();
    for (String id : ids) {
      writers.add(
          () -> {
            BacklogWriter.appendBacklog(backlog, config.select(id, cluster.getDirectory().root()));
            return null;
          });
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Void> result : threads.invokeAll(writers)) {
        result.get();
      }
    }
    if (backlog.getSpec().shape().isGenerated()) {
      for (String id : ids) {
        StateFiles.write(GeneratingServer.getSpecFile(configFile, id), backlog.getSpec());
      }
      cluster.startServers(names, GeneratingServer.class.getName(), List.of());
    } else {
      cluster.startServers(names);
    }
    long messageCount = backlog.countMessages();
    List<String> lateServers =
        cluster.waitForStatus(
            ids,
            DELIVERY_TIMEOUT,
            status ->
                status.path("ready").asBoolean()
                    && status.path("deliveredCount").asLong() >= messageCount);
    if (!lateServers.isEmpty()) {
      throw new CommandException(
          lateServers + " did not deliver their own backlog within " + DELIVERY_TIMEOUT);
    }
    cluster.waitForView(names, DELIVERY_TIMEOUT);
  }

  private static ClusterConfig overrideSettings(
      ClusterConfig config, List<String> ids, Map<String, Object> settings) {
    UnaryOperator<ServerConfig> override =
        server ->
            ids.contains(server.id())
                ? new ServerConfig(
                    server.id(),
                    server.peer(),
                    server.client(),
                    server.mqtt(),
                    server.http(),
                    server.bindHost(),
                    server.dataDir(),
                    settings)
                : server;
    return new ClusterConfig(
        config.version(),
        config.clusterId(),
        config.security(),
        config.settings(),
        config.sites().stream()
            .map(
                site ->
                    new SiteConfig(
                        site.name(),
                        site.peerProxies(),
                        site.servers().stream().map(override).toList()))
            .toList());
  }
}
