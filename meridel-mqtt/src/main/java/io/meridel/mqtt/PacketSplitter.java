package io.meridel.mqtt;

import io.meridel.server.session.FrameLengthParser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.nio.ByteBuffer;

/**
 * Splits the decoder's input at the end of each packet. Netty's decoder follows a field's length
 * past the packet's Remaining Length, and keeps a large packet's buffer while any later byte is in
 * it. The budget for partly read frames counts neither.
 *
 * <p>The decoder cannot continue after a packet that is too large, and rejects the flag with which
 * a bridge marks its protocol level. So this handler removes both.
 */
final class PacketSplitter extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int BRIDGE_FLAG = 0x80;

  /** The offset of the protocol level in the body of CONNECT, after the name "MQTT". */
  private static final int PROTOCOL_LEVEL_OFFSET = 6;

  private final FrameLengthParser lengthParser = FrameLengthParser.createMqtt();
  private final Runnable onPacketEnd;
  private final ByteBuffer fixedHeader = ByteBuffer.allocate(5);
  private long maxPublishBytes = Long.MAX_VALUE;
  private int firstByte;
  private long bodyBytes;
  private long remainingBodyBytes;
  private boolean bridgeFlag;

  /** {@code onPacketEnd} runs after the decoder has had a packet's last byte. */
  PacketSplitter(Runnable onPacketEnd) {
    this.onPacketEnd = onPacketEnd;
  }

  /** A larger PUBLISH is passed on as a plain {@link MqttMessage} with only its fixed header. */
  void setMaxPublishBytes(int byteCount) {
    maxPublishBytes = byteCount;
  }

  boolean hasBridgeFlag() {
    return bridgeFlag;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    while (input.isReadable()) {
      int startIndex = input.readerIndex();
      int earlierHeaderBytes = fixedHeader.position();
      if (remainingBodyBytes == 0) {
        if (!readFixedHeader(input)) {
          return;
        } else if (isOversized()) {
          context.fireChannelRead(createOversizedPacket());
        } else if (earlierHeaderBytes > 0) {
          context.fireChannelRead(
              Unpooled.copiedBuffer(fixedHeader.array(), 0, earlierHeaderBytes));
        }
      }
      int byteCount = (int) Math.min(remainingBodyBytes, input.readableBytes());
      clearBridgeFlag(input, byteCount);
      input.skipBytes(byteCount);
      remainingBodyBytes -= byteCount;
      if (!isOversized()) {
        context.fireChannelRead(input.retainedSlice(startIndex, input.readerIndex() - startIndex));
      }
      if (remainingBodyBytes == 0) {
        onPacketEnd.run();
      }
    }
  }

  /** Returns false if {@code input} ends before the header does. */
  private boolean readFixedHeader(ByteBuf input) {
    while (input.isReadable()) {
      byte next = input.readByte();
      fixedHeader.put(next);
      bodyBytes = lengthParser.parseByte(Byte.toUnsignedInt(next));
      if (!lengthParser.isInHeader()) {
        remainingBodyBytes = bodyBytes;
        firstByte = Byte.toUnsignedInt(fixedHeader.clear().get(0));
        return true;
      }
    }
    return false;
  }

  private boolean hasType(MqttMessageType type) {
    return firstByte >> 4 == type.value();
  }

  private boolean isOversized() {
    return hasType(MqttMessageType.PUBLISH) && bodyBytes > maxPublishBytes;
  }

  private MqttMessage createOversizedPacket() {
    boolean duplicate = (firstByte & 0x08) != 0;
    MqttQoS qos = MqttQoS.valueOf(Math.min(2, (firstByte >> 1) & 0x03));
    return new MqttMessage(
        new MqttFixedHeader(MqttMessageType.PUBLISH, duplicate, qos, false, (int) bodyBytes));
  }

  /** Looks for the flag in the next {@code byteCount} bytes of a body. */
  private void clearBridgeFlag(ByteBuf input, int byteCount) {
    long offset = PROTOCOL_LEVEL_OFFSET - (bodyBytes - remainingBodyBytes);
    if (hasType(MqttMessageType.CONNECT) && offset >= 0 && offset < byteCount) {
      int index = input.readerIndex() + (int) offset;
      int level = MqttVersion.MQTT_3_1_1.protocolLevel();
      bridgeFlag = input.getUnsignedByte(index) == (BRIDGE_FLAG | level);
      if (bridgeFlag) {
        input.setByte(index, level);
      }
    }
  }
}
