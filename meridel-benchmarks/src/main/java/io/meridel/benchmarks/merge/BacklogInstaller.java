package io.meridel.benchmarks.merge;

import io.meridel.command.CommandException;
import io.meridel.devcluster.LocalCluster;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.config.SiteConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;

/** Restarts the servers of a side with a backlog in their logs, and waits until they deliver it. */
final class BacklogInstaller {
  private static final Duration DELIVERY_TIMEOUT = Duration.ofMinutes(30);

  private BacklogInstaller() {}

  /** Returns the bytes that each log grew by. {@code settings} apply from the restart on. */
  static long installBacklog(LocalCluster cluster, Backlog backlog, Map<String, Object> settings)
      throws InterruptedException, ExecutionException, IOException {
    List<String> ids = backlog.getServers().stream().map(LoadPlan.Server::id).toList();
    String names = String.join(",", ids);
    cluster.killServers(names);
    Path configFile = cluster.getDirectory().getConfigFile();
    ClusterConfig config = overrideSettings(ClusterConfig.read(configFile), ids, settings);
    config.write(configFile);
    List<Callable<Long>> writers =
        ids.stream()
            .<Callable<Long>>map(
                id ->
                    () ->
                        BacklogWriter.appendBacklog(
                            backlog, config.select(id, cluster.getDirectory().root())))
            .toList();
    long byteCount = 0;
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Long> result : threads.invokeAll(writers)) {
        byteCount = result.get();
      }
    }
    cluster.startServers(names);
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
    return byteCount;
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
