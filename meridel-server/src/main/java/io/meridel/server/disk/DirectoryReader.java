package io.meridel.server.disk;

import io.meridel.storage.DiskException;
import io.meridel.storage.DiskReader;
import io.meridel.wire.SharedBuffer;
import java.io.File;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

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
    return readRepeatedly(reader -> reader.read(name, offset, length));
  }

  @Override
  public <T> T readRepeatedly(Function<DiskReader, T> reads) {
    try (OpenFileReader reader = new OpenFileReader(this)) {
      return reads.apply(reader);
    }
  }
}
