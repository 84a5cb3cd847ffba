package io.meridel.server.disk;

import io.meridel.core.log.DiskException;
import io.meridel.core.log.DiskReader;
import io.meridel.server.net.NettyBuffer;
import io.meridel.wire.SharedBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Reads a data directory without locking or changing it. Each read opens its file, so a log with
 * thousands of segments holds no descriptors and a deletion needs no coordination with readers.
 */
public record DirectoryReader(Path directory) implements DiskReader {
  @Override
  public String getLocation() {
    return directory.toString();
  }

  @Override
  public NavigableMap<String, Long> listFiles() {
    File[] files = directory.toFile().listFiles(File::isFile);
    if (files == null) {
      throw new DiskException(directory + " is not a readable directory");
    }
    NavigableMap<String, Long> sizes = new TreeMap<>();
    for (File file : files) {
      sizes.put(file.getName(), file.length());
    }
    return sizes;
  }

  @Override
  public SharedBuffer read(String name, long offset, int length) {
    Path path = directory.resolve(name);
    ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(length, length);
    ByteBuffer bytes = buffer.nioBuffer(0, length).slice();
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      for (int count = 0; count >= 0 && bytes.hasRemaining(); ) {
        count = channel.read(bytes, offset + bytes.position());
      }
    } catch (NoSuchFileException _) {
      bytes.position(0);
    } catch (IOException e) {
      buffer.release();
      throw FileOperation.describeFailure("read", path, e);
    }
    return NettyBuffer.wrap(buffer.writerIndex(bytes.position()));
  }
}
