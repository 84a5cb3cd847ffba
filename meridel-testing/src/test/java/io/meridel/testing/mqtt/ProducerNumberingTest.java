package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.testing.ExpectedFailure;
import io.meridel.testing.process.ProcessCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repeated and skipped numbers of a named MQTT producer. */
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
  @ExpectedFailure(bug = "sdk-3", message = "Read timed out")
  void resendsMayOmitStoredNumbersButNoNewNumberMaySkip() throws IOException {
    try (SessionClient first = connect("site1-1")) {
      for (int sequence = 1; sequence <= 3; sequence++) {
        sendNumbered(first, sequence == 2 ? 0 : 1, false, sequence, true);
      }
      expectPubacks(first, 2);
    }
    try (SessionClient resumed = connect("site1-2")) {
      sendNumbered(resumed, 1, true, 1, true);
      sendNumbered(resumed, 1, true, 3, true);
      for (int sequence : List.of(4, 5, 4, 6, 8, 9)) {
        sendNumbered(resumed, 1, false, sequence, true);
      }
      expectPubacks(resumed, 6);
      assertThat(resumed.receiveDisconnect()).startsWith("sequence_gap");
    }
    try (SessionClient resumed = connect("site1-2")) {
      sendNumbered(resumed, 1, false, 7, true);
      waitUntil("the last message is delivered", () -> payloads.contains("7"));
    }

    assertThat(payloads).containsExactly("1", "2", "3", "4", "5", "6", "7");
  }

  @Test
  void skippedNumberIsRefusedWhileAServerIsAbsent() throws IOException {
    cluster.killServers("site1-3");
    cluster.waitForView("site1-1,site1-2", ProcessCluster.TIMEOUT);
    try (SessionClient client = connect("site1-1")) {
      sendNumbered(client, 1, false, 1, true);
      client.expectPuback();
      sendNumbered(client, 1, false, 3, true);
      assertThat(client.receiveDisconnect()).startsWith("sequence_gap");
    }
    try (SessionClient resumed = connect("site1-1")) {
      sendNumbered(resumed, 1, false, 2, true);
      sendNumbered(resumed, 1, false, 3, true);
      waitUntil("the last message is delivered", () -> payloads.contains("3"));
    }

    assertThat(payloads).containsExactly("1", "2", "3");
  }

  /** A stock client resends the refused number first, which is then held for the missing one. */
  @Test
  @ExpectedFailure(bug = "namefix-1", message = "until the last message is delivered")
  void missingNumberIsDeliveredBehindAResendThatWasHeldForIt() throws IOException {
    cluster.killServers("site1-3");
    cluster.waitForView("site1-1,site1-2", ProcessCluster.TIMEOUT);
    try (SessionClient client = connect("site1-1")) {
      sendNumbered(client, 1, false, 1, true);
      client.expectPuback();
    }
    try (SessionClient resumed = connect("site1-1")) {
      sendNumbered(resumed, 1, true, 3, true);
      resumed.expectPuback();
      sendNumbered(resumed, 1, false, 2, true);
      resumed.expectPuback();
    }
    cluster.startServers("site1-3");

    waitUntil("the last message is delivered", () -> payloads.contains("3"));
  }

  @Test
  void openConnectionStopsDeduplicatingANameThatAnotherClientMarks() throws IOException {
    String address = cluster.describeServer("site1-2").mqtt();
    try (SessionClient first = connect("site1-2");
        SessionClient second = new SessionClient(address, "second", 600)) {
      sendNumbered(first, 1, false, 1, false);
      first.expectPuback();
      sendNumbered(second, 1, false, 2, false);
      sendNumbered(second, 1, false, 200, false);
      waitUntil("the skipped number is delivered", () -> payloads.contains("200"));
      sendNumbered(first, 1, false, 2, false);
      first.sendPublish(1, false, "end");
      waitUntil("the last message is delivered", () -> payloads.contains("end"));
    }

    assertThat(payloads).containsExactly("1", "2", "200", "2", "end");
  }

  /** Only an earlier packet of the first connection asks for the properties. */
  @Test
  @ExpectedFailure(bug = "namefix-5", message = "expected: DISCONNECT\\s+but was: PUBACK")
  void resendOfARejectedTokenIsRejected() throws IOException {
    try (SessionClient first = connect("site1-1")) {
      first.sendPublish(1, false, "request", "after", "");
      first.expectPuback();
      first.sendPublish(1, false, "release", "after", "malformed");
      assertThat(first.receiveDisconnect()).contains("after");
    }
    try (SessionClient resumed = connect("site1-1")) {
      resumed.sendPublish(1, true, "release", "after", "malformed");
      assertThat(resumed.receiveDisconnect()).contains("after");
    }
  }

  /** With an absent server, no conflict is refused, so a copy with other headers is delivered. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void resendIsDeliveredOnceIfOnlyOneCopyRequestsTheProperties(
      boolean firstRequests, boolean serverAbsent) throws IOException {
    try (SessionClient first = connect("site1-1")) {
      for (int sequence = 1; sequence <= 3; sequence++) {
        sendNumbered(first, 1, false, sequence, firstRequests);
      }
      expectPubacks(first, 3);
    }
    if (serverAbsent) {
      cluster.killServers("site1-3");
      cluster.waitForView("site1-1,site1-2", ProcessCluster.TIMEOUT);
    }
    try (SessionClient resumed = connect("site1-2")) {
      for (int sequence = 1; sequence <= 4; sequence++) {
        sendNumbered(resumed, 1, sequence < 4, sequence, !firstRequests);
      }
      expectPubacks(resumed, 4);
    }
    waitUntil("the last message is delivered", () -> payloads.contains("4"));

    assertThat(payloads).containsExactly("1", "2", "3", "4");
  }

  @Test
  @Tag(TWO_SITES)
  @ExpectedFailure(bug = "sdk-4", message = "deliveries after the heal")
  void resendAcrossASplitIsDeliveredOnceIfOnlyOneCopyRequestsTheProperties() throws IOException {
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    for (String site : List.of("site1", "site2")) {
      cluster.waitForView(site, ProcessCluster.TIMEOUT);
      String address = cluster.describeServer(site + "-1").mqtt();
      try (SessionClient client = new SessionClient(address, site, 600)) {
        boolean resend = site.equals("site2");
        sendNumbered(client, 1, resend, 1, resend);
        client.expectPuback();
        client.sendPublish(1, false, site);
        client.expectPuback();
      }
    }
    cluster.changeNetwork(NetworkFaults::healAll);
    waitUntil("both sides are delivered", () -> payloads.containsAll(List.of("site1", "site2")));

    assertThat(payloads).as("deliveries after the heal").containsOnlyOnce("1");
  }

  @Test
  void otherContentUnderAUsedNumberIsAConflict() throws IOException {
    try (SessionClient client = connect("site1-1")) {
      sendNumbered(client, 1, false, 1, false);
      client.expectPuback();
      waitUntil("the message is delivered", () -> payloads.contains("1"));
    }
    try (SessionClient client = connect("site1-2")) {
      client.sendPublish(1, false, "other", "producer", "desk", "sequence", "1", "after", "");
      assertThat(client.receiveDisconnect()).startsWith("sequence_conflict");
    }
  }

  @Test
  void noLocalCoversTheAppsOwnNumbersAfterAMove() throws IOException {
    checkNoLocalAfterMove(false);
  }

  @Test
  @ExpectedFailure(bug = "sdk-6", message = "messages of the No Local subscription")
  void noLocalCoversTheAppsOwnNumbersAfterACrash() throws IOException {
    checkNoLocalAfterMove(true);
  }

  private void checkNoLocalAfterMove(boolean crash) throws IOException {
    try (SessionClient first = connect("site1-1")) {
      sendNumbered(first, 1, false, 1, false);
      first.expectPuback();
      if (crash) {
        cluster.killServers("site1-1");
        cluster.waitForView("site1-2,site1-3", ProcessCluster.TIMEOUT);
      }
    }
    try (SessionClient resumed = connect("site1-2")) {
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

  private SessionClient connect(String server) throws IOException {
    return new SessionClient(cluster.describeServer(server).mqtt(), "desk", 600);
  }

  private static void sendNumbered(
      SessionClient client, int qos, boolean duplicate, int sequence, boolean requestsProperties)
      throws IOException {
    String number = Integer.toString(sequence);
    if (requestsProperties) {
      client.sendPublish(
          qos, duplicate, number, "producer", "desk", "sequence", number, "after", "");
    } else {
      client.sendPublish(qos, duplicate, number, "producer", "desk", "sequence", number);
    }
  }

  private static void expectPubacks(SessionClient client, int count) throws IOException {
    for (int index = 0; index < count; index++) {
      client.expectPuback();
    }
  }
}
