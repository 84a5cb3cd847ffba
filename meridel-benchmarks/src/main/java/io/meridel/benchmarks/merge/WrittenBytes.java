package io.meridel.benchmarks.merge;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Measures how much a new server has written to its data directory. File sizes do not say, because
 * segments are preallocated; but files are written front to back and the rest reads as zeros.
 */
final class WrittenBytes {
  private static final int BLOCK_BYTES = 4096;

  private WrittenBytes() {}

  static long measureDirectory(Path directory) {
    try (Stream<Path> entries = Files.walk(directory)) {
      long bytes = 0;
      for (Path file : entries.filter(Files::isRegularFile).toList()) {
        bytes += measureFile(file);
      }
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Bisects for the first block of zeros. */
  private static long measureFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      long low = 0;
      long high = Math.ceilDiv(channel.size(), BLOCK_BYTES);
      while (low < high) {
        long middle = (low + high) / 2;
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        channel.read(block, middle * BLOCK_BYTES);
        if (Arrays.equals(block.array(), new byte[BLOCK_BYTES])) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return low * BLOCK_BYTES;
    } catch (NoSuchFileException renamedByTheServer) {
      return 0;
    }
  }
}
