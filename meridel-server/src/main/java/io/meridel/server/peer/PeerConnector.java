package io.meridel.server.peer;

import io.meridel.server.config.Address;
import io.meridel.server.net.IoThreads;
import io.meridel.server.net.OutboundFrames;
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

  /** Ends a connection with unacknowledged bytes that the node's own timeouts have missed. */
  private static final int TCP_USER_TIMEOUT_MILLIS = 15_000;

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
    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, TCP_USER_TIMEOUT_MILLIS);
    growReceiveBuffer(channel);
    if (tls != null) {
      channel.pipeline().addLast(tls.createPeerAcceptorHandler(channel.alloc()));
    }
    new PeerConnection(context, listener, channel.eventLoop()).attach(channel);
  }

  /** Connects after {@code delayMicros} and sends {@code hello}. Called on the node's thread. */
  PeerConnection connect(
      ServerInfo peer,
      OutboundFrames hello,
      long delayMicros,
      int timeoutMillis,
      PeerConnection.Listener listener) {
    EventLoop eventLoop = io.getGroup().next();
    PeerConnection connection = new PeerConnection(context, listener, eventLoop);
    Address proxy = proxies.get(peer.site());
    String proxyLine = proxy == null ? "" : context.self().name() + " " + peer.name() + "\n";
    resolver
        .resolve(proxy == null ? peer.address() : proxy.toString())
        .thenAccept(
            address ->
                eventLoop.schedule(
                    () -> openSocket(connection, address, proxyLine, hello, timeoutMillis),
                    delayMicros,
                    TimeUnit.MICROSECONDS));
    return connection;
  }

  private void openSocket(
      PeerConnection connection,
      InetSocketAddress address,
      String proxyLine,
      OutboundFrames hello,
      int timeoutMillis) {
    if (address.isUnresolved()) {
      context.warnings().logWarning("cannot resolve the peer address " + address.getHostString());
    }
    if (address.isUnresolved() || connection.isAbandoned()) {
      hello.release();
      connection.reportClosed();
      return;
    }
    ChannelFuture connected =
        io.createBootstrap(
                connection.getEventLoop(),
                channel -> initializeOutbound(channel, connection, proxyLine))
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMillis)
            .option(EpollChannelOption.TCP_USER_TIMEOUT, TCP_USER_TIMEOUT_MILLIS)
            .connect(address);
    connected.addListener(
        result -> {
          if (result.isSuccess()) {
            growReceiveBuffer(connected.channel());
            // Netty completes this future before channelActive, which must write the proxy line
            // first.
            connection.getEventLoop().execute(() -> hello.writeTo(connected.channel()));
          } else {
            hello.release();
            connection.reportClosed();
          }
        });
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
