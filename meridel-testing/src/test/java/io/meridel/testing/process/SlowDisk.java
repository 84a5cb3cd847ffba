package io.meridel.testing.process;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** Slows down the syncs of server processes through {@code src/test/c/slow_disk.c}. */
final class SlowDisk {
  private final Path directory;

  SlowDisk() throws IOException {
    directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "slow-disk-");
    Commands.compilePreloadLibrary(directory, "slow_disk");
  }

  Map<String, String> getEnvironment() {
    return Map.of(
        "LD_PRELOAD", directory.resolve("slow_disk.so").toString(),
        "SLOW_DISK_DIRECTORY", directory.toString());
  }

  void setSyncDelay(long pid, Duration delay) {
    try (RandomAccessFile file = new RandomAccessFile(directory.resolve("" + pid).toFile(), "rw")) {
      file.setLength(delay.toMillis());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
