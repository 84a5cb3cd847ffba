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
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the properties of a client's packet, including the user properties that Meridel defines.
 */
record PacketProperties(MqttProperties properties) {
  static final String AFTER = "after";
  static final String FIRST_TOKEN = "first-token";
  static final String FROM = "from";
  static final String PRODUCER = "producer";
  static final String SEQUENCE = "sequence";

  /** The empty token, or the shape of a token whatever its checksum and surrounding whitespace. */
  private static final Pattern TOKEN_SHAPE = Pattern.compile("(\\s*m1[A-Za-z0-9_-]{16,}\\s*)?");

  private static final Pattern POSITIVE_NUMBER = Pattern.compile("(?!0+$)[0-9]{1,18}");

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

  /** Returns whether the packet uses Meridel's properties in a way that an app's own cannot. */
  boolean requestsContract(boolean connect) {
    return listValues(AFTER).stream().anyMatch(PacketProperties::isToken)
        || (!connect && !listFirstTokens(false).isEmpty())
        || (connect && !(listValues(PRODUCER).isEmpty() && listValues(FROM).isEmpty()));
  }

  /** Returns whether the packet has one valid {@code producer} and one valid {@code sequence}. */
  boolean hasProducerAndSequence() {
    List<String> names = listValues(PRODUCER);
    List<String> numbers = listValues(SEQUENCE);
    return names.size() == 1
        && !names.getFirst().isEmpty()
        && numbers.size() == 1
        && POSITIVE_NUMBER.matcher(numbers.getFirst()).matches();
  }

  static boolean isToken(String value) {
    return TOKEN_SHAPE.matcher(value).matches();
  }

  /**
   * Returns the join of all {@code after} properties. An empty one is the empty token. Unless
   * {@code strict}, a value that does not look like a token is the app's own.
   */
  Frontier parseAfter(long clusterId, boolean strict) {
    Frontier token = Frontier.EMPTY;
    for (String value : listValues(AFTER)) {
      if (!value.isEmpty() && (strict || isToken(value))) {
        token = token.join(parseToken(AFTER, value, clusterId));
      }
    }
    return token;
  }

  /** Like {@link #parseAfter} for {@code first-token}, but null if there is none. */
  @Nullable Frontier parseFirstToken(long clusterId, boolean strict) {
    return listFirstTokens(strict).stream()
        .map(value -> parseToken(FIRST_TOKEN, value, clusterId))
        .reduce(Frontier::join)
        .orElse(null);
  }

  static boolean isFirstToken(String value) {
    return !value.isEmpty() && isToken(value);
  }

  private List<String> listFirstTokens(boolean strict) {
    return listValues(FIRST_TOKEN).stream()
        .filter(value -> isFirstToken(value) || (strict && !value.isEmpty()))
        .toList();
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
    if (!POSITIVE_NUMBER.matcher(text).matches()) {
      throw MqttException.createRejection(
          "user property \"sequence\" must be a positive integer of up to 18 digits, not \""
              + text
              + "\"");
    }
    return Long.parseLong(text);
  }

  private @Nullable String getSingleValue(String key) {
    List<String> values = listValues(key);
    if (values.size() > 1) {
      throw MqttException.createRejection("user property \"" + key + "\" is repeated");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  List<String> listValues(String key) {
    return contains(MqttProperties.USER_PROPERTY)
        ? getUserProperties().stream()
            .filter(pair -> pair.key.equals(key))
            .map(pair -> pair.value)
            .toList()
        : List.of();
  }

  private static Frontier parseToken(String key, String text, long clusterId) {
    try {
      return Token.parse(text).requireCluster(clusterId);
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw MqttException.createRejection("user property \"" + key + "\": " + e.getMessage());
    }
  }
}
