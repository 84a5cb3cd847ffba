package io.meridel.devcluster.proxy;

import io.meridel.devcluster.proxy.NetworkFaults.PathFaults;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a proxied connection. Bytes move from {@code unsent} through the bottleneck to
 * {@code inFlight}, and from there to the receiver when they are due.
 *
 * <p>A cut stops both moves and discards nothing, as TCP retransmission would, so the receiver
 * always gets a prefix of the stream. The end of the stream takes the same path as its bytes.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel.
final class Pipe extends ChannelInboundHandlerAdapter {
  /** With one-way delay, this allows 4 MiB for each round trip: Linux's default send buffer. */
  private static final int WINDOW_BYTES = 2 << 20;

  private static final int MIN_CHUNK_BYTES = 1_500;
  private static final int CHUNKS_PER_SECOND = 2_000;
  private static final long NEVER = Long.MAX_VALUE;

  /** A null {@code bytes} is the end of the stream. */
  private record Chunk(@Nullable ByteBuf bytes, long dueNanos) {}

  private final Tunnel tunnel;
  private final EventLoop eventLoop;
  private final Bottleneck bottleneck;
  private final ArrayDeque<ByteBuf> unsent = new ArrayDeque<>(2);
  private final ArrayDeque<Chunk> inFlight = new ArrayDeque<>(2);
  private PathFaults faults;
  private @Nullable Channel sender;
  private @Nullable Channel receiver;
  private @Nullable ScheduledFuture<?> timer;
  private long timerNanos = NEVER;
  private long nextSendNanos = System.nanoTime();
  private long bytesUntilReset;
  private int inFlightBytes;
  private boolean isEndUnsent;
  private boolean isDiscarding;

  Pipe(Tunnel tunnel, EventLoop eventLoop, Bottleneck bottleneck, PathFaults faults) {
    this.tunnel = tunnel;
    this.eventLoop = eventLoop;
    this.bottleneck = bottleneck;
    this.faults = faults;
    bytesUntilReset = drawResetOffset();
  }

  boolean isCut() {
    return faults.isCut();
  }

  void setFaults(PathFaults newFaults) {
    PathFaults oldFaults = faults;
    faults = newFaults;
    if (oldFaults.link().meanBytesBetweenResets() != newFaults.link().meanBytesBetweenResets()) {
      bytesUntilReset = drawResetOffset();
    }
    advance();
  }

  void setReceiver(Channel channel) {
    receiver = channel;
    advance();
  }

  /** Keeps the first bytes back for the round trip that TCP's handshake takes. */
  void delayForHandshake() {
    nextSendNanos = System.nanoTime() + faults.link().rttMicros() * 1_000;
  }

  /** Ends the stream after the bytes that were read so far. */
  void endStream() {
    isEndUnsent = true;
    advance();
  }

