package io.meridel.services.durable;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the memory of all readers of spill files together. Reads start in the order of their
 * requests. A reader has one buffer at most, and loses it if it is idle while others wait.
 */
final class SpillBuffers {
  /** A read ends with the entry that reaches this size. */
  static final int READ_BYTES = 256 << 10;

  private static final int MAX_TOTAL_BYTES = 16 << 20;
  private static final int MAX_CONCURRENT_READS = 8;

  /** The owner of a buffer. */
  interface Reader {
    /** Drops the buffered entries, which a later read loads again. */
    void evictBuffer();
  }

  private record Buffer(long byteCount, long usedAtMicros) {}

  private final Context context;
  private final LinkedHashMap<Reader, Runnable> waitingReads = new LinkedHashMap<>();

  /** In the order of their last use. */
  private final LinkedHashMap<Reader, Buffer> buffersByReader = new LinkedHashMap<>();

  private long bufferedBytes;
  private int readCount;

  SpillBuffers(Context context) {
    this.context = context;
  }

  /** Runs {@code read} when there is memory for it. It must lead to {@link #completeRead}. */
  void requestRead(Reader reader, Runnable read) {
    waitingReads.put(reader, read);
    startReads();
  }

  /** {@code byteCount} is what {@code reader} keeps until {@link #releaseBuffer}, or 0. */
  void completeRead(Reader reader, long byteCount) {
    readCount--;
    if (byteCount > 0) {
      buffersByReader.put(reader, new Buffer(byteCount, context.getNow()));
      bufferedBytes += byteCount;
    }
    startReads();
  }

  void recordUse(Reader reader) {
    Buffer buffer = buffersByReader.get(reader);
    if (buffer != null && buffer.usedAtMicros() != context.getNow()) {
      buffersByReader.putLast(reader, new Buffer(buffer.byteCount(), context.getNow()));
    }
  }

  /** Also cancels a read that has not started. */
  void releaseBuffer(Reader reader) {
    waitingReads.remove(reader);
    Buffer buffer = buffersByReader.remove(reader);
    bufferedBytes -= buffer == null ? 0 : buffer.byteCount();
    startReads();
  }

  void startReads() {
    while (!waitingReads.isEmpty() && readCount < MAX_CONCURRENT_READS) {
      if (bufferedBytes + (readCount + 1L) * READ_BYTES <= MAX_TOTAL_BYTES) {
        readCount++;
        waitingReads.pollFirstEntry().getValue().run();
      } else if (!evictIdleBuffer()) {
        return;
      }
    }
  }

  private boolean evictIdleBuffer() {
    Map.Entry<Reader, Buffer> oldest = buffersByReader.firstEntry();
    if (context.getAge(oldest.getValue().usedAtMicros()) < Timing.RETRY_INTERVAL_MICROS) {
      return false;
    }
    buffersByReader.remove(oldest.getKey());
    bufferedBytes -= oldest.getValue().byteCount();
    oldest.getKey().evictBuffer();
    return true;
  }
}
