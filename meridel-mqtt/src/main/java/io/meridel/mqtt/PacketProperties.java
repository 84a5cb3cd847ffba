package io.meridel.mqtt;

import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.StringPair;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import java.util.ArrayList;
import java.util.List;

/** Reads the properties of a client's packet. */
record PacketProperties(MqttProperties properties) {

  boolean contains(int propertyId) {
    return properties.getProperty(propertyId) != null;
  }

  /** Returns an integer property as unsigned, or {@code defaultValue}. */
  long getInteger(int propertyId, long defaultValue) {
    return properties.getProperty(propertyId) instanceof IntegerProperty property
        ? Integer.toUnsignedLong(property.value())
        : defaultValue;
  }

  /** Like {@link #getInteger}, for a property whose value 0 is a protocol error. */
  long getPositiveInteger(int propertyId, String name, long defaultValue) {
    if (getInteger(propertyId, 1) == 0) {
      throw MqttException.createProtocolError(name + " must not be 0");
    }
    return getInteger(propertyId, defaultValue);
  }

  List<StringPair> getUserProperties() {
    List<StringPair> pairs = new ArrayList<>();
    for (Object property : properties.getProperties(MqttProperties.USER_PROPERTY)) {
      pairs.add(((UserProperty) property).value());
    }
    return pairs;
  }

  List<String> listValues(String key) {
    return contains(MqttProperties.USER_PROPERTY)
        ? getUserProperties().stream()
            .filter(pair -> pair.key.equals(key))
            .map(pair -> pair.value)
            .toList()
        : List.of();
  }
}
