package io.meridel.server.peer;

import io.meridel.protocol.Network;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.net.FrameEncoder;
import io.meridel.server.net.FramePool;
import io.meridel.server.net.IoThreads;
import io.meridel.server.net.ThrottledLog;
import io.meridel.server.security.RevokedKeys;
import io.meridel.server.security.Tls;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.PeerFrame;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The node's {@link Network} over TCP. Connections open on first use, carry frames in both
 * directions, and are flushed once in each cycle of the node's loop.
 */
public final class PeerTransport implements Network {
  /**
   * Below the 2^24.5 full records of RFC 8446, section 5.5. Netty's BoringSSL engine offers no key
   * update, so only a new connection has new keys.
   */
  static final long MAX_BYTES_PER_KEY = 256L << 30;

  private static final int MAX_PEER_COUNT = 10_000;
  private static final int SHARED_FRAME_BUFFER_BYTES = 256;

  private final PeerContext context;
  private final PeerConnector connector;
  private final int dataConnectionCount;
  private final Map<String, Peer> peers = new HashMap<>();
  private final Set<Route> unflushed = new LinkedHashSet<>();

  public PeerTransport(LocalConfig config, NodeLoop loop, IoThreads io, @Nullable Tls tls) {
    this(config, loop, io, tls, MAX_BYTES_PER_KEY);
  }

  PeerTransport(
      LocalConfig config, NodeLoop loop, IoThreads io, @Nullable Tls tls, long maxBytesPerKey) {
    context =
        new PeerContext(
            config.getServerInfo(),
            config.cluster().computeClusterId(),
            loop,
            // A small server has no spare core on which live batches could be copied in parallel.
            config.settings().cores() <= 2 ? Set.of(Lane.CONTROL, Lane.LIVE) : Set.of(Lane.CONTROL),
            new FrameEncoder(io.getAllocator(), SHARED_FRAME_BUFFER_BYTES),
            new FramePool(
                io.getAllocator(),
                io.getGroup(),
                config.readMemoryLimits().computeIdleFrameBytes()),
            new TrafficCounters(),
            new ThrottledLog("peer"),
            new UnsupportedPeers(),
            tls == null ? new RevokedKeys() : tls.getRevokedKeys(),
            tls == null ? Long.MAX_VALUE : maxBytesPerKey);
    connector = new PeerConnector(context, io, tls, config.site().peerProxies());
    // Several connections spread the frames over I/O threads.
    dataConnectionCount = config.settings().cores() == 1 ? 1 : MAX_CONNECTIONS_PER_LANE;
    loop.addCycleHook(this::flush);
  }

  /** Builds the pipeline of a connection that the peer listener has accepted. */
  public void initializeChannel(Channel channel) {
    connector.accept(channel, new InboundListener());
  }

  public UnsupportedPeers getUnsupportedPeers() {
    return context.unsupportedPeers();
  }

  public TrafficCounters getTraffic() {
    return context.traffic();
  }

  @Override
  public void send(ServerInfo destination, Lane lane, PeerFrame frame) {
    int index =
        lane == Lane.CONTROL ? 0 : Math.floorMod(frame.getOrderingKey(), dataConnectionCount);
    Peer peer = getPeer(destination);
    peer.setInfo(destination);
    Route route =
        lane != Lane.CONTROL && frame instanceof PeerFrame.Unordered
            ? peer.selectRoute(
                lane,
                destination.site().equals(context.self().site())
                    ? dataConnectionCount
                    : PeerHello.MAX_CONNECTIONS_PER_LANE,
                frame.getAttachment() == null ? 0 : frame.getAttachment().size())
            : peer.getRoute(new Route.Key(lane, index));
    route.enqueue(frame);
    unflushed.add(route);
  }

  @Override
  public void reconnect(ServerInfo peer, long roundTripMicros) {
    getPeer(peer).reconnect(roundTripMicros);
  }

  @Override
  public void disconnect(ServerInfo peer) {
    getPeer(peer).disconnect();
  }

  /** Notes the peer address that {@code server} has published. Called on the node's thread. */
  public void setAnnouncedAddress(ServerInfo server) {
    getPeer(server).setAnnouncedAddress(server.address());
  }

  /** Hands the frames of this cycle to the I/O threads. */
  public void flush() {
    unflushed.forEach(Route::flush);
    unflushed.clear();
  }

  private Peer getPeer(ServerInfo info) {
    return peers.computeIfAbsent(info.name(), _ -> new Peer(context, connector, info));
  }

  /** Finds the route of an accepted connection. The sender need not be in the cluster file. */
  private final class InboundListener implements PeerConnection.Listener {
    private @Nullable Route route;

    @Override
    public void onHello(PeerConnection connection, PeerHello hello) {
      if (peers.size() >= MAX_PEER_COUNT && !peers.containsKey(hello.sender().name())) {
        context
            .warnings()
            .logWarning(
                "refused server "
                    + hello.sender().name()
                    + ": the limit of "
                    + MAX_PEER_COUNT
                    + " peers is reached");
        connection.abandon();
        return;
      }
      Peer peer = getPeer(hello.sender());
      if (peer.admit(hello)) {
        route = peer.getRoute(new Route.Key(hello.lane(), hello.index()));
        route.accept(connection);
      } else {
        connection.abandon();
      }
    }

    @Override
    public void onFrame(PeerHello hello, PeerFrame frame) {
      Objects.requireNonNull(route).onFrame(hello, frame);
    }

    @Override
    public void onPartialFrame(PeerHello hello, long ageMicros) {
      Objects.requireNonNull(route).onPartialFrame(hello, ageMicros);
    }

    @Override
    public void onBacklogAcknowledged(PeerHello hello) {
      Objects.requireNonNull(route).onBacklogAcknowledged(hello);
    }

    @Override
    public void onStall() {
      Objects.requireNonNull(route).onStall();
    }

    @Override
    public void onClosed(PeerConnection connection) {
      if (route != null) {
        route.onClosed(connection);
      }
    }
  }
}
