package io.meridel.core.log;

/** The lowest and highest sequence numbers of a stream in one segment. There may be gaps. */
public record StreamRange(long stream, long firstSequence, long lastSequence) {
  static StreamRange of(BatchLocation location) {
    return new StreamRange(location.stream(), location.firstSequence(), location.lastSequence());
  }

  /** Returns the smallest range that contains this one and {@code other}. */
  StreamRange extend(StreamRange other) {
    return new StreamRange(
        stream,
        Math.min(firstSequence, other.firstSequence),
        Math.max(lastSequence, other.lastSequence));
  }
}
