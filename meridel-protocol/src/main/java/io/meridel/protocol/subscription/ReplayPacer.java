package io.meridel.protocol.subscription;

import io.meridel.protocol.runtime.DelayController;

/**
 * Limits one subscription that reads history, while its reads delay the server's syncs. It may
 * still read faster than messages are delivered, so that it reaches the head.
 */
final class ReplayPacer {
  /** Bounds both the unused allowance and the wait after a large batch. */
  private static final double DECAY_PER_TICK = 0.9;

  private boolean limited;
  private double allowedMessageCount;

  boolean isBlocked() {
    return limited && allowedMessageCount <= 0;
  }

  void recordRead(int messageCount) {
    allowedMessageCount -= limited ? messageCount : 0;
  }

  /** Takes the number of messages that were delivered since the previous call. */
  void update(boolean newLimited, long deliveredCount) {
    limited = newLimited;
    allowedMessageCount =
        1
            + DelayController.MIN_RATE_TO_GROWTH * deliveredCount
            + DECAY_PER_TICK * allowedMessageCount;
  }
}
