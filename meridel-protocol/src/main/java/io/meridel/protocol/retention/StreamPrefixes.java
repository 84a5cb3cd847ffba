package io.meridel.protocol.retention;

import io.meridel.protocol.stream.StreamState;
import io.meridel.storage.BatchLocation;

/** The prefixes of one stream that decide why its batches are kept. Immutable. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box each sequence number.
final class StreamPrefixes {
  /** The value of {@link Kind#UNPINNED} while no durable subscription pins history. */
  static final long NO_PIN = Long.MAX_VALUE;

  /** A position of {@link StreamState}, or the prefix that no durable subscription needs. */
  enum Kind {
    DELIVERY_APPENDED,
    ACKNOWLEDGED,
    TRIMMED,
    BASELINE,
    UNPINNED
  }

  private final long[] sequences;

  private StreamPrefixes(long... sequences) {
    this.sequences = sequences;
  }

  static StreamPrefixes capture(StreamState stream, long unpinnedSequence) {
    return new StreamPrefixes(
        stream.getDeliveryAppended(),
        stream.getAcknowledged(),
        stream.getTrimmed(),
        stream.getBaseline(),
        Math.max(unpinnedSequence, stream.getTrimmed()));
  }

  long get(Kind kind) {
    return sequences[kind.ordinal()];
  }

  StreamPrefixes with(Kind kind, long sequence) {
    long[] changed = sequences.clone();
    changed[kind.ordinal()] = sequence;
    return new StreamPrefixes(changed);
  }

  boolean covers(Kind kind, BatchLocation location) {
    return location.lastSequence() <= get(kind);
  }

  /** Returns whether a subscription may read the batch at {@code location}. */
  boolean isReadable(BatchLocation location) {
    return covers(Kind.DELIVERY_APPENDED, location) && !covers(Kind.TRIMMED, location);
  }
}
