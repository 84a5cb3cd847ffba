package io.meridel.storage;

import io.meridel.wire.Batch;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Log} through which a server finds and reads batches for its peers. */
public interface BatchReads {
  /** Returns the undamaged batch that contains {@code sequence}, or null. */
  @Nullable BatchLocation findBatch(long stream, long sequence);

  /**
   * Reads a verified batch. {@code callback} runs at once for a cached batch and otherwise later.
   * It borrows the batch, and gets null if the batch is freed or damaged.
   */
  void readBatch(BatchLocation location, Consumer<@Nullable Batch> callback);

  /**
   * Reads consecutive verified batches, from the one that contains the start of {@code range}: at
   * least one, and further ones that begin in the range and fit into {@code maxBytes}. They end
   * before a batch that is missing or damaged, so there may be none. {@code callback} borrows them,
   * and runs at once if all are cached.
   */
  void readBatches(StreamRange range, int maxBytes, Consumer<List<Batch>> callback);

  /** Visits each stored batch that intersects {@code range}, damaged and superseded ones too. */
  void forEachBatch(StreamRange range, Consumer<BatchLocation> visitor);
}
