package io.meridel.protocol.stream;

import io.meridel.wire.BatchHeader;

/**
 * A busy server spreads its producers over several streams, its stripes. Two bits of a stream's id
 * hold the stripe index, so that all servers give each stripe another relay tree.
 */
public final class Stripes {
  public static final int MAX_COUNT = 4;

  /** A side stream has no stripes, and its index says whether it has one producer or any number. */
  public static final int SINGLE_PRODUCER_INDEX = 2;

  public static final int MULTI_PRODUCER_INDEX = 1;

  /** The streams of one producer that releases up to 0.3.0 have written. */
  public static final int NAMED_GAP_INDEX = 0;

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

  /**
   * Returns whether the stream has one producer, whose previous message no dependency may cover.
   */
  public static boolean hasSingleProducer(BatchHeader header) {
    return header.sideStream()
        && (decodeIndex(header.stream()) == SINGLE_PRODUCER_INDEX
            || decodeIndex(header.stream()) == NAMED_GAP_INDEX);
  }
}
