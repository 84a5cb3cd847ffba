package io.meridel.server.peer;

import io.meridel.server.net.FrameDecoder;
import io.meridel.server.net.FrameEncoder;
import io.meridel.server.net.NettyBuffer;
import io.meridel.server.net.OutboundFrames;
import io.meridel.server.net.ZeroCopySender;
import io.meridel.server.security.Tls;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchReceipts;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.MessageLimits;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.LinkFrame;
import io.meridel.wire.peer.PeerFrame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a server. Its I/O thread checks the hello and decodes frames, and passes every
 * event to the node's thread in order. On some lanes the node's thread takes over as the I/O thread
 * after the hello, so it never runs a TLS handshake or reads from an unauthenticated peer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The result of a close arrives as onClosed.
final class PeerConnection extends ChannelInboundHandlerAdapter {
  private static final int MAX_FRAME_BYTES = 2 * MessageLimits.MAX_BATCH_BYTES;
  private static final long PARTIAL_FRAME_INTERVAL_MICROS = 10_000;
  private static final int DISPATCH_BYTES = 256 << 10;
  private static final int MAX_UNHANDLED_BYTES = 4 << 20;

  /** Counted for each frame towards the unhandled bytes, for its decoded objects. */
  private static final int FRAME_OVERHEAD_BYTES = 256;

  private static final AtomicBoolean warnedOfCongestionControl = new AtomicBoolean();

  private final PeerContext context;
  private final FrameDecoder decoder = new FrameDecoder(PeerHello.MAX_BYTES);
  private final AtomicLong unwrittenBytes = new AtomicLong();
  private final AtomicLong unhandledBytes = new AtomicLong();

  /** Set on the node's thread when it has no more use for this connection or its events. */
  private volatile boolean abandoned;

  /** Set while the channel is between two event loops, when no thread may use it. */
  private volatile boolean moving;

  private volatile EventLoop eventLoop;
  private volatile boolean failed;

  // Written on the I/O thread, before the task that lets the node's thread read them.
  private @Nullable Channel channel;
  private @Nullable PeerHello remoteHello;
  private @Nullable WideAreaSocket wideAreaSocket;
  private TrafficCounters.@Nullable Counters counters;

  private long connectMicros;
  private long roundTripMicros;

  /** Null until the hello is awaited. */
  private volatile @Nullable Listener listener;

  // Used on the node's thread only.
  private long writtenBytes;

  // Used on the I/O thread only.
  private List<Received> received = new ArrayList<>();
  private long receivedBytes;
  private long helloSentMicros;
  private @Nullable BatchReceipts receipts;

  /** When the first bytes of the decoder's partial frame arrived, or 0. */
  private long frameStartMicros;

  private long partialFrameReportedMicros;

  /** Receives the outcome of a connection attempt on the node's thread, unless it is abandoned. */
  interface ConnectListener {
    void onConnected(PeerConnection connection);

    void onConnectFailed(PeerConnection connection);
  }

  /** Receives a connection's events on the node's thread, until the connection is abandoned. */
  interface Listener {
    void onHello(PeerConnection connection, PeerHello hello);

    void onFrame(PeerHello hello, PeerFrame frame);

    /** More bytes have arrived of a frame that began to arrive {@code ageMicros} ago. */
    void onPartialFrame(PeerHello hello, long ageMicros);

    void onBacklogAcknowledged(PeerHello hello);

    /** Repeats while {@link #findStall} finds one. */
    void onStall();

    void onClosed(PeerConnection connection);
  }

  private record Received(PeerFrame frame, ByteBuf buffer) {}

  PeerConnection(PeerContext context, EventLoop eventLoop) {
    this.context = context;
    this.eventLoop = eventLoop;
  }

  /** Completes the pipeline of this connection's channel. */
  void attach(Channel newChannel) {
    channel = newChannel;
    OutboundFrames.configureChannel(newChannel);
    newChannel.pipeline().addLast(decoder, this);
  }

  /** Gives all further events to {@code newListener}. Called on the I/O thread. */
  void awaitHello(Listener newListener, long timeoutMicros) {
    listener = newListener;
    Channel socket = Objects.requireNonNull(channel);
    if (!socket.isActive()) {
      reportClosed();
      return;
    }
    var timeout =
        eventLoop.schedule(this::closeUnlessEstablished, timeoutMicros, TimeUnit.MICROSECONDS);
    socket.closeFuture().addListener(_ -> timeout.cancel(false));
  }

