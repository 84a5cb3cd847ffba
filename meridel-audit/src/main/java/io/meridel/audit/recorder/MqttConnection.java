package io.meridel.audit.recorder;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * MQTT 3.1.1 packets on one socket. A client library cannot move its session state to a new
 * connection while the previous one stays open, which the checks of takeovers and wills need.
 */
final class MqttConnection {
  // The first byte of each packet type.
  static final int CONNECT = 0x10;
  static final int CONNACK = 0x20;
  static final int PUBLISH_QOS_2 = 0x34;
  static final int PUBREC = 0x50;
  static final int PUBREL = 0x62;
  static final int PUBCOMP = 0x70;
  static final int SUBSCRIBE = 0x82;
  static final int SUBACK = 0x90;
  static final int DISCONNECT = 0xE0;
  static final int DUP_FLAG = 0x08;

  private static final byte PROTOCOL_LEVEL = 4;
  private static final int CLEAN_SESSION_FLAG = 0x02;
  private static final int QOS_1_WILL_FLAGS = 0x0C;
  private static final int LOGIN_FLAGS = 0xC0;

  record Packet(int header, ByteBuffer body) {}

  final String name;
  private final Socket socket;
  private final DataInputStream input;

  /** Keeps a paused server from blocking the session. The thread exits when it is idle. */
  private final ExecutorService writerThread =
      new ThreadPoolExecutor(
          0, 1, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), Thread.ofVirtual().factory());

  MqttConnection(String name, Socket socket) throws IOException {
    this.name = name;
    this.socket = socket;
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  static byte[] encodeShort(int value) {
    return ByteBuffer.allocate(2).putShort((short) value).array();
  }

  static byte[] encodeString(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(2 + bytes.length).putShort((short) bytes.length).put(bytes).array();
  }

  /** Connects with no Keep Alive and with {@link #name} as the will. Returns Session Present. */
  boolean connectSession(String clientId, boolean clean, String willSubject, byte[] login)
      throws IOException {
    writePacket(
        CONNECT,
        encodeString("MQTT"),
        new byte[] {
          PROTOCOL_LEVEL,
          (byte)
              (QOS_1_WILL_FLAGS
                  | (login.length > 0 ? LOGIN_FLAGS : 0)
                  | (clean ? CLEAN_SESSION_FLAG : 0))
        },
        encodeShort(0),
        encodeString(clientId),
        encodeString(willSubject),
        encodeString(name),
        login);
    try {
      socket.setSoTimeout(Cluster.CONNACK_TIMEOUT_MILLIS);
      Packet reply = readPacket();
      socket.setSoTimeout(0);
      if (reply.header() != CONNACK || reply.body().get(1) != 0) {
        throw new IOException(
            "CONNECT got header " + reply.header() + " with return code " + reply.body().get(1));
      }
      return reply.body().get(0) == 1;
    } catch (IOException error) {
      closeSocket();
      throw error;
    }
  }

  Packet readPacket() throws IOException {
    int header = input.readUnsignedByte();
    int length = 0;
    for (int shift = 0, digit = 0x80; digit >= 0x80; shift += 7) {
      digit = input.readUnsignedByte();
      length |= (digit & 0x7F) << shift;
    }
    byte[] body = new byte[length];
    input.readFully(body);
    return new Packet(header, ByteBuffer.wrap(body));
  }

  /** A write that fails closes the socket. */
  void writePacket(int header, byte[]... fields) {
    ByteArrayOutputStream packet = new ByteArrayOutputStream();
    packet.write(header);
    int length = Arrays.stream(fields).mapToInt(field -> field.length).sum();
    for (; length >= 0x80; length >>= 7) {
      packet.write(length | 0x80);
    }
    packet.write(length);
    Arrays.stream(fields).forEach(packet::writeBytes);
    writerThread.execute(
        () -> {
          try {
            packet.writeTo(socket.getOutputStream());
          } catch (IOException _) {
            closeSocket();
          }
        });
  }

  /** Ends the connection without a will. */
  void disconnectSession() {
    writePacket(DISCONNECT);
    writerThread.close();
    closeSocket();
  }

  boolean isOpen() {
    return !socket.isClosed();
  }

  void closeSocket() {
    try {
      socket.close();
    } catch (IOException error) {
      System.err.println("cannot close " + name + ": " + error);
    }
  }
}
