package io.meridel.storage;

/** Consecutive messages of one stream, both ends included. */
public record StreamRange(long stream, long firstSequence, long lastSequence) {
  /** Returns the smallest range that contains this one and {@code other}. */
  public StreamRange extend(StreamRange other) {
    return new StreamRange(
        stream,
        Math.min(firstSequence, other.firstSequence),
        Math.max(lastSequence, other.lastSequence));
  }
}