  /** Starts the handshake of a connection that this server has opened. */
  void sendHello(OutboundFrames hello, Listener newListener, long timeoutMicros) {
    eventLoop.execute(
        () -> {
          helloSentMicros = context.loop().getUptimeMicros();
          awaitHello(newListener, timeoutMicros);
          hello.writeTo(Objects.requireNonNull(channel));
        });
  }

  /** Returns how long TCP's handshake took, if this server has opened the connection. */
  long getConnectMicros() {
    return connectMicros;
  }

  /** Returns the round trip that the handshake has measured. */
  long getRoundTripMicros() {
    return roundTripMicros;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  boolean isAbandoned() {
    return abandoned;
  }

  PeerHello getRemoteHello() {
    return Objects.requireNonNull(remoteHello);
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  long getUnwrittenBytes() {
    return unwrittenBytes.get();
  }

  /** Returns null unless this is a connection to another site that is stalled at this moment. */
  WideAreaSocket.@Nullable Stall findStall() {
    return wideAreaSocket == null ? null : wideAreaSocket.findStall();
  }

  boolean fillsPath() {
    return wideAreaSocket != null && wideAreaSocket.fillsPath();
  }

  boolean isRoundTripOutdated() {
    return wideAreaSocket != null && wideAreaSocket.isRoundTripOutdated();
  }

  boolean hasReceivedSince(long timeMicros) {
    return wideAreaSocket != null && wideAreaSocket.hasReceivedSince(timeMicros);
  }

  /** Writes and flushes {@code frames} on the I/O thread. */
  void write(OutboundFrames frames) {
    writtenBytes += frames.getByteCount();
    if (counters != null) {
      counters.sentBytes().add(frames.getByteCount());
      counters.sentFrames().add(frames.getFrameCount());
    }
    unwrittenBytes.addAndGet(frames.getByteCount());
    if (eventLoop.inEventLoop()) {
      writeNow(frames);
    } else {
      eventLoop.execute(() -> writeNow(frames));
    }
  }

  /** Closes the connection. The listener gets no further event. */
  void abandon() {
    abandoned = true;
    eventLoop.execute(this::reset);
  }

  void reportConnected(ConnectListener connectListener, long durationMicros) {
    connectMicros = durationMicros;
    runOnNodeThread(() -> connectListener.onConnected(this));
  }

  void reportConnectFailed(ConnectListener connectListener) {
    runOnNodeThread(() -> connectListener.onConnectFailed(this));
  }

  @Override
  public void channelRead(ChannelHandlerContext handlerContext, Object message) {
    ByteBuf buffer = (ByteBuf) message;
    try {
      if (failed) {
        return;
      }
      frameStartMicros = 0;
      if (counters == null) {
        handleHello(handlerContext, NettyBuffer.wrap(buffer));
        return;
      }
      PeerFrame frame = PeerFrame.CODEC.decodeKnown(NettyBuffer.wrap(buffer));
      if (frame instanceof LinkFrame.Receipt(int byteCount)) {
        ZeroCopySender.getSender(handlerContext.channel()).recordReceipt(byteCount);
      } else if (frame != null) {
        confirmBatch(handlerContext.channel(), frame.getLiveBatch());
        received.add(new Received(frame, buffer.retain()));
        receivedBytes += FRAME_OVERHEAD_BYTES + buffer.readableBytes();
      }
      counters.receivedBytes().add((long) Integer.BYTES + buffer.readableBytes());
      counters.receivedFrames().increment();
      if (receivedBytes >= DISPATCH_BYTES) {
        dispatchReceived();
      }
    } finally {
      buffer.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext handlerContext) {
    dispatchReceived();
    if (decoder.hasPartialFrame() && counters != null && !moving) {
      reportPartialFrame();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext handlerContext) {
    dispatchReceived();
    reportClosed();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable error) {
    // A reset is routine on a failing link, and the node reports links itself.
    if (!failed && !(error instanceof IOException)) {
      Throwable cause =
          error instanceof DecoderException && error.getCause() != null ? error.getCause() : error;
      String remote =
          remoteHello == null
              ? String.valueOf(handlerContext.channel().remoteAddress())
              : remoteHello.sender().name();
      context
          .warnings()
          .logWarning(
              "closed the peer connection with "
                  + remote
                  + ": "
                  + (cause instanceof MalformedDataException ? cause.getMessage() : cause));
    }
    reset();
  }

  private void handleHello(ChannelHandlerContext handlerContext, SharedBuffer bytes) {
    PeerHello hello = acceptHello(handlerContext, bytes);
    remoteHello = hello;
    EpollSocketChannel socket = (EpollSocketChannel) handlerContext.channel();
    // Only the reply to a hello measures the path beyond a proxy.
    roundTripMicros =
        helloSentMicros == 0
            ? socket.tcpInfo().rtt()
            : context.loop().getUptimeMicros() - helloSentMicros;
    counters = context.traffic().getCounters(hello.sender().site(), hello.lane());
    decoder.setMaxFrameBytes(MAX_FRAME_BYTES);
    if (hello.lane() == Lane.BACKLOG) {
      decoder.setFramePool(context.backlogFrames());
    }
    if (!hello.sender().site().equals(context.self().site())) {
      configureWideArea(socket, hello.lane());
    }
    if (context.nodeThreadLanes().contains(hello.lane())
        || RoutePool.isForSmallFrames(hello.lane(), hello.index())) {
      moving = true;
      handlerContext
          .channel()
          .deregister()
          .addListener(_ -> moveToNodeThread(handlerContext.channel()));
    } else {
      if (wideAreaSocket == null && handlerContext.pipeline().get(SslHandler.class) == null) {
        receipts = new BatchReceipts();
      }
      reportHello();
    }
  }

  private void confirmBatch(Channel socket, @Nullable Batch batch) {
    int byteCount = receipts == null || batch == null ? 0 : receipts.recordBatch(batch);
    if (byteCount > 0) {
      OutboundFrames frames = new OutboundFrames();
      frames.add(
          new FrameEncoder(socket.alloc()), PeerFrame.CODEC, new LinkFrame.Receipt(byteCount));
      frames.writeTo(socket);
    }
  }

  /** Authenticates the sender before it checks the version, which it reports in the status. */
  private PeerHello acceptHello(ChannelHandlerContext handlerContext, SharedBuffer bytes) {
    PeerHello.Prefix prefix = PeerHello.Prefix.parse(bytes, context.clusterId());
    String name = prefix.sender().name();
    if (listener == null) {
      throw new MalformedDataException("server " + name + " sent its hello first");
    }
    SslHandler sslHandler = handlerContext.pipeline().get(SslHandler.class);
    if (sslHandler != null) {
      String certifiedName = Tls.getCertifiedName(sslHandler);
      if (!certifiedName.equals(name)) {
        throw new MalformedDataException(
            "server " + name + " presented the certificate of " + certifiedName);
      }
      if (!context.revokedKeys().admitPeer(sslHandler, handlerContext.channel())) {
        throw new MalformedDataException("server " + certifiedName + " presented a revoked key");
      }
    }
    if (!prefix.hasCommonVersion()) {
      context.unsupportedPeers().addPeer(name, "peer protocol version " + prefix.lowestVersion());
      throw new MalformedDataException(
          "server %s has peer protocol version %d, which is not supported; expected %d"
              .formatted(name, prefix.lowestVersion(), PeerHello.VERSION));
    }
    PeerHello hello = PeerHello.parse(bytes, context.self().name());
    context.unsupportedPeers().recordRelease(hello, context.loop().getNode().getFeatureLevel());
    return hello;
  }

  private void configureWideArea(EpollSocketChannel socket, Lane lane) {
    wideAreaSocket =
        new WideAreaSocket(
            socket,
            lane,
            context.loop()::getUptimeMicros,
            () -> notifyListener(Listener::onStall),
            () -> notifyListener(target -> target.onBacklogAcknowledged(getRemoteHello())));
    if (!wideAreaSocket.trySelectBbr() && !warnedOfCongestionControl.getAndSet(true)) {
      context
          .warnings()
          .logWarning(
              "cannot select the congestion control bbr, so packet loss limits the rate between sites;"
                  + " run 'modprobe tcp_bbr', and keep bbr in net.ipv4.tcp_allowed_congestion_control");
    }
  }

  private void moveToNodeThread(Channel deregistered) {
    if (deregistered.isActive()) {
      eventLoop = context.loop().getSocketLoop();
      // A listener that is added after the registration could run after the channel's first events.
      eventLoop.register(
          deregistered
              .newPromise()
              .addListener(
                  result -> {
                    reportHello();
                    if (!result.isSuccess()) {
                      reportClosed();
                    }
                  }));
    } else {
      reportHello();
      // Netty fires no channelInactive for a channel that closes while its deregistration is
      // pending.
      reportClosed();
    }
  }

  /** Reports the hello, and then the events that waited for the channel to move. */
  private void reportHello() {
    moving = false;
    notifyListener(target -> target.onHello(this, getRemoteHello()));
    dispatchReceived();
    if (failed) {
      reset();
    }
  }

  private void reportClosed() {
    notifyListener(target -> target.onClosed(this));
  }

  private void reportPartialFrame() {
    long nowMicros = context.loop().getUptimeMicros();
    if (frameStartMicros == 0) {
      frameStartMicros = nowMicros;
      partialFrameReportedMicros = nowMicros;
    } else if (nowMicros - partialFrameReportedMicros >= PARTIAL_FRAME_INTERVAL_MICROS) {
      partialFrameReportedMicros = nowMicros;
      long ageMicros = nowMicros - frameStartMicros;
      notifyListener(target -> target.onPartialFrame(getRemoteHello(), ageMicros));
    }
  }

  private void writeNow(OutboundFrames frames) {
    if (wideAreaSocket != null) {
      wideAreaSocket.recordWrite();
    }
    frames
        .writeTo(Objects.requireNonNull(channel))
        .addListener(
            result -> {
              unwrittenBytes.addAndGet(-frames.getByteCount());
              if (!result.isSuccess()) {
                reset();
              }
            });
  }

  private void dispatchReceived() {
    if (received.isEmpty() || moving) {
      return;
    }
    List<Received> frames = received;
    long byteCount = receivedBytes;
    received = new ArrayList<>();
    receivedBytes = 0;
    if (unhandledBytes.addAndGet(byteCount) > MAX_UNHANDLED_BYTES) {
      updateAutoRead();
    }
    executeInOrder(() -> handleFrames(frames, byteCount));
  }

  private void handleFrames(List<Received> frames, long byteCount) {
    for (Received next : frames) {
      if (!abandoned) {
        Objects.requireNonNull(listener).onFrame(getRemoteHello(), next.frame());
      }
      next.buffer().release();
    }
    if (unhandledBytes.getAndAdd(-byteCount) > MAX_UNHANDLED_BYTES) {
      eventLoop.execute(this::updateAutoRead);
    }
  }

  private void updateAutoRead() {
    Objects.requireNonNull(channel)
        .config()
        .setAutoRead(unhandledBytes.get() <= MAX_UNHANDLED_BYTES);
  }

  private void closeUnlessEstablished() {
    if (remoteHello == null) {
      reset();
    }
  }

  /** Closes below TLS and without lingering, so stale bytes never reach a link after it heals. */
  private void reset() {
    failed = true;
    if (!moving && channel != null && channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
      if (tlsContext == null) {
        channel.close();
      } else {
        tlsContext.close();
      }
    }
  }

  private void notifyListener(Consumer<Listener> event) {
    Listener target = listener;
    if (target != null) {
      runOnNodeThread(() -> event.accept(target));
    }
  }

  private void runOnNodeThread(Runnable event) {
    executeInOrder(
        () -> {
          if (!abandoned) {
            event.run();
          }
        });
  }

  /** All events of a connection use one queue, which keeps their order. */
  private void executeInOrder(Runnable task) {
    switch (remoteHello == null ? Lane.CONTROL : remoteHello.lane()) {
      case CONTROL -> context.loop().executeControl(task);
      case LIVE -> context.loop().execute(task);
      case BACKLOG -> context.loop().executeBacklog(task);
    }
  }
}
