package io.meridel.server.session;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.WriteBufferWaterMark;
import java.util.concurrent.TimeUnit;

/**
 * Charges what a native or HTTP connection has written and its socket has not taken. While the
 * total is exhausted, the connection is writable only with nothing unsent, and is closed if it
 * stalls. From two to three times the total, all but small frames wait.
 */
public final class UnsentLimiter extends ChannelOutboundHandlerAdapter {
  private static final WriteBufferWaterMark EXHAUSTED_WATER_MARK = new WriteBufferWaterMark(1, 1);
  private static final long CHECK_INTERVAL_MILLIS = 100;

  private static final long RETRY_INTERVAL_MILLIS = 20;

  /** Each connection may have one such frame beyond the total. */
  private static final int MAX_SMALL_FRAME_BYTES = 16 << 10;

  private static final long LARGE_FRAME_BYTES = 1 << 20;

  private final ClientChannel client;
  private final Channel channel;
  private final Quota total;
  private final WriteBufferWaterMark usualWaterMark;
  private final Runnable retryAction;
  private long chargedBytes;
  private long unwrittenBytes;
  private boolean retryScheduled;
  private boolean checkScheduled;

  /** The first unsent buffer and its written bytes, which together show the socket's progress. */
  private int firstBufferId;

  private long firstBufferProgress;
  private long stalledMillis;

  /** {@code retryAction} runs after {@link #hasSpaceFor} has returned false. */
  UnsentLimiter(ClientChannel client, Quota total, Runnable retryAction) {
    this.retryAction = retryAction;
    this.client = client;
    this.channel = client.getChannel();
    this.total = total;
    this.usualWaterMark = channel.config().getWriteBufferWaterMark();
  }

  /** Returns whether a frame of about {@code byteCount} may be written now. */
  public boolean hasSpaceFor(long byteCount) {
    // Smaller frames may use more, so that slow readers of large ones do not delay them.
    long maxUsedBytes =
        3 * total.getLimit()
            - total.getLimit() * Math.min(byteCount, LARGE_FRAME_BYTES) / LARGE_FRAME_BYTES;
    if (byteCount <= MAX_SMALL_FRAME_BYTES || total.getUsed() < maxUsedBytes) {
      return true;
    }
    if (!retryScheduled) {
      retryScheduled = true;
      var _ =
          channel
              .eventLoop()
              .schedule(this::retryFrames, RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
    return false;
  }

  /** Also charges {@code byteCount} that the connection keeps until it is writable. */
  public void setUnwrittenBytes(long byteCount) {
    unwrittenBytes = byteCount;
  }

  /** All connections of a thread can write before the first of them flushes. */
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof ByteBuf buffer) {
      total.charge(buffer.readableBytes());
      chargedBytes += buffer.readableBytes();
    }
    var _ = context.write(message, promise);
  }

  /** A closed channel has no handlers, so its last flush does not arrive here. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    updateCharge();
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    context.flush();
    updateCharge();
  }

  /** Netty has no other access to the unsent bytes; its own idle handler reads them like this. */
  private void updateCharge() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    long byteCount = unsent == null ? 0 : unsent.totalPendingWriteBytes() + unwrittenBytes;
    if (byteCount != chargedBytes) {
      total.charge(byteCount - chargedBytes);
      chargedBytes = byteCount;
    }
    channel
        .config()
        .setWriteBufferWaterMark(total.isExhausted() ? EXHAUSTED_WATER_MARK : usualWaterMark);
    if (unsent == null || byteCount == 0) {
      stalledMillis = 0;
      return;
    }
    int bufferId = System.identityHashCode(unsent.current());
    if (bufferId != firstBufferId || unsent.currentProgress() != firstBufferProgress) {
      firstBufferId = bufferId;
      firstBufferProgress = unsent.currentProgress();
      stalledMillis = 0;
    }
    if (!checkScheduled) {
      checkScheduled = true;
      var _ =
          channel
              .eventLoop()
              .schedule(this::checkProgress, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void retryFrames() {
    retryScheduled = false;
    retryAction.run();
  }

  private void checkProgress() {
    checkScheduled = false;
    stalledMillis += CHECK_INTERVAL_MILLIS;
    updateCharge();
    if (stalledMillis >= Subscriber.STALL_TIMEOUT_MILLIS && total.isExhausted()) {
      client.abort();
      updateCharge();
    }
  }
}
