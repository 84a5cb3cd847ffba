package io.meridel.server.peer;

import io.meridel.server.config.Address;
import io.meridel.server.net.IoThreads;
import io.meridel.server.security.Tls;
import io.meridel.wire.ServerInfo;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens and accepts the sockets of peer connections, with their proxy line and TLS. */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome reaches the connection's listener.
final class PeerConnector {
  /**
   * Ends a connection attempt, a handshake or a wait for an acknowledgement. It covers two
   * retransmissions at a round trip of 3 s. No failover waits for it.
   */
  static final long MAX_TIMEOUT_MICROS = 30_000_000;

  /** Shorter than the idle timeout of NATs and firewalls. */
  private static final int KEEPALIVE_SECONDS = 10;

  private static final int INITIAL_RECEIVE_WINDOW_BYTES = 2 << 20;
  private static final ChannelOption<Integer> SO_RCVLOWAT =
      new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);

  private final PeerContext context;
  private final IoThreads io;
  private final @Nullable Tls tls;
  private final Map<String, Address> proxies;
  private final AddressResolver resolver = new AddressResolver();

  PeerConnector(
      PeerContext context, IoThreads io, @Nullable Tls tls, Map<String, Address> proxies) {
    this.context = context;
    this.io = io;
    this.tls = tls;
    this.proxies = proxies;
  }

  void accept(Channel channel, PeerConnection.Listener listener) {
    configureSocket(channel);
    if (tls != null) {
      channel.pipeline().addLast(tls.createPeerAcceptorHandler(channel.alloc()));
    }
    PeerConnection connection = new PeerConnection(context, channel.eventLoop());
    connection.attach(channel);
    connection.awaitHello(listener, MAX_TIMEOUT_MICROS);
  }

  /** Connects after {@code delayMicros}, and sends no hello yet. Called on the node's thread. */
  PeerConnection connect(
      ServerInfo peer,
      long delayMicros,
      long timeoutMicros,
      PeerConnection.ConnectListener listener) {
    EventLoop eventLoop = io.getGroup().next();
    PeerConnection connection = new PeerConnection(context, eventLoop);
    Address proxy = proxies.get(peer.site());
    String proxyLine = proxy == null ? "" : context.self().name() + " " + peer.name() + "\n";
    resolver
        .resolve(proxy == null ? peer.address() : proxy.toString())
        .thenAccept(
            address ->
                eventLoop.schedule(
                    () -> openSocket(connection, address, proxyLine, timeoutMicros, listener),
                    delayMicros,
                    TimeUnit.MICROSECONDS));
    return connection;
  }

  private void openSocket(
      PeerConnection connection,
      InetSocketAddress address,
      String proxyLine,
      long timeoutMicros,
      PeerConnection.ConnectListener listener) {
    if (address.isUnresolved()) {
      context.warnings().logWarning("cannot resolve the peer address " + address.getHostString());
    }
    if (address.isUnresolved() || connection.isAbandoned()) {
      connection.reportConnectFailed(listener);
      return;
    }
    long startMicros = context.loop().getUptimeMicros();
    ChannelFuture connected =
        io.createBootstrap(
                connection.getEventLoop(),
                channel -> initializeOutbound(channel, connection, proxyLine))
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) (timeoutMicros / 1000))
            .connect(address);
    connected.addListener(
        result -> {
          if (result.isSuccess()) {
            configureSocket(connected.channel());
            connection.reportConnected(listener, context.loop().getUptimeMicros() - startMicros);
          } else {
            connection.reportConnectFailed(listener);
          }
        });
  }

  private static void configureSocket(Channel channel) {
    channel
        .config()
        .setOption(EpollChannelOption.TCP_USER_TIMEOUT, (int) (MAX_TIMEOUT_MICROS / 1000));
    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
    channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
    growReceiveBuffer(channel);
  }

  /**
   * Lets a burst or a rerouted stream pass without waiting round trips for Linux to grow the
   * buffer. Raising the low-water mark grows it at once. SO_RCVBUF would end its automatic tuning,
   * and is often capped at 208 KiB.
   */
  private static void growReceiveBuffer(Channel channel) {
    channel.config().setOption(SO_RCVLOWAT, INITIAL_RECEIVE_WINDOW_BYTES);
    channel.config().setOption(SO_RCVLOWAT, 1);
  }

  private void initializeOutbound(Channel channel, PeerConnection connection, String proxyLine) {
    if (!proxyLine.isEmpty()) {
      channel
          .pipeline()
          .addLast(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelActive(ChannelHandlerContext handlerContext) {
                  handlerContext.writeAndFlush(
                      Unpooled.wrappedBuffer(proxyLine.getBytes(StandardCharsets.US_ASCII)));
                  handlerContext.fireChannelActive().pipeline().remove(this);
                }
              });
    }
    if (tls != null) {
      channel.pipeline().addLast(tls.createPeerConnectorHandler(channel.alloc()));
    }
    connection.attach(channel);
  }
}
