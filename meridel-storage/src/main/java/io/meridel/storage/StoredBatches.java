package io.meridel.storage;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Blocking, verified reads of single batches. Null means that the read did not give that batch. */
final class StoredBatches {
  private static final int TYPICAL_HEADER_BYTES = 4096;

  private StoredBatches() {}

  /** The caller releases the result's bytes. */
  static @Nullable Batch readBatch(DiskReader reader, String fileName, BatchLocation location) {
    return verify(readOrEmpty(reader, fileName, location.offset(), location.length()), location);
  }

  static BatchCondition checkBatch(DiskReader reader, String fileName, BatchLocation location) {
    try {
      Batch batch = verify(reader.read(fileName, location.offset(), location.length()), location);
      if (batch == null) {
        return BatchCondition.CORRUPT;
      }
      batch.bytes().release();
      return BatchCondition.INTACT;
    } catch (DiskException _) {
      return BatchCondition.UNREADABLE;
    }
  }

  static @Nullable BatchHeader readHeader(
      DiskReader reader, String fileName, BatchLocation location) {
    int length = Math.min(location.length(), TYPICAL_HEADER_BYTES);
    while (true) {
      SharedBuffer bytes = readOrEmpty(reader, fileName, location.offset(), length);
      BatchHeader header = parseHeader(bytes);
      bytes.release();
      if (header != null) {
        return matches(header, location) ? header : null;
      }
      if (length == location.length()) {
        return null;
      }
      length = Math.min(location.length(), 8 * length);
    }
  }

  static @Nullable BatchHeader parseHeader(SharedBuffer bytes) {
    try {
      return Batch.parseHeader(bytes);
    } catch (MalformedDataException _) {
      return null;
    }
  }

  /** Takes over {@code bytes}. */
  private static @Nullable Batch verify(SharedBuffer bytes, BatchLocation location) {
    Batch batch = parseBatch(bytes);
    if (batch != null && matches(batch.header(), location)) {
      return batch;
    }
    bytes.release();
    return null;
  }

  private static @Nullable Batch parseBatch(SharedBuffer bytes) {
    try {
      return Batch.parse(bytes);
    } catch (MalformedDataException _) {
      return null;
    }
  }

  /** A read error hides the batch like wrong bytes, until it is read again or repaired. */
  private static SharedBuffer readOrEmpty(
      DiskReader reader, String fileName, long offset, int length) {
    try {
      return reader.read(fileName, offset, length);
    } catch (DiskException _) {
      return SharedBuffer.wrap(ByteBuffer.allocate(0));
    }
  }

  private static boolean matches(BatchHeader header, BatchLocation location) {
    return header.stream() == location.stream()
        && header.firstSequence() == location.firstSequence();
  }
}
