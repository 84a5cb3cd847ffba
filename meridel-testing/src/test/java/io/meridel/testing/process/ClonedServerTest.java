package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.PortReservations;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.config.SiteConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Both servers of a site run twice, so the clones can acknowledge sends of their own. */
@Tag("long")
class ClonedServerTest {
  private static final List<String> CLONED_SERVERS = List.of("site2-1", "site2-2");
  private static final long PHASE_BYTES = 3 << 20;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private final List<Process> clones = new ArrayList<>();

  @Test
  void messagesOfClonesAndOriginalsAreAllDeliveredOnce() throws IOException {
    LocalCluster cluster = harness.start(RetentionTest.createSpec(2, 2));
    try (PortReservations ports = new PortReservations()) {
      BulkLoad load = new BulkLoad(harness, List.of("site1-1", "site2-1", "site2-2"), 2048);
      load.addReader("site1-2", false);
      load.addReader("site2-2", false);
      load.publishBytes(PHASE_BYTES);
      RetentionTest.waitUntilStable(cluster, load.getStoredCount());

      ClientOptions cloneOptions = startClones(cluster, ports);
      MeridelClient cloneClient = harness.connectClient(cloneOptions);
      waitUntil(
          "the clones accept sends",
          () -> cloneClient.getStatus().join().matches("(?s).*\"acceptingSends\" ?: ?true.*"));
      load.replaceClient(2, cloneOptions);
      load.publishBytes(PHASE_BYTES);

      // A clone takes over when the original's link fails, as it can on a busy machine.
      if (ProcessCluster.IS_TIMED) {
        long countAtClones = load.getStoredCount() / 6;
        RetentionTest.waitUntilStable(cluster, load.getStoredCount() - countAtClones);
      }
      assertThat(Files.readString(cluster.getDirectory().getLogFile("site1-1")))
          .contains("a second process claims to be server site2-");

      killClones();
      load.waitUntilStable(1);
      cluster.killServers("site2");
      for (String server : CLONED_SERVERS) {
        String dataDirectory = cluster.describeServer(server).dataDir();
        Files.move(Path.of(dataDirectory), Path.of(dataDirectory + "-original"));
        Files.move(Path.of(dataDirectory + "-clone"), Path.of(dataDirectory));
      }
      cluster.startServers("site2");
      RetentionTest.waitUntilStable(cluster, load.getStoredCount());
      load.checkHistory();
    }
  }

  @AfterEach
  void killClones() {
    clones.forEach(clone -> clone.destroyForcibly().onExit().join());
  }

  /** Copies the disks of running servers, and returns the options of a client of one clone. */
  private ClientOptions startClones(LocalCluster cluster, PortReservations ports)
      throws IOException {
    Path root = cluster.getDirectory().root();
    List<ServerConfig> servers = new ArrayList<>();
    cluster.pauseServers("site2");
    for (String id : CLONED_SERVERS) {
      String source = cluster.describeServer(id).dataDir();
      Commands.runCommand(root, "cp", "-r", source, source + "-clone");
      servers.add(
          new ServerConfig(
              id,
              ports.reserveFreePort(),
              ports.reserveFreePort(),
              null,
              null,
              null,
              source + "-clone",
              Map.of()));
    }
    cluster.resumeServers("site2");
    cluster.waitForView(harness.getAllSites(), TIMEOUT);
    ClusterConfig original = ClusterConfig.read(cluster.getDirectory().getConfigFile());
    Path configFile = root.resolve("clones.json");
    new ClusterConfig(
            original.version(),
            original.clusterId(),
            original.security(),
            original.settings(),
            List.of(original.sites().getFirst(), new SiteConfig("site2", Map.of(), servers)))
        .write(configFile);
    for (String id : CLONED_SERVERS) {
      clones.add(
          new ProcessBuilder(
                  Commands.createMeridelCommand("server", "--config", configFile, "--id", id))
              .redirectErrorStream(true)
              .redirectOutput(cluster.getDirectory().getLogFile(id + "-clone").toFile())
              .start());
    }
    return new ClientOptions(servers.getFirst().client().toString())
        .setConnectTimeout(TIMEOUT)
        .setPublishTimeout(TIMEOUT);
  }
}
