package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.testing.ExpectedFailure;
import io.meridel.testing.mqtt.StockClients.Program;
import io.meridel.testing.process.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A persistent session whose client is away while the log turns over. */
class AbsentSessionTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  private LocalCluster cluster;
  private MeridelClient publisher;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = harness.start(ClusterSpec.create(1, 3).withSettings(Map.of("logBudget", "64MiB")));
    publisher = harness.connectClient(harness.createClientOptions("site1-3"));
  }

  @Test
  void keepsItsMessagesAtEveryServerBesideAnAbandonedSession() throws IOException {
    try (StockClients clients = new StockClients(cluster)) {
      startSubscriber(clients, "site1-1", "board", "track/#", "-E").waitForSuccess();
      startSubscriber(clients, "site1-1", "moved", "track/#", "-E").waitForSuccess();
      startSubscriber(clients, "site1-1", "abandoned", "#", "-E").waitForSuccess();
      publishAndTurnLogOver("hold");
      cluster.killServers("site1-2");
      cluster.startServers("site1-2");
      cluster.waitForView("site1", TIMEOUT);
      publishAndTurnLogOver("release");

      Program returned = startSubscriber(clients, "site1-1", "board", "added/#", "-C", 2, "-W", 30);
      Program moved = startSubscriber(clients, "site1-2", "moved", "track/#", "-C", 2, "-W", 30);
      Program abandoned =
          startSubscriber(clients, "site1-1", "abandoned", "#", "-C", 1, "-W", 30, "-d");
      returned.waitForExit();
      moved.waitForExit();
      abandoned.waitForExit();

      assertThat(returned.lines()).containsExactly("hold", "release");
      assertThat(moved.lines()).containsExactly("hold", "release");
      assertThat(abandoned.lines())
          .anyMatch(line -> line.contains("DISCONNECT (131)"))
          .noneMatch(line -> line.contains("received PUBLISH"));
    }
  }

  @Test
  @ExpectedFailure(bug = "K8", message = "(?s).*messages at the wiped server.*")
  void keepsItsMessagesIfItFirstReturnsToAWipedServer() throws IOException {
    try (StockClients clients = new StockClients(cluster)) {
      startSubscriber(clients, "site1-1", "board", "track/#", "-E").waitForSuccess();
      publishAndTurnLogOver("hold");
      cluster.killServers("site1-2");
      Path directory = Path.of(cluster.describeServer("site1-2").dataDir());
      Files.move(directory, directory.resolveSibling("wiped"));
      cluster.startServers("site1-2");
      cluster.waitForView("site1", TIMEOUT);

      List<String> lines = new ArrayList<>();
      for (String server : List.of("site1-2", "site1-1")) {
        Program returned = startSubscriber(clients, server, "board", "track/#", "-C", 1, "-W", 5);
        returned.waitForExit();
        lines.addAll(returned.lines());
      }

      assertThat(lines).as("messages at the wiped server and the next").contains("hold");
    }
  }

  private void publishAndTurnLogOver(String text) {
    assertThat(publisher.publish("track/7", text.getBytes(UTF_8))).succeedsWithin(TIMEOUT);
    Random random = new Random(1);
    byte[] payload = new byte[256 << 10];
    for (int count = 0; count < 384; count++) {
      random.nextBytes(payload);
      assertThat(publisher.publish("bulk", payload)).succeedsWithin(TIMEOUT);
    }
  }

  private static Program startSubscriber(
      StockClients clients, String server, String clientId, String filter, Object... options)
      throws IOException {
    Object[] arguments =
        Stream.concat(Stream.of("-c", "-i", clientId), Stream.of(options)).toArray();
    return clients.startMosquitto("mosquitto_sub", server, "mqttv5", 1, filter, arguments);
  }
}
