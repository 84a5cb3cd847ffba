package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.client.ClientOptions;
import io.meridel.client.FileOutbox;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutboxListener;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.PortReservations;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What the messages of a file outbox follow and replace, and what becomes of a refused one. */
class OutboxTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path directory;
  private LocalCluster cluster;

  private final List<String> refusedIds = new CopyOnWriteArrayList<>();

  private interface Session {
    void run(FileOutbox outbox, MeridelClient client) throws Exception;
  }

  @Test
  void messagesKeepTheirIdsAndPastsThroughRestartsAndSplits() throws Exception {
    cluster = harness.start(2, 2);
    checkStartWithoutAServer();
    checkReleaseWithoutAServerSparesAnUnseenRenewal();
    checkPublishedReleaseReplacesWhatItsServerHas();
    checkReleaseAfterARestore();
    checkOtherCluster();

    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    resendAcrossTheSplit();
    releaseAtAServerThatNeverAnswers();
    cluster.changeNetwork(NetworkFaults::healAll);
    for (String server : cluster.getTopology().getServers()) {
      assertPayloads(server, "resent", "hold", "release", "next");
      assertPayloads(server, "unanswered", "hold", "release");
    }
  }

  private void checkStartWithoutAServer() throws Exception {
    try (PortReservations ports = new PortReservations()) {
      runSession(
          "offline",
          new ClientOptions(ports.reserveFreePort().toString())
              .setConnectTimeout(Duration.ofMillis(10))
              .setPublishTimeout(Duration.ofMillis(10)),
          (outbox, client) -> {
            outbox.enqueue(createValue("offline", "hold"));
            assertThat(client.publish(createValue("offline", "")).join())
                .isInstanceOf(PublishOutcome.Unknown.class);
          });
    }
    assertThat(drainOutbox("offline", "site1-1")).hasSize(2);
    assertPayloads("site2-1", "offline", "hold", "");
    assertThat(readValues("offline")).isEmpty();
  }

  private void checkReleaseWithoutAServerSparesAnUnseenRenewal() throws Exception {
    publishStored("site1-1", createValue("renewed", "hold"));
    runSession("renewed", "site1-1", (_, client) -> client.getRetainedState("renewed"));
    try (FileOutbox outbox = FileOutbox.open(directory.resolve("renewed"))) {
      outbox.enqueue(createValue("renewed", ""));
    }
    publishStored("site1-1", createValue("renewed", "renewal"));

    drainOutbox("renewed", "site1-1");

    assertThat(readValues("renewed")).containsExactly("renewal");
  }

  private void checkPublishedReleaseReplacesWhatItsServerHas() throws Exception {
    publishStored("site1-1", createValue("unseen", "hold"));
    runSession(
        "unseen", "site1-1", (_, client) -> client.publish(createValue("unseen", "")).join());
    assertThat(readValues("unseen")).isEmpty();
  }

  /** The restored file has both holds, and not the renewal. */
  private void checkReleaseAfterARestore() throws Exception {
    enqueueMessages("original", createValue("restored", "hold"), createValue("shared", "hold"));
    Files.copy(directory.resolve("original"), directory.resolve("restored"));
    drainOutbox("original", "site1-1");
    enqueueMessages("original", createValue("shared", "renewal"));
    drainOutbox("original", "site1-1");

    enqueueMessages("restored", createValue("restored", ""), createValue("shared", ""));
    drainOutbox("restored", "site1-1");

    assertThat(readValues("restored")).isEmpty();
    assertThat(readValues("shared")).containsExactly("renewal");
  }

  private void enqueueMessages(String file, OutgoingMessage... messages) throws IOException {
    try (FileOutbox outbox = FileOutbox.open(directory.resolve(file))) {
      for (OutgoingMessage message : messages) {
        outbox.enqueue(message);
      }
    }
  }

  private void checkOtherCluster() throws IOException {
    try (FileOutbox outbox = FileOutbox.open(directory.resolve("other"))) {
      outbox.enqueue(createValue("other", "hold").withAfter(new Token(5, Frontier.of(6, 1))));
      assertThatThrownBy(
              () -> MeridelClient.connect(harness.createClientOptions("site1").setOutbox(outbox)))
          .hasMessageContainingAll(outbox.toString(), "another cluster", "wrong_cluster");
      assertThat(outbox.getPendingCount()).isOne();
    }
  }

  /** The release has no token of the hold, and its first acknowledgement is lost. */
  private void resendAcrossTheSplit() throws Exception {
    List<String> delivered = harness.collectPayloads("site1-1", "resent");
    publishStored("site1-1", createValue("resent", "hold"));
    try (ReplyDroppingProxy proxy =
        new ReplyDroppingProxy(cluster.describeServer("site1-1").client())) {
      proxy.dropRepliesFrom(ServerFrame.Stored.class::isInstance);
      runSession(
          "resent",
          new ClientOptions(proxy.getAddress()).setFailoverTimeout(TIMEOUT),
          (outbox, _) -> {
            outbox.enqueue(createValue("resent", "release"));
            waitUntil("the first copy is delivered", () -> delivered.size() == 2);
          });
    }
    Files.copy(directory.resolve("resent"), directory.resolve("clone"));
    cluster.killServers("site1-1");
    cluster.startServers("site1-1");

    PublishOutcome.Stored held = drainOutbox("resent", "site2-1").getFirst();
    PublishOutcome.Stored duplicate = drainOutbox("clone", "site1-1").getFirst();

    assertThat(held.isHeld()).isTrue();
    assertThat(duplicate.isHeld()).isFalse();
    assertThat(held.getId()).isEqualTo(duplicate.getId());
    runSession(
        "resent",
        "site2-2",
        (_, client) -> {
          PublishOutcome.Stored next =
              (PublishOutcome.Stored) client.publish("resent", "next".getBytes(UTF_8)).join();
          assertThat(next.isHeld()).isTrue();
          assertThat(next.getId().producer()).isNotEqualTo(held.getId().producer());
        });
  }

  private void releaseAtAServerThatNeverAnswers() throws Exception {
    runSession(
        "unanswered",
        harness.createClientOptions("site1-2,site2-1").setFailoverTimeout(TIMEOUT),
        (outbox, client) -> {
          publishStored("site1-2", createValue("unanswered", "hold"));
          cluster.pauseServers("site1-2");
          outbox.enqueue(createValue("unanswered", "release"));
          cluster.killServers("site1-2");
          assertThat(client.awaitOutcomes(TIMEOUT)).isTrue();
        });
    cluster.startServers("site1-2");
  }

  @Test
  void aRefusedMessageIsRetriedUntilItIsStoredOrDiscarded() throws Exception {
    cluster = harness.start(ClusterSpec.create(1, 2).withSettings(Map.of("logBudget", "64MiB")));
    String large = "x".repeat(1_000_000);
    for (int index = 0; index < 4; index++) {
      publishStored("site1-1", createValue("filler/" + index, large));
    }
    runSession(
        "refused",
        "site1-1",
        (outbox, client) -> {
          List<CompletableFuture<PublishOutcome>> results = new ArrayList<>();
          for (String payload : List.of("first", "x".repeat(220_000), "third", large, "last")) {
            results.add(client.publish(createValue("quota/" + results.size(), payload)));
          }
          waitUntil("the second message is refused", () -> refusedIds.size() == 1);
          assertThat(results.get(2)).isNotDone();
          client.discardEntry(refusedIds.getFirst());
          assertThat(results.get(1).join().toString()).contains("Refused", "retained_quota");
          waitUntil("the fourth message is refused", () -> refusedIds.size() == 2);
          assertThat(outbox.getPendingCount()).isGreaterThanOrEqualTo(2);
          publishStored("site1-1", createValue("filler/0", ""));
          assertThat(results.getLast().join()).isInstanceOf(PublishOutcome.Stored.class);
        });
    assertPayloads("site1-2", "quota/#", "first", "third", large, "last");

    try (FileOutbox outbox = FileOutbox.open(directory.resolve("full"), 10_000);
        MeridelClient client =
            MeridelClient.connect(harness.createClientOptions("site1").setOutbox(outbox))) {
      for (int payloadBytes : List.of(20_000, 1)) {
        assertThat(client.publish("full", new byte[payloadBytes]).join().toString())
            .contains("Refused", "outbox_full", "maxBytes 10000");
      }
      client.resumePublishing();
      assertThat(client.publish("full", new byte[1]).join())
          .isInstanceOf(PublishOutcome.Stored.class);
    }
  }

  private void runSession(String file, String server, Session session) throws Exception {
    runSession(file, harness.createClientOptions(server), session);
  }

  private void runSession(String file, ClientOptions options, Session session) throws Exception {
    OutboxListener listener =
        new OutboxListener() {
          @Override
          public void onRefused(String entryId, OutgoingMessage message, String reason) {
            refusedIds.add(entryId);
          }
        };
    try (FileOutbox outbox = FileOutbox.open(directory.resolve(file))) {
      MeridelClient client =
          MeridelClient.connect(options.setOutbox(outbox).setOutboxListener(listener));
      try {
        session.run(outbox, client);
      } finally {
        client.close(Duration.ZERO);
      }
    }
  }

  private List<PublishOutcome.Stored> drainOutbox(String file, String server) {
    return OutboxFiles.drainOutbox(harness.createClientOptions(server), directory.resolve(file));
  }

  private void publishStored(String server, OutgoingMessage message) {
    try (MeridelClient client = MeridelClient.connect(harness.createClientOptions(server))) {
      assertThat(client.publish(message).join()).isInstanceOf(PublishOutcome.Stored.class);
    }
  }

  private List<String> readValues(String subject) {
    try (MeridelClient client = MeridelClient.connect(harness.createClientOptions("site1-1"))) {
      return client.getRetainedState(subject).messages().stream()
          .map(message -> new String(message.getPayload(), UTF_8))
          .toList();
    }
  }

  private void assertPayloads(String server, String filter, String... expected) {
    List<String> payloads = harness.collectPayloads(server, filter);
    waitUntil(server + " has delivered " + filter, () -> payloads.size() >= expected.length);
    assertThat(payloads).as(server).containsExactly(expected);
  }

  private static OutgoingMessage createValue(String subject, String payload) {
    return OutgoingMessage.of(subject, payload.getBytes(UTF_8)).withRetain();
  }
}
