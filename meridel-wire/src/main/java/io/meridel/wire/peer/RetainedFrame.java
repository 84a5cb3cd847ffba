package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;

/** A frame that copies the retained state to a server whose log cannot rebuild it. */
public sealed interface RetainedFrame extends PeerFrame {
  /** Asks for a page of a snapshot that covers {@code required}. Pages count from 0. */
  @Tag(140)
  record StateRequest(long transferId, int pageIndex, Frontier required) implements RetainedFrame {}

  /** An encoded {@code RetainedPage} of the snapshot at {@code cursor}. */
  @Tag(141)
  @SuppressWarnings("ArrayRecordComponent")
  record StatePage(long transferId, int pageIndex, boolean last, Frontier cursor, byte[] messages)
      implements RetainedFrame {}

  /**
   * The sender has no such snapshot.
   *
   * @param incomplete whether it needs a copy itself
   * @param stateBytes the size of what it has
   */
  @Tag(142)
  record StateRefusal(long transferId, boolean incomplete, long stateBytes)
      implements RetainedFrame {}
}
