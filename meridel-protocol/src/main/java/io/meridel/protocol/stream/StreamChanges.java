package io.meridel.protocol.stream;

import io.meridel.wire.WorkCounter;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;

/** One reader's feed of the streams in which a position has changed. */
public final class StreamChanges {
  private final long mask;
  private final ArrayDeque<StreamState> changed = new ArrayDeque<>();

  StreamChanges(int feedIndex) {
    mask = 1L << Objects.checkIndex(feedIndex, Long.SIZE);
  }

  /**
   * Visits each stream that has changed since the previous call once. A change that {@code visitor}
   * makes to a visited stream is reported by the next call.
   */
  public void drain(Consumer<StreamState> visitor) {
    WorkCounter.addVisits(changed.size());
    for (int remaining = changed.size(); remaining > 0; remaining--) {
      StreamState stream = changed.remove();
      stream.queuedFeedMask &= ~mask;
      visitor.accept(stream);
    }
  }

  public boolean hasChanges() {
    return !changed.isEmpty();
  }

  void add(StreamState stream) {
    if ((stream.queuedFeedMask & mask) == 0) {
      stream.queuedFeedMask |= mask;
      changed.add(stream);
    }
  }
}
