package io.meridel.server.disk;

import io.meridel.server.net.NettyBuffer;
import io.meridel.storage.DiskReader;
import io.meridel.wire.SharedBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.StandardOpenOption;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Reads a data directory on one thread, and keeps the file of the last read open. */
final class OpenFileReader implements DiskReader, AutoCloseable {
  private final DirectoryReader parent;
  private String openName = "";
  private @Nullable FileChannel channel;

  OpenFileReader(DirectoryReader parent) {
    this.parent = parent;
  }

  @Override
  public String getLocation() {
    return parent.getLocation();
  }

  @Override
  public NavigableMap<String, Long> listFiles() {
    return parent.listFiles();
  }

  @Override
  public SharedBuffer read(String name, long offset, int length) {
    ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(length, length);
    ByteBuffer bytes = buffer.nioBuffer(0, length).slice();
    try {
      FileChannel source = openChannel(name);
      for (int count = 0; count >= 0 && bytes.hasRemaining(); ) {
        count = source.read(bytes, offset + bytes.position());
      }
    } catch (NoSuchFileException _) {
      bytes.position(0);
    } catch (IOException e) {
      buffer.release();
      throw FileOperation.describeFailure("read", parent.directory().resolve(name), e);
    }
    return NettyBuffer.wrap(buffer.writerIndex(bytes.position()));
  }

  @Override
  public void close() {
    FileChannel closing = channel;
    channel = null;
    if (closing != null) {
      FileOperation.run("close", parent.directory(), closing::close);
    }
  }

  private FileChannel openChannel(String name) throws IOException {
    if (channel == null || !name.equals(openName)) {
      close();
      channel = FileChannel.open(parent.directory().resolve(name), StandardOpenOption.READ);
      openName = name;
    }
    return channel;
  }
}
