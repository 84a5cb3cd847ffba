package io.meridel.server.session;

import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The socket of a client in any protocol: admission, coalesced flushes, backpressure, timeouts and
 * an orderly close. All calls are on the channel's event loop.
 */
public final class ClientChannel {
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(128 << 10, 256 << 10);
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;
  private static final long LINGER_MILLIS = 2_000;
  private static final int REQUESTS_PER_NODE_ROUND_TRIP = 256;

  /** Deliveries stop at the water mark, so only unread replies add up to this. */
  public static final long MAX_UNSENT_BYTES = 32 << 20;

  /** The kernel would otherwise keep megabytes for each client that does not read. */
  private static final long MAX_KERNEL_UNSENT_BYTES = 128 << 10;

  private final Channel channel;
  private final SessionServices services;
  private final @Nullable PartialFrameLimiter frameLimiter;
  private final Set<PauseReason> pauseReasons = EnumSet.noneOf(PauseReason.class);
  private final Runnable flushTask = this::flush;
  private @Nullable Future<?> idleCheck;
  private long lastPacketNanos;
  private volatile long lastInputNanos;
  private volatile boolean reading = true;
  private int requestCount;
  private boolean flushScheduled;
  private boolean closing;

  /** Why a connection is not read. */
  public enum PauseReason {
    HANDSHAKE,
    FRAME_BUDGET,
    PUBLISH_WINDOW,
    NODE_QUEUE
  }

