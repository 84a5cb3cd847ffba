package io.meridel.services.durable;

import io.meridel.protocol.runtime.Context;

/**
 * Numbers the attachments and assignments of durable subscriptions. An epoch is a counter and some
 * random bits, which keep apart those of a split's sides. It is below 2^53, so JSON keeps it exact.
 */
public final class Epochs {
  private static final int RANDOM_BITS = 10;

  private Epochs() {}

  /** The wall clock only orders the result after epochs that this server cannot know. */
  public static long generateAbove(long highestEpoch, Context context) {
    long counter = Math.max((highestEpoch >>> RANDOM_BITS) + 1, context.getWallMillis());
    return (counter << RANDOM_BITS) | context.getRandom().nextInt(1 << RANDOM_BITS);
  }
}
