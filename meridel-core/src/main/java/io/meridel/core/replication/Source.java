package io.meridel.core.replication;

import io.meridel.core.link.Peer;
import io.meridel.wire.Ids;

/**
 * A path on which a stream can be fetched.
 *
 * @param upstream the server to which {@code peer} forwards the request, or none if it serves the
 *     request from its own log
 */
record Source(Peer peer, long upstream) {
  static Source createDirect(Peer peer) {
    return new Source(peer, Ids.NONE);
  }

  boolean isForwarded() {
    return upstream != Ids.NONE;
  }

  /** Returns whether the batches cross a wide-area link. */
  boolean isRemote() {
    return isForwarded() || !peer.isLocal();
  }
}
