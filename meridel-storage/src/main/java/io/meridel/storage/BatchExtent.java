package io.meridel.storage;

import java.util.List;
import java.util.function.Consumer;

/** Consecutive batches of one stream in adjacent records. An index has one entry for them. */
record BatchExtent(List<BatchLocation> locations) {
  BatchLocation getFirst() {
    return locations.getFirst();
  }

  StreamRange getRange() {
    return new StreamRange(
        getFirst().stream(), getFirst().firstSequence(), locations.getLast().lastSequence());
  }

  /** Returns the first batch that ends at or after {@code sequence}, or else the last. */
  BatchLocation findBatch(long sequence) {
    return locations.get(findIndex(sequence));
  }

  /** Visits the batches that intersect {@code range}, which must intersect this extent. */
  void forEachBatch(StreamRange range, Consumer<BatchLocation> visitor) {
    for (int index = findIndex(range.firstSequence());
        index < locations.size() && locations.get(index).firstSequence() <= range.lastSequence();
        index++) {
      visitor.accept(locations.get(index));
    }
  }

  private int findIndex(long sequence) {
    int low = 0;
    int high = locations.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (locations.get(middle).lastSequence() < sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
