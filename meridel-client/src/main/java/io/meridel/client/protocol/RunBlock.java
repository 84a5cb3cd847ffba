package io.meridel.client.protocol;

import java.nio.ByteBuffer;
import java.util.List;

/** The encoded messages of a run. */
public interface RunBlock {
  /** Returns new views whose concatenation is the block. */
  List<ByteBuffer> getSections();

  boolean hasRetained();
}
