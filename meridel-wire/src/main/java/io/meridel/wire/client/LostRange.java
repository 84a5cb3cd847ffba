package io.meridel.wire.client;

import java.util.Locale;

/**
 * Messages that an operator declared lost, both ends included.
 *
 * @param id the stream or producer in hexadecimal
 */
public record LostRange(Kind kind, String id, long firstSequence, long lastSequence) {
  /** What the sequence numbers count. The ordinal is the wire value. */
  public enum Kind {
    STREAM,
    PRODUCER
  }

  /** Returns {@code stream} or {@code producer}. */
  public String getKindName() {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  @Override
  public String toString() {
    return getKindName() + " " + id + ":" + firstSequence + ".." + lastSequence;
  }
}
