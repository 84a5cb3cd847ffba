package io.meridel.storage;

import io.meridel.wire.SharedBuffer;
import java.util.NavigableMap;
import java.util.function.Function;

/** Blocking, thread-safe reads of one flat data directory. They raise {@link DiskException}. */
public interface DiskReader {
  /** Returns the directory's path for error messages. */
  String getLocation();

  /** Returns the size of each file by name. */
  NavigableMap<String, Long> listFiles();

  /**
   * Reads {@code length} bytes, or fewer at the end of the file, or none if the file is missing.
   * The caller releases the result.
   */
  SharedBuffer read(String name, long offset, int length);

  /** Runs {@code reads} on this thread, with a reader that may keep a file open between them. */
  default <T> T readRepeatedly(Function<DiskReader, T> reads) {
    return reads.apply(this);
  }
}
