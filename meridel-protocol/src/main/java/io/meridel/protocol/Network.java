package io.meridel.protocol;

import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.PeerFrame;

/** Sends frames to other servers. Implementations never block and never call back synchronously. */
public interface Network {
  /** The most connections of one lane to one peer. Ordering keys below it reach all of them. */
  int MAX_CONNECTIONS_PER_LANE = 4;

  /**
   * Sends {@code frame}, connecting first if needed. Frames of one connection arrive in order. Any
   * frame may be lost with its connection, or because the connection's queue is over its bound.
   */
  void send(ServerInfo peer, Lane lane, PeerFrame frame);

  /**
   * Replaces the connections to {@code peer} and discards the frames that are queued for it. A
   * handshake in progress continues. {@code roundTripMicros}, which is 0 if unknown, sets the
   * interval of the next connection attempts.
   */
  void reconnect(ServerInfo peer, long roundTripMicros);

  /** Closes every connection to {@code peer} and discards the frames that are queued for it. */
  void disconnect(ServerInfo peer);
}
