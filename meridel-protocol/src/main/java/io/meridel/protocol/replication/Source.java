package io.meridel.protocol.replication;

import io.meridel.protocol.backlog.HolderPath;
import io.meridel.protocol.link.Peer;
import io.meridel.wire.Ids;
import java.util.List;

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

  HolderPath toHolderPath() {
    return new HolderPath(peer, isForwarded() ? List.of(upstream) : List.of());
  }

  /** Returns whether the batches cross a wide-area link. */
  boolean isRemote() {
    return isForwarded() || !peer.isLocal();
  }
}
