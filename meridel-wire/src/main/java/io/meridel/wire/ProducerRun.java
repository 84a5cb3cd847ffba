package io.meridel.wire;

/** Consecutive messages of one producer. */
public record ProducerRun(ProducerId producer, long firstSequence, int count) {
  public ProducerRun {
    if (!isValid(firstSequence, count)) {
      throw new IllegalArgumentException(describeInvalid(firstSequence, count));
    }
  }

  static boolean isValid(long firstSequence, int count) {
    return firstSequence >= 1 && firstSequence <= Frontier.MAX_SEQUENCE && count >= 1;
  }

  static String describeInvalid(long firstSequence, int count) {
    return "firstSequence " + firstSequence + " and count " + count + " must be in 1..2^61";
  }

  public long getLastSequence() {
    return firstSequence + count - 1;
  }
}
