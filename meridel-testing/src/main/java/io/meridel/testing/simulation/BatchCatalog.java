package io.meridel.testing.simulation;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Every batch that any server has encoded, so that its copies can be found in raw disk bytes. */
final class BatchCatalog {
  /** The offset of a batch's two checksums, which serve as its key. */
  private static final int KEY_OFFSET = 8;

  private final Map<Long, Entry> entries = new HashMap<>();
  private final Counters counters;
  private Consumer<Batch> listener = _ -> {};

  private record Entry(BatchHeader header, ByteBuffer bytes) {}

  BatchCatalog(Counters counters) {
    this.counters = counters;
  }

  void addListener(Consumer<Batch> added) {
    listener = listener.andThen(added);
  }

  void add(BatchHeader header, byte[] bytes) {
    ByteBuffer copy = ByteBuffer.wrap(bytes.clone());
    entries.put(copy.getLong(KEY_OFFSET), new Entry(header, copy));
    listener.accept(new Batch(header, SharedBuffer.wrap(copy)));
    counters.increment("batches");
    counters.add("batch bytes", bytes.length);
    if (header.firstSequence() == 1) {
      counters.increment(header.sideStream() ? "side streams" : "shared streams");
    }
    if (header.controlRecords().isEmpty()) {
      counters.add("message copies encoded", header.countMessages());
    }
  }

  /** Adds to {@code found} the header of each batch that lies whole and intact in {@code bytes}. */
  void findBatches(ByteBuffer bytes, List<BatchHeader> found) {
    int offset = bytes.position();
    while (offset <= bytes.limit() - Batch.PREFIX_BYTES) {
      if (bytes.getLong(offset) == 0) {
        // Preallocated space: no header length starts in the next five bytes.
        offset += 5;
        continue;
      }
      // A batch starts with the length of its header, which is positive and under 64 KiB here.
      int headerLength = bytes.getInt(offset);
      Entry entry =
          headerLength > 0 && headerLength < 1 << 16
              ? entries.get(bytes.getLong(offset + KEY_OFFSET))
              : null;
      if (entry != null
          && entry.bytes.limit() <= bytes.limit() - offset
          && entry.bytes.equals(bytes.slice(offset, entry.bytes.limit()))) {
        found.add(entry.header);
        offset += entry.bytes.limit();
      } else {
        offset++;
      }
    }
  }
}
