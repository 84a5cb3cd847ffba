package io.meridel.services.investigation;

import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.wire.BatchHeader;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads single batch headers without blocking the node's thread. */
record HeaderReader(Log log) {
  /** {@code callback} gets null, possibly at once, if the batch is freed or damaged. */
  void readHeader(long stream, long sequence, Consumer<@Nullable BatchHeader> callback) {
    Runnable read =
        () -> {
          BatchLocation location = log.findBatch(stream, sequence);
          if (location == null) {
            callback.accept(null);
          } else {
            log.readHeaders(
                List.of(location),
                headers -> callback.accept(headers.isEmpty() ? null : headers.getFirst()));
          }
        };
    if (!log.prefetchLocation(stream, sequence, read)) {
      read.run();
    }
  }
}
