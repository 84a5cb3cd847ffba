package io.meridel.server.session;

import static io.meridel.server.session.RawClient.createSubscribe;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Order, flow control and the moves between a subscriber's own reader and the shared one. */
class SubscriberTest {
  private static final long UNLIMITED_CREDIT = Long.MAX_VALUE;

  @RegisterExtension final SessionFixture server = new SessionFixture();

  @Test
  void historyArrivesInOrderFromTheMiddleOfABatch() throws IOException {
    for (int count = 0; count < 500; count++) {
      server.deliver("odd", "even");
    }
    assertThat(subscribe(1, UNLIMITED_CREDIT).receiveSequences(999))
        .isEqualTo(listSequences(2, 1000, 1));
    assertThat(subscribe(1, UNLIMITED_CREDIT, "odd").receiveSequences(499))
        .isEqualTo(listSequences(3, 1000, 2));
  }

  @Test
  void statusShowsAMeasuredLagAndNoPredictedOne() throws IOException {
    RawClient client = subscribe(0, UNLIMITED_CREDIT);

    client.send(
        new ClientFrame.Lag(1, 100), new ClientFrame.PredictedLag(1, 900), new ClientFrame.Ping());
    client.receive(ServerFrame.Pong.class);

    assertThat(server.getServices().listSlowestSubscriptions(1).getFirst().lagMillis())
        .isLessThan(900);
  }

  @Test
  void filteredSubscribersAtTheHeadShareOneCoreSubscription() throws IOException {
    RawClient overlapping = subscribe(0, UNLIMITED_CREDIT, "a/+", "a/#");
    RawClient exact = subscribe(0, UNLIMITED_CREDIT, "b");
    waitForSharedCount(2);
    assertThat(server.<Integer>queryNode(node -> node.subscriptionCount)).isEqualTo(1);
    server.deliver("a/1", "b", "c", "a");
    assertThat(overlapping.receiveSequences(2)).containsExactly(1L, 4L);
    assertThat(exact.receiveSequences(1)).containsExactly(2L);
  }

  @Test
  void subscriberWithoutCreditLeavesTheSharedReaderAndRejoinsWithNoGap() throws IOException {
    RawClient slow = subscribe(0, 1, "a");
    RawClient fast = subscribe(0, UNLIMITED_CREDIT, "a");
    waitForSharedCount(2);
    for (long sequence = 1; sequence < 200; sequence += 2) {
      server.deliver(List.of(), new byte[50_000], "a", "b");
      assertThat(fast.receiveSequences(1)).containsExactly(sequence);
    }
    waitForSharedCount(1);
    server.waitUntil(
        "the stalled subscriber's queue is freed",
        () -> server.getUsage().deliveryBytes() < SessionFixture.BUFFER_BYTES / 2);
    slow.send(new ClientFrame.Credit(1, Integer.MAX_VALUE));
    assertThat(slow.receiveSequences(100)).isEqualTo(listSequences(1, 200, 2));
    waitForSharedCount(2);
    server.deliver("a");
    assertThat(slow.receiveSequences(1)).containsExactly(201L);
  }

  @Test
  void subscribersThatJoinDuringTrafficMissNothing() throws IOException {
    List<RawClient> clients = new ArrayList<>();
    // Each call waits for a cycle, of up to 12 ms on a busy host, and clients time out after 30 s.
    Runnable producer =
        () ->
            IntStream.range(0, 750).forEach(_ -> server.deliver(List.of(), new byte[1], "a", "b"));
    CompletableFuture<Void> traffic =
        CompletableFuture.allOf(
            IntStream.range(0, 4)
                .mapToObj(_ -> CompletableFuture.runAsync(producer, Thread.ofPlatform()::start))
                .toArray(CompletableFuture[]::new));
    for (int count = 0; count < 20; count++) {
      clients.add(subscribe(0, UNLIMITED_CREDIT, "b"));
    }
    for (RawClient client : clients) {
      assertThat(client.receiveSequences(3000)).isEqualTo(listSequences(2, 6000, 2));
    }
    traffic.join();
  }

