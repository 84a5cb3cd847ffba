package io.meridel.wire;

import java.nio.ByteBuffer;

/** A buffer that the garbage collector frees. */
record UncountedBuffer(ByteBuffer bytes) implements SharedBuffer {
  @Override
  public int size() {
    return bytes.limit();
  }

  @Override
  public ByteBuffer getView() {
    return bytes.duplicate();
  }

  @Override
  public SharedBuffer slice(int offset, int length) {
    return new UncountedBuffer(bytes.slice(offset, length));
  }

  @Override
  public void retain() {}

  @Override
  public void release() {}
}
