package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.meridel.client.MeridelClient;
import io.meridel.devcluster.LocalCluster;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.server.config.Address;
import io.meridel.server.config.ClusterConfig;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.WireWriter;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageLimits;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Bad native frames get an error that names the cause, while a checked workload loses nothing. */
class BadInputTest {
  private static final int FILE_LIMIT = 1024;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void badInputIsAnsweredWithItsCauseAndHarmsNoOtherClient() throws IOException {
    LocalCluster cluster = harness.start(1, 3);
    DispatchLoad workload = harness.startWorkload();
    for (String server : cluster.getTopology().getServers()) {
      Address address = Address.parse(cluster.describeServer(server).client());
      try (Socket socket = connect(address)) {
        socket
            .getOutputStream()
            .write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
        expectFailure(socket, ErrorCode.MALFORMED_FRAME, "frame length");
      }
      try (Socket socket = connect(address)) {
        send(socket, createHello(Ids.hashName("another cluster")));
        expectFailure(socket, ErrorCode.WRONG_CLUSTER, "from another cluster");
      }
      try (Socket socket = openSession(address)) {
        send(socket, createPublish(1, 1, MessageLimits.DEFAULT.maxPayloadBytes() + 1));
        assertThat(receive(socket))
            .isEqualTo(new ServerFrame.Refused(1, 1, RefusalReason.TOO_LARGE));
        send(socket, createPublish(2, 1, 16 << 20));
        expectFailure(socket, ErrorCode.MALFORMED_FRAME, "frame length");
      }
      try (Socket socket = openSession(address)) {
        send(socket, createPublish(1, 2, 10));
        expectFailure(socket, ErrorCode.MALFORMED_FRAME, "expected 2 messages");
      }
    }
    workload.waitForProgress("site1");
    harness.finishAndCheck();
  }

  @Test
  void idleSocketsAtThePeerPortLeaveFileDescriptorsForTheLog() throws IOException {
    LocalCluster cluster = harness.start(1, 2);
    cluster.killServers("site1-1");
    List<String> command = new ArrayList<>(List.of("prlimit", "--nofile=" + FILE_LIMIT));
    command.addAll(
        Commands.createMeridelCommand(
            "server", "--config", cluster.getDirectory().getConfigFile(), "--id", "site1-1"));
    Path logFile = cluster.getDirectory().getLogFile("site1-1");
    Process server = new ProcessBuilder(command).redirectError(logFile.toFile()).start();
    List<Socket> sockets = new ArrayList<>();
    try {
      MeridelClient client = harness.connectClient(harness.createClientOptions("site1-1"));
      Address address =
          ClusterConfig.read(cluster.getDirectory().getConfigFile())
              .sites()
              .getFirst()
              .servers()
              .getFirst()
              .peer();
      while (sockets.size() < FILE_LIMIT) {
        sockets.add(connect(address));
      }
      ProcessCluster.waitUntil(
          "the server closes a socket",
          () -> contentOf(logFile.toFile()).contains("closed a new socket"));
      assertThat(logFile).content().doesNotContain("Too many open files");
      assertThat(client.getStatus().join()).contains("site1-1");
    } finally {
      server.destroyForcibly().onExit().join();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static ClientFrame createHello(long clusterId) {
    return new ClientFrame.Hello(
        ClientProtocol.VERSION, clusterId, ProducerId.hashName("bad input"), "", "");
  }

  /** The block has one message, whatever {@code count} claims. */
  static ClientFrame createPublish(long session, int count, int payloadBytes) {
    MessageBlockBuilder builder = new MessageBlockBuilder();
    builder.add("track/1", List.of(), new byte[payloadBytes]);
    return new ClientFrame.Publish(session, 1, count, Frontier.EMPTY, builder.build());
  }

  static Socket connect(Address address) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port());
    socket.setSoTimeout((int) ProcessCluster.TIMEOUT.toMillis());
    return socket;
  }

  private static Socket openSession(Address address) throws IOException {
    Socket socket = connect(address);
    send(socket, createHello(Ids.NONE));
    assertThat(receive(socket)).isInstanceOf(ServerFrame.Welcome.class);
    return socket;
  }

  static void send(Socket socket, ClientFrame frame) throws IOException {
    WireWriter writer = new WireWriter();
    ClientFrame.CODEC.write(writer, frame);
    byte[] bytes = writer.joinWithAttachments();
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  static ServerFrame receive(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return ServerFrame.CODEC.decode(input.readNBytes(input.readInt()));
  }

  private static void expectFailure(Socket socket, ErrorCode code, String text) throws IOException {
    ServerFrame.Failure failure = (ServerFrame.Failure) receive(socket);
    assertThat(failure.code()).isEqualTo(code);
    assertThat(failure.message()).contains(text);
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }
}
