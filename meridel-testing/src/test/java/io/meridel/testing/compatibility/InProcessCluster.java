package io.meridel.testing.compatibility;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.devcluster.PortReservations;
import io.meridel.mqtt.MqttAdapter;
import io.meridel.server.MeridelServer;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.SecurityConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.config.SiteConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Servers in this process, whose data directories are named after them. */
final class InProcessCluster implements AutoCloseable {
  final Map<String, ServerConfig> configsByServer = new TreeMap<>();

  private final PortReservations ports = new PortReservations();
  private final List<MeridelServer> servers = new ArrayList<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  InProcessCluster(String clusterId, Map<String, List<String>> serversBySite, Path directory)
      throws IOException {
    List<SiteConfig> sites = new ArrayList<>();
    new TreeMap<>(serversBySite)
        .forEach(
            (site, ids) ->
                sites.add(
                    new SiteConfig(site, Map.of(), ids.stream().map(this::addServer).toList())));
    ClusterConfig config =
        new ClusterConfig(
            ClusterConfig.VERSION,
            clusterId,
            SecurityConfig.LOOPBACK_ONLY,
            Map.of("logBudget", "64MiB", "cores", 1),
            sites);
    for (String id : configsByServer.keySet()) {
      servers.add(
          MeridelServer.start(
              config.select(id, directory), false, List.of(new MqttAdapter()), failures::add));
    }
  }

  /** Returns once {@code server} accepts sends. */
  MeridelClient connect(String server) throws IOException {
    MeridelClient client =
        MeridelClient.connect(
            new ClientOptions(configsByServer.get(server).client().toString())
                .setConnectTimeout(TIMEOUT)
                .setPublishTimeout(TIMEOUT));
    waitUntil(
        "sends are accepted",
        () -> client.getStatus().join().replace(" ", "").contains("\"acceptingSends\":true"));
    return client;
  }

  @Override
  public void close() throws IOException {
    servers.forEach(MeridelServer::close);
    ports.close();
    assertThat(failures).isEmpty();
  }

  private ServerConfig addServer(String id) {
    ServerConfig server =
        new ServerConfig(
            id,
            ports.reserveFreePort(),
            ports.reserveFreePort(),
            ports.reserveFreePort(),
            null,
            null,
            id,
            Map.of());
    configsByServer.put(id, server);
    return server;
  }
}
