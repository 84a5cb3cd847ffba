package io.meridel.testing.simulation;

import io.meridel.protocol.Network;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.WireWriter;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.PeerFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** One process's end of the network. Frames cross it as the bytes of the production codec. */
final class Transport implements Network {
  private static final Pattern DECIMAL_ID = Pattern.compile("\\b[1-9]?\\d{15,18}\\b(?!:)");

  private final Environment environment;
  private final SimulatedNetwork network;
  private final Map<String, SimulatedServer> serversByName;
  private final ServerProcess process;
  private final int dataConnectionCount;
  private final Map<Route, Connection> outboundConnections = new HashMap<>();
  private final Map<SimulatedServer, List<Connection>> connectionsByPeer = new LinkedHashMap<>();
  private final Map<SimulatedServer, Long> epochs = new HashMap<>();

  /** The peers with which a handshake has ended in the current epoch. */
  private final Set<SimulatedServer> connectedPeers = new HashSet<>();

  private final WireWriter writer = new WireWriter();

  private final List<QueuedFrame> outbox = new ArrayList<>();

  @SuppressWarnings("ArrayRecordComponent")
  private record QueuedFrame(Connection connection, byte[] bytes) {}

  private record Route(String peer, Lane lane, int index) {}

  Transport(Cluster cluster, ServerProcess process) {
    this.environment = cluster.environment();
    this.network = cluster.network();
    this.serversByName = cluster.serversByName();
    this.process = process;
    this.dataConnectionCount = cluster.settings().dataConnectionCount;
  }

  @Override
  public void send(ServerInfo peer, Lane lane, PeerFrame frame) {
    SimulatedServer target = Objects.requireNonNull(serversByName.get(peer.name()), peer.name());
    Environment.require(!target.equals(getServer()), () -> peer.name() + " sends itself " + frame);
    environment
        .trace()
        .record(
            Trace.Level.FRAMES,
            getServer().getName(),
            () -> "-> " + peer.name() + " " + lane + " " + describe(frame));
    byte[] bytes = encode(frame);
    SimulatedCpu cpu = getServer().getCpu();
    cpu.chargeFrame(bytes.length);
    network.getStatistics().record(getServer(), lane, frame, bytes, environment.getNowMicros());
    if (environment.drawChance(network.getFrameLossProbability())
        || network.isDropped(target, frame)) {
      return;
    }
    int index =
        lane == Lane.CONTROL ? 0 : Math.floorMod(frame.getOrderingKey(), dataConnectionCount);
    Route route = new Route(peer.name(), lane, index);
    Connection connection = outboundConnections.get(route);
    if (connection == null || connection.isSenderClosed()) {
      connection =
          new Connection(
              environment, network, this, target, lane, hasInboundConnection(target, lane, index));
      outboundConnections.put(route, connection);
      addConnection(target, connection);
    }
    outbox.add(new QueuedFrame(connection, bytes));
    if (cpu.getElapsedMicros() == 0) {
      flush();
    }
  }

  /** Releases the frames of a cycle at its end, as the real transport does. */
  void flush() {
    outbox.forEach(frame -> frame.connection().send(frame.bytes()));
    outbox.clear();
  }

  @Override
  public void reconnect(ServerInfo peer, long roundTripMicros) {
    if (connectedPeers.contains(serversByName.get(peer.name()))) {
      disconnect(peer);
    }
  }

  @Override
  public void disconnect(ServerInfo peer) {
    environment
        .trace()
        .record(Trace.Level.FRAMES, getServer().getName(), () -> "disconnects " + peer.name());
    SimulatedServer server = Objects.requireNonNull(serversByName.get(peer.name()), peer.name());
    environment.counters().increment("disconnections");
    connectedPeers.remove(server);
    epochs.merge(server, 1L, Long::sum);
    copyConnections(server).forEach(connection -> connection.close(this, true));
  }

