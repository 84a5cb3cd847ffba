package io.meridel.server.peer;

import io.meridel.server.net.FrameEncoder;
import io.meridel.wire.Codec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayList;
import java.util.List;

/** Encoded frames on their way to one connection. It owns their buffers. */
final class OutboundFrames {
  private final List<ByteBuf> buffers = new ArrayList<>();
  private long byteCount;
  private int frameCount;

  <T> void add(FrameEncoder encoder, Codec<T> codec, T frame) {
    byteCount += encoder.encode(codec, frame, buffers::add);
    frameCount++;
  }

  long getByteCount() {
    return byteCount;
  }

  int getFrameCount() {
    return frameCount;
  }

  /** Hands the buffers to {@code channel}, on its thread, with one flush. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed write also fails the last one.
  ChannelFuture writeTo(Channel channel) {
    for (int index = 0; index < buffers.size() - 1; index++) {
      channel.write(buffers.get(index));
    }
    return channel.writeAndFlush(buffers.getLast());
  }

  void release() {
    buffers.forEach(ByteBuf::release);
  }
}
