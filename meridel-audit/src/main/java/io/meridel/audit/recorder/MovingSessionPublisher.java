package io.meridel.audit.recorder;

import static io.meridel.audit.recorder.MqttConnection.encodeShort;
import static io.meridel.audit.recorder.MqttConnection.encodeString;

import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.PublisherKind;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The sender's half of QoS 2 (MQTT 3.1.1, section 4.3.3) on a {@link MovingSession}. */
final class MovingSessionPublisher extends Publisher implements MovingSession.Handler {
  /** No burst starts with this many exchanges in flight. */
  private static final int MAX_IN_FLIGHT = 100;

  private static final int MAX_PACKET_ID = 65_535;

  private final MovingSession session;
  private final Map<Integer, Outgoing> unreceivedById = new LinkedHashMap<>();
  private final Set<Integer> uncompletedIds = new LinkedHashSet<>();
  private int sessionCount;

  MovingSessionPublisher(Recording recording) {
    super(recording, PublisherKind.MOVING_SESSION);
    session = new MovingSession(recording, "moving-publisher", this);
  }

  @Override
  void maintainConnection() throws InterruptedException {
    session.maintainConnection();
  }

  @Override
  void sendBurst() {
    synchronized (session) {
      MqttConnection connection = session.getOpenConnection();
      if (connection == null || unreceivedById.size() + uncompletedIds.size() >= MAX_IN_FLIGHT) {
        return;
      }
      for (Outgoing outgoing : createBurst(sessionCount, null, null)) {
        int packetId = outgoing.key().serial() % MAX_PACKET_ID + 1;
        unreceivedById.put(packetId, outgoing);
        writeMessage(connection, 0, packetId, outgoing);
      }
    }
  }

  private static void writeMessage(
      MqttConnection connection, int flags, int packetId, Outgoing outgoing) {
    byte[] payload = new byte[outgoing.message().payload().remaining()];
    outgoing.message().payload().duplicate().get(payload);
    connection.writePacket(
        MqttConnection.PUBLISH_QOS_2 | flags,
        encodeString(outgoing.message().subject()),
        encodeShort(packetId),
        payload);
  }

  @Override
  public void onConnected(MqttConnection connection, boolean sessionPresent) {
    if (!sessionPresent) {
      unreceivedById
          .values()
          .forEach(outgoing -> recordOutcome(outgoing.key(), Result.UNKNOWN, "", List.of()));
      unreceivedById.clear();
      uncompletedIds.clear();
      sessionCount++;
    }
    uncompletedIds.forEach(id -> connection.writePacket(MqttConnection.PUBREL, encodeShort(id)));
    unreceivedById.forEach(
        (id, outgoing) -> writeMessage(connection, MqttConnection.DUP_FLAG, id, outgoing));
  }

  @Override
  public void onPacket(MqttConnection connection, MqttConnection.Packet packet) {
    int packetId = packet.body().getChar();
    if (packet.header() == MqttConnection.PUBCOMP) {
      uncompletedIds.remove(packetId);
    } else if (packet.header() == MqttConnection.PUBREC) {
      Outgoing outgoing = unreceivedById.remove(packetId);
      if (outgoing != null) {
        recordOutcome(outgoing.key(), Result.STORED, "", List.of());
      }
      uncompletedIds.add(packetId);
      connection.writePacket(MqttConnection.PUBREL, encodeShort(packetId));
    }
  }

  @Override
  void closeConnection() {
    session.deleteSession();
  }
}
