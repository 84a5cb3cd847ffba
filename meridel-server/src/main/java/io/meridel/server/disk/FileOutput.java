package io.meridel.server.disk;

import io.meridel.storage.Disk;
import io.meridel.storage.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** An open file of a {@link FileDisk}. */
final class FileOutput implements Disk.Output {
  /** Bounds the native buffer that the JDK keeps for each thread that writes heap buffers. */
  private static final int MAX_HEAP_WRITE_BYTES = 256 * 1024;

  private final Path path;
  private final FileChannel channel;
  private final Appender appender;
  private final LongConsumer growthListener;
  private final Consumer<FileOutput> closeListener;
  private boolean appended;
  private @Nullable RuntimeException syncFailure;

  FileOutput(
      Path path,
      FileChannel channel,
      Appender appender,
      LongConsumer growthListener,
      Consumer<FileOutput> closeListener) {
    this.path = path;
    this.channel = channel;
    this.appender = appender;
    this.growthListener = growthListener;
    this.closeListener = closeListener;
  }

  static void writeFully(FileChannel channel, long offset, ByteBuffer bytes) throws IOException {
    int maxLength = bytes.isDirect() ? Integer.MAX_VALUE : MAX_HEAP_WRITE_BYTES;
    for (int written = 0; written < bytes.remaining(); ) {
      int length = Math.min(maxLength, bytes.remaining() - written);
      written += channel.write(bytes.slice(bytes.position() + written, length), offset + written);
    }
  }

  @Override
  public void allocate(long size) {
    FileOperation.run(
        "allocate",
        path,
        () -> {
          long oldSize = channel.size();
          if (size > oldSize) {
            try {
              SpaceCalls.allocate(path, oldSize, size - oldSize);
            } catch (DiskFullException e) {
              // ext4 keeps the part that it could allocate.
              channel.truncate(oldSize);
              throw e;
            }
            growthListener.accept(size - oldSize);
          }
        });
  }

  @Override
  public void write(long offset, ByteBuffer bytes) {
    FileOperation.run("write", path, () -> writeFully(channel, offset, bytes));
  }

  @Override
  public void append(long offset, List<ByteBuffer> buffers) {
    appended = true;
    FileOperation.run("write", path, () -> appender.append(path, channel, offset, buffers));
  }

  /** Linux reports a writeback error to only one sync of a descriptor, so later ones fail here. */
  @Override
  public synchronized void sync() {
    if (syncFailure != null) {
      throw syncFailure;
    }
    try {
      FileOperation.run("sync", path, () -> channel.force(false));
    } catch (RuntimeException e) {
      syncFailure = e;
      throw e;
    }
  }

  @Override
  public void close() {
    FileOperation.run(
        "close",
        path,
        () -> {
          if (appended) {
            appender.detach(channel);
          }
          channel.close();
        });
    closeListener.accept(this);
  }
}
