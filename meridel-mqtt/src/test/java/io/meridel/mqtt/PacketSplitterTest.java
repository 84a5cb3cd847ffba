package io.meridel.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttMessage;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PacketSplitterTest {
  @Test
  void outputDoesNotDependOnWhereReadsEnd() {
    String connect = "100c00044d515454%s0200000000";
    String publish = "328101" + "ab".repeat(129);
    String oversized = "3a8201" + "cd".repeat(130);
    String input = connect.formatted("84") + publish + oversized + "c000";
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      int[] packetCount = new int[1];
      PacketSplitter splitter = new PacketSplitter(() -> packetCount[0]++);
      splitter.setMaxPublishBytes(129);
      EmbeddedChannel channel = new EmbeddedChannel(splitter);
      ByteBuf bytes = Unpooled.wrappedBuffer(HexFormat.of().parseHex(input));
      while (bytes.isReadable()) {
        int length = Math.min(bytes.readableBytes(), 1 + random.nextInt(1 + round));
        channel.writeInbound(bytes.readRetainedSlice(length));
      }
      StringBuilder output = new StringBuilder();
      for (Object next : channel.inboundMessages()) {
        output.append(
            next instanceof MqttMessage packet
                ? "[" + packet.fixedHeader().isDup() + "]"
                : ByteBufUtil.hexDump((ByteBuf) next));
      }

      assertThat(output).hasToString(connect.formatted("04") + publish + "[true]c000");
      assertThat(splitter.hasBridgeFlag()).isTrue();
      assertThat(packetCount[0]).isEqualTo(4);
    }
  }
}
