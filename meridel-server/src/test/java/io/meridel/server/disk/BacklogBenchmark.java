package io.meridel.server.disk;

import com.sun.management.OperatingSystemMXBean;
import io.meridel.storage.Log;
import io.meridel.storage.SegmentInfo;
import io.meridel.wire.Batch;
import io.meridel.wire.Batches;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Appends backlog as fast as a log takes it, and times small commits beside it. */
final class BacklogBenchmark {
  private static final int BATCH_BYTES = 32 * 1024;
  private static final int IN_FLIGHT_BYTES = 64 << 20;
  private static final int BATCHES_PER_CYCLE = 32;

  private final FileLogFixture fixture;
  private final Log log;
  private final boolean bulk;
  private final ByteBuffer ring = ByteBuffer.allocateDirect(2 * IN_FLIGHT_BYTES);
  private final Set<Long> freeingSegments = new HashSet<>();
  private final List<Long> commitNanos = new ArrayList<>();
  private long sequence;
  private long commitPosition;
  private long commitStartNanos;

  /** Without {@code bulk} the backlog goes to the main segments. */
  BacklogBenchmark(FileLogFixture fixture, boolean bulk) {
    this.fixture = fixture;
    this.bulk = bulk;
    log = fixture.log;
  }

  void measurePhase(String label, long byteCount) throws InterruptedException {
    commitNanos.clear();
    long startNanos = System.nanoTime();
    long startCpuNanos = measureCpuNanos();
    for (long bytes = 0; bytes < byteCount; bytes += BATCHES_PER_CYCLE * BATCH_BYTES) {
      appendBatches();
      if (log.isCheckpointDue()) {
        log.writeCheckpoint(() -> new byte[4096], _ -> {});
      }
      freeSegment();
      fixture.runUntil(this::runCycle);
    }
    List<Long> sorted = commitNanos.stream().sorted().toList();
    System.out.printf(
        "%s: %d MB/s, %.2f CPU seconds for each GB, 2 KiB commit p50 %.1f ms, p99 %.1f ms%n",
        label,
        byteCount * 1000 / (System.nanoTime() - startNanos),
        (measureCpuNanos() - startCpuNanos) / (double) byteCount,
        sorted.get(sorted.size() / 2) / 1e6,
        sorted.get(sorted.size() * 99 / 100) / 1e6);
  }

  private void appendBatches() {
    for (int index = 0; index < BATCHES_PER_CYCLE; index++) {
      int offset = (int) (++sequence % (ring.capacity() / BATCH_BYTES)) * BATCH_BYTES;
      Batch batch = FileLogFixture.createBatch(1, sequence, ring.slice(offset, BATCH_BYTES));
      if (bulk) {
        log.appendBacklog(Batches.of(batch), _ -> {});
      } else {
        log.appendBatch(batch);
      }
    }
  }

  /** Keeps one small commit in progress, about each 2 ms. Returns whether more backlog fits. */
  private boolean runCycle() {
    long nowNanos = System.nanoTime();
    if (commitPosition > 0 && log.getDurablePosition() >= commitPosition) {
      commitNanos.add(nowNanos - commitStartNanos);
      commitPosition = 0;
    }
    if (commitPosition == 0 && nowNanos - commitStartNanos > 2_000_000) {
      commitStartNanos = nowNanos;
      commitPosition = log.appendJournal(new byte[2048]);
    }
    log.commit();
    return log.getUnsyncedBytes() + log.getQueuedBacklogBytes() < IN_FLIGHT_BYTES;
  }

  private void freeSegment() {
    if (log.getAppendableBytes() + freeingSegments.size() * log.getNominalSegmentBytes()
        < log.getBudgetBytes() / 4) {
      log.listSegments().stream()
          .filter(SegmentInfo::checkpointed)
          .map(SegmentInfo::id)
          .filter(freeingSegments::add)
          .findFirst()
          .ifPresent(id -> log.compactSegment(id, _ -> false, _ -> freeingSegments.remove(id)));
    }
  }

  private static long measureCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
