package io.meridel.mqtt;

import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.util.HashMap;
import java.util.Map;

/** The topic aliases that a client has defined in one connection. */
final class TopicAliases {
  static final int MAX_ALIAS = 16;

  private final Map<Long, String> topicByAlias = new HashMap<>();

  /** Returns the topic of a PUBLISH, and records the alias that it defines. */
  String resolveTopic(MqttPublishVariableHeader header) {
    PacketProperties properties = new PacketProperties(header.properties());
    if (!properties.contains(MqttProperties.TOPIC_ALIAS)) {
      return header.topicName();
    }
    long alias = properties.getInteger(MqttProperties.TOPIC_ALIAS, 0);
    if (alias < 1 || alias > MAX_ALIAS) {
      throw new MqttException(
          Disconnect.TOPIC_ALIAS_INVALID, "Topic Alias " + alias + " is outside 1.." + MAX_ALIAS);
    }
    if (!header.topicName().isEmpty()) {
      topicByAlias.put(alias, header.topicName());
    }
    String topic = topicByAlias.get(alias);
    if (topic == null) {
      throw MqttException.createProtocolError(
          "Topic Alias " + alias + " has no topic in this connection");
    }
    return topic;
  }
}
