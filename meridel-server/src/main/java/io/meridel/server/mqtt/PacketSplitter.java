package io.meridel.server.mqtt;

import io.meridel.server.session.FrameLengthParser;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;

/**
 * Splits the decoder's input at the end of each packet. Netty's decoder follows a field's length
 * past the packet's Remaining Length, and keeps a large packet's buffer while any later byte is in
 * it. The budget for partly read frames counts neither.
 */
final class PacketSplitter extends SimpleChannelInboundHandler<ByteBuf> {
  private final FrameLengthParser lengthParser = FrameLengthParser.createMqtt();
  private final Runnable onPacketEnd;
  private long remainingBodyBytes;

  /** {@code onPacketEnd} runs after the decoder has had a packet's last byte. */
  PacketSplitter(Runnable onPacketEnd) {
    this.onPacketEnd = onPacketEnd;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    while (input.isReadable()) {
      int startIndex = input.readerIndex();
      boolean packetEnded = skipPacket(input);
      context.fireChannelRead(input.retainedSlice(startIndex, input.readerIndex() - startIndex));
      if (packetEnded) {
        onPacketEnd.run();
      }
    }
  }

  /** Returns false if {@code input} ends before the current packet does. */
  private boolean skipPacket(ByteBuf input) {
    while (input.isReadable()) {
      if (remainingBodyBytes == 0) {
        remainingBodyBytes = lengthParser.parseByte(input.readUnsignedByte());
      } else {
        int byteCount = (int) Math.min(remainingBodyBytes, input.readableBytes());
        input.skipBytes(byteCount);
        remainingBodyBytes -= byteCount;
      }
      if (remainingBodyBytes == 0 && !lengthParser.isInHeader()) {
        return true;
      }
    }
    return false;
  }
}
