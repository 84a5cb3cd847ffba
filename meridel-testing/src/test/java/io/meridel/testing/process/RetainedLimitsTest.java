package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.FileOutbox;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A retained state at its quota, and reads that exceed what a connection may have unsent. */
class RetainedLimitsTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path directory;

  @Test
  void quotaFollowsTheBudget() throws IOException {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(1, 2).withSettings(Map.of("logBudget", "256MiB")));
    new Operator(cluster).run("site1-1", "log set-budget 64MiB");
    MeridelClient client = connectClient();

    int storedCount = 0;
    while (client.publish(createValue("big/" + storedCount, 100_000)).join()
        instanceof PublishOutcome.Stored) {
      storedCount++;
    }

    assertThat(storedCount).as("values within a quota of 4 MiB").isBetween(38, 42);
    assertThat(cluster.fetchStatus("site1-1").at("/retained/quotaBytes").asLong())
        .isEqualTo(4 << 20);
  }

  @Test
  void fullStateAcceptsAResend() throws Exception {
    harness.start(ClusterSpec.create(1, 2).withSettings(Map.of("logBudget", "64MiB")));
    OutboxFiles.sendAndForgetOutcomes(
        harness.createClientOptions("site1-1"),
        directory.resolve("desk"),
        createValue("plan", 200_000),
        OutgoingMessage.createDeletion("plan"));
    fillState();

    assertThat(
            OutboxFiles.drainOutbox(
                harness.createClientOptions("site1-1"), directory.resolve("desk")))
        .hasSize(2);
  }

  @Test
  void fullStateAcceptsAValueThatReplacesALargerValue() throws Exception {
    harness.start(ClusterSpec.create(1, 2).withSettings(Map.of("logBudget", "64MiB")));
    fillState();

    publishAll(List.of(createValue("big/0", 2000), OutgoingMessage.createDeletion("big/1")));

    assertThat(connectClient().getRetainedState("big/0", "big/1").messages()).hasSize(1);
  }

  /** The outbox's context is older than the value of the subject, which therefore stays. */
  @Test
  void fullStateRefusesAValueThatDoesNotReplaceThePresentOne() throws Exception {
    harness.start(ClusterSpec.create(1, 2).withSettings(Map.of("logBudget", "64MiB")));
    publishAll(List.of(createValue("first", 1)));
    drainOutbox("stale");
    fillState();

    try (FileOutbox outbox = FileOutbox.open(directory.resolve("stale"))) {
      outbox.enqueue(createValue("big/0", 100_000));
      try (MeridelClient client =
          MeridelClient.connect(harness.createClientOptions("site1-1").setOutbox(outbox))) {
        assertThat(client.awaitOutcomes(Duration.ofSeconds(2))).isFalse();
        publishAll(List.of(OutgoingMessage.createDeletion("big/1")));
        assertThat(client.awaitOutcomes(ProcessCluster.TIMEOUT)).isTrue();
      }
    }
    assertThat(connectClient().getRetainedState("big/0").messages()).hasSize(2);
  }

  private void fillState() {
    MeridelClient client = connectClient();
    int subjectCount = 0;
    for (int payloadBytes = 1 << 19; payloadBytes > 0; payloadBytes /= 2) {
      while (tryPublish(client, createValue("big/" + subjectCount, payloadBytes))) {
        subjectCount++;
      }
    }
  }

  private void publishAll(List<OutgoingMessage> messages) {
    MeridelClient client = connectClient();
    assertThat(messages).allMatch(message -> tryPublish(client, message));
  }

  private static boolean tryPublish(MeridelClient client, OutgoingMessage message) {
    client.resumePublishing();
    return client.publish(message).join() instanceof PublishOutcome.Stored;
  }

  @Test
  void largeSubjectAndConcurrentReadsKeepTheConnection() throws Exception {
    harness.start(
        ClusterSpec.create(1, 2).withSettings(Map.of("logBudget", "1GiB", "maxPayload", "8MiB")));
    MeridelClient reader = connectClient();
    // An outbox learns the limits, and each clone of it enqueues a value that replaces no other.
    drainOutbox("empty");
    for (int index = 0; index < 6; index++) {
      Files.copy(directory.resolve("empty"), directory.resolve("clone" + index));
      drainOutbox("clone" + index, createValue("large", 7 << 20));
    }

    assertThat(reader.publish(createValue("small", 600_000)).join())
        .isInstanceOf(PublishOutcome.Stored.class);

    assertThat(reader.getRetainedState("large").messages()).hasSize(6);

    Callable<Integer> read = () -> reader.getRetainedState("small").messages().size();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Integer> result : executor.invokeAll(Collections.nCopies(200, read))) {
        assertThat(result.get()).isOne();
      }
    }
  }

  private void drainOutbox(String file, OutgoingMessage... messages) {
    OutboxFiles.drainOutbox(
        harness.createClientOptions("site1-1"), directory.resolve(file), messages);
  }

  private MeridelClient connectClient() {
    return harness.connectClient(
        harness.createClientOptions("site1-1").setConnectTimeout(Duration.ofSeconds(40)));
  }

  private static OutgoingMessage createValue(String subject, int payloadBytes) {
    return OutgoingMessage.of(subject, new byte[payloadBytes]).withRetain();
  }
}
