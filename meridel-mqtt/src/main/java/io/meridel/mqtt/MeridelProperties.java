package io.meridel.mqtt;

import io.meridel.protocol.Subscription;
import io.meridel.server.session.IssuedProducer;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.EntryId;
import io.meridel.wire.message.RetainedBlocks;
import io.netty.handler.codec.mqtt.MqttProperties.StringPair;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The user properties of one packet that have a meaning for the server. All have one prefix. */
final class MeridelProperties {
  static final String ENABLE = "meridel-enable";
  static final String AFTER = "meridel-after";
  static final String FROM = "meridel-from";
  static final String MOVE = "meridel-move";
  static final String PROGRESS = "meridel-progress";
  static final String PRODUCER = "meridel-producer";
  static final String SEQUENCE = "meridel-sequence";
  static final String FIRST_TOKEN = "meridel-first-token";
  static final String RESEND = "meridel-resend";

  static final String ID = "meridel-id";
  static final String TOKEN = "meridel-token";
  static final String CURSOR = "meridel-cursor";
  static final String ACCEPTED_AT = "meridel-accepted-at";
  static final String USER = "meridel-user";
  static final String LOST = "meridel-lost";
  static final String HELD = "meridel-held";

  private static final String PREFIX = "meridel-";

  /** These belong to a stored message, so an app that forwards one passes them on. */
  private static final Set<String> HEADER_KEYS =
      Set.of(RetainedBlocks.MARKER.name(), EntryId.HEADER_NAME);

  private static final Pattern POSITIVE_NUMBER = Pattern.compile("(?!0+$)[0-9]{1,18}");

  /** Where a client can put properties, and the keys that are valid there. */
  enum Packet {
    CONNECT(ENABLE, AFTER, FROM, MOVE),
    SUBSCRIBE(AFTER, FROM, PROGRESS),
    PUBLISH(AFTER, PRODUCER, SEQUENCE, FIRST_TOKEN, RESEND),
    WILL(AFTER);

    @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
    private final List<String> keys;

    Packet(String... keys) {
      this.keys = List.of(keys);
    }
  }

  private final PacketProperties properties;
  private final long clusterId;

  /** Rejects a key that is not valid in {@code packet}, and any key unless {@code enabled}. */
  MeridelProperties(PacketProperties properties, Packet packet, boolean enabled, long clusterId) {
    this.properties = properties;
    this.clusterId = clusterId;
    for (StringPair pair : properties.getUserProperties()) {
      if (isReserved(pair.key) && !enabled) {
        throw createRejection(pair.key, "needs " + ENABLE + "=true on CONNECT");
      } else if (isReserved(pair.key) && !packet.keys.contains(pair.key)) {
        throw createRejection(pair.key, "is not one of " + packet + "'s " + packet.keys);
      }
    }
  }

  /** Returns whether {@code connect} enables the properties for its connection. */
  static boolean isEnabled(PacketProperties connect) {
    return connect.listValues(ENABLE).contains("true");
  }

  /** Returns whether a property with {@code key} is for the server, and not a header. */
  static boolean isReserved(String key) {
    return key.startsWith(PREFIX) && !HEADER_KEYS.contains(key);
  }

  /** Returns the join of all {@link #AFTER} properties. An empty one is the empty token. */
  Frontier parseAfter() {
    return joinTokens(AFTER);
  }

  Subscription.@Nullable Start parseFrom() {
    String from = findSingleValue(FROM);
    return switch (from) {
      case null -> null;
      case "earliest" -> new Subscription.Start.Earliest();
      case "latest" -> new Subscription.Start.Latest();
      default -> new Subscription.Start.After(parseToken(FROM, from));
    };
  }

  boolean parseFlag(String key) {
    String value = findSingleValue(key);
    return switch (value) {
      case null -> false;
      case "false" -> false;
      case "true" -> true;
      default -> throw createRejection(key, "must be true or false, not \"" + value + "\"");
    };
  }

  /** Returns null for a message that the server numbers. */
  IssuedProducer.@Nullable Numbering parseNumbering() {
    String producer = findSingleValue(PRODUCER);
    String sequence = findSingleValue(SEQUENCE);
    List<String> firstTokens = properties.listValues(FIRST_TOKEN);
    boolean resend = parseFlag(RESEND);
    if (producer == null && sequence == null && firstTokens.isEmpty() && !resend) {
      return null;
    }
    if (producer == null || sequence == null || firstTokens.stream().allMatch(String::isEmpty)) {
      throw MqttException.createRejection(
          "a numbered message needs all of the user properties "
              + List.of(PRODUCER, SEQUENCE, FIRST_TOKEN));
    }
    if (!POSITIVE_NUMBER.matcher(sequence).matches()) {
      throw createRejection(
          SEQUENCE, "must be a positive integer of up to 18 digits, not \"" + sequence + "\"");
    }
    return new IssuedProducer.Numbering(
        producer, Long.parseLong(sequence), joinTokens(FIRST_TOKEN), resend);
  }

  private Frontier joinTokens(String key) {
    Frontier token = Frontier.EMPTY;
    for (String value : properties.listValues(key)) {
      token = value.isEmpty() ? token : token.join(parseToken(key, value));
    }
    return token;
  }

  private @Nullable String findSingleValue(String key) {
    List<String> values = properties.listValues(key);
    if (values.size() > 1) {
      throw createRejection(key, "is repeated");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  private Frontier parseToken(String key, String text) {
    try {
      return Token.parse(text).requireCluster(clusterId);
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw createRejection(key, "is invalid: " + e.getMessage());
    }
  }

  private static MqttException createRejection(String key, String problem) {
    return MqttException.createRejection("user property \"" + key + "\" " + problem);
  }
}
