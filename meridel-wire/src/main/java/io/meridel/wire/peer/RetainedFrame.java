package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;

/** A frame that copies the retained state to a server whose log cannot rebuild it. */
public sealed interface RetainedFrame extends PeerFrame {
  /**
   * Asks for a page of a snapshot that covers {@code required}. Pages count from 0. A page is sent
   * once for each {@code attempt}.
   */
  @Tag(140)
  record StateRequest(long transferId, int pageIndex, int attempt, Frontier required)
      implements RetainedFrame {}

  /**
   * Answers a repeated request. It follows the page on its connection, so a receiver that lacks the
   * page has lost it.
   */
  @Tag(143)
  record StatePageSent(long transferId, int pageIndex, int attempt) implements RetainedFrame {}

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
