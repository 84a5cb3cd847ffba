package io.meridel.server.peer;

import io.meridel.core.node.Node;
import io.meridel.server.config.Address;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.config.SecurityConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.config.SiteConfig;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.net.IoThreads;
import io.meridel.server.security.Tls;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.ReplicationFrame;
import io.netty.channel.Channel;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A peer transport on a loopback port, with a node that only reports what arrives. */
final class TransportFixture implements AutoCloseable {
  final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  final IoThreads io;
  final NodeLoop loop = new NodeLoop("node", error -> events.add("failure " + error));
  final ServerInfo info;
  final PeerTransport transport;
  volatile BiConsumer<ServerInfo, ReplicationFrame.Transfer> frameHandler =
      (peer, frame) -> events.add(peer.name() + ":" + frame.requestId());

  TransportFixture(String clusterId, String name, @Nullable Tls tls, Map<String, Address> proxies)
      throws IOException {
    this(clusterId, name, tls, proxies, PeerTransport.MAX_BYTES_PER_KEY);
  }

  TransportFixture(
      String clusterId,
      String name,
      @Nullable Tls tls,
      Map<String, Address> proxies,
      long maxBytesPerKey)
      throws IOException {
    io = new IoThreads(8);
    CompletableFuture<PeerTransport> created = new CompletableFuture<>();
    Channel listener =
        io.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            channel -> created.join().initializeChannel(channel));
    Address address =
        new Address("localhost", ((InetSocketAddress) listener.localAddress()).getPort());
    List<ServerConfig> servers =
        List.of(
            createServer(name, address, 1), createServer("unused", new Address("localhost", 2), 3));
    LocalConfig config =
        new ClusterConfig(
                1,
                clusterId,
                SecurityConfig.LOOPBACK_ONLY,
                Map.of("cores", 8),
                List.of(new SiteConfig("site", proxies, servers)))
            .select(name, Path.of(""));
    info = config.getServerInfo();
    transport = new PeerTransport(config, loop, io, tls, maxBytesPerKey);
    loop.start((_, _) -> createNode());
    created.complete(transport);
  }

  TransportFixture(String name) throws IOException {
    this("rail", name, null, Map.of());
  }

  static Batch createBatch(long stream, int bodyBytes) {
    BatchHeader header =
        new BatchHeader(
            stream,
            1,
            1,
            "site",
            false,
            1,
            List.of(),
            0,
            Frontier.EMPTY,
            List.of(),
            0,
            List.of(new ProducerRun(ProducerId.hashName("test"), 1, 1)),
            List.of());
    byte[] encodedHeader = BatchHeader.CODEC.encode(header);
    byte[] content = new byte[Batch.PREFIX_BYTES + encodedHeader.length + bodyBytes];
    new SplittableRandom(bodyBytes).nextBytes(content);
    ByteBuffer bytes = ByteBuffer.allocateDirect(content.length).put(content).flip();
    Batch.writeEnvelope(bytes, encodedHeader);
    return new Batch(header, SharedBuffer.wrap(bytes));
  }

  void send(ServerInfo peer, Lane lane, long requestId, Batch batch) {
    loop.execute(() -> transport.send(peer, lane, new ReplicationFrame.Transfer(requestId, batch)));
  }

  void send(ServerInfo peer, long requestId) {
    send(peer, Lane.CONTROL, requestId, createBatch(1, 10));
  }

  String takeEvent() throws InterruptedException {
    return Objects.requireNonNull(events.poll(30, TimeUnit.SECONDS), "no event within 30 s");
  }

  @Override
  public void close() {
    loop.close();
    io.close();
  }

  private static ServerConfig createServer(String name, Address peer, int clientPort) {
    return new ServerConfig(
        name, peer, new Address("localhost", clientPort), null, null, null, name, Map.of());
  }

  private Node createNode() {
    long incarnation = Ids.generate(new SplittableRandom());
    return (Node)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Node.class},
            (_, method, arguments) -> {
              switch (method.getName()) {
                case "runCycle" -> {
                  return Long.MAX_VALUE;
                }
                case "hasDeferredBacklog" -> {
                  return false;
                }
                case "getBatchingFactor" -> {
                  return 0.0;
                }
                case "getFeatureLevel" -> {
                  return 1;
                }
                case "getIncarnation" -> {
                  return incarnation;
                }
                case "onFrame" -> {
                  if (arguments[2] instanceof ReplicationFrame.Transfer transfer) {
                    frameHandler.accept((ServerInfo) arguments[0], transfer);
                  }
                }
                case "onConnectionLost" -> events.add("lost " + ((ServerInfo) arguments[0]).name());
                default -> {}
              }
              return null;
            });
  }
}
