package io.meridel.wire;

import java.nio.ByteBuffer;

/**
 * Immutable, reference-counted bytes. A method borrows its buffer arguments for the duration of the
 * call, and calls {@link #retain} to keep one longer.
 */
public interface SharedBuffer {
  /** Returns the length in bytes. */
  int size();

  /** Returns a new big-endian view with position 0 and limit {@link #size}. */
  ByteBuffer getView();

  /** Returns a range that shares this buffer's reference count, without incrementing it. */
  SharedBuffer slice(int offset, int length);

  /** Increments the reference count. Thread-safe. */
  void retain();

  /** Decrements the reference count. Thread-safe. */
  void release();

  /** Wraps the remaining bytes of a buffer whose lifetime the garbage collector manages. */
  static SharedBuffer wrap(ByteBuffer bytes) {
    return new UncountedBuffer(bytes.slice());
  }
}
