package io.meridel.client;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.message.Compression;
import io.meridel.wire.message.MessageBlock;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Decompresses a subscription's next batches on other threads while its listener runs. One core
 * decompresses less than one connection carries (journal/live-speed.md).
 *
 * <p>The reading thread calls {@link #add}. The listener's thread calls {@link #openNext} at most
 * once and then {@link #removeNext} for each batch, in the same order.
 */
final class BatchPrefetcher {
  private static final int MAX_TASK_COUNT =
      Math.min(12, Runtime.getRuntime().availableProcessors());

  private static final int MAX_BATCHES_PER_TASK = 8;
  private static final int MAX_PREFETCH_COUNT = 48;

  /** Less takes about as long to decompress as to pass to another thread. */
  private static final int MIN_TASK_BYTES = 256 << 10;

  /**
   * With a shorter queue the listener's thread keeps up, and decompresses by itself at less cost
   * (journal/packets-at-the-peak.md).
   */
  static final int MIN_QUEUED_COUNT = 12;

  private final Executor threads;
  private final int minQueuedCount;
  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<byte[]> freeBuffers = new ArrayDeque<>();

  /** A verified batch. It is valid until {@link #removeNext}. */
  record OpenBatch(BatchHeader header, MessageBlock block) {}

  /** {@code threads} get work only while {@code minQueuedCount} batches follow the open one. */
  BatchPrefetcher(Executor threads, int minQueuedCount) {
    this.threads = threads;
    this.minQueuedCount = minQueuedCount;
  }

  /** Borrows {@code batch} until its {@link #removeNext} returns. */
  void add(Batch batch) {
    entries.add(new Entry(batch));
  }

  OpenBatch openNext() {
    Entry next = entries.element();
    next.assignBuffer();
    // The caller opens a batch that no other thread has started, and so never waits for a queue.
    next.open(false);
    OpenBatch batch;
    try {
      batch = next.result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    int batchesPerTask = (MIN_TASK_BYTES - 1) / Math.max(1, batch.block().getPayloadBytes()) + 1;
    if (batch.block().getCompression() != Compression.NONE
        && batchesPerTask <= MAX_BATCHES_PER_TASK
        && entries.stream().skip(minQueuedCount).findAny().isPresent()) {
      startPrefetches(batchesPerTask);
    }
    return batch;
  }

  /** Returns once no other thread reads the oldest batch's bytes. */
  void removeNext() {
    Entry entry = entries.remove();
    if (entry.started.getAndSet(true)) {
      entry.result.handle((batch, error) -> true).join();
    }
    if (entry.buffer.length > 0) {
      freeBuffers.push(entry.buffer);
    }
  }

  private void startPrefetches(int batchesPerTask) {
    List<Entry> unassigned =
        entries.stream()
            .skip(1)
            .limit(Math.min(MAX_PREFETCH_COUNT, MAX_TASK_COUNT * batchesPerTask))
            .filter(entry -> !entry.hasBuffer)
            .toList();
    for (int end = batchesPerTask; end <= unassigned.size(); end += batchesPerTask) {
      List<Entry> group = unassigned.subList(end - batchesPerTask, end);
      group.forEach(Entry::assignBuffer);
      try {
        threads.execute(() -> group.forEach(entry -> entry.open(true)));
      } catch (RejectedExecutionException clientIsClosed) {
        // The listener's thread opens or removes the batches itself.
      }
    }
  }

  private final class Entry {
    final Batch batch;
    final AtomicBoolean started = new AtomicBoolean();
    final CompletableFuture<OpenBatch> result = new CompletableFuture<>();
    byte[] buffer = new byte[0];
    boolean hasBuffer;

    Entry(Batch batch) {
      this.batch = batch;
    }

    void assignBuffer() {
      if (!hasBuffer && !freeBuffers.isEmpty()) {
        buffer = freeBuffers.pop();
      }
      hasBuffer = true;
    }

    void open(boolean decompress) {
      if (started.getAndSet(true)) {
        return;
      }
      try {

        MessageBlock block = MessageBlock.parseBody(batch.getBody(), this::getBuffer);
        if (decompress) {
          block.decompress();
        }
        result.complete(new OpenBatch(batch.header(), block));
      } catch (RuntimeException | Error e) {
        result.completeExceptionally(e);
      }
    }

    private byte[] getBuffer(int length) {
      if (buffer.length < length) {
        buffer = new byte[length + length / 4];
      }
      return buffer;
    }
  }
}
