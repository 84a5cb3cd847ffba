package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.ConnectResult;
import io.meridel.audit.record.Event.MqttClosed;
import io.meridel.audit.record.Event.MqttConnect;
import java.io.IOException;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a persistent MQTT session that moves to a random server every few seconds.
 * Most moves leave the previous connection open and discard its packets, as a failed network would.
 */
final class MovingSession {
  /** One in this many moves first closes the socket and waits, which must publish the will. */
  private static final int MOVES_PER_ABORT = 6;

  private static final int ABORT_WAIT_MILLIS = 1500;

  /** The client's half of the session. Calls hold the monitor of the {@link MovingSession}. */
  interface Handler {
    void onConnected(MqttConnection connection, boolean sessionPresent);

    void onPacket(MqttConnection connection, MqttConnection.Packet packet);
  }

  private final Recording recording;
  private final String clientId;
  private final Handler handler;
  private final SplittableRandom random;
  private @Nullable MqttConnection current;
  private int connectionCount;
  private int moveTime;

  MovingSession(Recording recording, String role, Handler handler) {
    this.recording = recording;
    this.handler = handler;
    clientId = recording.createName(role);
    random = recording.createRandom(role);
  }

  synchronized @Nullable MqttConnection getOpenConnection() {
    return current != null && current.isOpen() ? current : null;
  }

  /** Connects to a random server if a move is due or the connection has ended. */
  void maintainConnection() throws InterruptedException {
    MqttConnection previous = getOpenConnection();
    if (previous != null && recording.getTime() < moveTime) {
      return;
    }
    synchronized (this) {
      current = null;
    }
    // A will after the load would change the final message counts.
    if (previous != null
        && random.nextInt(MOVES_PER_ABORT) == 0
        && recording.getTime() < recording.parameters.durationMillis()) {
      previous.closeSocket();
      Thread.sleep(ABORT_WAIT_MILLIS);
    }
    int server = random.nextInt(recording.cluster.getServerCount());
    String name = clientId + "/" + connectionCount++;
    int requestTime = recording.getTime();
    try {
      MqttConnection connection =
          new MqttConnection(name, recording.cluster.openMqttSocket(server));
      boolean present =
          connection.connectSession(
              clientId, false, recording.getWillSubject(), recording.cluster.encodeMqttLogin());
      recordConnect(
          requestTime,
          name,
          server,
          present ? ConnectResult.SESSION_PRESENT : ConnectResult.SESSION_ABSENT);
      synchronized (this) {
        current = connection;
        handler.onConnected(connection, present);
      }
      Thread.startVirtualThread(() -> readPackets(connection));
      moveTime = recording.drawReconnectTime(random);
    } catch (IOException error) {
      recordConnect(requestTime, name, server, ConnectResult.FAILED);
      recording.delayRetry(name, error);
    }
  }

  private void recordConnect(int requestTime, String name, int server, ConnectResult result) {
    recording.writeEvent(
        new MqttConnect(requestTime, recording.getTime(), clientId, name, server, result));
  }

  private void readPackets(MqttConnection connection) {
    try {
      while (true) {
        MqttConnection.Packet packet = connection.readPacket();
        synchronized (this) {
          if (connection.equals(current)) {
            handler.onPacket(connection, packet);
          }
        }
      }
    } catch (IOException _) {
      recording.writeEvent(new MqttClosed(recording.getTime(), connection.name));
      connection.closeSocket();
    }
  }

  /** Disconnects, and deletes the session by a connection with Clean Session 1. */
  void deleteSession() {
    MqttConnection last = getOpenConnection();
    synchronized (this) {
      current = null;
    }
    if (last != null) {
      last.disconnectSession();
    }
    try {
      MqttConnection connection =
          new MqttConnection(clientId, recording.cluster.openMqttSocket(recording.server));
      connection.connectSession(
          clientId, true, recording.getWillSubject(), recording.cluster.encodeMqttLogin());
      connection.disconnectSession();
    } catch (IOException error) {
      System.err.println("cannot delete the session of " + clientId + ": " + error);
    }
  }
}
