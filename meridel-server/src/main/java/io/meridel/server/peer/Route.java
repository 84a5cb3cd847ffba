package io.meridel.server.peer;

import io.meridel.server.net.OutboundFrames;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.PeerFrame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The frames for one peer that must stay in order, and the connections that can carry them. Frames
 * wait here until a connection is established, from either side, and then keep to that connection
 * for as long as it lasts. Used on the node's thread only.
 */
final class Route implements PeerConnection.Listener {
  private static final long MAX_QUEUED_CONTROL_BYTES = 32L << 20;
  private static final long MAX_QUEUED_DATA_BYTES = 256L << 20;
  private static final long MIN_RECONNECT_DELAY_MICROS = 25_000;
  private static final long MAX_RECONNECT_DELAY_MICROS = 200_000;
  private static final int MIN_CONNECT_TIMEOUT_MILLIS = 200;

  /** Most cuts are short, so the attempts of about the first 10 s follow each other closely. */
  private static final int FAST_ATTEMPT_COUNT = 100;

  private static final int FAST_ATTEMPT_INTERVAL_MILLIS = 100;
  private static final int FAST_ATTEMPTS_PER_NORMAL_TIMEOUT = 8;

  /** Below TCP's first SYN retransmission, after which its backoff would delay a heal. */
  private static final int MAX_CONNECT_TIMEOUT_MILLIS = 950;

  private static final int ATTEMPTS_PER_MAX_TIMEOUT = 32;

  private final PeerContext context;
  private final PeerConnector connector;
  private final Peer peer;
  private final Key key;

  /** Oldest first. Two exist when both servers connected at the same time. */
  private final List<PeerConnection> established = new ArrayList<>(2);

  private @Nullable PeerConnection connecting;
  private OutboundFrames queued = new OutboundFrames();
  private long reconnectDelayMicros = MIN_RECONNECT_DELAY_MICROS;
  private long nextConnectMicros;
  private int attemptCount;

  /** A lane, and the index of one of its parallel connections. */
  record Key(Lane lane, int index) {}

  Route(PeerContext context, PeerConnector connector, Peer peer, Key key) {
    this.context = context;
    this.connector = connector;
    this.peer = peer;
    this.key = key;
  }

  /** Queues a frame until {@link #flush}. */
  void enqueue(PeerFrame frame) {
    queued.add(context.encoder(), PeerFrame.CODEC, frame);
  }

  void flush() {
    if (queued.getFrameCount() == 0) {
      return;
    }
    PeerConnection connection = established.isEmpty() ? null : established.getFirst();
    long backlogBytes = getPendingBytes();
    if (backlogBytes
        > (key.lane() == Lane.CONTROL ? MAX_QUEUED_CONTROL_BYTES : MAX_QUEUED_DATA_BYTES)) {
      context
          .warnings()
          .logWarning(
              "discarded "
                  + backlogBytes
                  + " bytes queued for "
                  + peer.getInfo().name()
                  + " on lane "
                  + key.lane());
      discardQueued();
      if (connection != null) {
        closeConnection(connection);
      }
    } else if (connection != null && connection.getWrittenBytes() >= context.maxConnectionBytes()) {
      closeConnection(connection);
      flush();
    } else if (connection != null) {
      connection.write(queued);
      queued = new OutboundFrames();
    } else {
      open();
    }
  }

  /** Starts a connection attempt, unless there is one or a connection. */
  void open() {
    if (established.isEmpty() && connecting == null) {
      connect();
    }
  }

  boolean isEstablished() {
    return !established.isEmpty();
  }

  /** Returns the flushed bytes that the socket has not yet taken. */
  long getUnwrittenBytes() {
    return established.isEmpty() ? 0 : established.getFirst().getUnwrittenBytes();
  }

  long getPendingBytes() {
    return queued.getByteCount() + getUnwrittenBytes();
  }

  /** Registers an accepted connection and replies to its hello. */
  void accept(PeerConnection connection) {
    connection.write(context.encodeHello(peer.getInfo().name(), peer.getEpoch(), key));
    addEstablished(connection);
  }

  List<PeerConnection> getEstablished() {
    return List.copyOf(established);
  }

  /** Closes all connections and discards the queue, without telling the node. */
  void reset() {
    established.forEach(PeerConnection::abandon);
    established.clear();
    if (connecting != null) {
      connecting.abandon();
      connecting = null;
    }
    discardQueued();
  }

