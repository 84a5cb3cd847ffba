package io.meridel.protocol;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.SharedBuffer;
import java.util.List;
import java.util.function.Consumer;

/** Builds a batch's bytes, normally on another thread. */
public interface BatchEncoder {
  /**
   * Concatenates and compresses {@code blocks}, the message blocks of the header's runs (none for
   * control records). {@code callback} runs later on the node's thread, in any order relative to
   * other calls, and borrows the batch.
   *
   * @param users the user of each run, if {@link BatchHeader#hasUsers}
   */
  void encode(
      BatchHeader header, List<SharedBuffer> blocks, List<String> users, Consumer<Batch> callback);
}
