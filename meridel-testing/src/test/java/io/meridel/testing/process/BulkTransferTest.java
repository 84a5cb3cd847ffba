package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.server.disk.DirectoryReader;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.LogInspector;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real servers fail while they write bulk segments. Their files then lose what was not synced, or
 * are torn or damaged.
 */
@Tag("long")
class BulkTransferTest {
  private static final String RECEIVER = "site2-1";
  private static final int PAYLOAD_BYTES = 16 << 10;

  private static final int POWER_FAILURE_COUNT = Boolean.getBoolean("meridel.scale") ? 30 : 2;
  private static final List<String> FAILURE_SCOPES = List.of("site2", "site1,site2", RECEIVER);
  private static final ClusterSpec SPEC =
      ClusterSpec.create(2, 2)
          .withLink(
              LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(20)).withBandwidth(8_000_000));

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  private final List<BatchLocation> batches = new ArrayList<>();
  private final List<String> damage = new ArrayList<>();

  @Test
  void tornTailAndDamageDuringTheTransferLoseAndRepeatNothing() throws IOException {
    LocalCluster cluster = harness.start(SPEC);
    Path directory = Path.of(cluster.describeServer(RECEIVER).dataDir());
    BulkLoad load = new BulkLoad(harness, List.of("site1-1"), PAYLOAD_BYTES);
    load.addReader(RECEIVER, false);

    BatchLocation last = killDuringTransfer(cluster, directory, load);
    // A power failure can leave any bytes above the committed offset.
    overwriteBytes(directory, last, last.offset() + last.length() + Long.BYTES, 64 << 10);
    inspectLog(directory);
    assertThat(damage).isEmpty();
    cluster.startServers(RECEIVER);

    last = killDuringTransfer(cluster, directory, load);
    overwriteBytes(directory, last, last.offset() + last.length() - 512, 512);
    inspectLog(directory);
    assertThat(damage).singleElement().asString().contains(Ids.format(last.segment()));
    cluster.startServers(RECEIVER);

    RetentionTest.waitUntilStable(cluster, load.getStoredCount());
    load.addReader(RECEIVER, false);
    load.checkHistory();
  }

  @Test
  void powerFailuresDuringTheTransferLoseAndRepeatNothing(@TempDir Path stateDirectory)
      throws IOException {
    PowerSupply power = new PowerSupply(stateDirectory);
    LocalCluster cluster =
        harness.start(
            SPEC.withSettings(Map.of("logBudget", "192MiB"))
                .withEnvironment(power.getEnvironment()));
    BulkLoad load = new BulkLoad(harness, List.of("site1-1"), PAYLOAD_BYTES);
    load.addReader(RECEIVER, false);
    SplittableRandom random = new SplittableRandom(Long.getLong("meridel.seed", 1));

    for (int index = 0; index < POWER_FAILURE_COUNT; index++) {
      String scope = FAILURE_SCOPES.get(index % FAILURE_SCOPES.size());
      List<String> servers = cluster.getTopology().resolveServers(scope);
      startTransfer(cluster, load, random.nextInt(100, 700));
      Map<String, Long> countsByServer = new HashMap<>();
      servers.forEach(server -> countsByServer.put(server, fetchDeliveredCount(cluster, server)));
      power.cutPower(cluster, scope, random);

      cluster.changeNetwork(network -> network.cut("site1", "site2"));
      for (String server : servers) {
        inspectLog(Path.of(cluster.describeServer(server).dataDir()));
        assertThat(damage).as("damage at %s after failure %d", server, index).isEmpty();
      }
      cluster.startServers(scope);
      for (String server : servers) {
        assertThat(fetchDeliveredCount(cluster, server))
            .as("deliveredCount of %s after failure %d", server, index)
            .isGreaterThanOrEqualTo(countsByServer.get(server));
      }
      cluster.changeNetwork(network -> network.heal("site1", "site2"));
      RetentionTest.waitUntilStable(cluster, load.getStoredCount());
    }
    load.checkHistory();
    System.out.printf(
        "%d power failures dropped %d sectors%n", POWER_FAILURE_COUNT, power.getLostSectorCount());
  }

  /** Returns the last batch that the receiver has committed to a bulk segment. */
  private BatchLocation killDuringTransfer(LocalCluster cluster, Path directory, BulkLoad load) {
    startTransfer(cluster, load, 100);
    cluster.killServers(RECEIVER);
    inspectLog(directory);
    assertThat(batches.getLast().isInBulkSegment()).isTrue();
    assertThat(batches.stream().mapToLong(BatchLocation::length).sum())
        .isLessThan(load.getStoredCount() * PAYLOAD_BYTES);
    return batches.getLast();
  }

  /** Builds a backlog, and returns when the receiver has delivered {@code messageCount} of it. */
  private static void startTransfer(LocalCluster cluster, BulkLoad load, int messageCount) {
    long startCount = load.getStoredCount();
    waitUntil(
        "earlier backlog is delivered", () -> fetchDeliveredCount(cluster, RECEIVER) == startCount);
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    cluster.waitForView("site1", ProcessCluster.TIMEOUT);
    cluster.waitForView("site2", ProcessCluster.TIMEOUT);
    load.publishBytes(24 << 20);
    // Batches that are only a little late are fetched as live traffic.
    ProcessCluster.keepFaultFor(Duration.ofSeconds(2));
    cluster.changeNetwork(network -> network.heal("site1", "site2"));
    waitUntil(
        "backlog is delivered",
        () -> fetchDeliveredCount(cluster, RECEIVER) > startCount + messageCount);
  }

  private static long fetchDeliveredCount(LocalCluster cluster, String server) {
    return cluster.fetchStatus(server).path("deliveredCount").asLong();
  }

  private void inspectLog(Path directory) {
    batches.clear();
    damage.clear();
    LogInspector.inspect(
        new DirectoryReader(directory),
        new LogInspector.Visitor() {
          @Override
          public void onBatch(BatchLocation location, BatchHeader header) {
            batches.add(location);
          }

          @Override
          public void onDamage(String description) {
            damage.add(description);
          }
        });
  }

  private static void overwriteBytes(Path directory, BatchLocation batch, long offset, int length)
      throws IOException {
    byte[] bytes = new byte[length];
    new SplittableRandom(1).nextBytes(bytes);
    Path segment = directory.resolve(Ids.format(batch.segment()) + ".segment");
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(offset);
      file.write(bytes);
    }
  }
}
