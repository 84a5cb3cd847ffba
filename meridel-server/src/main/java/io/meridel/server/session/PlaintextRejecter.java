package io.meridel.server.session;

import io.meridel.server.net.FrameEncoder;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Precedes the TLS handler of a native connection, and tells a client without TLS what it lacks.
 */
public final class PlaintextRejecter extends ChannelInboundHandlerAdapter {
  private static final ServerFrame FAILURE =
      new ServerFrame.Failure(
          ClientProtocol.CONNECTION_ID,
          ErrorCode.AUTHENTICATION_FAILED,
          "this cluster requires TLS and credentials");

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    // The length of a Hello starts with a zero byte, and no TLS record does.
    if (input.getByte(input.readerIndex()) != 0) {
      context.pipeline().remove(this);
      context.fireChannelRead(input);
      return;
    }
    input.release();
    new FrameEncoder(context.alloc())
        .encode(
            ServerFrame.CODEC,
            FAILURE,
            buffer -> {
              var _ = context.write(buffer);
            });
    context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }
}
