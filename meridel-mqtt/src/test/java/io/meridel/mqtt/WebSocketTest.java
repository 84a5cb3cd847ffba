package io.meridel.mqtt;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.meridel.server.session.SessionFixture;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.net.Socket;
import java.util.HexFormat;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.eclipse.paho.client.mqttv3.MqttClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class WebSocketTest {
  @RegisterExtension final MqttFixture server = new MqttFixture();

  @Test
  void pahoPublishesAndReceives() throws Exception {
    MqttConnectOptions options = new MqttConnectOptions();
    options.setUserName(SessionFixture.RESTRICTED_USER);
    String uri = server.getMqttUri().replace("tcp:", "ws:") + "/mqtt";
    try (MqttClient client = new MqttClient(uri, "browser", new MemoryPersistence())) {
      client.setTimeToWait(30_000);
      client.connect(options);
      BlockingQueue<byte[]> payloads = new LinkedBlockingQueue<>();
      client.subscribe("crew/#", 2, (_, message) -> payloads.add(message.getPayload()));
      for (int byteCount : new int[] {1, 200, 60_000}) {
        byte[] payload = new byte[byteCount];
        new Random(byteCount).nextBytes(payload);
        client.publish("crew/1", payload, 2, false);
        assertThat(payloads.poll(30, TimeUnit.SECONDS)).isEqualTo(payload);
      }
      client.disconnect(0);
    }
  }

  @Test
  void plainHttpRequestIsRefusedWithTheCause() throws Exception {
    try (Socket socket = server.connectMqtt()) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
          .startsWith("HTTP/1.1 400")
          .contains("subprotocol mqtt");
    }
  }

  @Test
  void fragmentsAndControlFramesMayArriveByteByByte() {
    EmbeddedChannel channel = new EmbeddedChannel(new WebSocketCodec());
    String frames =
        "0282010203041122" + "89810102030408" + "80ff00000000000000010102030431" + "888001020304";
    for (byte next : HexFormat.of().parseHex(frames)) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {next}));
    }
    assertThat(drainHex(channel.inboundMessages())).isEqualTo("102030");
    assertThat(drainHex(channel.outboundMessages())).isEqualTo("8a01098800");
  }

  @Test
  void randomInputIsDecodedOrRejectedAndAlwaysReleased() {
    Random random = new Random(1);
    for (int index = 0; index < 5000; index++) {
      byte[] bytes = new byte[1 + random.nextInt(300)];
      random.nextBytes(bytes);
      bytes[0] = (byte) (bytes[0] & 0x8B);
      ByteBuf input = Unpooled.wrappedBuffer(bytes);
      EmbeddedChannel channel = new EmbeddedChannel(new WebSocketCodec());
      Throwable failure = catchThrowable(() -> channel.writeInbound(input));
      if (failure != null) {
        assertThat(failure).isInstanceOf(CorruptedFrameException.class);
      }
      channel.finishAndReleaseAll();
      assertThat(input.refCnt()).isZero();
    }
  }

  private static String drainHex(Queue<Object> buffers) {
    StringBuilder hex = new StringBuilder();
    while (buffers.poll() instanceof ByteBuf buffer) {
      hex.append(ByteBufUtil.hexDump(buffer));
      buffer.release();
    }
    return hex.toString();
  }
}