  /** Returns how often this process has disconnected {@code peer}. A handshake carries it. */
  long getEpoch(SimulatedServer peer) {
    return epochs.getOrDefault(peer, 0L);
  }

  void closeAbandonedConnections(Transport remote) {
    copyConnections(remote.getServer())
        .forEach(connection -> connection.closeIfAbandoned(this, remote));
  }

  SimulatedServer getServer() {
    return process.getServer();
  }

  List<Connection> getConnections() {
    return connectionsByPeer.values().stream().flatMap(List::stream).toList();
  }

  void addConnection(SimulatedServer peer, Connection connection) {
    connectionsByPeer.computeIfAbsent(peer, key -> new ArrayList<>()).add(connection);
  }

  void removeConnection(SimulatedServer peer, Connection connection, boolean report) {
    Objects.requireNonNull(connectionsByPeer.get(peer)).remove(connection);
    if (report) {
      executeInOrder(
          connection.getLane(),
          () -> {
            environment
                .trace()
                .record(
                    Trace.Level.FRAMES,
                    getServer().getName(),
                    () -> "lost a connection with " + peer.getName());
            process.getNode().onConnectionLost(peer.getInfo());
          });
    }
  }

  void onHandshake(SimulatedServer peer, Lane lane, long roundTripMicros) {
    connectedPeers.add(peer);
    if (lane == Lane.CONTROL) {
      executeInOrder(lane, () -> process.getNode().onConnected(peer.getInfo(), roundTripMicros));
    }
  }

  void receivePartialFrame(SimulatedServer peer, Lane lane, long ageMicros) {
    executeInOrder(lane, () -> process.getNode().onPartialFrame(peer.getInfo(), lane, ageMicros));
  }

  void receive(Transport sender, Lane lane, byte[] bytes) {
    executeInOrder(
        lane,
        () -> {
          getServer().getCpu().chargeFrame(bytes.length);
          SharedBuffer buffer = process.getBuffers().allocate(bytes, "a peer frame");
          PeerFrame frame = PeerFrame.CODEC.decode(buffer);
          ServerInfo peer = sender.getServer().getInfo();
          environment
              .trace()
              .record(
                  Trace.Level.FRAMES,
                  getServer().getName(),
                  () -> "<- " + peer.name() + " " + describe(frame));
          process.getNode().onFrame(peer, sender.process.getIncarnation(), frame);
          buffer.release();
          network.observeArrival(getServer(), frame);
        });
  }

  private void executeInOrder(Lane lane, Runnable task) {
    switch (lane) {
      case CONTROL -> process.executeControl(task);
      case LIVE -> process.execute(task);
      case BACKLOG -> process.executeBacklog(task);
    }
  }

  /** The real transport sends both directions of a route over one socket. */
  private boolean hasInboundConnection(SimulatedServer peer, Lane lane, int index) {
    ServerProcess remote = peer.getProcess();
    Connection inbound =
        remote == null
            ? null
            : remote
                .getTransport()
                .outboundConnections
                .get(new Route(getServer().getName(), lane, index));
    return inbound != null && inbound.isOpenAt(this);
  }

  private List<Connection> copyConnections(SimulatedServer peer) {
    return List.copyOf(connectionsByPeer.getOrDefault(peer, List.of()));
  }

  private byte[] encode(PeerFrame frame) {
    writer.clear();
    PeerFrame.CODEC.write(writer, frame);
    Environment.require(
        writer.getAttachments().isEmpty() == (frame.getAttachment() == null),
        () -> frame.getClass() + " does not report its attachment, by which tests select frames");
    return writer.joinWithAttachments();
  }

  /** Formats a frame with its 63-bit ids in hexadecimal, as frontiers and statuses show them. */
  private static String describe(PeerFrame frame) {
    return DECIMAL_ID
        .matcher(frame.toString())
        .replaceAll(match -> Ids.format(Long.parseUnsignedLong(match.group())));
  }
}
