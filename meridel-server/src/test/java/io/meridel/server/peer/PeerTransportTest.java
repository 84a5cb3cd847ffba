package io.meridel.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.core.node.Node;
import io.meridel.protocol.Network;
import io.meridel.server.config.Address;
import io.meridel.server.net.FrameEncoder;
import io.meridel.server.security.CertificateAuthority;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.server.security.Tls;
import io.meridel.wire.Batch;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.WireWriter;
import io.meridel.wire.peer.AdminFrame;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.RepairFrame;
import io.meridel.wire.peer.ReplicationFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class PeerTransportTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversFramesOfEverySizeInOrderAndRepliesOnTheSameConnection(boolean secure)
      throws Exception {
    try (var receiver =
            new TransportFixture("rail", "b", secure ? createTls("rail", "b") : null, Map.of());
        var proxy = new RecordingProxy(receiver.info);
        var sender =
            new TransportFixture(
                "rail", "a", secure ? createTls("rail", "a") : null, proxy.getProxies())) {
      Random random = new Random(1);
      for (int index = 0; index < 300; index++) {
        sender.send(
            receiver.info,
            Lane.CONTROL,
            index,
            TransportFixture.createBatch(1, random.nextInt(1 << random.nextInt(22))));
      }
      for (int index = 0; index < 300; index++) {
        assertThat(receiver.takeEvent()).isEqualTo("a:" + index);
      }
      // Only the inbound connection can carry the reply, because the address is invalid.
      receiver.send(
          new ServerInfo("a", "site", "invalid"),
          Lane.CONTROL,
          7,
          TransportFixture.createBatch(1, 100));
      assertThat(sender.takeEvent()).isEqualTo("b:7");
      assertThat(proxy.events).containsExactly("a b");
    }
  }

  @Test
  void replacesAConnectionBeforeItsKeysAreExhausted() throws Exception {
    try (var receiver = new TransportFixture("rail", "b", createTls("rail", "b"), Map.of());
        var proxy = new RecordingProxy(receiver.info);
        var sender =
            new TransportFixture(
                "rail", "a", createTls("rail", "a"), proxy.getProxies(), 250_000)) {
      for (int index = 0; index < 7; index++) {
        sender.send(receiver.info, Lane.CONTROL, index, TransportFixture.createBatch(1, 100_000));
        String event = receiver.takeEvent();
        while (event.equals("lost a")) {
          event = receiver.takeEvent();
        }
        assertThat(event).isEqualTo("a:" + index);
      }

      assertThat(proxy.events).filteredOn("a b"::equals).hasSize(3);
      assertThat(List.of(sender.takeEvent(), sender.takeEvent())).containsOnly("lost b");
    }
  }

  /** One connection's window limits its rate over a long round trip. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spreadsOneStreamOverMoreConnectionsOnlyUnderLoad(boolean secure) throws Exception {
    try (var receiver =
            new TransportFixture("rail", "b", secure ? createTls("rail", "b") : null, Map.of());
        var proxy = new RecordingProxy(receiver.info);
        var sender =
            new TransportFixture(
                "rail", "a", secure ? createTls("rail", "a") : null, proxy.getProxies())) {
      sender.send(receiver.info, Lane.LIVE, 0, TransportFixture.createBatch(1, 100));
      assertThat(receiver.takeEvent()).isEqualTo("a:0");
      assertThat(proxy.events).containsExactly("a b");

      Random random = new Random(1);
      for (int round = 0;
          round < 10 || proxy.events.size() < Network.MAX_CONNECTIONS_PER_LANE;
          round++) {
        List<String> expected = new ArrayList<>();
        List<String> received = new ArrayList<>();
        List<PeerFrame> frames = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
          Batch batch = TransportFixture.createBatch(1, random.nextInt(1 << random.nextInt(22)));
          frames.add(new ReplicationFrame.Transfer(index, batch));
          expected.add("a:" + index);
        }
        sender.loop.execute(
            () -> frames.forEach(frame -> sender.transport.send(receiver.info, Lane.LIVE, frame)));
        while (received.size() < expected.size()) {
          received.add(receiver.takeEvent());
        }
        assertThat(received).containsExactlyInAnyOrderElementsOf(expected);
      }
      assertThat(proxy.events).hasSize(Network.MAX_CONNECTIONS_PER_LANE).containsOnly("a b");
    }
  }

  @Test
  void keepsOrderWhenBothSidesConnectAtOnce() throws Exception {
    try (var first = new TransportFixture("a");
        var second = new TransportFixture("b")) {
      for (int index = 0; index < 500; index++) {
        first.send(second.info, index);
        second.send(first.info, index);
      }
      for (int index = 0; index < 500; index++) {
        assertThat(first.takeEvent()).isEqualTo("b:" + index);
        assertThat(second.takeEvent()).isEqualTo("a:" + index);
      }
    }
  }

  @Test
  void replacesConnectionsWhoseCloseWasLostInACut() throws Exception {
    try (var receiver = new TransportFixture("b");
        var proxy = new RecordingProxy(receiver.info);
        var sender = new TransportFixture("rail", "a", null, proxy.getProxies())) {
      sender.send(receiver.info, 1);
      assertThat(receiver.takeEvent()).isEqualTo("a:1");
      sender.loop.execute(() -> sender.transport.reconnect(receiver.info, 0));
      sender.send(receiver.info, 2);
      assertThat(List.of(receiver.takeEvent(), receiver.takeEvent()))
          .containsExactly("lost a", "a:2");
      receiver.send(sender.info, 3);
      assertThat(sender.takeEvent()).isEqualTo("b:3");
    }
  }

  @Test
  void reportsAPeerThatStops() throws Exception {
    try (var survivor = new TransportFixture("a")) {
      try (var stopping = new TransportFixture("b")) {
        stopping.send(survivor.info, 1);
        assertThat(survivor.takeEvent()).isEqualTo("b:1");
      }
      assertThat(survivor.takeEvent()).isEqualTo("lost b");
    }
  }

  @Test
  void closesAConnectionWhoseReceiverStallsPastTheQueueBound() throws Exception {
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    try (var sender = new TransportFixture("a");
        var receiver = new TransportFixture("b")) {
      sender.send(receiver.info, 0);
      assertThat(receiver.takeEvent()).isEqualTo("a:0");
      Batch batch = TransportFixture.createBatch(Network.MAX_CONNECTIONS_PER_LANE, 1 << 20);
      // An I/O thread reads this lane, so only the pause limits what a stalled node receives.
      sender.send(receiver.info, Lane.BACKLOG, 0, TransportFixture.createBatch(1, 10));
      assertThat(receiver.takeEvent()).isEqualTo("a:0");
      receiver.loop.execute(resumed::join);
      try {
        // These fit in the sender's queue. After a close, epoll would read despite the pause.
        int index = 1;
        PeerFrame ordered = new RepairFrame.RangeBatch(false, false, batch);
        for (; index <= 24; index++) {
          sender.loop.execute(() -> sender.transport.send(receiver.info, Lane.BACKLOG, ordered));
        }
        LongAdder readBytes =
            receiver.transport.getTraffic().getCounters("site", Lane.BACKLOG).receivedBytes();
        long previousBytes;
        do {
          previousBytes = readBytes.sum();
          Thread.sleep(200);
        } while (previousBytes < 4 << 20 || readBytes.sum() > previousBytes);
        assertThat(sender.events).isEmpty();
        assertThat(readBytes.sum()).isLessThan(8 << 20);

        for (; sender.events.isEmpty(); index++) {
          sender.send(receiver.info, Lane.CONTROL, index, batch);
          sender.loop.call(Node::getIncarnation).join();
        }
        assertThat(sender.takeEvent()).isEqualTo("lost b");
      } finally {
        resumed.complete(null);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"other cluster id", "no certificate", "other CA", "other server's certificate"})
  void refusesAServerWithWrongCredentials(String fault) throws Exception {
    Tls senderTls =
        switch (fault) {
          case "no certificate" -> null;
          case "other CA" -> createTls("bus", "a");
          case "other server's certificate" -> createTls("rail", "c");
          default -> createTls("rail", "a");
        };
    try (var receiver = new TransportFixture("rail", "b", createTls("rail", "b"), Map.of());
        var proxy = new RecordingProxy(receiver.info);
        var refused =
            new TransportFixture(
                fault.equals("other cluster id") ? "bus" : "rail",
                "a",
                senderTls,
                proxy.getProxies());
        var valid = new TransportFixture("rail", "d", createTls("rail", "d"), Map.of())) {
      refused.send(receiver.info, 1);
      assertThat(List.of(proxy.takeEvent(), proxy.takeEvent())).containsExactly("a b", "closed");
      valid.send(receiver.info, 2);
      assertThat(receiver.takeEvent()).isEqualTo("d:2");
      assertThat(refused.events).isEmpty();
    }
  }

  @Test
  void survivesMutatedHellosAndFrames() throws Exception {
    try (var receiver = new TransportFixture("b");
        var valid = new TransportFixture("d")) {
      byte[] stream = encodeHelloAndFrame("a", Lane.LIVE);
      Random random = new Random(1);
      for (int round = 0; round < 500; round++) {
        byte[] bytes = stream.clone();
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        sendAndClose(receiver, bytes);
      }
      valid.send(receiver.info, 2);
      for (String event = ""; !event.equals("d:2"); event = receiver.takeEvent()) {
        assertThat(event).doesNotStartWith("failure");
      }
    }
  }

  /** The end of the connection arrives while the channel moves to the node's thread. */
  @Test
  void reportsAConnectionThatClosesRightAfterItsHello() throws Exception {
    try (var receiver = new TransportFixture("b")) {
      for (int round = 0; round < 50; round++) {
        String sender = "a" + round;
        sendAndClose(receiver, encodeHelloAndFrame(sender, Lane.CONTROL));
        assertThat(List.of(receiver.takeEvent(), receiver.takeEvent()))
            .containsExactly(sender + ":1", "lost " + sender);
      }
    }
  }

  @Test
  void acceptsTheVersionRangeOfLaterReleaseAndSkipsItsUnknownFieldsAndFrames() throws Exception {
    try (var receiver = new TransportFixture("b")) {
      WireWriter transfer = new WireWriter();
      PeerFrame.CODEC.write(
          transfer, new ReplicationFrame.Transfer(7, TransportFixture.createBatch(1, 20)));
      byte[] notice = PeerFrame.CODEC.encode(new AdminFrame.LevelNotice(1));
      byte[] hello = encodeHello(PeerHello.VERSION, PeerHello.VERSION + 1);
      sendAndClose(
          receiver,
          joinFrames(
              Arrays.copyOf(hello, hello.length + 3),
              new byte[] {(byte) 0xFF, 0x7F, 1, 2, 3},
              Arrays.copyOf(notice, notice.length + 3),
              transfer.joinWithAttachments()));
      assertThat(receiver.takeEvent()).isEqualTo("a:7");
      assertThat(receiver.transport.getUnsupportedPeers().describePeers()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {PeerHello.VERSION - 1, PeerHello.VERSION + 1})
  void listsPeerWithoutCommonVersionUntilItIsUpgraded(int version) throws Exception {
    try (var receiver = new TransportFixture("b");
        Socket socket =
            new Socket(
                InetAddress.getLoopbackAddress(), Address.parse(receiver.info.address()).port())) {
      socket.getOutputStream().write(joinFrames(encodeHello(version, version)));
      assertThatThrownBy(() -> socket.getInputStream().read()).hasMessage("Connection reset");
      assertThat(receiver.transport.getUnsupportedPeers().describePeers())
          .containsExactly("a (peer protocol version " + version + ")");

      sendAndClose(receiver, encodeHelloAndFrame("a", Lane.CONTROL));
      assertThat(receiver.takeEvent()).isEqualTo("a:1");
      assertThat(receiver.transport.getUnsupportedPeers().describePeers()).isEmpty();
    }
  }

  private static byte[] encodeHello(int lowestVersion, int highestVersion) {
    ServerInfo info = new ServerInfo("a", "site", "localhost:1");
    return PeerHello.CODEC.encode(
        new PeerHello(
            lowestVersion,
            Ids.hashName("rail"),
            info,
            1,
            "b",
            0,
            Lane.CONTROL,
            0,
            highestVersion,
            3));
  }

  private static byte[] joinFrames(byte[]... frames) {
    ByteBuf stream = Unpooled.buffer();
    for (byte[] frame : frames) {
      stream.writeInt(frame.length).writeBytes(frame);
    }
    return ByteBufUtil.getBytes(stream);
  }

  private static byte[] encodeHelloAndFrame(String sender, Lane lane) {
    ByteBuf stream = Unpooled.buffer();
    FrameEncoder encoder = new FrameEncoder(ByteBufAllocator.DEFAULT);
    Consumer<ByteBuf> output =
        buffer -> {
          stream.writeBytes(buffer);
          buffer.release();
        };
    ServerInfo info = new ServerInfo(sender, "site", "localhost:1");
    encoder.encode(
        PeerHello.CODEC, new PeerHello(Ids.hashName("rail"), info, 1, "b", 0, lane, 0), output);
    encoder.encode(
        PeerFrame.CODEC,
        new ReplicationFrame.Transfer(1, TransportFixture.createBatch(1, 20)),
        output);
    return ByteBufUtil.getBytes(stream);
  }

  private static void sendAndClose(TransportFixture receiver, byte[] bytes) throws Exception {
    int port = Address.parse(receiver.info.address()).port();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(bytes);
    }
  }

  private Tls createTls(String clusterId, String serverId) throws Exception {
    SecurityDirectory security = new SecurityDirectory(directory.resolve(clusterId));
    CertificateAuthority authority =
        Files.exists(security.getCaKey())
            ? new CertificateAuthority(security)
            : CertificateAuthority.create(security, clusterId);
    authority.issue(serverId, List.of("localhost"), Duration.ofDays(1));
    return new Tls(security, serverId);
  }
}
