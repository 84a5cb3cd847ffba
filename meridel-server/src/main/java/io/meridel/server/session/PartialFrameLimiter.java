package io.meridel.server.session;

import io.meridel.wire.client.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Precedes a protocol's decoder, and lets it start on a large, incomplete frame only with a
 * reservation from a {@link FrameBudget}. Until then the connection is not read.
 */
final class PartialFrameLimiter extends ChannelInboundHandlerAdapter {
  private final ClientChannel client;
  private final FrameLengthParser lengthParser;
  private final ArrayDeque<ByteBuf> queuedInput = new ArrayDeque<>();
  private FrameBudget.Share budget;
  private final int maxFrameBytes;
  private FrameBudget.@Nullable Reservation reservation;

  /** The bytes at the start of the first queued buffer that are parsed but not forwarded. */
  private int parsedBytes;

  private long remainingBodyBytes;
  private long receivedBytes;
  private boolean rateCheckScheduled;

  /** A frame reserves at most {@code maxFrameBytes}, because the decoder rejects a larger one. */
  PartialFrameLimiter(
      ClientChannel client,
      FrameLengthParser lengthParser,
      FrameBudget.Share budget,
      int maxFrameBytes) {
    this.client = client;
    this.lengthParser = lengthParser;
    this.budget = budget;
    this.maxFrameBytes = maxFrameBytes;
  }

  /** Changes the budget of later frames. */
  void setBudget(FrameBudget.Share budget) {
    this.budget = budget;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    receivedBytes += input.readableBytes();
    queuedInput.add(input);
    forwardInput(context);
  }

  /** The queued input can complete an MQTT QoS 0 message, whose sender need not wait. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    while (event instanceof ChannelInputShutdownEvent && !queuedInput.isEmpty()) {
      context.fireChannelRead(queuedInput.remove());
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    queuedInput.forEach(ByteBuf::release);
    queuedInput.clear();
    releaseReservation();
    context.fireChannelInactive();
  }

  private void forwardInput(ChannelHandlerContext context) {
    while (!queuedInput.isEmpty() && !isWaiting()) {
      ByteBuf input = queuedInput.element();
      if (parseInput(context, input)) {
        parsedBytes = 0;
        context.fireChannelRead(queuedInput.remove());
      } else {
        // The header's last byte is kept back, because the native decoder allocates when it gets
        // it.
        int forwardedBytes = parsedBytes - 1;
        parsedBytes = 1;
        context.fireChannelRead(input.readRetainedSlice(forwardedBytes));
      }
    }
    client.setPaused(ClientChannel.PauseReason.FRAME_BUDGET, !queuedInput.isEmpty());
    scheduleRateCheck(context);
  }

  /** Returns false if it stopped after a header whose reservation has to wait. */
  private boolean parseInput(ChannelHandlerContext context, ByteBuf input) {
    while (parsedBytes < input.readableBytes()) {
      if (remainingBodyBytes > 0) {
        int byteCount = (int) Math.min(remainingBodyBytes, input.readableBytes() - parsedBytes);
        parsedBytes += byteCount;
        remainingBodyBytes -= byteCount;
        if (remainingBodyBytes == 0) {
          releaseReservation();
        }
        continue;
      }
      remainingBodyBytes =
          lengthParser.parseByte(input.getUnsignedByte(input.readerIndex() + parsedBytes++));
      if (remainingBodyBytes
          > Math.max(FrameBudget.MAX_UNRESERVED_BYTES, input.readableBytes() - parsedBytes)) {
        reservation =
            budget.reserve(
                (int) Math.min(remainingBodyBytes, maxFrameBytes),
                () ->
                    post(
                        context,
                        () -> {
                          forwardInput(context);
                          context.fireChannelReadComplete();
                        }));
        if (isWaiting()) {
          return false;
        }
      }
    }
    return true;
  }

  private void scheduleRateCheck(ChannelHandlerContext context) {
    if (reservation != null && queuedInput.isEmpty() && !rateCheckScheduled) {
      rateCheckScheduled = true;
      long expectedBytes = receivedBytes + FrameBudget.MIN_BYTES_PER_SECOND;
      long startNanos = System.nanoTime();
      var _ =
          context
              .channel()
              .eventLoop()
              .schedule(
                  () -> post(context, () -> checkRate(context, expectedBytes, startNanos)),
                  1,
                  TimeUnit.SECONDS);
    }
  }

  private void checkRate(ChannelHandlerContext context, long expectedBytes, long startNanos) {
    rateCheckScheduled = false;
    if (reservation != null
        && receivedBytes < expectedBytes
        && client.isIdleSince(startNanos)
        && reservation.isBlockingOthers()) {
      context.fireExceptionCaught(
          new SessionException(
              ErrorCode.LIMIT_EXCEEDED,
              "a frame arrives at under "
                  + FrameBudget.MIN_BYTES_PER_SECOND
                  + " bytes a second, and the memory for partly read frames is full"));
      // The decoder keeps the frame's memory until the close, so the close does not linger.
      client.abort();
    } else {
      scheduleRateCheck(context);
    }
  }

  private boolean isWaiting() {
    return reservation != null && !reservation.isGranted();
  }

  private void releaseReservation() {
    if (reservation != null) {
      reservation.release();
      reservation = null;
    }
  }

  /** An MQTT connection can move to another event loop before {@code task} runs. */
  private static void post(ChannelHandlerContext context, Runnable task) {
    Tasks.post(
        context.channel().eventLoop(),
        () -> {
          if (context.channel().eventLoop().inEventLoop()) {
            task.run();
          } else {
            post(context, task);
          }
        });
  }
}
