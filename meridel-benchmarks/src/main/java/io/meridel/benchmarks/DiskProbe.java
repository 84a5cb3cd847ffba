package io.meridel.benchmarks;

import io.meridel.server.disk.DirectAppender;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Measures the synced write bandwidth of a file system: concurrent 4 MiB writes, each synced. They
 * overwrite existing files, as a log in its steady state does, which is faster than appending.
 */
final class DiskProbe {
  private static final int WRITE_BYTES = 4 << 20;

  private static final int ALIGNMENT_BYTES = 4096;
  private static final int WRITER_COUNT = 12;

  private DiskProbe() {}

  /** Overwrites files of {@code totalBytes} for {@code duration} in each mode, and deletes them. */
  static Result measureBandwidth(Path directory, long totalBytes, Duration duration)
      throws IOException, InterruptedException, ExecutionException {
    String fileSystem = Files.getFileStore(directory).type();
    Path probeDirectory = Files.createDirectory(directory.resolve("disk-probe"));
    long fileBytes = totalBytes / WRITER_COUNT;
    try {
      writeFiles(probeDirectory, false, fileBytes, Duration.ZERO);
      double buffered = measureWriters(probeDirectory, false, fileBytes, duration);
      // tmpfs has no device to write to directly.
      double direct =
          fileSystem.equals("tmpfs")
              ? 0
              : measureWriters(probeDirectory, true, fileBytes, duration);
      return new Result(fileSystem, buffered, direct);
    } finally {
      Cleanup.deleteDirectory(probeDirectory);
    }
  }

  private static double measureWriters(
      Path directory, boolean isDirect, long fileBytes, Duration duration)
      throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    long bytes = writeFiles(directory, isDirect, fileBytes, duration);
    return bytes * 1e9 / (System.nanoTime() - startNanos);
  }

  private static long writeFiles(
      Path directory, boolean isDirect, long fileBytes, Duration minDuration)
      throws InterruptedException, ExecutionException {
    long endNanos = System.nanoTime() + minDuration.toNanos();
    List<Callable<Long>> writers =
        IntStream.range(0, WRITER_COUNT)
            .mapToObj(index -> directory.resolve("writer" + index))
            .<Callable<Long>>map(file -> () -> writeFile(file, isDirect, fileBytes, endNanos))
            .toList();
    try (ExecutorService threads = Executors.newFixedThreadPool(WRITER_COUNT)) {
      long bytes = 0;
      for (Future<Long> writer : threads.invokeAll(writers)) {
        bytes += writer.get();
      }
      return bytes;
    }
  }

  /** Writes {@code fileBytes} once, and then again from offset 0 until {@code endNanos}. */
  private static long writeFile(Path file, boolean isDirect, long fileBytes, long endNanos)
      throws IOException {
    Set<OpenOption> options =
        new HashSet<>(List.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    if (isDirect) {
      options.add(DirectAppender.loadDirectOption());
    }
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file, options)) {
      byte[] content = new byte[WRITE_BYTES];
      new SplittableRandom().nextBytes(content);
      ByteBuffer buffer = arena.allocate(WRITE_BYTES, ALIGNMENT_BYTES).asByteBuffer().put(content);
      long bytes = 0;
      while (bytes < fileBytes || System.nanoTime() - endNanos < 0) {
        if (channel.position() >= fileBytes) {
          channel.position(0);
        }
        bytes += channel.write(buffer.clear());
        channel.force(false);
      }
      return bytes;
    }
  }

  /** The bandwidth of all writers together; {@code directBytesPerSecond} is 0 on tmpfs. */
  record Result(String fileSystem, double bufferedBytesPerSecond, double directBytesPerSecond) {
    double computeBestBytesPerSecond() {
      return Math.max(bufferedBytesPerSecond, directBytesPerSecond);
    }
  }
}
