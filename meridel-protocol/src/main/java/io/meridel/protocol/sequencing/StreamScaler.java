package io.meridel.protocol.sequencing;

import io.meridel.protocol.stream.Stripes;

/**
 * Derives numbers of streams from publish rates, in uncompressed kibibytes a second. Each threshold
 * to undo a step is half of that to take it, so that routes do not oscillate.
 */
final class StreamScaler {
  /** A server above this rate sequences for itself, and adds nothing to its site's rate. */
  static final int OWN_STREAM_RATE = 8 << 10;

  /** The rate that one sequencer takes before the site adds another. */
  static final int STREAM_RATE = 16 << 10;

  /**
   * One connection must be able to carry a stripe well above its rate, to catch up after a fault.
   */
  static final int STRIPE_RATE = 24 << 10;

  private int sequencerCount = 1;
  private int stripeCount = 1;
  private boolean ownStream;

  /** Returns whether a server that publishes at {@code serverRate} sequences for itself. */
  boolean updateOwnStream(int serverRate) {
    ownStream = serverRate > (ownStream ? OWN_STREAM_RATE / 2 : OWN_STREAM_RATE);
    return ownStream;
  }

  int updateSequencerCount(long siteRate) {
    sequencerCount =
        Math.clamp(
            sequencerCount,
            (int) (siteRate / STREAM_RATE) + 1,
            (int) (2 * siteRate / STREAM_RATE) + 1);
    return sequencerCount;
  }

  int getSequencerCount() {
    return sequencerCount;
  }

  /** Returns the streams of one server. A single site has no long links that need several. */
  int updateStripeCount(int serverRate, int siteCount) {
    if (serverRate > stripeCount * STRIPE_RATE
        && stripeCount < Stripes.MAX_COUNT
        && siteCount > 1) {
      stripeCount *= 2;
    } else if (serverRate < stripeCount * STRIPE_RATE / 4 && stripeCount > 1) {
      stripeCount /= 2;
    }
    return stripeCount;
  }
}
