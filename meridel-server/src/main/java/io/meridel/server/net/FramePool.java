package io.meridel.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the released buffers of large frames for a few seconds, for any thread. Netty's pool frees
 * a chunk as soon as it is empty. The backlog in memory rises and falls by hundreds of megabytes,
 * and faulting memory in again costs more than receiving into it (journal/bulk-path.md).
 */
public final class FramePool {
  private static final int MIN_FRAME_BYTES = 64 << 10;
  private static final int MAX_FRAME_BYTES = 4 << 20;
  private static final int SIZES_PER_DOUBLING = 4;
  private static final long IDLE_TIMEOUT_MILLIS = 2_000;

  private final ByteBufAllocator allocator;
  private final ScheduledExecutorService timer;
  private final long maxIdleBytes;

  /** The most recently released buffer of each capacity comes first. */
  private final Map<Integer, Deque<IdleBuffer>> idleByCapacity = new HashMap<>();

  private long idleBytes;
  private long sweepCount;
  private boolean sweepScheduled;

  private record IdleBuffer(ByteBuf buffer, long sweepCount) {}

  public FramePool(ByteBufAllocator allocator, ScheduledExecutorService timer, long maxIdleBytes) {
    this.allocator = allocator;
    this.timer = timer;
    this.maxIdleBytes = maxIdleBytes;
  }

  /** Returns an empty direct buffer whose capacity is {@code length}. */
  ByteBuf allocate(int length) {
    if (length < MIN_FRAME_BYTES || length > MAX_FRAME_BYTES) {
      return allocator.directBuffer(length, length);
    }
    int stepBytes = Integer.highestOneBit(length) / SIZES_PER_DOUBLING;
    int capacity = Math.ceilDiv(length, stepBytes) * stepBytes;
    ByteBuf idle = takeIdleBuffer(capacity);
    ByteBuf memory = idle != null ? idle : allocator.directBuffer(capacity, capacity);
    return new UnpooledDirectByteBuf(allocator, memory.nioBuffer(0, length), length) {
      @Override
      protected void deallocate() {
        super.deallocate();
        if (!keepBuffer(memory)) {
          memory.release();
        }
      }
    }.clear();
  }

  private synchronized @Nullable ByteBuf takeIdleBuffer(int capacity) {
    IdleBuffer idle = getIdleBuffers(capacity).pollFirst();
    idleBytes -= idle == null ? 0 : capacity;
    return idle == null ? null : idle.buffer();
  }

  private synchronized boolean keepBuffer(ByteBuf buffer) {
    if (idleBytes + buffer.capacity() > maxIdleBytes || !scheduleSweep()) {
      return false;
    }
    getIdleBuffers(buffer.capacity()).addFirst(new IdleBuffer(buffer, sweepCount));
    idleBytes += buffer.capacity();
    return true;
  }

  /** Returns false if the timer is shut down. */
  private synchronized boolean scheduleSweep() {
    try {
      if (!sweepScheduled) {
        var _ =
            timer.schedule(this::releaseUnusedBuffers, IDLE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        sweepScheduled = true;
      }
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  /** Releases the buffers that have been idle since the previous sweep. */
  synchronized void releaseUnusedBuffers() {
    for (Deque<IdleBuffer> buffers : idleByCapacity.values()) {
      while (!buffers.isEmpty() && buffers.getLast().sweepCount() < sweepCount) {
        idleBytes -= buffers.getLast().buffer().capacity();
        buffers.removeLast().buffer().release();
      }
    }
    sweepCount++;
    sweepScheduled = false;
    if (idleBytes > 0) {
      scheduleSweep();
    }
  }

  private Deque<IdleBuffer> getIdleBuffers(int capacity) {
    return idleByCapacity.computeIfAbsent(capacity, _ -> new ArrayDeque<>());
  }
}
