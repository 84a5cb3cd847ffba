package io.meridel.server.net;

import io.meridel.wire.BatchReceipts;
import io.meridel.wire.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the large batches of a connection without a copy, from its first {@link BatchReceipts
 * receipt} on, unless it has TLS. All calls are on the channel's event loop. See
 * journal/zero-copy-sends.md.
 *
 * <p>The kernel reads a batch's memory after the write has returned, so the buffer is retained
 * until a receipt covers it, or for a minute after a close. A receiver on the same host that pauses
 * for longer can read reused memory, and rejects it, because the batch's checksums were copied.
 */
public final class ZeroCopySender {
  private static final Logger LOG = LoggerFactory.getLogger("net");
  private static final AttributeKey<ZeroCopySender> KEY = AttributeKey.valueOf("zeroCopySender");

  /** Above this total of all connections, batches are copied. */
  private static final long MAX_RETAINED_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final AtomicLong RETAINED_BYTES = new AtomicLong();

  private static final Executor DELAYED_RELEASER =
      CompletableFuture.delayedExecutor(1, TimeUnit.MINUTES);

  private final Channel channel;
  private final Queue<Unconfirmed> unconfirmed = new ArrayDeque<>();
  private @Nullable SplicePipe pipe;
  private long sentBytes;
  private long confirmedBytes;

  private record Unconfirmed(ByteBuf batch, long endOffset) {}

  private ZeroCopySender(Channel channel) {
    this.channel = channel;
  }

  /** Returns the sender of {@code channel}, which its first call creates. */
  public static ZeroCopySender getSender(Channel channel) {
    if (channel.attr(KEY).get() == null) {
      channel.attr(KEY).set(new ZeroCopySender(channel));
    }
    return channel.attr(KEY).get();
  }

  /** Notes that the receiver has read the next {@code byteCount} bytes of large batches. */
  public void recordReceipt(int byteCount) {
    if (byteCount <= 0 || byteCount > sentBytes - confirmedBytes) {
      throw new MalformedDataException(
          "a receipt of " + byteCount + " bytes is outside 1.." + (sentBytes - confirmedBytes));
    }
    if (confirmedBytes == 0) {
      openPipe();
    }
    confirmedBytes += byteCount;
    releaseBatches(confirmedBytes);
  }

  /** Writes the buffers of a frame with a large batch, and takes ownership of both. */
  ChannelFuture writeFrame(ByteBuf head, ByteBuf batch) {
    sentBytes += batch.readableBytes();
    if (pipe == null || !batch.isDirect() || RETAINED_BYTES.get() >= MAX_RETAINED_BYTES) {
      var _ = channel.write(head);
      return channel.write(batch);
    }
    RETAINED_BYTES.addAndGet(batch.readableBytes());
    unconfirmed.add(new Unconfirmed(batch.retain(), sentBytes));
    return channel.write(new SplicedFrame(pipe, ((EpollSocketChannel) channel).fd(), head, batch));
  }

  private void openPipe() {
    if (!(channel instanceof EpollSocketChannel)
        || !channel.isOpen()
        || channel.pipeline().get(SslHandler.class) != null) {
      return;
    }
    // Unsent pages take no memory of the kernel, so 0 restores the system's limit on them.
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, 0L);
    try {
      SplicePipe opened = new SplicePipe();
      pipe = opened;
      channel
          .closeFuture()
          .addListener(
              _ -> {
                pipe = null;
                if (!unconfirmed.isEmpty()) {
                  DELAYED_RELEASER.execute(() -> releaseBatches(Long.MAX_VALUE));
                }
                opened.close();
              });
    } catch (IOException e) {
      LOG.debug("the connection to {} copies its batches", channel.remoteAddress(), e);
    }
  }

  /** Any thread may call this once the channel is closed. */
  synchronized void releaseBatches(long endOffset) {
    while (!unconfirmed.isEmpty() && unconfirmed.element().endOffset() <= endOffset) {
      ByteBuf batch = unconfirmed.remove().batch();
      RETAINED_BYTES.addAndGet(-batch.readableBytes());
      batch.release();
    }
  }
}
