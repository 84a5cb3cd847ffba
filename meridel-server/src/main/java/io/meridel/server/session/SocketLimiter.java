package io.meridel.server.session;

import io.meridel.server.net.ThrottledLog;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.List;
import java.util.concurrent.Semaphore;

/** A handler of listeners that closes accepted sockets over a limit, before any handshake. */
@ChannelHandler.Sharable
public final class SocketLimiter extends ChannelInboundHandlerAdapter {
  private final ThrottledLog log = new ThrottledLog("server");
  private final int maxSockets;
  private final List<Semaphore> pools;

  public SocketLimiter(int maxSockets) {
    this(maxSockets, List.of(new Semaphore(maxSockets)));
  }

  private SocketLimiter(int maxSockets, List<Semaphore> pools) {
    this.maxSockets = maxSockets;
    this.pools = pools;
  }

  /** Returns a limiter that shares this one's limit, and then accepts {@code socketCount} more. */
  public SocketLimiter withReserve(int socketCount) {
    return new SocketLimiter(
        maxSockets + socketCount, List.of(pools.getFirst(), new Semaphore(socketCount)));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel accepted = (Channel) message;
    Semaphore permits = pools.stream().filter(Semaphore::tryAcquire).findFirst().orElse(null);
    if (permits != null) {
      accepted.closeFuture().addListener(_ -> permits.release());
      context.fireChannelRead(accepted);
    } else {
      log.logWarning(
          "closed a new socket at "
              + context.channel().localAddress()
              + ", because the limit of "
              + maxSockets
              + " are open");
      // The channel has no event loop yet, which close() needs.
      accepted.unsafe().closeForcibly();
    }
  }
}
