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
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A persistent session whose client is away while the log turns over. */
class AbsentSessionTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  @ExpectedFailure(bug = "K8", message = "(?s).*messages of the returned client.*")
  void keepsItsMessages() throws IOException {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(1, 2).withSettings(Map.of("logBudget", "64MiB")));
    MeridelClient publisher = harness.connectClient(harness.createClientOptions("site1"));
    try (StockClients clients = new StockClients(cluster)) {
      startSubscriber(clients, "-E").waitForSuccess();
      assertThat(publisher.publish("track/7", "hold".getBytes(UTF_8))).succeedsWithin(TIMEOUT);
      Random random = new Random(1);
      byte[] payload = new byte[256 << 10];
      for (int count = 0; count < 384; count++) {
        random.nextBytes(payload);
        assertThat(publisher.publish("bulk", payload)).succeedsWithin(TIMEOUT);
      }

      Program returned = startSubscriber(clients, "-C", 1, "-W", 5);
      returned.waitForExit();

      assertThat(returned.lines()).as("messages of the returned client").contains("hold");
    }
  }

  private static Program startSubscriber(StockClients clients, Object... options)
      throws IOException {
    Object[] arguments =
        Stream.concat(Stream.of("-c", "-i", "board"), Stream.of(options)).toArray();
    return clients.startMosquitto("mosquitto_sub", "site1-1", "mqttv5", 1, "track/#", arguments);
  }
}
