package io.meridel.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.loop.NodeLoop;
import io.meridel.server.net.IoThreads;
import io.meridel.server.security.Permissions;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageLimits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * The native listener on loopback, over a {@link FakeNode}. After each test it checks that the
 * node's thread survived and that closing the clients returned every resource.
 */
public class SessionFixture implements BeforeEachCallback, AfterEachCallback {
  public static final long CLUSTER_ID = 42;
  public static final int MAX_CONNECTIONS = 64;
  public static final int MAX_PAYLOAD_BYTES = 64 << 10;
  public static final int BUFFER_BYTES = 1 << 20;

  /** May use only subjects under {@code crew}. */
  public static final String RESTRICTED_USER = "crew";

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final List<Throwable> nodeFailures = new CopyOnWriteArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();
  private NodeLoop loop;
  private IoThreads io;
  private FakeNode node;
  private SessionServices services;
  private Channel nativeListener;

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    loop = new NodeLoop("node", nodeFailures::add);
    io = new IoThreads(4);
    SessionConfig config =
        new SessionConfig(
            CLUSTER_ID,
            new ServerInfo("a", "site", ""),
            new MessageLimits(MAX_PAYLOAD_BYTES, 1024),
            MAX_CONNECTIONS,
            BUFFER_BYTES,
            BUFFER_BYTES,
            1 << 20);
    services =
        new SessionServices(
            loop,
            config,
            SessionFixture::authenticate,
            () -> CompletableFuture.completedFuture("{}"));
    loop.start(
        (listener, _) -> {
          node = new FakeNode(loop, listener);
          return node.createProxy();
        });
    nativeListener = listen(channel -> NativeConnection.initializeChannel(channel, services));
    nativeListener.pipeline().addFirst(new SocketLimiter(config.computeMaxSockets()));
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    try {
      for (Socket socket : sockets) {
        socket.close();
      }
      assertThat(nodeFailures).isEmpty();
      changeNode(fake -> fake.setWritesPaused(false));
      waitUntil(
          "all quotas are free",
          () -> getUsage().equals(new SessionServices.Usage(0, 0, 0, 0, 0, 0, 0, 0)));
      awaitAdapterResources();
      waitUntil(
          "all core subscriptions are closed",
          () -> queryNode(fake -> fake.subscriptionCount) == 0);
      waitUntil(
          "all batches are released",
          () -> queryNode(fake -> fake.buffers.stream().allMatch(buffer -> buffer.refCnt() == 1)));
      // A connection that was accepted late can still add a batch on the node's thread.
      changeNode(fake -> fake.buffers.forEach(ByteBuf::release));
    } finally {
      io.close();
      services.close();
      loop.close();
    }
  }

  public Socket connectNative() throws IOException {
    return connect(nativeListener);
  }

  /** Waits until an adapter under test has returned its own resources. */
  protected void awaitAdapterResources() {}

  protected Channel listen(Consumer<Channel> initializer) throws IOException {
    return io.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), initializer);
  }

  public SessionServices getServices() {
    return services;
  }

  public SessionServices.Usage getUsage() {
    return services.getUsage();
  }

  public <T> T queryNode(Function<FakeNode, T> query) {
    return loop.call(_ -> query.apply(node))
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  public void changeNode(Consumer<FakeNode> change) {
    var _ =
        queryNode(
            fake -> {
              change.accept(fake);
              return true;
            });
  }

  /** Delivers one batch with a message for each subject, as if it came from another server. */
  public void deliver(List<Header> headers, byte[] payload, String... subjects) {
    MessageBlockBuilder builder = new MessageBlockBuilder();
    for (String subject : subjects) {
      builder.add(subject, headers, payload);
    }
    changeNode(
        fake ->
            fake.append(
                new ProducerRun(new ProducerId(1, fake.runs.size()), 1, subjects.length),
                Frontier.EMPTY,
                builder.build()));
  }

  public void deliver(String... subjects) {
    deliver(List.of(), new byte[1000], subjects);
  }

  public void waitUntil(String description, BooleanSupplier condition) {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline)
          .as("timeout until %s; %s", description, getUsage())
          .isNegative();
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Returns a copy of {@code bytes} with a few bytes changed, and sometimes cut short. */
  public static byte[] mutate(byte[] bytes, Random random) {
    byte[] mutated = bytes.clone();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      mutated[random.nextInt(mutated.length)] =
          (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(4) - 1);
    }
    return random.nextInt(8) == 0
        ? Arrays.copyOf(mutated, random.nextInt(mutated.length))
        : mutated;
  }

  protected Socket connect(Channel listener) throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.connect(listener.localAddress());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }

  private static @Nullable Permissions authenticate(String user, String password) {
    return switch (user) {
      case "" -> Permissions.ALL;
      case RESTRICTED_USER -> new Permissions(false, List.of("crew/#"), List.of("crew/#"));
      default -> null;
    };
  }
}
