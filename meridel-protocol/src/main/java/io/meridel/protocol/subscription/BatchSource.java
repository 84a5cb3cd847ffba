package io.meridel.protocol.subscription;

import io.meridel.wire.Batch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads delivered batches for subscriptions. */
@FunctionalInterface
public interface BatchSource {
  /** Lends the batch that contains {@code sequence} to {@code callback}, or passes null. */
  void readBatch(long stream, long sequence, Consumer<@Nullable Batch> callback);

  /** Returns whether the batch is damaged here, and no other server has it. */
  default boolean isUnobtainable(long stream, long sequence) {
    return false;
  }
}
