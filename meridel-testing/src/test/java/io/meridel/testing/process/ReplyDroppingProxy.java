package io.meridel.testing.process;

import io.meridel.wire.SharedBuffer;
import io.meridel.wire.client.ServerFrame;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/** A loopback proxy for one native connection, which can lose the server's frames. */
final class ReplyDroppingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final Socket server;
  private volatile Predicate<ServerFrame> dropTrigger = _ -> false;

  ReplyDroppingProxy(String serverAddress) throws IOException {
    int separatorIndex = serverAddress.lastIndexOf(':');
    server =
        new Socket(
            serverAddress.substring(0, separatorIndex),
            Integer.parseInt(serverAddress.substring(separatorIndex + 1)));
    Thread.ofVirtual().start(this::forwardConnection);
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Drops the next frame of the server that matches {@code trigger}, and all later ones. */
  void dropRepliesFrom(Predicate<ServerFrame> trigger) {
    dropTrigger = trigger;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    server.close();
  }

  private void forwardConnection() {
    try (Socket client = listener.accept()) {
      listener.close();
      Thread.ofVirtual().start(() -> forwardRequests(client));
      DataInputStream input = new DataInputStream(server.getInputStream());
      DataOutputStream output = new DataOutputStream(client.getOutputStream());
      for (boolean dropping = false; ; ) {
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        dropping |=
            dropTrigger.test(ServerFrame.CODEC.decode(SharedBuffer.wrap(ByteBuffer.wrap(frame))));
        if (!dropping) {
          output.writeInt(frame.length);
          output.write(frame);
        }
      }
    } catch (IOException _) {
      // Either end has closed the connection.
    }
  }

  private void forwardRequests(Socket client) {
    try (server) {
      client.getInputStream().transferTo(server.getOutputStream());
    } catch (IOException _) {
      // Either end has closed the connection.
    }
  }
}
