package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.client.MeridelClient;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.LocalCluster;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lag in the status, against the time for which a real subscriber has read nothing. */
class SubscriptionLagTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private LocalCluster cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lagGrowsFromTheStopOfTheSubscriber(boolean busy) throws Exception {
    MeridelClient client = startCluster();
    String address = cluster.describeServer("site1-1").client();
    Process subscriber =
        new ProcessBuilder(Commands.createMeridelCommand("subscribe", "--server", address))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      waitUntil("the subscription is open", () -> !fetchSubscription().isMissingNode());
      assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + subscriber.pid()).start().waitFor())
          .isZero();
      ProcessCluster.keepFaultFor(Duration.ofSeconds(1));
      long startMillis = System.currentTimeMillis();
      Operator.publishStored(client, "first");
      long storedMillis = System.currentTimeMillis();
      while (System.currentTimeMillis() < storedMillis + 6000) {
        if (busy) {
          Operator.publishStored(client, "later");
        }
        ProcessCluster.keepFaultFor(Duration.ofMillis(10));
      }

      long minLagMillis = System.currentTimeMillis() - storedMillis;
      long lagMillis = fetchSubscription().path("lagMillis").asLong();

      // A server may serve a status that is up to a second old.
      assertThat(lagMillis)
          .isBetween(minLagMillis - 1000, System.currentTimeMillis() - startMillis + 100);
    } finally {
      subscriber.destroyForcibly();
    }
  }

  @Test
  void subscriberThatResumesFarBehindIsLateAndNotReplaying() throws IOException {
    MeridelClient client = startCluster();
    Token cursor = Operator.publishStored(client, "read");
    for (int count = 0; count < 50; count++) {
      client.publish("timetable", new byte[512 << 10]).join();
    }
    ProcessCluster.keepFaultFor(Duration.ofSeconds(2));
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    harness
        .connectClient(harness.createClientOptions("site1-1"))
        .subscribe(new SubscriptionOptions().startAfter(cursor), _ -> resumed.join());
    try {
      waitUntil(
          "the status warns of the subscriber",
          () -> cluster.fetchStatus("site1-1").toString().contains("slow_subscription"));
      assertThat(fetchSubscription().path("replaying").asBoolean()).isFalse();
    } finally {
      resumed.complete(true);
    }
  }

  @Test
  void lagBehindMessagesOfAnotherViewCountsFromTheirDelivery() throws IOException {
    cluster = harness.start(2, 2);
    MeridelClient remote = harness.connectClient(harness.createClientOptions("site2-1"));
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    cluster.waitForView("site2", ProcessCluster.TIMEOUT);
    // The messages exceed the window of the client, so some stay at the server.
    for (int count = 0; count < 100; count++) {
      remote.publish("timetable", new byte[512 << 10]).join();
    }
    ProcessCluster.keepFaultFor(Duration.ofSeconds(2));
    long healMillis = System.currentTimeMillis();
    cluster.changeNetwork(network -> network.heal("site1", "site2"));
    waitUntil(
        "the merge ends",
        () -> cluster.fetchStatus("site1-1").path("deliveredCount").asInt() == 100);
    ProcessCluster.keepFaultFor(Duration.ofSeconds(5));
    long subscribedMillis = System.currentTimeMillis();
    CompletableFuture<Boolean> received = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    harness
        .connectClient(harness.createClientOptions("site1-1"))
        .subscribe(
            new SubscriptionOptions().startAtEarliest(),
            _ -> {
              received.complete(true);
              resumed.join();
            });
    try {
      waitUntil("the subscriber is blocked", received::isDone);
      ProcessCluster.keepFaultFor(Duration.ofSeconds(1));
      long blockedMillis = System.currentTimeMillis() - subscribedMillis;
      JsonNode subscription = fetchSubscription();

      assertThat(subscription.path("lagMillis").asLong())
          .isBetween(
              blockedMillis + 2000, 2 * System.currentTimeMillis() - healMillis - subscribedMillis);
      assertThat(subscription.path("replaying").asBoolean()).isTrue();
    } finally {
      resumed.complete(true);
    }
  }

  private MeridelClient startCluster() throws IOException {
    cluster = harness.start(1, 2);
    return harness.connectClient(harness.createClientOptions("site1-1"));
  }

  private JsonNode fetchSubscription() {
    return cluster.fetchStatus("site1-1").path("slowestSubscriptions").path(0);
  }
}
