package io.meridel.server.peer;

import io.meridel.server.loop.NodeLoop;
import io.meridel.server.net.FrameEncoder;
import io.meridel.server.net.FramePool;
import io.meridel.server.net.OutboundFrames;
import io.meridel.server.net.ThrottledLog;
import io.meridel.server.security.RevokedKeys;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Lane;
import java.util.Set;

/**
 * What all parts of one server's transport share.
 *
 * @param nodeThreadLanes the lanes whose sockets the node's thread serves after their handshake
 * @param encoder for the node's thread only
 * @param maxConnectionBytes the written bytes after which a connection is replaced
 */
record PeerContext(
    ServerInfo self,
    long clusterId,
    NodeLoop loop,
    Set<Lane> nodeThreadLanes,
    FrameEncoder encoder,
    FramePool backlogFrames,
    TrafficCounters traffic,
    ThrottledLog warnings,
    UnsupportedPeers unsupportedPeers,
    RevokedKeys revokedKeys,
    long maxConnectionBytes) {
  /** Encodes this server's hello, on the node's thread. */
  OutboundFrames encodeHello(String destination, long epoch, Route.Key key) {
    OutboundFrames frames = new OutboundFrames();
    long incarnation = loop.getNode().getIncarnation();
    frames.add(
        encoder,
        PeerHello.CODEC,
        new PeerHello(clusterId, self, incarnation, destination, epoch, key.lane(), key.index()));
    return frames;
  }
}
