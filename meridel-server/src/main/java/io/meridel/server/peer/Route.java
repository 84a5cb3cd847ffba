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
final class Route implements PeerConnection.Listener, PeerConnection.ConnectListener {
  private static final long MAX_QUEUED_CONTROL_BYTES = 32L << 20;
  private static final long MAX_QUEUED_DATA_BYTES = 256L << 20;
  private static final long MIN_HELLO_TIMEOUT_MICROS = 3_000_000;
  private static final int MAX_BACKOFF_EXPONENT = 3;

  /** The pause after a failed attempt of a data lane, which a refusal ends at once. */
  private static final long RECONNECT_DELAY_MICROS = 100_000;

  private final PeerContext context;
  private final PeerConnector connector;
  private final Peer peer;
  private final Key key;

  /** Oldest first. Two exist when both servers connected at the same time. */
  private final List<PeerConnection> established = new ArrayList<>(2);

  private @Nullable PeerConnection connecting;
  private OutboundFrames queued = new OutboundFrames();
  private long nextConnectMicros;
  private int failedHandshakeCount;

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
    queued.add(context.encoder(), PeerFrame.CODEC, frame, frame.getLiveBatch());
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
    if (isOpen()) {
      return;
    }
    if (key.lane() == Lane.CONTROL) {
      peer.requestConnectAttempt();
    } else {
      connecting =
          connector.connect(
              peer.selectDestination(),
              nextConnectMicros - context.loop().getUptimeMicros(),
              PeerConnector.MAX_TIMEOUT_MICROS,
              this);
    }
  }

  /** Returns whether a connection is established or on its way. */
  boolean isOpen() {
    return !established.isEmpty() || connecting != null;
  }

  Lane getLane() {
    return key.lane();
  }

  boolean isEstablished() {
    return !established.isEmpty();
  }

  boolean fillsPath() {
    return !established.isEmpty() && established.getFirst().fillsPath();
  }

  boolean isRoundTripOutdated() {
    return !established.isEmpty() && established.getFirst().isRoundTripOutdated();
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

  /** Sends the hello. It has more time after each handshake that has failed. */
  @Override
  public void onConnected(PeerConnection connection) {
    connecting = connection;
    long timeoutMicros =
        (MIN_HELLO_TIMEOUT_MICROS + 4 * connection.getConnectMicros())
            << Math.min(failedHandshakeCount, MAX_BACKOFF_EXPONENT);
    connection.sendHello(
        context.encodeHello(peer.getInfo().name(), peer.getEpoch(), key),
        this,
        Math.min(timeoutMicros, PeerConnector.MAX_TIMEOUT_MICROS));
  }

  @Override
  public void onConnectFailed(PeerConnection connection) {
    connecting = null;
    nextConnectMicros = context.loop().getUptimeMicros() + RECONNECT_DELAY_MICROS;
    discardUnlessOpen();
  }

  /** Discards the frames that have waited for an attempt that has failed. */
  void discardUnlessOpen() {
    if (!isOpen()) {
      boolean dataLost = key.lane() != Lane.CONTROL && queued.getFrameCount() > 0;
      discardQueued();
      if (dataLost) {
        context.loop().getNode().onConnectionLost(peer.getInfo());
      }
    }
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
  public void onPartialFrame(PeerHello hello, long ageMicros) {
    context.loop().getNode().onPartialFrame(hello.sender(), key.lane(), ageMicros);
  }

  @Override
  public void onBacklogAcknowledged(PeerHello hello) {
    context.loop().getNode().onBacklogAcknowledged(hello.sender());
  }

  @Override
  public void onStall() {
    peer.requestConnectAttempt();
  }

  @Override
  public void onClosed(PeerConnection connection) {
    connection.abandon();
    if (established.remove(connection)) {
      reportLoss(connection);
    } else if (connection.equals(connecting)) {
      failedHandshakeCount++;
      onConnectFailed(connection);
    }
  }

  /** Closes {@code connection} without telling the node. */
  void remove(PeerConnection connection) {
    connection.abandon();
    established.remove(connection);
  }

  /** Tells both nodes of the loss, so that no connection has a silent gap. */
  private void closeConnection(PeerConnection connection) {
    remove(connection);
    context.loop().execute(() -> reportLoss(connection));
  }

  void reportLoss(PeerConnection connection) {
    ServerInfo sender = connection.getRemoteHello().sender();
    context.traffic().getCounters(sender.site(), key.lane()).lostConnections().increment();
    context.loop().getNode().onConnectionLost(sender);
  }

  private void addEstablished(PeerConnection connection) {
    established.add(connection);
    failedHandshakeCount = 0;
    peer.onEstablished(connection, key.lane());
    flush();
  }

  private void discardQueued() {
    queued.release();
    queued = new OutboundFrames();
  }
}
