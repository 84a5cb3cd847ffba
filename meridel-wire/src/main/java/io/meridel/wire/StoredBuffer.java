package io.meridel.wire;

import java.nio.ByteBuffer;

/** Bytes that are also at {@code fileOffset} of the file {@code path}. */
public record StoredBuffer(SharedBuffer memory, String path, long fileOffset) implements SharedBuffer {
  @Override public int size() { return memory.size(); }
  @Override public ByteBuffer getView() { return memory.getView(); }
  @Override public SharedBuffer slice(int offset, int length) { return memory.slice(offset, length); }
  @Override public void retain() { memory.retain(); }
  @Override public void release() { memory.release(); }
}
