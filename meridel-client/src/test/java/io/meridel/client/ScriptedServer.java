package io.meridel.client;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.MessageLimits;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ServerSocketFactory;

/**
 * A loopback server that greets, and answers pings and frontier queries. The test reads and writes
 * all other frames.
 */
final class ScriptedServer implements AutoCloseable {
  static final long CLUSTER_ID = 42;

  private final ServerSocket listener;
  private final BlockingQueue<ClientFrame> frames = new LinkedBlockingQueue<>();
  private volatile ServerFrame greeting =
      new ServerFrame.Welcome(
          ClientProtocol.VERSION, CLUSTER_ID, "server", "site", MessageLimits.DEFAULT, 1 << 20);
  private volatile Frontier frontier = Frontier.EMPTY;
  private volatile Socket socket;
  private volatile boolean silent;

  ScriptedServer() throws IOException {
    this(ServerSocketFactory.getDefault());
  }

  ScriptedServer(ServerSocketFactory factory) throws IOException {
    listener = factory.createServerSocket(0, 8, InetAddress.getLoopbackAddress());
    ClientOptions.createDaemonThread(this::serveConnections).start();
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void setGreeting(ServerFrame greeting) {
    this.greeting = greeting;
  }

  void setFrontier(Frontier frontier) {
    this.frontier = frontier;
  }

  void stopResponding() {
    silent = true;
  }

  void resumeResponding() {
    silent = false;
  }

  <T extends ClientFrame> T takeFrame(Class<T> type) throws InterruptedException {
    return type.cast(frames.take());
  }

  /** Greets a second connection, and queues the frame that follows its hello. */
  Socket acceptStripe() throws IOException {
    Socket stripe = listener.accept();
    DataInputStream input = new DataInputStream(stripe.getInputStream());
    input.skipNBytes(input.readInt());
    sendFrame(stripe, greeting);
    frames.add(ClientFrame.CODEC.decode(input.readNBytes(input.readInt())));
    return stripe;
  }

  synchronized void sendFrame(ServerFrame frame) throws IOException {
    sendFrame(socket, frame);
  }

  static void sendFrame(Socket socket, ServerFrame frame) throws IOException {
    byte[] fields = ServerFrame.CODEC.encode(frame);
    ByteBuffer attachment =
        frame.getAttachment() == null ? ByteBuffer.allocate(0) : frame.getAttachment().getView();
    int length = fields.length + attachment.remaining();
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + length)
                .putInt(length)
                .put(fields)
                .put(attachment)
                .array());
  }

  void sendStored(ClientFrame.Publish run) throws IOException {
    sendFrame(
        new ServerFrame.Stored(
            run.session(),
            run.firstSequence(),
            run.count(),
            7,
            run.firstSequence(),
            run.token(),
            List.of("a", "b"),
            false));
  }

  void closeConnection() throws IOException {
    socket.close();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    if (socket != null) {
      socket.close();
    }
  }

  private void serveConnections() {
    while (!listener.isClosed()) {
      try (Socket accepted = listener.accept()) {
        socket = accepted;
        accepted.setTcpNoDelay(true);
        DataInputStream input = new DataInputStream(accepted.getInputStream());
        while (true) {
          byte[] bytes = new byte[input.readInt()];
          input.readFully(bytes);
          handleFrame(ClientFrame.CODEC.decode(bytes));
        }
      } catch (IOException e) {
        // Tests end connections on purpose, and the client's next one is accepted.
      }
    }
  }

  private void handleFrame(ClientFrame frame) throws IOException {
    if (frame instanceof ClientFrame.GetFrontier query) {
      if (!silent) {
        sendFrame(
            new ServerFrame.SessionFrontier(
                query.session(), frontier, query.previousServers().isEmpty()));
      }
    } else if (!(frame instanceof ClientFrame.Hello || frame instanceof ClientFrame.Ping)) {
      frames.add(frame);
    } else if (!silent) {
      sendFrame(frame instanceof ClientFrame.Hello ? greeting : new ServerFrame.Pong());
    }
  }
}