  /**
   * Adds a handler that must precede the protocol's decoder. Closes {@code channel} unless {@link
   * #setIdleTimeout} follows within the handshake timeout.
   *
   * @param lengthParser null for a protocol that bounds its partly read input by itself
   */
  public ClientChannel(
      Channel channel, SessionServices services, @Nullable FrameLengthParser lengthParser) {
    this.channel = channel;
    this.services = services;
    frameLimiter =
        lengthParser == null
            ? null
            : new PartialFrameLimiter(
                this,
                lengthParser,
                services.handshakeFrames.getShare(""),
                ClientProtocol.computeMaxClientFrameBytes(services.getConfig().messageLimits()));
    if (frameLimiter != null) {
      channel.pipeline().addLast(frameLimiter);
    }
    channel.config().setWriteBufferWaterMark(WATER_MARK);
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_KERNEL_UNSENT_BYTES);
    services.connections.charge(1);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              closing = true;
              cancelIdleCheck();
              services.connections.release(1);
            });
    idleCheck =
        channel.eventLoop().schedule(this::abort, HANDSHAKE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Passes {@code handler} the cause, on the event loop, if {@code login} is revoked while the
   * connection is open. The handler must close the connection.
   */
  public void watchLogin(Login login, Consumer<SessionException> handler) {
    Runnable check = () -> scheduleLoginCheck(login, handler);
    Runnable removeListener = services.getAuthenticator().addListener(check);
    channel.closeFuture().addListener(_ -> removeListener.run());
    // The users may have changed before the listener was added.
    check.run();
  }

  /** Admits an authenticated client, or throws if the server has too many connections. */
  public void admitClient(String user) {
    long count = services.connections.getUsed();
    int limit = services.getConfig().maxConnections();
    if (count > limit) {
      throw new SessionException(
          ErrorCode.LIMIT_EXCEEDED, count + " client connections exceed maxConnections " + limit);
    }
    if (frameLimiter != null) {
      frameLimiter.setBudget(services.partialFrames.getShare(services.selectVerifiedUser(user)));
    }
  }

  /** Returns the client's address and port. Thread-safe. */
  public String formatAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? NetUtil.toSocketAddressString(address.getHostString(), address.getPort())
        : String.valueOf(channel.remoteAddress());
  }

  public Channel getChannel() {
    return channel;
  }

  /** Returns whether the connection is closed or is only sending what was already written. */
  public boolean isClosing() {
    return closing;
  }

  public boolean isWritable() {
    return !closing && channel.isWritable();
  }

  /** Takes ownership of {@code message}. One flush follows all writes of the current tasks. */
  public void write(Object message) {
    if (closing) {
      ReferenceCountUtil.release(message);
      return;
    }
    // A void promise would report a reset after the handlers are gone, with a warning for each
    // write.
    channel.write(message).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    if (channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      abort();
    } else if (!flushScheduled) {
      flushScheduled = true;
      Tasks.post(channel.eventLoop(), flushTask);
    }
  }

  public void setPaused(PauseReason reason, boolean paused) {
    if (paused ? pauseReasons.add(reason) : pauseReasons.remove(reason)) {
      recordPacket();
      reading = pauseReasons.isEmpty();
      updateReading();
    }
  }

  /** Counts a request that queues work for the node, and bounds that work by pausing reads. */
  public void recordRequest() {
    if (++requestCount == REQUESTS_PER_NODE_ROUND_TRIP) {
      setPaused(PauseReason.NODE_QUEUE, true);
      runAfterNodeRoundTrip(
          () -> {
            requestCount = 0;
            setPaused(PauseReason.NODE_QUEUE, false);
          });
    }
  }

  /** Runs {@code task} on the event loop once the node's thread has run all earlier tasks. */
  public void runAfterNodeRoundTrip(Runnable task) {
    services.getLoop().execute(() -> Tasks.post(channel.eventLoop(), task));
  }

  /** Runs {@code task} on the event loop after the node's next cycle, however long its queue is. */
  public void runAfterNodeCycle(Runnable task) {
    services.getLoop().executeControl(() -> Tasks.post(channel.eventLoop(), task));
  }

  /** Restarts the idle timeout. */
  public void recordPacket() {
    lastPacketNanos = System.nanoTime();
    lastInputNanos = lastPacketNanos;
  }

  /** Restarts the idle timeout for a packet that is still arriving. */
  void recordPartialPacket() {
    lastInputNanos = System.nanoTime();
  }

  /** Returns for how long the connection has been read and gave no input. Thread-safe. */
  long getSilenceMillis() {
    return reading ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastInputNanos) : 0;
  }

  /** Returns whether the connection has been read since {@code startNanos} and gave no packet. */
  boolean isIdleSince(long startNanos) {
    return pauseReasons.isEmpty() && lastPacketNanos - startNanos <= 0;
  }

  /** Runs {@code action} after {@code millis} of reading with no packet; 0 is no timeout. */
  public void setIdleTimeout(long millis, Runnable action) {
    cancelIdleCheck();
    recordPacket();
    if (millis > 0) {
      checkIdle(TimeUnit.MILLISECONDS.toNanos(millis), action);
    }
  }

  /**
   * Sends what was written and then closes. Input is discarded meanwhile: closing a socket with
   * unread input resets it, which can destroy the last frame before the client reads it.
   */
  public void closeAfterWrites() {
    if (closing) {
      return;
    }
    closing = true;
    cancelIdleCheck();
    idleCheck = channel.eventLoop().schedule(this::abort, LINGER_MILLIS, TimeUnit.MILLISECONDS);
    channel.pipeline().addFirst(new InputDiscarder());
    updateReading();
    ChannelFuture written = channel.writeAndFlush(channel.alloc().buffer(0));
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    (tls == null ? written : tls.closeOutbound())
        .addListener(
            _ -> {
              var _ = ((DuplexChannel) channel).shutdownOutput();
            });
  }

  public void abort() {
    closing = true;
    var _ = channel.close();
  }

  /** Netty takes a paused socket out of epoll at the end of its input, and cannot add it again. */
  private void updateReading() {
    if (!((DuplexChannel) channel).isInputShutdown()) {
      channel.config().setAutoRead(closing || pauseReasons.isEmpty());
    }
  }

  private void scheduleLoginCheck(Login login, Consumer<SessionException> handler) {
    Tasks.post(
        channel.eventLoop(),
        () -> {
          if (!channel.eventLoop().inEventLoop()) {
            // The channel has moved to the event loop of its session.
            scheduleLoginCheck(login, handler);
            return;
          }
          SessionException cause = closing ? null : login.findRevocation();
          if (cause != null) {
            handler.accept(cause);
          }
        });
  }

  private void checkIdle(long timeoutNanos, Runnable action) {
    if (closing) {
      return;
    }
    long remainingNanos =
        pauseReasons.isEmpty() ? lastInputNanos + timeoutNanos - System.nanoTime() : timeoutNanos;
    if (remainingNanos <= 0) {
      action.run();
    } else {
      idleCheck =
          channel
              .eventLoop()
              .schedule(
                  () -> checkIdle(timeoutNanos, action), remainingNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void cancelIdleCheck() {
    if (idleCheck != null) {
      idleCheck.cancel(false);
    }
  }

  private void flush() {
    flushScheduled = false;
    channel.flush();
  }

  private static final class InputDiscarder extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ReferenceCountUtil.release(message);
    }
  }
}
