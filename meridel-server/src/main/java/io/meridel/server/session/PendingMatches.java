package io.meridel.server.session;

import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The matches that a matcher has found and not distributed, in the reader's order. Other threads
 * may copy their messages meanwhile, so one that waits for a core does not stop the scan.
 */
final class PendingMatches<T> {
  /** Bounds the matches with their batches. A merge finds this many in about 20 ms. */
  private static final long MAX_BYTES = 8 << 20;

  private static final long LARGE_BYTES = 2 << 20;

  private final Executor decompressors;
  private final Consumer<BatchMatches<T>> distributor;
  private final Runnable onCopied;
  private final ArrayDeque<BatchMatches<T>> queue = new ArrayDeque<>();
  private long byteCount;
  private volatile @Nullable BatchMatches<T> awaited;

  /** {@code onCopied} runs on any thread when {@link #distributeCopied} can continue. */
  PendingMatches(Executor decompressors, Consumer<BatchMatches<T>> distributor, Runnable onCopied) {
    this.decompressors = decompressors;
    this.distributor = distributor;
    this.onCopied = onCopied;
  }

  /** Copies the messages at once, or with {@code offload} on another thread. */
  @SuppressWarnings("ReferenceEquality")
  void add(BatchMatches<T> matches, boolean offload) {
    matches.retainBatch();
    queue.add(matches);
    byteCount += matches.getByteCount();
    if (offload) {
      decompressors.execute(
          () -> {
            matches.getCopyTask().run();
            if (awaited == matches) {
              onCopied.run();
            }
          });
    } else {
      matches.getCopyTask().run();
    }
    while (byteCount > MAX_BYTES) {
      distributeFirst();
    }
  }

  /** Returns whether a matcher of history must distribute, and then check its feeds' queues. */
  boolean isLarge() {
    return byteCount >= LARGE_BYTES;
  }

  /** Returns the cursor before the first pending match, or else {@code scannedCursor}. */
  Frontier findDistributedCursor(Frontier scannedCursor) {
    return queue.isEmpty() ? scannedCursor : queue.element().getRange().cursorBefore();
  }

  /** Runs the copies that no thread has started. The others take them from the first on. */
  void runUnstartedCopies() {
    queue.reversed().forEach(matches -> matches.getCopyTask().run());
  }

  /** Distributes the matches up to the first whose copy another thread is running. */
  void distributeCopied() {
    while (!queue.isEmpty()) {
      BatchMatches<T> first = queue.element();
      awaited = first;
      first.getCopyTask().run();
      if (!first.getCopyTask().isDone()) {
        return;
      }
      distributeFirst();
    }
    awaited = null;
  }

  /** Distributes all matches, and waits for their copies. */
  void distributeAll() {
    runUnstartedCopies();
    while (!queue.isEmpty()) {
      distributeFirst();
    }
  }

  private void distributeFirst() {
    BatchMatches<T> first = queue.remove();
    byteCount -= first.getByteCount();
    distributor.accept(first);
  }
}
