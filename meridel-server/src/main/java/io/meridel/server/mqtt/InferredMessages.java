package io.meridel.server.mqtt;

import io.meridel.core.Publisher;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.MessageId;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of inferred producers that one session has stored. Other clients may use the same
 * names, and across a split the same numbers, so a message is identified by its stream too.
 */
final class InferredMessages {
  private static final int MAX_RANGES = 256;
  private static final int MAX_STORED_RANGES = 4;

  record Range(ProducerId name, long stream, long firstSequence, long lastSequence) {
    boolean contains(long messageStream, MessageId id) {
      return stream == messageStream
          && name.high() == id.producer().high()
          && id.sequence() >= firstSequence
          && id.sequence() <= lastSequence;
    }
  }

  /** From the least to the most recently extended. */
  private final ArrayDeque<Range> ranges = new ArrayDeque<>(1);

  void add(MessageId id, Publisher.Stored stored) {
    Range previous = findRange(stored.stream(), InboundReceipts.advance(id, -1));
    long firstSequence = id.sequence();
    long lastSequence = id.sequence();
    if (previous != null) {
      ranges.removeLastOccurrence(previous);
      firstSequence = previous.firstSequence;
      lastSequence = Math.max(lastSequence, previous.lastSequence);
    } else if (ranges.size() == MAX_RANGES) {
      ranges.removeFirst();
    }
    ranges.add(new Range(id.producer(), stored.stream(), firstSequence, lastSequence));
  }

  List<Range> capture() {
    return ranges.stream().skip(Math.max(0, ranges.size() - MAX_STORED_RANGES)).toList();
  }

  void restore(List<Range> stored) {
    ranges.addAll(stored);
  }

  boolean contains(long stream, MessageId id) {
    return findRange(stream, id) != null;
  }

  /**
   * Returns whether the number {@code id} is stored, although this server may not have delivered
   * it.
   */
  boolean hasNumber(MessageId id) {
    return ranges.stream().anyMatch(range -> range.contains(range.stream, id));
  }

  private @Nullable Range findRange(long stream, MessageId id) {
    for (Range range : ranges.reversed()) {
      if (range.contains(stream, id)) {
        return range;
      }
    }
    return null;
  }
}