  @Test
  void subscribersThatCatchUpFromDifferentCursorsShareReads() throws IOException {
    int batchCount = 400;
    for (int count = 0; count < batchCount; count++) {
      server.deliver(List.of(), new byte[1], "a", "b", "a");
    }
    List<RawClient> clients = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      clients.add(RawClient.connect(server, ""));
    }
    // The node's thread gets all requests in one cycle.
    server.changeNode(
        _ -> {
          for (int index = 0; index < clients.size(); index++) {
            try {
              clients.get(index).send(createSubscribe(1, 7L * index, UNLIMITED_CREDIT, "a"));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
          server.waitUntil(
              "all requests are parsed",
              () -> server.getUsage().subscriptionCount() == clients.size());
        });
    for (int index = 0; index < clients.size(); index++) {
      List<Long> expected =
          listSequences(7L * index + 1, 3L * batchCount, 1).stream()
              .filter(sequence -> sequence % 3 != 2)
              .toList();
      assertThat(clients.get(index).receiveSequences(expected.size())).isEqualTo(expected);
    }
    server.waitUntil(
        "only the live reader remains",
        () -> server.queryNode(node -> node.subscriptionCount) == 1);
    assertThat(server.<Integer>queryNode(node -> node.readCount))
        .isLessThan(clients.size() * batchCount / 4);
  }

  @Test
  void subscriberThatCatchesUpSkipsBatchesThatCannotMatch() throws IOException {
    RawClient live = subscribe(0, UNLIMITED_CREDIT, "end");
    waitForSharedCount(1);
    for (int index = 0; index < 300; index++) {
      server.deliver("track/" + index + (index % 100 == 0 ? "/release" : "/hold"));
    }
    server.deliver("end");
    live.receiveSequences(1);
    server.changeNode(node -> node.readCount = 0);
    assertThat(subscribe(0, UNLIMITED_CREDIT, "track/+/release", "end/#").receiveSequences(4))
        .containsExactly(1L, 101L, 201L, 301L);
    assertThat(server.<Integer>queryNode(node -> node.readCount)).isLessThan(10);
  }

  /** The history is large enough for other threads to copy the matches. */
  @Test
  void sparseMatchesOfALongHistoryArriveInOrder() throws IOException {
    int batchCount = 900;
    byte[] payload = new byte[8000];
    new Random(1).nextBytes(payload);
    for (int index = 0; index < batchCount; index++) {
      server.deliver(List.of(), payload, "key/" + index % 3, "other");
    }
    List<RawClient> clients = new ArrayList<>();
    for (int key = 0; key < 2; key++) {
      clients.add(subscribe(0, UNLIMITED_CREDIT, "key/" + key, "+/" + key));
    }
    for (int key = 0; key < 2; key++) {
      assertThat(clients.get(key).receiveSequences(batchCount / 3))
          .isEqualTo(listSequences(2L * key + 1, 2L * batchCount, 6));
    }
  }

  /** Subscribers are evicted, wait for readers and move between them, while traffic continues. */
  @Test
  void subscribersWithRandomCursorsAndCreditMissNothing() throws Exception {
    int batchCount = 600;
    byte[] payload = new byte[8000];
    IntStream.range(0, batchCount / 2).forEach(_ -> server.deliver(List.of(), payload, "a", "b"));
    List<CompletableFuture<?>> subscribers = new ArrayList<>();
    for (int seed = 0; seed < 16; seed++) {
      Random random = new Random(seed);
      long afterSequence = random.nextInt(batchCount);
      RawClient client = subscribe(afterSequence, 0, "b");
      List<Long> expected = listSequences(afterSequence / 2 * 2 + 2, 2L * batchCount, 2);
      subscribers.add(
          CompletableFuture.runAsync(
              () -> receiveInBursts(client, expected, payload.length, random),
              Thread::startVirtualThread));
    }
    IntStream.range(0, batchCount / 2).forEach(_ -> server.deliver(List.of(), payload, "a", "b"));
    for (CompletableFuture<?> subscriber : subscribers) {
      subscriber.get();
    }
    server.waitUntil(
        "only the live reader remains",
        () -> server.queryNode(node -> node.subscriptionCount) == 1);
  }

  @Test
  void idleFilteredSubscriberGetsItsCursorAdvanced() throws IOException {
    RawClient client = subscribe(0, UNLIMITED_CREDIT, "a");
    waitForSharedCount(1);
    server.deliver("b", "b");
    assertThat(client.receive(ServerFrame.Progress.class).cursor())
        .isEqualTo(Frontier.of(FakeNode.STREAM, 2));
  }

  @Test
  void trimmedCursorIsAnError() throws IOException {
    server.deliver("a", "a");
    server.changeNode(FakeNode::trimAll);
    subscribe(1, 0).expectFailure(1, ErrorCode.CURSOR_TRIMMED, "no longer");
  }

  private static void receiveInBursts(
      RawClient client, List<Long> expected, int payloadBytes, Random random) {
    try {
      for (int start = 0; start < expected.size(); ) {
        int count = Math.min(expected.size() - start, 1 + random.nextInt(100));
        LockSupport.parkNanos(random.nextLong(150_000_000));
        client.send(new ClientFrame.Credit(1, count * (payloadBytes + 1000)));
        assertThat(client.receiveSequences(count))
            .isEqualTo(expected.subList(start, start + count));
        start += count;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private RawClient subscribe(long afterSequence, long creditBytes, String... filters)
      throws IOException {
    RawClient client = RawClient.connect(server, "");
    client.send(createSubscribe(1, afterSequence, creditBytes, filters));
    client.receive(ServerFrame.Subscribed.class);
    return client;
  }

  private void waitForSharedCount(int count) {
    server.waitUntil(
        count + " subscribers share a reader",
        () -> server.getUsage().sharedSubscriptionCount() == count);
  }

  private static List<Long> listSequences(long first, long last, long step) {
    return LongStream.iterate(first, sequence -> sequence <= last, sequence -> sequence + step)
        .boxed()
        .toList();
  }
}
