package io.meridel.benchmarks;

import io.meridel.client.ClientOptions;
import io.meridel.command.CredentialsOption;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.loadgen.MeridelDriver;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A local Meridel cluster that is stopped and deleted on close. */
public final class RunningCluster implements AutoCloseable {
  private final LocalCluster cluster;
  private final Cleanup cleanup;

  public RunningCluster(Path directory, ClusterSpec spec) throws IOException {
    LocalCluster started = LocalCluster.start(directory, spec);
    cluster = started;
    cleanup =
        new Cleanup(
            () -> {
              started.stop();
              Cleanup.deleteDirectory(directory);
            });
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public List<LoadPlan.Server> listServers() {
    return MeridelDriver.describeServers(cluster);
  }

  public MeridelDriver createDriver(LoadPlan plan) {
    return createDriver(
        plan, cluster.getSpec().useTls() ? ClientMode.BORINGSSL_TLS : ClientMode.PLAIN);
  }

  MeridelDriver createDriver(LoadPlan plan, ClientMode clientMode) {
    List<String> plannedIds = plan.servers().stream().map(LoadPlan.Server::id).toList();
    return new MeridelDriver(
        listServers().stream().filter(server -> plannedIds.contains(server.id())).toList(),
        addresses -> createClientOptions(addresses, clientMode),
        MeridelDriver.Mode.selectFor(plan));
  }

  @Override
  public void close() {
    cleanup.close();
  }

  private ClientOptions createClientOptions(List<String> addresses, ClientMode clientMode) {
    ClientOptions options = new ClientOptions(addresses);
    if (!clientMode.usesTls()) {
      return options.setCompressRuns(clientMode == ClientMode.COMPRESSING);
    }
    Credentials credentials = cluster.getDirectory().readCredentials();
    CredentialsOption.apply(credentials, options);
    return clientMode == ClientMode.JDK_TLS
        ? options.setSslContext(credentials.createSslContext())
        : options;
  }
}
