package io.meridel.server.mqtt;

import io.meridel.core.Subscription;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.ProducerId;
import io.meridel.wire.client.Token;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.StringPair;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the properties of a client's packet, including the user properties that Meridel defines.
 */
record PacketProperties(MqttProperties properties) {
  static final String AFTER = "after";
  static final String FROM = "from";
  static final String PRODUCER = "producer";
  static final String SEQUENCE = "sequence";

  private static final Set<String> CONTRACT_KEYS = Set.of(AFTER, FROM, PRODUCER, SEQUENCE);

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

  /** Returns whether the client uses Meridel's user properties, and so has a use for tokens. */
  boolean usesContract() {
    return getUserProperties().stream().anyMatch(pair -> CONTRACT_KEYS.contains(pair.key));
  }

  /** Returns the join of all {@code after} properties. An empty one is the empty token. */
  Frontier parseAfter(long clusterId) {
    Frontier token = Frontier.EMPTY;
    for (StringPair pair : getUserProperties()) {
      if (pair.key.equals(AFTER) && !pair.value.isEmpty()) {
        token = token.join(parseToken(AFTER, pair.value, clusterId));
      }
    }
    return token;
  }

  Subscription.@Nullable Start parseFrom(long clusterId) {
    String from = getSingleValue(FROM);
    return switch (from) {
      case null -> null;
      case "earliest" -> new Subscription.Start.Earliest();
      case "latest" -> new Subscription.Start.Latest();
      default -> new Subscription.Start.After(parseToken(FROM, from, clusterId));
    };
  }

  @Nullable ProducerId parseProducer() {
    String name = getSingleValue(PRODUCER);
    if (name != null && name.isEmpty()) {
      throw MqttException.createRejection("user property \"producer\" is empty");
    }
    return name == null ? null : ProducerId.hashName(name);
  }

  /** Returns the {@code sequence} property, or 0 if there is none. */
  long parseSequence() {
    String text = getSingleValue(SEQUENCE);
    if (text == null) {
      return 0;
    }
    if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) < 1) {
      throw MqttException.createRejection(
          "user property \"sequence\" must be a positive integer of up to 18 digits, not \""
              + text
              + "\"");
    }
    return Long.parseLong(text);
  }

  private @Nullable String getSingleValue(String key) {
    String value = null;
    for (StringPair pair : getUserProperties()) {
      if (pair.key.equals(key)) {
        if (value != null) {
          throw MqttException.createRejection("user property \"" + key + "\" is repeated");
        }
        value = pair.value;
      }
    }
    return value;
  }

  private static Frontier parseToken(String key, String text, long clusterId) {
    try {
      return Token.parse(text).requireCluster(clusterId);
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw MqttException.createRejection("user property \"" + key + "\": " + e.getMessage());
    }
  }
}
