package io.meridel.server.disk;

import io.meridel.storage.DiskException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends with direct I/O, which needs whole aligned blocks. The bytes are copied to an aligned
 * buffer, and the last partial block is padded with zeros and written again by the next append.
 */
public final class DirectAppender implements Appender {
  private static final int BLOCK_BYTES = 4096;
  private static final int STAGING_BYTES = 4 << 20;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  private final ByteBuffer staging =
      ByteBuffer.allocateDirect(STAGING_BYTES + BLOCK_BYTES)
          .alignedSlice(BLOCK_BYTES)
          .slice(0, STAGING_BYTES);
  private final OpenOption directOption = loadDirectOption();
  private @Nullable FileChannel bufferedChannel;
  private @Nullable FileChannel directChannel;

  /** The file offset of the staging buffer, which mirrors the file up to its position. */
  private long stagingOffset;

  @Override
  public synchronized void append(
      Path path, FileChannel channel, long offset, List<ByteBuffer> buffers) throws IOException {
    if (directChannel == null || !channel.equals(bufferedChannel)) {
      closeDirectChannel();
      directChannel =
          FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE, directOption);
      bufferedChannel = channel;
      staging.clear();
    }
    FileChannel target = directChannel;
    long blockOffset = offset & -BLOCK_BYTES;
    int prefixLength = (int) (offset - blockOffset);
    if (blockOffset >= stagingOffset && offset <= stagingOffset + staging.position()) {
      staging.put(0, staging, (int) (blockOffset - stagingOffset), prefixLength);
    } else if (target.read(staging.slice(0, BLOCK_BYTES), blockOffset) < prefixLength) {
      throw new IOException("the file ends before offset " + offset);
    }
    stagingOffset = blockOffset;
    staging.position(prefixLength);
    for (ByteBuffer buffer : buffers) {
      while (BufferedAppender.copyPrefix(buffer, staging)) {
        FileOutput.writeFully(target, stagingOffset, staging.slice(0, STAGING_BYTES));
        stagingOffset += STAGING_BYTES;
        staging.clear();
      }
    }
    int paddingLength = -staging.position() & (BLOCK_BYTES - 1);
    staging.put(staging.position(), ZEROS, 0, paddingLength);
    FileOutput.writeFully(
        target, stagingOffset, staging.slice(0, staging.position() + paddingLength));
  }

  @Override
  public synchronized void detach(FileChannel channel) throws IOException {
    if (channel.equals(bufferedChannel)) {
      closeDirectChannel();
    }
  }

  /** The JDK aligns direct I/O to the file system's blocks, and the log pads only to 4 KiB. */
  static void checkBlockSize(Path directory, long blockBytes) {
    if (blockBytes > BLOCK_BYTES) {
      throw new DiskException(
          "directIo needs file system blocks of at most %d bytes, and those of %s have %d"
              .formatted(BLOCK_BYTES, directory, blockBytes));
    }
  }

  /** Returns whether direct appends to the existing file {@code path} work and save a copy. */
  static boolean bypassesCache(Path path) {
    try (FileChannel _ = FileChannel.open(path, StandardOpenOption.WRITE, loadDirectOption())) {
      FileStore store = Files.getFileStore(path);
      return store.getBlockSize() <= BLOCK_BYTES && !store.type().equals("tmpfs");
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  /** Naming the class in source causes a compiler warning that cannot be suppressed. */
  public static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("direct I/O requires the module jdk.unsupported", e);
    }
  }

  private void closeDirectChannel() throws IOException {
    if (directChannel != null) {
      directChannel.close();
      directChannel = null;
    }
  }
}
