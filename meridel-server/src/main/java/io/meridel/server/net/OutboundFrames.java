package io.meridel.server.net;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchReceipts;
import io.meridel.wire.Codec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encoded frames on their way to one connection. It owns their buffers. */
public final class OutboundFrames {
  private final List<ByteBuf> buffers = new ArrayList<>();

  /** The indexes of the buffers that hold a large batch. Each follows its frame's fields. */
  private final BitSet batchIndexes = new BitSet(0);

  private long byteCount;
  private int frameCount;

  /**
   * Prepares a channel that is written only through this class. Its TLS handler would otherwise
   * split a batch into 16 KiB buffers and make a system call for every few of them.
   */
  public static void configureChannel(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      tls.setWrapDataSize(0);
    }
  }

  public <T> void add(FrameEncoder encoder, Codec<T> codec, T frame) {
    byteCount += encoder.append(codec, frame, buffers);
    frameCount++;
  }

  /** Adds a frame whose only attachment is {@code batch}, unless that is null. */
  public <T> void add(FrameEncoder encoder, Codec<T> codec, T frame, @Nullable Batch batch) {
    add(encoder, codec, frame);
    if (batch != null && BatchReceipts.isCounted(batch)) {
      batchIndexes.set(buffers.size() - 1);
    }
  }

  public long getByteCount() {
    return byteCount;
  }

  public int getFrameCount() {
    return frameCount;
  }

  /** Hands the buffers to {@code channel}, on its thread, with one flush. */
  public ChannelFuture writeTo(Channel channel) {
    int index = 0;
    ChannelFuture written;
    // A failed write also fails the last one.
    do {
      ByteBuf buffer = buffers.get(index++);
      written =
          batchIndexes.get(index)
              ? ZeroCopySender.getSender(channel).writeFrame(buffer, buffers.get(index++))
              : channel.write(buffer);
    } while (index < buffers.size());
    channel.flush();
    return written;
  }

  public void release() {
    buffers.forEach(ByteBuf::release);
  }
}
