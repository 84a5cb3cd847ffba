package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.testing.process.ProcessCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Resends of numbered MQTT messages at other servers, and an app's own numbers. */
class ProducerNumberingTest {
  private static final String TWO_SITES = "two-sites";

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private LocalCluster cluster;
  private List<String> payloads;

  @BeforeEach
  void startCluster(TestInfo test) throws IOException {
    cluster = test.getTags().contains(TWO_SITES) ? harness.start(2, 2) : harness.start(1, 3);
    payloads = harness.collectPayloads("site1-2", "track");
  }

  @Test
  void resendBehindAMissingNumberIsRefusedWhileAServerIsAbsent() throws IOException {
    cluster.killServers("site1-3");
    cluster.waitForView("site1-1,site1-2", ProcessCluster.TIMEOUT);
    Map<String, String> issued;
    try (SessionClient first = connect("site1-1", 0)) {
      issued = getIssued(first);
      sendNumbered(first, issued, 1, false);
      first.expectPuback();
    }
    try (SessionClient next = connect("site1-1", 0)) {
      sendNumbered(next, issued, 3, true);
      assertThat(next.receiveDisconnect()).startsWith("sequence_gap");
    }
    try (SessionClient next = connect("site1-2", 0)) {
      for (int sequence = 1; sequence <= 3; sequence++) {
        sendNumbered(next, issued, sequence, true);
        assertThat(next.expectPuback()).containsEntry("meridel-held", "false");
      }
    }
    waitUntil("the last message is delivered", () -> payloads.contains("3"));
    assertThat(payloads).containsExactly("1", "2", "3");
  }

  @Test
  @Tag(TWO_SITES)
  void resendAcrossASplitFollowsItsPredecessorAndIsDeliveredOnce() throws IOException {
    List<String> remotePayloads = harness.collectPayloads("site2-2", "track");
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    cluster.waitForView("site1", ProcessCluster.TIMEOUT);
    cluster.waitForView("site2", ProcessCluster.TIMEOUT);
    Map<String, String> issued;
    String lastToken;
    try (SessionClient first = connect("site1-1", 0)) {
      issued = getIssued(first);
      sendNumbered(first, issued, 1, false);
      sendNumbered(first, issued, 2, false);
      lastToken = first.expectPuback().get("meridel-token");
      first.expectPuback();
    }
    try (SessionClient withoutToken = connect("site2-1", 0)) {
      sendNumbered(withoutToken, issued, 2, true);
      assertThat(withoutToken.expectPuback()).containsEntry("meridel-held", "true");
    }
    try (SessionClient next = connect("site2-1", 0)) {
      sendNumbered(next, issued, 2, true, "meridel-after", lastToken);
      sendNumbered(next, issued, 3, true);
      next.sendPublish(1, false, "end");
      for (int count = 0; count < 3; count++) {
        assertThat(next.expectPuback()).containsEntry("meridel-held", "true");
      }
    }
    cluster.changeNetwork(NetworkFaults::healAll);

    for (List<String> delivered : List.of(payloads, remotePayloads)) {
      waitUntil("the last message is delivered", () -> delivered.contains("end"));
      assertThat(delivered).containsExactly("1", "2", "3", "end");
    }
  }

  @Test
  void noLocalCoversTheAppsOwnNumbersAfterAMove() throws IOException {
    checkNoLocalAfterMove(false);
  }

  @Test
  void noLocalCoversTheAppsOwnNumbersAfterACrash() throws IOException {
    checkNoLocalAfterMove(true);
  }

  private void checkNoLocalAfterMove(boolean crash) throws IOException {
    try (SessionClient first = connect("site1-1", 600)) {
      first.sendPublish(1, false, "own", "producer", "desk", "sequence", "1");
      first.expectPuback();
      if (crash) {
        cluster.killServers("site1-1");
        cluster.waitForView("site1-2,site1-3", ProcessCluster.TIMEOUT);
      }
    }
    try (SessionClient resumed = connect("site1-2", 600)) {
      resumed.subscribeNoLocal();
      harness
          .connectClient(harness.createClientOptions("site1-2"))
          .publish("track", "other".getBytes(UTF_8))
          .join();

      assertThat(resumed.receivePayloads("other"))
          .as("messages of the No Local subscription")
          .containsExactly("other");
    }
  }

  private SessionClient connect(String server, int expirySeconds) throws IOException {
    return new SessionClient(cluster.describeServer(server).mqtt(), "desk", expirySeconds);
  }

  private static Map<String, String> getIssued(SessionClient client) {
    return SessionClient.getUserProperties(client.connectAck.properties());
  }

  /** {@code issued} are the properties of a CONNACK. The payload is {@code sequence}. */
  private static void sendNumbered(
      SessionClient client,
      Map<String, String> issued,
      int sequence,
      boolean resend,
      String... otherProperties)
      throws IOException {
    String number = Integer.toString(sequence);
    Stream<String> numbering =
        Stream.of(
            "meridel-producer",
            issued.get("meridel-producer"),
            "meridel-sequence",
            number,
            "meridel-first-token",
            issued.get("meridel-token"),
            "meridel-resend",
            Boolean.toString(resend));
    client.sendPublish(
        1,
        false,
        number,
        Stream.concat(numbering, Stream.of(otherProperties)).toArray(String[]::new));
  }
}
