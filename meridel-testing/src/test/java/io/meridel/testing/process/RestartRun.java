package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A long run of {@code bin/fault-runs restart}: heap and restart time as the log grows tenfold. */
class RestartRun {
  private static final int PAYLOAD_BYTES = 64;
  private static final int RESTART_COUNT = 3;
  private static final String SERVER = "site1-1";

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  private record Cost(long heapBytes, long restartMillis) {}

  @Test
  void heapAndRestartTimeDoNotGrowWithTheLog() throws IOException {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(1, 2).withSettings(Map.of("logBudget", "16GiB")));
    BulkLoad load =
        new BulkLoad(harness, List.of("site1-1", "site1-1", "site1-2", "site1-2"), PAYLOAD_BYTES);
    Cost small = measureCost(cluster, load, 10_000_000);
    Cost large = measureCost(cluster, load, 100_000_000);
    assertThat(large.heapBytes()).isLessThan(small.heapBytes() * 3 / 2);
    assertThat(large.restartMillis()).isLessThan(small.restartMillis() * 3 / 2).isLessThan(5000);
  }

  /** Returns the heap that is live after a collection, by {@code jcmd}. */
  static long measureLiveHeap(LocalCluster cluster, String server) throws IOException {
    Commands.runCommand(
        Path.of("."),
        Path.of(System.getProperty("java.home"), "bin", "jcmd"),
        cluster.describeServer(server).pid(),
        "GC.run");
    return cluster.fetchStatus(server).at("/process/heapUsedBytes").asLong();
  }

  /** The restart time is the median from the launch of the process until it is ready. */
  private static Cost measureCost(LocalCluster cluster, BulkLoad load, long messageCount)
      throws IOException {
    load.publishBytes((messageCount - load.getStoredCount()) * PAYLOAD_BYTES);
    RetentionTest.waitUntilStable(cluster, load.getStoredCount());
    long heapBytes = measureLiveHeap(cluster, SERVER);
    List<Long> restartMillis = new ArrayList<>();
    while (restartMillis.size() < RESTART_COUNT) {
      cluster.killServers(SERVER);
      long startNanos = System.nanoTime();
      assertThat(cluster.startServers(SERVER)).isEmpty();
      restartMillis.add((System.nanoTime() - startNanos) / 1_000_000);
    }
    JsonNode status = cluster.fetchStatus(SERVER);
    assertThat(status.at("/log/historyStartsAfter")).isEmpty();
    System.out.printf(
        "%d messages, %d MiB of log: live heap %.1f MiB, restarts %s ms%n",
        status.path("deliveredCount").asLong(),
        status.at("/log/usedBytes").asLong() >> 20,
        heapBytes / 0x1p20,
        restartMillis);
    RetentionTest.waitUntilStable(cluster, load.getStoredCount());
    return new Cost(heapBytes, restartMillis.stream().sorted().toList().get(RESTART_COUNT / 2));
  }
}
