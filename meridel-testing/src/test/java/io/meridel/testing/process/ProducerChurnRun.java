package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.server.config.Address;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.MessageBlockBuilder;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A long run of {@code bin/fault-runs producers}: a million producers each send once and leave. */
class ProducerChurnRun {
  private static final int PRODUCER_COUNT = 1_000_000;
  private static final int MESSAGE_COUNT = PRODUCER_COUNT / 5 * 9;
  private static final long MAX_GROWTH_BYTES = 12 << 20;
  private static final int CONNECTION_COUNT = 512;
  private static final String SERVER = "site1-1";

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void heapStaysBoundedAndWipedServerGetsAllMarks() throws Exception {
    // One core selects the smallest caches, which the first million messages fill.
    LocalCluster cluster =
        harness.start(
            ClusterSpec.create(1, 3).withSettings(Map.of("logBudget", "256MiB", "cores", 1)));
    Address address = Address.parse(cluster.describeServer(SERVER).client());
    // The log's caches fill with messages, whatever the number of their producers.
    for (int sequence = 1; sequence <= 5; sequence++) {
      publishOnceEach(address, 0, PRODUCER_COUNT / 5, sequence);
    }
    long earlyHeapBytes = RestartRun.measureLiveHeap(cluster, SERVER);
    long startNanos = System.nanoTime();
    publishOnceEach(address, PRODUCER_COUNT / 5, PRODUCER_COUNT, 1);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long lateHeapBytes = RestartRun.measureLiveHeap(cluster, SERVER);
    System.out.printf(
        "live heap %.1f MiB after a fifth of %d producers and %.1f MiB after all; %.0f producers/s%n",
        earlyHeapBytes / 0x1p20,
        PRODUCER_COUNT,
        lateHeapBytes / 0x1p20,
        0.8 * PRODUCER_COUNT / seconds);

    BulkLoad load = new BulkLoad(harness, List.of(SERVER), 2048);
    load.publishBytes(300 << 20);
    cluster.killServers("site1-3");
    Path directory = Path.of(cluster.describeServer("site1-3").dataDir());
    Files.move(directory, directory.resolveSibling("replaced"));
    startNanos = System.nanoTime();
    cluster.startServers("site1-3");
    RetentionTest.waitUntilStable(cluster, MESSAGE_COUNT + load.getStoredCount());
    System.out.printf(
        "a wiped server caught up in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    publishOnceEach(
        Address.parse(cluster.describeServer("site1-3").client()), 0, CONNECTION_COUNT, 1);
    load.publishBytes(1);
    RetentionTest.waitUntilStable(cluster, MESSAGE_COUNT + load.getStoredCount());
    assertThat(lateHeapBytes).isLessThan(earlyHeapBytes + MAX_GROWTH_BYTES);
  }

  private static void publishOnceEach(
      Address address, long firstIndex, long endIndex, long sequence)
      throws InterruptedException, ExecutionException {
    AtomicLong nextIndex = new AtomicLong(firstIndex);
    Callable<Void> worker =
        () -> {
          for (long index = nextIndex.getAndIncrement();
              index < endIndex;
              index = nextIndex.getAndIncrement()) {
            publishOnce(address, ProducerId.hashName("producer " + index), sequence);
          }
          return null;
        };
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> result :
          executor.invokeAll(Collections.nCopies(CONNECTION_COUNT, worker))) {
        result.get();
      }
    }
  }

  private static void publishOnce(Address address, ProducerId producer, long sequence)
      throws IOException {
    try (Socket socket = BadInputTest.connect(address)) {
      // A reset leaves no port in TIME_WAIT, of which there are far fewer than producers.
      socket.setSoLinger(true, 0);
      socket.setTcpNoDelay(true);
      BadInputTest.send(socket, new ClientFrame.Hello(ClientProtocol.VERSION, 0, producer, "", ""));
      assertThat(BadInputTest.receive(socket)).isInstanceOf(ServerFrame.Welcome.class);
      MessageBlockBuilder builder = new MessageBlockBuilder();
      builder.add("track/1", List.of(), new byte[16]);
      BadInputTest.send(
          socket, new ClientFrame.Publish(1, sequence, 1, Frontier.EMPTY, builder.build()));
      long deadlineNanos = System.nanoTime() + ProcessCluster.TIMEOUT.toNanos();
      ServerFrame reply = BadInputTest.receive(socket);
      while (reply instanceof ServerFrame.PublishWaiting && System.nanoTime() < deadlineNanos) {
        reply = BadInputTest.receive(socket);
      }
      assertThat(reply).isInstanceOf(ServerFrame.Stored.class);
    }
  }
}
