package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.client.Assignment;
import io.meridel.client.ClientSubscription;
import io.meridel.client.ConsumerListener;
import io.meridel.client.ConsumerMember;
import io.meridel.client.ConsumerOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The Java API of consumer groups, at real servers. The cases share a cluster to save time. */
class ConsumerGroupTest {
  private static final int PARTITION_COUNT = 32;
  private static final int KEY_COUNT = 50;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private MeridelClient first;
  private MeridelClient second;

  @Test
  void membersShareAndHandOverPartitions() throws IOException {
    harness.start(1, 2);
    first = harness.connectClient(harness.createClientOptions("site1-1"));
    second = harness.connectClient(harness.createClientOptions("site1-2"));

    checkHandoversRepeatNothing("#");
    checkHandoversRepeatNothing("track/#");
    checkOtherPartitionsAreRefused();
    checkHandoverAwaitsManualAcknowledgement();
    checkBlockedMemberLosesItsPartition();
    checkNewerSubscriberFencesTheOlder();
  }

  private void checkHandoversRepeatNothing(String filter) {
    List<Integer> received = new CopyOnWriteArrayList<>();
    ConsumerListener listener =
        (message, _) -> received.add(Integer.parseInt(new String(message.getPayload(), UTF_8)));
    ConsumerOptions options = createOptions("dispatch" + filter, filter, PARTITION_COUNT);
    List<ConsumerMember> members = new CopyOnWriteArrayList<>();
    int messageCount = 0;
    // With 10 members, each has too few partitions for whole batches.
    for (int step = 0; step < 15; step++) {
      if (step < 10) {
        members.add((step % 2 == 0 ? first : second).joinConsumerGroup(options, listener));
      } else {
        members.removeFirst().close();
      }
      for (int index = 0; index < 100; index++, messageCount++) {
        var _ =
            first.publish(
                "track/" + messageCount % KEY_COUNT + "/hold",
                String.valueOf(messageCount).getBytes(UTF_8));
      }
    }
    int expectedCount = messageCount;
    waitUntil("all messages are processed", () -> received.size() >= expectedCount);
    waitUntil(
        "the members have equal shares",
        () ->
            members.stream()
                .allMatch(member -> List.of(6, 7).contains(member.listAssignments().size())));
    members.forEach(ConsumerMember::close);

    for (int key = 0; key < KEY_COUNT; key++) {
      int remainder = key;
      assertThat(received.stream().filter(number -> number % KEY_COUNT == remainder))
          .isEqualTo(
              IntStream.iterate(key, number -> number < expectedCount, number -> number + KEY_COUNT)
                  .boxed()
                  .toList());
    }
  }

  private void checkOtherPartitionsAreRefused() {
    assertThatThrownBy(
            () -> second.joinConsumerGroup(createOptions("dispatch#", "#", 8), (_, _) -> {}))
        .hasMessageContaining("has 32 partitions by key level 2")
        .hasMessageContaining("asks for 8 partitions");
  }

  private void checkHandoverAwaitsManualAcknowledgement() {
    ConsumerOptions options = createOptions("manual", "#", 2).setManualAcknowledgement(true);
    Recorder owner = new Recorder();
    Recorder successor = new Recorder();
    try (ConsumerMember _ = first.joinConsumerGroup(options, owner)) {
      // Its key is in partition 1, which a second member gets.
      Operator.publishStored(first, "hold");
      waitUntil("the message arrives", () -> owner.messages.size() == 1);
      try (ConsumerMember added = second.joinConsumerGroup(options, successor)) {
        waitUntil("the partition is revoked", () -> owner.revoked.size() == 1);
        Assignment revoked = owner.revoked.getFirst();
        assertThat(added.listAssignments()).isEmpty();

        assertThat(revoked.acknowledge(owner.messages.getFirst())).succeedsWithin(TIMEOUT);

        Operator.publishStored(first, "release");
        waitUntil("the successor gets a message", () -> !successor.messages.isEmpty());
        assertThat(successor.messages.getFirst().getPayload()).asString().isEqualTo("release");
        assertThat(added.listAssignments().getFirst().getEpoch()).isGreaterThan(revoked.getEpoch());
        assertThat(revoked.acknowledge(owner.messages.getFirst())).isCompletedExceptionally();
      }
    }
  }

  private void checkBlockedMemberLosesItsPartition() {
    CompletableFuture<Assignment> blocked = new CompletableFuture<>();
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    Recorder standby = new Recorder();
    ConsumerMember owner =
        first.joinConsumerGroup(
            createOptions("blocked", "#", 1).setProcessingTimeout(Duration.ofMillis(300)),
            (_, assignment) -> {
              blocked.complete(assignment);
              unblocked.join();
            });
    waitUntil("the partition is assigned", () -> !owner.listAssignments().isEmpty());
    try (ConsumerMember _ = second.joinConsumerGroup(createOptions("blocked", "#", 1), standby)) {
      Operator.publishStored(first, "hold");

      waitUntil("the standby gets the message", () -> standby.messages.size() == 1);
      assertThat(blocked.join().isLost()).isTrue();
      unblocked.complete(true);
    }
    waitUntil("the member has joined again", () -> !owner.listAssignments().isEmpty());
    owner.close();
  }

  private void checkNewerSubscriberFencesTheOlder() {
    SubscriptionOptions options = new SubscriptionOptions().setDurableName("board").startAtLatest();
    CompletableFuture<MeridelException> error = new CompletableFuture<>();
    ClientSubscription older =
        first.subscribe(
            options,
            new SubscriptionListener() {
              @Override
              public void onMessage(Message message) {}

              @Override
              public void onError(MeridelException cause) {
                error.complete(cause);
              }
            });
    Token cursor = Operator.publishStored(first, "hold");

    assertThat(new RecordingSubscriber(second, options).awaitEvents(1)).containsExactly("hold");

    assertThat(error).succeedsWithin(TIMEOUT).asString().contains("another subscriber");
    assertThat(older.acknowledge(cursor)).isCompletedExceptionally();
  }

  private ConsumerOptions createOptions(String name, String filter, int partitionCount) {
    // Each server then has the earlier cases' messages, and starts after them.
    second.awaitStable(first.getToken()).join();
    return new ConsumerOptions(
        new SubscriptionOptions().setDurableName(name).addFilter(filter).startAtLatest(),
        partitionCount,
        2);
  }

  private static final class Recorder implements ConsumerListener {
    final List<Message> messages = new CopyOnWriteArrayList<>();
    final List<Assignment> revoked = new CopyOnWriteArrayList<>();

    @Override
    public void onMessage(Message message, Assignment assignment) {
      messages.add(message);
    }

    @Override
    public void onRevoked(Assignment assignment) {
      revoked.add(assignment);
    }
  }
}
