package io.meridel.client;

import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Direct buffers in power-of-two sizes, shared by all clients of the JVM. The garbage collector
 * frees a buffer that is never recycled.
 */
final class BufferPool {
  /** Smaller buffers are on the heap, where allocation costs less than pooling. */
  private static final int MIN_POOLED_BYTES = 4 << 10;

  private static final long MAX_RETAINED_BYTES = 256 << 20;
  private static final AtomicLong RETAINED_BYTES = new AtomicLong();
  private static final List<Deque<ByteBuffer>> FREE_LISTS =
      Stream.<Deque<ByteBuffer>>generate(ConcurrentLinkedDeque::new).limit(Integer.SIZE).toList();

  private BufferPool() {}

  /** Returns a cleared buffer of at least {@code length} bytes. */
  static ByteBuffer acquire(int length) {
    if (length < MIN_POOLED_BYTES) {
      return ByteBuffer.allocate(length);
    }
    int sizeClass = computeSizeClass(length);
    ByteBuffer buffer = FREE_LISTS.get(sizeClass).pollFirst();
    if (buffer == null) {
      return ByteBuffer.allocateDirect(1 << sizeClass);
    }
    RETAINED_BYTES.addAndGet(-buffer.capacity());
    return buffer.clear();
  }

  /** Takes back a buffer from {@link #acquire}, of which no view may still be in use. */
  static void recycle(ByteBuffer buffer) {
    if (buffer.isDirect() && RETAINED_BYTES.get() < MAX_RETAINED_BYTES) {
      RETAINED_BYTES.addAndGet(buffer.capacity());
      FREE_LISTS.get(computeSizeClass(buffer.capacity())).addFirst(buffer);
    }
  }

  private static int computeSizeClass(int length) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(length - 1);
  }
}
