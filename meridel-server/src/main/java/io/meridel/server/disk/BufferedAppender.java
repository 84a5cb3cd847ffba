package io.meridel.server.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Appends through the page cache with gathering writes. Large direct buffers go to the kernel as
 * they are. Small and heap buffers are first joined in native memory, where the JDK would otherwise
 * copy each of them separately.
 */
final class BufferedAppender implements Appender {
  private static final int MIN_UNCOPIED_BYTES = 2048;

  private final ByteBuffer staging = ByteBuffer.allocateDirect(128 * 1024);
  private final List<ByteBuffer> vector = new ArrayList<>();
  private int stagedStart;

  @Override
  public void append(Path path, FileChannel channel, long offset, List<ByteBuffer> buffers)
      throws IOException {
    channel.position(offset);
    for (ByteBuffer buffer : buffers) {
      if (buffer.isDirect() && buffer.remaining() >= MIN_UNCOPIED_BYTES) {
        addStagedBytes();
        vector.add(buffer);
        continue;
      }
      while (copyPrefix(buffer, staging)) {
        flush(channel);
      }
    }
    flush(channel);
  }

  /** Copies as much as fits and returns whether {@code source} has bytes left. */
  static boolean copyPrefix(ByteBuffer source, ByteBuffer target) {
    int length = Math.min(source.remaining(), target.remaining());
    target.put(target.position(), source, source.position(), length);
    target.position(target.position() + length);
    return source.position(source.position() + length).hasRemaining();
  }

  private void addStagedBytes() {
    if (staging.position() > stagedStart) {
      vector.add(staging.slice(stagedStart, staging.position() - stagedStart));
      stagedStart = staging.position();
    }
  }

  private void flush(FileChannel channel) throws IOException {
    addStagedBytes();
    ByteBuffer[] buffers = vector.toArray(ByteBuffer[]::new);
    for (int first = 0; first < buffers.length; ) {
      channel.write(buffers, first, buffers.length - first);
      while (first < buffers.length && !buffers[first].hasRemaining()) {
        first++;
      }
    }
    vector.clear();
    staging.clear();
    stagedStart = 0;
  }
}
