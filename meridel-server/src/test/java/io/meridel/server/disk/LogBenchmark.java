package io.meridel.server.disk;

import io.meridel.storage.Log;
import io.meridel.storage.LogConfig;
import io.meridel.wire.ProducerId;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Measures the log by itself beside plain writes to the same file system. Arguments: a directory in
 * which to create temporary data, and {@code write}, {@code backlog}, {@code restart} or {@code
 * marks}.
 */
final class LogBenchmark {
  private static final int BATCH_BYTES = 128 * 1024;
  private static final long IN_FLIGHT_BYTES = 24 << 20;
  private static final long BUDGET_BYTES = 2L << 30;
  private static final long PHASE_BYTES = 1536L << 20;
  private static final int COMMIT_COUNT = 1_000;

  private LogBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "log-benchmark");
    try {
      switch (arguments[1]) {
        case "write" -> {
          measurePlainWrites(directory);
          measureWrites(directory, false);
          measureWrites(directory, true);
        }
        case "backlog" -> {
          measureBacklog(directory, false);
          measureBacklog(directory, true);
        }
        case "restart" -> measureRestarts(directory);
        case "marks" -> measureMarks(directory);
        default -> throw new IllegalArgumentException("unknown measurement " + arguments[1]);
      }
    } finally {
      deleteFiles(directory);
      Files.delete(directory);
    }
  }

  private static void measurePlainWrites(Path directory) throws IOException {
    ByteBuffer chunk = ByteBuffer.allocateDirect(8 << 20);
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve("plain"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (String phase : List.of("new file", "overwrite")) {
        long startNanos = System.nanoTime();
        for (long offset = 0; offset < PHASE_BYTES; offset += chunk.capacity()) {
          FileOutput.writeFully(channel, offset, chunk);
          channel.force(false);
        }
        printRate("plain 8 MiB write and fdatasync, " + phase, PHASE_BYTES, startNanos);
      }
    }
    deleteFiles(directory);
  }

  private static void measureWrites(Path directory, boolean directIo) throws Exception {
    String mode = directIo ? "direct" : "buffered";
    try (FileLogFixture fixture = openLog(directory, directIo, BUDGET_BYTES)) {
      Appends appends = new Appends(fixture, BATCH_BYTES);
      measureCommits(fixture, mode + ", new files");
      for (String phase : List.of("new files", "first reuse", "reused files")) {
        long startNanos = System.nanoTime();
        appends.run(PHASE_BYTES / BATCH_BYTES);
        printRate(mode + ", " + phase, PHASE_BYTES, startNanos);
      }
      measureCommits(fixture, mode + ", reused files");
    }
    deleteFiles(directory);
  }

  private static void measureBacklog(Path directory, boolean bulk) throws Exception {
    try (FileLogFixture fixture = openLog(directory, false, 2 * BUDGET_BYTES)) {
      BacklogBenchmark benchmark = new BacklogBenchmark(fixture, bulk);
      for (String phase : List.of("new files", "first reuse", "reused files")) {
        benchmark.measurePhase((bulk ? "bulk, " : "main, ") + phase, 2 * PHASE_BYTES);
      }
    }
    deleteFiles(directory);
  }

  private static void measureCommits(FileLogFixture fixture, String label)
      throws InterruptedException {
    long[] nanos = new long[COMMIT_COUNT];
    for (int index = 0; index < COMMIT_COUNT; index++) {
      long startNanos = System.nanoTime();
      fixture.log.appendJournal(new byte[2048]);
      fixture.commitAndWait();
      nanos[index] = System.nanoTime() - startNanos;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%s: 2 KiB commit p50 %d us, p99 %d us%n",
        label, nanos[COMMIT_COUNT / 2] / 1000, nanos[COMMIT_COUNT * 99 / 100] / 1000);
  }

  private static void measureRestarts(Path directory) throws Exception {
    for (long batchCount : new long[] {1_000_000, 10_000_000}) {
      try (FileLogFixture fixture = openLog(directory, false, 16L << 30)) {
        long startNanos = System.nanoTime();
        new Appends(fixture, 160).run(batchCount);
        System.out.printf(
            "appended %.0f batches/s%n", batchCount * 1e9 / (System.nanoTime() - startNanos));
      }
      long startNanos = System.nanoTime();
      try (FileLogFixture fixture = openLog(directory, false, 16L << 30)) {
        System.out.printf(
            "%d batches: restart %d ms, %d records replayed, heap %d MiB%n",
            batchCount,
            (System.nanoTime() - startNanos) / 1_000_000,
            fixture.replayedCount,
            measureHeapMib());
        startNanos = System.nanoTime();
        for (long sequence = 1; sequence <= batchCount; sequence++) {
          Objects.requireNonNull(fixture.log.findBatch(1, sequence));
        }
        System.out.printf(
            "sequential findBatch %d ns, then heap %d MiB%n",
            (System.nanoTime() - startNanos) / batchCount, measureHeapMib());
      }
      deleteFiles(directory);
    }
  }

  private static void measureMarks(Path directory) throws Exception {
    try (FileLogFixture fixture = openLog(directory, false, BUDGET_BYTES)) {
      SplittableRandom random = new SplittableRandom();
      for (int millions = 1; millions <= 5; millions++) {
        long startNanos = System.nanoTime();
        for (int index = 0; index < 1_000_000; index++) {
          fixture.log.setProducerMark(ProducerId.generate(random), 1);
          if (fixture.log.isCheckpointDue()) {
            fixture.writeCheckpoint();
          }
        }
        System.out.printf(
            "%d million producers: %d ns each with checkpoints, heap %d MiB%n",
            millions, (System.nanoTime() - startNanos) / 1_000_000, measureHeapMib());
      }
    }
  }

  private static FileLogFixture openLog(Path directory, boolean directIo, long budgetBytes) {
    return new FileLogFixture(
        directory,
        directIo,
        LogConfig.createDefault(1, "site1-1", budgetBytes).withCacheBytes(16 << 20));
  }

  private static long measureHeapMib() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20;
  }

  private static void printRate(String label, long bytes, long startNanos) {
    System.out.printf("%s: %d MB/s%n", label, bytes * 1000 / (System.nanoTime() - startNanos));
  }

  private static void deleteFiles(Path directory) throws IOException {
    for (String name : new DirectoryReader(directory).listFiles().keySet()) {
      Files.delete(directory.resolve(name));
    }
  }

  /** Appends as fast as the log syncs, with checkpoints, and frees the oldest segments. */
  private static final class Appends {
    private final FileLogFixture fixture;
    private final Log log;
    private final int batchBytes;
    private final ByteBuffer ring = ByteBuffer.allocateDirect((int) (2 * IN_FLIGHT_BYTES));
    private long sequence;
    private long lastFreedSegment;
    private int freeingCount;

    Appends(FileLogFixture fixture, int batchBytes) {
      this.fixture = fixture;
      this.batchBytes = batchBytes;
      log = fixture.log;
    }

    void run(long batchCount) throws InterruptedException {
      long maxInFlightBytes = Math.min(IN_FLIGHT_BYTES, 10_000L * batchBytes);
      for (long index = 0; index < batchCount; index++) {
        int offset = (int) (++sequence % (ring.capacity() / batchBytes)) * batchBytes;
        log.appendBatch(FileLogFixture.createBatch(1, sequence, ring.slice(offset, batchBytes)));
        log.commit();
        if (log.isCheckpointDue()) {
          log.writeCheckpoint(() -> new byte[4096], _ -> {});
        }
        freeSegment();
        fixture.runUntil(
            () -> log.getAppendedPosition() - log.getDurablePosition() < maxInFlightBytes);
      }
      fixture.commitAndWait();
    }

    private void freeSegment() {
      if (log.getAppendableBytes() + freeingCount * (BUDGET_BYTES / 64) < BUDGET_BYTES / 8
          && log.listSegments().stream()
              .anyMatch(segment -> segment.checkpointed() && segment.id() > lastFreedSegment)) {
        freeingCount++;
        log.compactSegment(++lastFreedSegment, _ -> false, _ -> freeingCount--);
      }
    }
  }
}
