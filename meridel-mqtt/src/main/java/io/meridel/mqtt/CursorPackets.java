package io.meridel.mqtt;

import io.meridel.wire.client.Token;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.util.List;

/** The empty messages that give an app its cursor while no message matches its filters. */
final class CursorPackets {
  static final String TOPIC = "$meridel/cursor";

  private CursorPackets() {}

  static MqttMessage createPacket(Token cursor, List<String> losses) {
    MqttProperties properties = new MqttProperties();
    HeaderMapping.addToken(properties, MeridelProperties.CURSOR, cursor);
    losses.forEach(loss -> properties.add(new UserProperty(MeridelProperties.LOST, loss)));
    return MqttMessageBuilders.publish()
        .topicName(TOPIC)
        .qos(MqttQoS.AT_MOST_ONCE)
        .properties(properties)
        .payload(Unpooled.EMPTY_BUFFER)
        .build();
  }
}
