package io.meridel.wire.peer;

import io.meridel.wire.Tag;

/** A frame that assigns, confirms or ends the custody of a range. */
public sealed interface CustodyFrame extends PeerFrame {
  /**
   * Asks the receiver to keep a range until it is stable. Only a sequencer's is {@code
   * withdrawable}.
   */
  @Tag(11)
  record CustodyRequest(long stream, long firstSequence, long lastSequence, boolean withdrawable)
      implements CustodyFrame {}

  /** The sender has synced the range and a custody record for it. */
  @Tag(12)
  record CustodyGrant(long stream, long firstSequence, long lastSequence) implements CustodyFrame {}

  /**
   * The sequencer withdraws its {@link CustodyRequest}. If two other servers have {@code
   * acknowledged} the range, the custody that the headers assign ends too.
   */
  @Tag(36)
  record CustodyWithdrawal(long stream, long firstSequence, long lastSequence, boolean acknowledged)
      implements CustodyFrame {}
}
