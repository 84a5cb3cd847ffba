package io.meridel.core.log;

import io.meridel.wire.Batch;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;

/**
 * The bytes of a batch in memory, and where a main segment has them once the batch is delivered.
 * The log may rename and overwrite that file at any time, so a reader must verify what it gets.
 */
public record FileBackedBuffer(SharedBuffer memory, String fileName, long fileOffset)
    implements SharedBuffer {
  /** For a smaller batch, opening the file costs more than a copy. */
  private static final int MIN_BYTES = 64 << 10;

  /** Returns {@code batch} with its location if that is of use. Both share a reference count. */
  static Batch addLocation(Batch batch, String fileName, BatchLocation location) {
    return location.length() < MIN_BYTES || location.isInBulkSegment()
        ? batch
        : new Batch(
            batch.header(), new FileBackedBuffer(batch.bytes(), fileName, location.offset()));
  }

  @Override
  public int size() {
    return memory.size();
  }

  @Override
  public ByteBuffer getView() {
    return memory.getView();
  }

  @Override
  public SharedBuffer slice(int offset, int length) {
    return memory.slice(offset, length);
  }

  @Override
  public void retain() {
    memory.retain();
  }

  @Override
  public void release() {
    memory.release();
  }
}