  @Override
  public void onHello(PeerConnection connection, PeerHello hello) {
    if (!hello.sender().name().equals(peer.getInfo().name())
        || !peer.admit(hello)
        || connection.isAbandoned()) {
      onClosed(connection);
      return;
    }
    connecting = null;
    addEstablished(connection);
  }

  @Override
  public void onFrame(PeerHello hello, PeerFrame frame) {
    peer.recordFrame();
    context.loop().getNode().onFrame(hello.sender(), hello.incarnation(), frame);
  }

  @Override
  public void onClosed(PeerConnection connection) {
    connection.abandon();
    if (established.remove(connection)) {
      reportLoss(connection);
    } else if (connection.equals(connecting)) {
      connecting = null;
      reconnectDelayMicros =
          Math.min(
              2 * reconnectDelayMicros,
              isRetryingFast() ? FAST_ATTEMPT_INTERVAL_MILLIS * 1000L : MAX_RECONNECT_DELAY_MICROS);
      if (established.isEmpty()) {
        boolean dataLost = key.lane() != Lane.CONTROL && queued.getFrameCount() > 0;
        discardQueued();
        if (dataLost) {
          context.loop().getNode().onConnectionLost(peer.getInfo());
        }
        if (isRetryingFast()) {
          connect();
        }
      }
    }
  }

  @Override
  public void onDeadFlow(PeerConnection connection, long silenceStartMillis) {
    if (established.remove(connection)) {
      context
          .warnings()
          .logWarning(
              "replacing a connection to "
                  + peer.getInfo().name()
                  + " on lane "
                  + key.lane()
                  + ", whose packets are no longer acknowledged");
      connection.abandon();
      peer.replaceConnectionsIfSilent(silenceStartMillis);
      open();
      reportLoss(connection);
    }
  }

  /** Tells both nodes of the loss, so that no connection has a silent gap. */
  private void closeConnection(PeerConnection connection) {
    connection.abandon();
    established.remove(connection);
    context.loop().execute(() -> reportLoss(connection));
  }

  private void reportLoss(PeerConnection connection) {
    ServerInfo sender = connection.getRemoteHello().sender();
    context.traffic().getCounters(sender.site(), key.lane()).lostConnections().increment();
    context.loop().getNode().onConnectionLost(sender);
  }

  private void addEstablished(PeerConnection connection) {
    established.add(connection);
    attemptCount = 0;
    reconnectDelayMicros = MIN_RECONNECT_DELAY_MICROS;
    flush();
  }

  private void connect() {
    long now = context.loop().getUptimeMicros();
    long startMicros = Math.clamp(nextConnectMicros, now, now + reconnectDelayMicros);
    nextConnectMicros = startMicros + reconnectDelayMicros;
    OutboundFrames hello = context.encodeHello(peer.getInfo().name(), peer.getEpoch(), key);
    connecting =
        connector.connect(
            peer.selectDestination(),
            hello,
            startMicros - now,
            computeConnectTimeoutMillis(),
            this);
  }

  /** A heal shows only to the next attempt. Some wait longer, in case the round trip has grown. */
  private int computeConnectTimeoutMillis() {
    long roundTripMillis = peer.getRoundTripMillis();
    if (roundTripMillis == 0 || key.lane() != Lane.CONTROL) {
      return MAX_CONNECT_TIMEOUT_MILLIS;
    }
    attemptCount++;
    if (isRetryingFast() && attemptCount % FAST_ATTEMPTS_PER_NORMAL_TIMEOUT != 0) {
      return Math.clamp(
          5 * roundTripMillis / 4, FAST_ATTEMPT_INTERVAL_MILLIS, MAX_CONNECT_TIMEOUT_MILLIS);
    }
    return attemptCount % ATTEMPTS_PER_MAX_TIMEOUT == 0 && attemptCount > FAST_ATTEMPT_COUNT / 2
        ? MAX_CONNECT_TIMEOUT_MILLIS
        : Math.clamp(2 * roundTripMillis, MIN_CONNECT_TIMEOUT_MILLIS, MAX_CONNECT_TIMEOUT_MILLIS);
  }

  private boolean isRetryingFast() {
    return key.lane() == Lane.CONTROL
        && peer.getRoundTripMillis() > 0
        && attemptCount < FAST_ATTEMPT_COUNT;
  }

  private void discardQueued() {
    queued.release();
    queued = new OutboundFrames();
  }
}
