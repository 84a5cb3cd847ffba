package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import java.nio.ByteBuffer;
import java.util.List;

/** The encoded messages of a run. */
public interface RunBlock {
  /** Returns new views whose concatenation is the block. */
  List<ByteBuffer> getSections();

  boolean hasRetained();

  /** Returns the marks of the outbox entries that the retained messages replace. */
  default Frontier entryMarks() {
    return Frontier.EMPTY;
  }
}
