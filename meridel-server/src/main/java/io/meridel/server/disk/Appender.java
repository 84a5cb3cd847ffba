package io.meridel.server.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/** Writes a group commit's buffers. One thread uses an instance, for one file after another. */
interface Appender {
  /** Writes {@code buffers} at {@code offset} of {@code path}, which {@code channel} has open. */
  void append(Path path, FileChannel channel, long offset, List<ByteBuffer> buffers)
      throws IOException;

  /** Forgets what is cached about {@code channel}, which is about to be closed. */
  default void detach(FileChannel channel) throws IOException {}
}
