package io.meridel.mqtt;

import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.Subjects;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.BinaryProperty;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.StringPair;
import io.netty.handler.codec.mqtt.MqttProperties.StringProperty;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Converts between a message's headers and the QoS and properties of a PUBLISH packet. */
final class HeaderMapping {

  private static final String QOS = "mqtt-qos";
  private static final String CONTENT_TYPE = "mqtt-content-type";
  private static final String RESPONSE_TOPIC = "mqtt-response-topic";
  private static final String CORRELATION_DATA = "mqtt-correlation-data";
  private static final String PAYLOAD_FORMAT = "mqtt-payload-format";

  /** Keeps an application's header from being mistaken for what the server states. */
  private static final String RENAMED_PREFIX = "app-";

  /** MQTT gives a string's length in 16 bits, and the encoder does not check it. */
  private static final int MAX_STRING_BYTES = 0xFFFF;

  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final char BYTE_ORDER_MARK = 0xFEFF;

  private HeaderMapping() {}

  /** Omits a {@code token} whose text exceeds {@link #MAX_STRING_BYTES}. */
  static void addToken(MqttProperties properties, String key, Token token) {
    String text = token.toString();
    if (text.length() <= MAX_STRING_BYTES) {
      properties.add(new UserProperty(key, text));
    }
  }

  /** QoS 2 needs no header, because a message without one is delivered at the granted QoS. */
  static List<Header> createHeaders(MqttFixedHeader flags, PacketProperties source) {
    List<Header> headers = new ArrayList<>();
    for (StringPair pair : source.getUserProperties()) {
      if (!MeridelProperties.isReserved(pair.key)) {
        headers.add(new Header(pair.key, pair.value));
      }
    }
    MqttProperties properties = source.properties();
    if (properties.getProperty(MqttProperties.CONTENT_TYPE) instanceof StringProperty type) {
      headers.add(new Header(CONTENT_TYPE, type.value()));
    }
    if (properties.getProperty(MqttProperties.RESPONSE_TOPIC) instanceof StringProperty topic) {
      Subjects.encode(topic.value());
      headers.add(new Header(RESPONSE_TOPIC, topic.value()));
    }
    if (properties.getProperty(MqttProperties.CORRELATION_DATA) instanceof BinaryProperty data) {
      headers.add(new Header(CORRELATION_DATA, Base64.getEncoder().encodeToString(data.value())));
    }
    if (source.contains(MqttProperties.PAYLOAD_FORMAT_INDICATOR)) {
      headers.add(
          new Header(
              PAYLOAD_FORMAT,
              Long.toString(source.getInteger(MqttProperties.PAYLOAD_FORMAT_INDICATOR, 0))));
    }
    if (flags.isRetain()) {
      headers.add(RetainedBlocks.MARKER);
    }
    int qos = flags.qosLevel().value();
    if (qos < 2) {
      headers.add(new Header(QOS, qos == 0 ? "0" : "1"));
    }
    return headers;
  }

  /** Returns the QoS at which the message was published. */
  static int getQos(List<Header> headers) {
    int qos = 2;
    for (Header header : headers) {
      if (header.name().equals(QOS) && isBit(header.value())) {
        qos = Integer.parseInt(header.value());
      }
    }
    return qos;
  }

  /** A native publisher can set any header, so one that is not a valid property stays a header. */
  static MqttProperties createProperties(List<Header> headers) {
    MqttProperties properties = new MqttProperties();
    for (Header header : headers) {
      String value = sanitizeProperty(header.value());
      try {
        switch (header.name()) {
          case String _ when header.equals(RetainedBlocks.MARKER) -> {}
          case String name when name.equals(QOS) && isBit(value) -> {}
          case String name when name.equals(PAYLOAD_FORMAT) && isBit(value) ->
              properties.add(
                  new IntegerProperty(
                      MqttProperties.PAYLOAD_FORMAT_INDICATOR, Integer.parseInt(value)));
          case CONTENT_TYPE ->
              properties.add(new StringProperty(MqttProperties.CONTENT_TYPE, value));
          case RESPONSE_TOPIC -> {
            Subjects.encode(value);
            properties.add(new StringProperty(MqttProperties.RESPONSE_TOPIC, value));
          }
          case CORRELATION_DATA ->
              properties.add(
                  new BinaryProperty(
                      MqttProperties.CORRELATION_DATA, Base64.getDecoder().decode(value)));
          case String name when MeridelProperties.isReserved(name) ->
              properties.add(new UserProperty(sanitizeProperty(RENAMED_PREFIX + name), value));
          default -> properties.add(new UserProperty(sanitizeProperty(header.name()), value));
        }
      } catch (IllegalArgumentException e) {
        properties.add(new UserProperty(header.name(), value));
      }
    }
    return properties;
  }

  /**
   * Replaces each character that a client may treat as a malformed packet (MQTT 5, section 1.5.4)
   * by '?'. Otherwise one message would disconnect such a subscriber at every redelivery.
   */
  static String sanitize(String decoded) {
    // A stored string fits, unless decoding has put a character of 3 bytes for each invalid byte.
    String text =
        ByteBufUtil.utf8Bytes(decoded) > MAX_STRING_BYTES
            ? decoded.replace(REPLACEMENT_CHARACTER, '?')
            : decoded;
    if (text.codePoints().noneMatch(HeaderMapping::isDisallowed)) {
      return text;
    }
    StringBuilder sanitized = new StringBuilder();
    text.codePoints().forEach(next -> sanitized.appendCodePoint(isDisallowed(next) ? '?' : next));
    return sanitized.toString();
  }

  /** Paho Python takes U+FEFF in a property for a malformed packet, although MQTT allows it. */
  private static String sanitizeProperty(String text) {
    return sanitize(text).replace(BYTE_ORDER_MARK, '?');
  }

  private static boolean isDisallowed(int codePoint) {
    return Character.isISOControl(codePoint)
        || (codePoint >= 0xFDD0 && codePoint <= 0xFDEF)
        || (codePoint & 0xFFFE) == 0xFFFE;
  }

  private static boolean isBit(String value) {
    return value.equals("0") || value.equals("1");
  }
}
