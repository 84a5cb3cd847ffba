package io.meridel.server.net;

import io.meridel.wire.Codec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayList;
import java.util.List;

/** Encoded frames on their way to one connection. It owns their buffers. */
public final class OutboundFrames {
  private final List<ByteBuf> buffers = new ArrayList<>();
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

  public long getByteCount() {
    return byteCount;
  }

  public int getFrameCount() {
    return frameCount;
  }

  /** Hands the buffers to {@code channel}, on its thread, with one flush. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed write also fails the last one.
  public ChannelFuture writeTo(Channel channel) {
    for (int index = 0; index < buffers.size() - 1; index++) {
      channel.write(buffers.get(index));
    }
    return channel.writeAndFlush(buffers.getLast());
  }

  public void release() {
    buffers.forEach(ByteBuf::release);
  }
}
