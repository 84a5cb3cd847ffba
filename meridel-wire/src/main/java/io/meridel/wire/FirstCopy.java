package io.meridel.wire;

import java.util.List;

/**
 * The position at which a server has delivered {@code count} messages of a resent run, from the
 * producer's number {@code firstSequence} on.
 *
 * @param dependencies those of the batch that contains {@code streamSequence}
 */
public record FirstCopy(
    long firstSequence, int count, long stream, long streamSequence, Frontier dependencies) {
  /** Returns the token of message {@code sequence} in {@code copies}, or else {@code runToken}. */
  public static Frontier selectToken(List<FirstCopy> copies, long sequence, Frontier runToken) {
    for (FirstCopy copy : copies) {
      long offset = sequence - copy.firstSequence;
      if (offset >= 0 && offset < copy.count) {
        return copy.dependencies.advance(copy.stream, copy.streamSequence + offset);
      }
    }
    return runToken;
  }
}
