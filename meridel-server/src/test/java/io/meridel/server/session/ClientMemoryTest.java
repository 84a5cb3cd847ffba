package io.meridel.server.session;

import static io.meridel.server.session.SessionFixture.BUFFER_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clients that stay within every limit on counts must not exhaust the server's memory. */
class ClientMemoryTest {
  private static final int PAYLOAD_BYTES = 60_000;

  @RegisterExtension final SessionFixture server = new SessionFixture();

  @Test
  void largeTokensAreRefusedWhileSmallRequestsPass() throws IOException {
    RawClient client = RawClient.connect(server, "");
    Frontier token =
        Frontier.copyOf(
            LongStream.rangeClosed(1, 16_000).boxed().collect(Collectors.toMap(id -> id, _ -> 1L)));

    client.send(new ClientFrame.AwaitStable(1, token), new ClientFrame.AwaitStable(2, token));
    client.expectFailure(2, ErrorCode.LIMIT_EXCEEDED, "bytes of large tokens and filters");
    client.send(new ClientFrame.AwaitStable(3, Frontier.EMPTY));
    assertThat(client.receive(ServerFrame.Done.class).id()).isEqualTo(3);

    client.send(new ClientFrame.Cancel(1));
    server.waitUntil(
        "the token is released", () -> server.getServices().requestBytes.getUsed() == 0);
  }

  @Test
  void deepFiltersAreRefusedWhileOrdinaryOnesPass() throws IOException {
    RawClient client = RawClient.connect(server, "");

    client.send(RawClient.createSubscribe(1, 0, 1, createFilters("/x".repeat(63))));
    client.expectFailure(1, ErrorCode.LIMIT_EXCEEDED, "bytes of large tokens and filters");

    client.send(RawClient.createSubscribe(2, 0, 1, createFilters("/holds/+")));
    client.receive(ServerFrame.Subscribed.class);
  }

  @Test
  void resumingSubscriptionsTakeTurnsWithinTheTotal() throws IOException {
    int count = 30;
    deliverLargeBatches(200);
    server.changeNode(fake -> fake.readsFromDisk = true);
    RawClient client = RawClient.connect(server, "");
    for (int index = 0; index < count; index++) {
      client.send(RawClient.createSubscribe(index + 1, index, 0));
      client.receive(ServerFrame.Subscribed.class);
      assertThat(server.getUsage().deliveryBytes()).isLessThan(2L * BUFFER_BYTES + (9 << 20));
    }

    for (int index = 0; index < count; index++) {
      client.send(new ClientFrame.Credit(index + 1, 64 << 20));
    }
    for (int index = 0; index < count; index++) {
      for (int batch = index; batch < 200; batch++) {
        assertThat(client.receive(ServerFrame.class)).isNotInstanceOf(ServerFrame.Failure.class);
      }
    }
  }

  @Test
  void stalledSubscriptionsWithViewsFreeTheirBatchesAndContinue() throws IOException {
    deliverLargeBatches(200);
    server.changeNode(fake -> fake.readsFromDisk = true);
    RawClient client = RawClient.connect(server, "");
    for (int id = 1; id <= 3; id++) {
      client.send(
          new ClientFrame.Subscribe(
              id,
              List.of(),
              ClientFrame.StartPosition.AFTER_CURSOR,
              Frontier.EMPTY,
              true,
              "",
              Frontier.EMPTY,
              0));
      client.receive(ServerFrame.Subscribed.class);
    }
    server.waitUntil("history is queued", () -> server.getServices().historyBytes.getUsed() > 0);
    server.waitUntil(
        "the batches are freed", () -> !server.getServices().historyBytes.isHalfUsed());

    for (int id = 1; id <= 3; id++) {
      client.send(new ClientFrame.Credit(id, 64 << 20));
      for (long sequence = 1; sequence <= 200; sequence++) {
        assertThat(client.receive(ServerFrame.BatchDelivery.class).firstSequence())
            .isEqualTo(sequence);
      }
    }
  }

  @Test
  void batchThatNoServerHasEndsTheSubscriptionWithItsCause() throws IOException {
    deliverLargeBatches(1);
    server.changeNode(fake -> fake.batchesUnobtainable = true);
    RawClient client = RawClient.connect(server, "");

    client.send(RawClient.createSubscribe(1, 0, 1 << 20));

    client.receive(ServerFrame.Subscribed.class);
    client.expectFailure(1, ErrorCode.INTERNAL_ERROR, "no other server has it");
  }

  @Test
  void stalledConnectionsKeepLittleInTheKernelAndInTheServer() throws IOException {
    deliverLargeBatches(100);
    RawClient first = subscribeAndStall();
    server.waitUntil("the socket is full", () -> server.getServices().unsentBytes.getUsed() > 0);
    assertThat(readSendQueueBytes(first)).isBetween(1L, 512L << 10);

    for (int count = 0; count < 20; count++) {
      subscribeAndStall();
    }

    server.waitUntil(
        "stalled connections are closed", () -> server.getUsage().connectionCount() < 21);
    server.waitUntil("the total is kept", () -> !server.getServices().unsentBytes.isExhausted());
  }

  @Test
  void largeDeliveryWaitsWhileUnsentBytesFillTheTotal() throws IOException {
    RawClient client = RawClient.connect(server, "");
    client.send(RawClient.createSubscribe(1, 0, 64 << 20));
    client.receive(ServerFrame.Subscribed.class);
    deliverLargeBatches(1);
    client.receive(ServerFrame.BatchDelivery.class);
    server.getServices().unsentBytes.charge(3L * BUFFER_BYTES);

    deliverLargeBatches(1);
    server.waitUntil(
        "the batch is queued", () -> server.getUsage().deliveryBytes() >= PAYLOAD_BYTES);
    client.send(new ClientFrame.AwaitStable(2, Frontier.EMPTY));
    client.receive(ServerFrame.Done.class);

    // Slow readers of the largest frames keep the rest.
    server.getServices().unsentBytes.release(BUFFER_BYTES);
    assertThat(client.receive(ServerFrame.BatchDelivery.class).firstSequence()).isEqualTo(2);
  }

  private RawClient subscribeAndStall() throws IOException {
    RawClient client = RawClient.connect(server, "");
    client.send(RawClient.createSubscribe(1, 0, 64 << 20));
    return client;
  }

  private void deliverLargeBatches(int count) {
    Random random = new Random(1);
    for (int index = 0; index < count; index++) {
      byte[] payload = new byte[PAYLOAD_BYTES];
      random.nextBytes(payload);
      server.deliver(List.of(), payload, "timetable");
    }
  }

  private static String[] createFilters(String suffix) {
    return IntStream.range(0, 100).mapToObj(index -> index + suffix).toArray(String[]::new);
  }

  /** Returns {@code tx_queue} of the server's end of the connection; see proc_net(5). */
  private static long readSendQueueBytes(RawClient client) throws IOException {
    String ports =
        ".*:%04X \\S+:%04X .*".formatted(client.socket().getPort(), client.socket().getLocalPort());
    try (Stream<Path> tables = Files.list(Path.of("/proc/self/net"))) {
      long byteCount = 0;
      for (Path table : tables.filter(path -> path.toString().matches(".*/tcp6?")).toList()) {
        for (String row : Files.readAllLines(table)) {
          if (row.matches(ports)) {
            byteCount += Long.parseLong(row.trim().split("\\s+", -1)[4].substring(0, 8), 16);
          }
        }
      }
      return byteCount;
    }
  }
}
