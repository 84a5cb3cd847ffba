package io.meridel.core.stream;

/**
 * A busy server spreads its producers over several streams, its stripes. Two bits of a stream's id
 * hold the stripe index, so that all servers give each stripe another relay tree.
 */
public final class Stripes {
  public static final int MAX_COUNT = 4;

  /** The lower bits select a connection, and must stay random. */
  private static final int SHIFT = 8;

  private static final long MASK = (MAX_COUNT - 1L) << SHIFT;

  private Stripes() {}

  public static long encodeIndex(long randomId, int stripeIndex) {
    return (randomId & ~MASK) | ((long) stripeIndex << SHIFT);
  }

  public static int decodeIndex(long stream) {
    return (int) ((stream & MASK) >> SHIFT);
  }
}
