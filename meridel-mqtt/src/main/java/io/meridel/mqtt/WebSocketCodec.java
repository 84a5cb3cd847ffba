package io.meridel.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;

/**
 * Converts between WebSocket frames (RFC 6455) and a byte stream. Payload bytes are passed on as
 * they arrive. Netty's decoder buffers whole frames, outside the budget for partly read packets.
 */
final class WebSocketCodec extends ChannelDuplexHandler {
  private static final int FINAL_FLAG = 0x80;
  private static final int MASK_FLAG = 0x80;
  private static final int CONTINUATION = 0;
  private static final int BINARY = 2;
  private static final int CLOSE = FINAL_FLAG | 8;
  private static final int PING = FINAL_FLAG | 9;
  private static final int PONG = FINAL_FLAG | 10;
  private static final int MAX_SHORT_LENGTH = 125;
  private static final int LENGTH_16_BITS = 126;
  private static final int LENGTH_64_BITS = 127;
  private static final int MASK_BYTES = 4;

  private final ByteBuffer header = ByteBuffer.allocate(2 + Long.BYTES + MASK_BYTES);
  private final ByteBuffer controlPayload = ByteBuffer.allocate(MAX_SHORT_LENGTH);
  private final byte[] mask = new byte[MASK_BYTES];
  private int firstByte;
  private long payloadBytes;
  private long payloadOffset;
  private boolean closed;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      while (message instanceof ByteBuf input
          && !closed
          && input.isReadable()
          && (payloadOffset < payloadBytes || readHeader(input))) {
        readPayload(context, input);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf payload = (ByteBuf) message;
    if (closed || !payload.isReadable()) {
      payload.release();
      var _ = context.write(Unpooled.EMPTY_BUFFER, promise);
    } else {
      writeFrame(context, FINAL_FLAG | BINARY, payload, promise);
    }
  }

  /** Returns false if {@code input} ends before the header does. */
  private boolean readHeader(ByteBuf input) {
    while (header.position() < 2 || header.position() < computeMaskOffset() + MASK_BYTES) {
      if (!input.isReadable()) {
        return false;
      }
      header.put(input.readByte());
    }
    firstByte = Byte.toUnsignedInt(header.clear().get(0));
    header.get(computeMaskOffset(), mask);
    payloadOffset = 0;
    payloadBytes =
        switch (getLengthCode()) {
          case LENGTH_16_BITS -> Short.toUnsignedLong(header.getShort(2));
          case LENGTH_64_BITS -> header.getLong(2);
          default -> getLengthCode();
        };
    boolean control = firstByte >= CLOSE && firstByte <= PONG && payloadBytes <= MAX_SHORT_LENGTH;
    if ((header.get(1) & MASK_FLAG) == 0 || payloadBytes < 0 || !(isData() || control)) {
      closed = true;
      throw new CorruptedFrameException(
          "WebSocket frame 0x%02x of %d bytes is not a masked binary or control frame"
              .formatted(firstByte, payloadBytes));
    }
    return true;
  }

  private void readPayload(ChannelHandlerContext context, ByteBuf input) {
    int byteCount = (int) Math.min(payloadBytes - payloadOffset, input.readableBytes());
    ByteBuf payload = input.readSlice(byteCount);
    for (int index = 0; index < byteCount; index++, payloadOffset++) {
      payload.setByte(index, payload.getByte(index) ^ mask[(int) (payloadOffset % MASK_BYTES)]);
    }
    if (isData()) {
      context.fireChannelRead(payload.retain());
      return;
    }
    controlPayload.put(payload.nioBuffer());
    if (payloadOffset == payloadBytes) {
      answerControlFrame(context);
      controlPayload.clear();
    }
  }

  /** A client that does not read gets no pong, so its pings use no memory. */
  private void answerControlFrame(ChannelHandlerContext context) {
    closed = firstByte == CLOSE;
    if (closed || (firstByte == PING && context.channel().isWritable())) {
      ByteBuf echo = Unpooled.copiedBuffer(controlPayload.flip());
      writeFrame(context, closed ? CLOSE : PONG, echo, context.newPromise());
      context.flush();
    }
    if (closed) {
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
  }

  private boolean isData() {
    int opcode = firstByte & ~FINAL_FLAG;
    return opcode == BINARY || opcode == CONTINUATION;
  }

  private int getLengthCode() {
    return header.get(1) & 0x7F;
  }

  private int computeMaskOffset() {
    return switch (getLengthCode()) {
      case LENGTH_16_BITS -> 2 + Short.BYTES;
      case LENGTH_64_BITS -> 2 + Long.BYTES;
      default -> 2;
    };
  }

  private static void writeFrame(
      ChannelHandlerContext context, int type, ByteBuf payload, ChannelPromise promise) {
    int length = payload.readableBytes();
    ByteBuf prefix = context.alloc().buffer(2 + Long.BYTES).writeByte(type);
    if (length <= MAX_SHORT_LENGTH) {
      prefix.writeByte(length);
    } else if (length <= Character.MAX_VALUE) {
      prefix.writeByte(LENGTH_16_BITS).writeShort(length);
    } else {
      prefix.writeByte(LENGTH_64_BITS).writeLong(length);
    }
    var _ = context.write(prefix);
    var _ = context.write(payload, promise);
  }
}
