package io.meridel.testing.absence;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.retention.KeepRule.Need;
import io.meridel.storage.LogConfig;
import io.meridel.storage.SegmentInfo;
import io.meridel.wire.Batch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures one server of 322 after 1, 10 and 100 periods in which nothing becomes stable. The
 * segments and the budget are a thousandth of the railway's, and the state has its full size.
 */
@EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
final class AbsenceScaleTest {
  private static final int SEGMENT_BYTES = Integer.getInteger("meridel.segment-kib", 256) << 10;
  private static final long BUDGET_BYTES = Long.getLong("meridel.budget-mib", 2048) << 20;

  /** A hundredth of two days at 100 cursor records a second. */
  private static final long PERIOD_RECORD_COUNT = Long.getLong("meridel.period-records", 172_800);

  private static final int BATCHES_PER_CYCLE = 8;
  private static final long MAX_UNSYNCED_BYTES = 2 << 20;
  private static final int RESTART_COUNT = 3;

  private final SyntheticTraffic traffic =
      new SyntheticTraffic(Integer.getInteger("meridel.durables", 10_000));

  @TempDir private Path directory;
  private ObservedServer server;

  /** The record bytes that the server's site has sent since stability stopped. */
  private long siteBytes;

  @Test
  void pinnedBytesFollowTheSizingFormula() throws InterruptedException, IOException {
    server = startServer();
    try {
      runTraffic(
          () -> {
            server.parts.stable.advance(server.node.getDelivered());
            return server.log.getAppendedPosition() > BUDGET_BYTES * 3 / 2;
          });
      measureRestartMillis();
      long firstSegment = getActiveSegment();
      long firstRecordCount = traffic.getControlRecordCount();
      siteBytes = 0;
      System.out.println(
          "periods records turnover segments compacted streams manifestKB checkpointKB heapMB"
              + " cycleCpuMs cycleWallMs restartMs tokenEntries custodyMB formulaMB pinnedMB seconds");
      long startNanos = System.nanoTime();
      for (int periodCount : new int[] {1, 10, 50, 100}) {
        long endCount = firstRecordCount + periodCount * PERIOD_RECORD_COUNT;
        runTraffic(() -> traffic.getControlRecordCount() >= endCount);
        printSample(
            periodCount,
            traffic.getControlRecordCount() - firstRecordCount,
            getActiveSegment() - firstSegment,
            (System.nanoTime() - startNanos) / 1e9);
      }
      assertThat(server.parts.segments.getBytes(Need.CUSTODY))
          .isBetween(computeCustodyBytes() * 9 / 10, computeCustodyBytes() * 12 / 10);
    } finally {
      server.close();
    }
  }

  private void runTraffic(BooleanSupplier isFinished) throws InterruptedException {
    String site = traffic.servers.getFirst().site();
    while (!isFinished.getAsBoolean()) {
      List<Batch> batches = new ArrayList<>();
      while (batches.size() < BATCHES_PER_CYCLE
          && server.log.getUnsyncedBytes() < MAX_UNSYNCED_BYTES
          && server.parts.budget.hasReserve(4 * SEGMENT_BYTES)) {
        Batch batch = traffic.createBatch();
        siteBytes += batch.header().site().equals(site) ? batch.bytes().size() : 0;
        batches.add(batch);
      }
      server.runCycle(batches);
      assertThat(server.parts.budget.isFull()).isFalse();
    }
    server.runUntil(
        () -> server.node.hasDelivered(traffic.getHead()) && server.parts.ledger.isExact());
  }

  private void printSample(int periodCount, long recordCount, long turnoverCount, double seconds)
      throws InterruptedException, IOException {
    System.gc();
    String figures =
        String.format(
            Locale.ROOT,
            "%d %d %d %d %d %d %.0f %.0f %.1f %.1f %.1f",
            periodCount,
            recordCount,
            turnoverCount,
            server.log.listSegments().size(),
            server.log.listSegments().stream().filter(SegmentInfo::compacted).count(),
            server.parts.streams.createSnapshot().size(),
            Files.size(directory.resolve("manifest")) / 1e3,
            server.log.readCheckpoint(server.log.listCheckpoints().getLast()).length / 1e3,
            ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1e6,
            server.getMaxCycleCpuMillis(),
            server.getMaxCycleWallMillis());
    double restartMillis = measureRestartMillis();
    System.out.printf(
        Locale.ROOT,
        "%s %.0f %d %.1f %.1f %.1f %.0f%n",
        figures,
        restartMillis,
        server.node.getDelivered().size(),
        server.parts.segments.getBytes(Need.CUSTODY) / 1e6,
        computeCustodyBytes() / 1e6,
        server.parts.budget.getPinnedBytes() / 1e6,
        seconds);
  }

  /** Returns the median time from a start until the server has counted its whole log. */
  private double measureRestartMillis() throws InterruptedException {
    double[] millis = new double[RESTART_COUNT];
    for (int index = 0; index < RESTART_COUNT; index++) {
      server.close();
      long startNanos = System.nanoTime();
      server = startServer();
      server.runUntil(server.parts.ledger::isExact);
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
      assertThat(server.node.hasDelivered(traffic.getHead())).isTrue();
    }
    Arrays.sort(millis);
    return millis[RESTART_COUNT / 2];
  }

  /** The formula of docs/retention.md. */
  private long computeCustodyBytes() {
    return 2 * siteBytes / SyntheticTraffic.SITE_SIZE;
  }

  private long getActiveSegment() {
    return server.log.listSegments().stream().mapToLong(SegmentInfo::id).max().orElseThrow();
  }

  private ObservedServer startServer() {
    LogConfig defaults =
        LogConfig.createDefault(1, traffic.servers.getFirst().name(), BUDGET_BYTES);
    LogConfig config =
        new LogConfig(
            defaults.clusterId(),
            defaults.serverName(),
            BUDGET_BYTES,
            SEGMENT_BYTES,
            defaults.cacheBytes(),
            defaults.checkpointRecordCount());
    return new ObservedServer(directory, config, traffic.servers);
  }
}