  /** Releases all bytes, and those that are read later, because the receiver is closed. */
  void discardStream() {
    isDiscarding = true;
    unsent.forEach(ByteBuf::release);
    unsent.clear();
    inFlight.stream().map(Chunk::bytes).filter(Objects::nonNull).forEach(ByteBuf::release);
    inFlight.clear();
    advance();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    sender = context.channel();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (isDiscarding) {
      bytes.release();
    } else {
      unsent.add(bytes);
    }
    advance();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // This event also fires inside a write, where advance() must not be reentered.
    if (context.channel().isWritable()) {
      eventLoop.execute(tunnel::advancePipes);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    tunnel.handleSenderClosed(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A reset by a killed server is routine; anything else is a defect or exhausted memory.
    if (!(cause instanceof IOException)) {
      context.fireExceptionCaught(cause);
    }
    context.close();
  }

  /** Moves all bytes that may move now, and sets the timer for the next ones. */
  void advance() {
    long wakeNanos = NEVER;
    Channel output = receiver;
    if (!isDiscarding && !isCut() && output != null) {
      long nowNanos = System.nanoTime();
      do {
        sendChunks(nowNanos);
      } while (deliverChunks(output, nowNanos));
      if (!unsent.isEmpty() && inFlightBytes < WINDOW_BYTES) {
        wakeNanos = nextSendNanos;
      }
      if (!inFlight.isEmpty() && output.isWritable()) {
        wakeNanos = Math.min(wakeNanos, inFlight.getFirst().dueNanos());
      }
    }
    setTimer(wakeNanos);
    if (sender != null) {
      sender.config().setAutoRead(unsent.isEmpty() && !(isDiscarding && isCut()));
    }
  }

  private void sendChunks(long nowNanos) {
    LinkSettings link = faults.link();
    while (!unsent.isEmpty() && inFlightBytes < WINDOW_BYTES && nextSendNanos <= nowNanos) {
      ByteBuf bytes;
      long departureNanos = nowNanos;
      if (link.bytesPerSecond() == 0) {
        bytes = unsent.removeFirst();
      } else {
        // A connection may exceed the queue's bound by one small chunk and then waits. Busy
        // connections thus take turns, and an idle one gets into the queue at once.
        bytes = takeUnsent(Math.max(MIN_CHUNK_BYTES, link.bytesPerSecond() / CHUNKS_PER_SECOND));
        departureNanos = bottleneck.enqueue(bytes.readableBytes(), link.bytesPerSecond(), nowNanos);
        nextSendNanos = departureNanos - link.queueMicros() * 1_000;
      }
      inFlightBytes += bytes.readableBytes();
      inFlight.add(new Chunk(bytes, departureNanos + drawDelayNanos()));
    }
    if (isEndUnsent && unsent.isEmpty()) {
      isEndUnsent = false;
      inFlight.add(new Chunk(null, nowNanos + drawDelayNanos()));
    }
  }

  private ByteBuf takeUnsent(long maxBytes) {
    return unsent.getFirst().readableBytes() <= maxBytes
        ? unsent.removeFirst()
        : unsent.getFirst().readRetainedSlice((int) maxBytes);
  }

  /** Returns whether any bytes were delivered. */
  private boolean deliverChunks(Channel output, long nowNanos) {
    boolean hasDelivered = false;
    while (!inFlight.isEmpty()
        && inFlight.getFirst().dueNanos() <= nowNanos
        && output.isWritable()) {
      ByteBuf bytes = inFlight.removeFirst().bytes();
      if (bytes == null) {
        output.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        return false;
      }
      inFlightBytes -= bytes.readableBytes();
      if (bytes.readableBytes() > bytesUntilReset) {
        bottleneck.addDeliveredBytes((int) bytesUntilReset);
        output.writeAndFlush(bytes.writerIndex(bytes.readerIndex() + (int) bytesUntilReset));
        // The sender learns of the reset through the opposite pipe, subject to its faults.
        output.config().setOption(ChannelOption.SO_LINGER, 0);
        output.close();
        discardStream();
        return false;
      }
      bytesUntilReset -= bytes.readableBytes();
      bottleneck.addDeliveredBytes(bytes.readableBytes());
      output.write(bytes, output.voidPromise());
      hasDelivered = true;
    }
    if (hasDelivered) {
      output.flush();
    }
    return hasDelivered;
  }

  private long drawDelayNanos() {
    return faults.link().rttMicros() * 500
        + ThreadLocalRandom.current().nextLong(faults.jitterMicros() + 1) * 1_000;
  }

  private long drawResetOffset() {
    long meanBytes = faults.link().meanBytesBetweenResets();
    return meanBytes == 0
        ? Long.MAX_VALUE
        : (long) (ThreadLocalRandom.current().nextExponential() * meanBytes);
  }

  private void setTimer(long wakeNanos) {
    if (wakeNanos == timerNanos) {
      return;
    }
    if (timer != null) {
      timer.cancel(false);
    }
    timerNanos = wakeNanos;
    timer =
        wakeNanos == NEVER
            ? null
            : eventLoop.schedule(
                this::handleTimer, wakeNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void handleTimer() {
    timer = null;
    timerNanos = NEVER;
    advance();
  }
}
