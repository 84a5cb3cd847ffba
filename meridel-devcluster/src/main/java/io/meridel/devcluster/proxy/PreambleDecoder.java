package io.meridel.devcluster.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiConsumer;

/** Reads the first line of an accepted connection and then leaves the pipeline. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no result to act on.
final class PreambleDecoder extends ByteToMessageDecoder {
  private static final int MAX_LINE_BYTES = 256;

  private final BiConsumer<Channel, String> lineHandler;

  PreambleDecoder(BiConsumer<Channel, String> lineHandler) {
    this.lineHandler = lineHandler;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    int lineBytes = input.bytesBefore((byte) '\n');
    if (lineBytes >= 0) {
      String line = input.readString(lineBytes, StandardCharsets.US_ASCII);
      input.skipBytes(1);
      lineHandler.accept(context.channel(), line);
      // The removal passes the remaining input to the handler that lineHandler added.
      context.pipeline().remove(this);
    } else if (input.readableBytes() > MAX_LINE_BYTES) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
