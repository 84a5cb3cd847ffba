package io.meridel.audit.recorder;

import static io.meridel.audit.recorder.MqttConnection.encodeShort;
import static io.meridel.audit.recorder.MqttConnection.encodeString;

import io.meridel.audit.record.Event.Closed;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;

/** The receiver's half of QoS 2 (MQTT 3.1.1, section 4.3.3) on a {@link MovingSession}. */
final class MovingSessionSubscriber implements MovingSession.Handler {
  private final Recording recording;
  private final DeliveryLog log;
  private final BitSet unreleasedIds = new BitSet();
  private boolean connectedBefore;
  private boolean subscribed;

  MovingSessionSubscriber(Recording recording, DeliveryLog log) {
    this.recording = recording;
    this.log = log;
  }

  void runSession() throws InterruptedException {
    MovingSession session = new MovingSession(recording, "moving-subscriber", this);
    while (!recording.isStopped()) {
      session.maintainConnection();
      Thread.sleep(Recording.POLL_MILLIS);
    }
    session.deleteSession();
  }

  @Override
  public void onConnected(MqttConnection connection, boolean sessionPresent) {
    if (connectedBefore && !sessionPresent) {
      log.restartSubscription(Closed.SESSION_LOST);
      unreleasedIds.clear();
      subscribed = false;
    }
    connectedBefore = true;
    if (!subscribed) {
      connection.writePacket(
          MqttConnection.SUBSCRIBE,
          encodeShort(1),
          encodeString(recording.getFilters(log.kind).getFirst()),
          new byte[] {2});
    }
  }

  @Override
  public void onPacket(MqttConnection connection, MqttConnection.Packet packet) {
    switch (packet.header() & ~MqttConnection.DUP_FLAG) {
      case MqttConnection.SUBACK -> {
        subscribed = true;
        log.addSubscribed();
      }
      case MqttConnection.PUBLISH_QOS_2 -> receiveMessage(connection, packet.body());
      case MqttConnection.PUBREL -> {
        int packetId = packet.body().getChar();
        unreleasedIds.clear(packetId);
        connection.writePacket(MqttConnection.PUBCOMP, encodeShort(packetId));
      }
      default -> log.addAnomaly("unexpected MQTT packet header " + packet.header());
    }
  }

  private void receiveMessage(MqttConnection connection, ByteBuffer body) {
    byte[] topic = new byte[body.getChar()];
    int packetId = body.get(topic).getChar();
    byte[] payload = new byte[body.remaining()];
    body.get(payload);
    if (!unreleasedIds.get(packetId)) {
      unreleasedIds.set(packetId);
      log.addMessage(new String(topic, StandardCharsets.UTF_8), payload, "");
    }
    connection.writePacket(MqttConnection.PUBREC, encodeShort(packetId));
  }
}
