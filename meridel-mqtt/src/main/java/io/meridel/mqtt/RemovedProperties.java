package io.meridel.mqtt;

import io.meridel.mqtt.MeridelProperties.Packet;
import io.netty.handler.codec.mqtt.MqttProperties.StringPair;
import java.util.regex.Pattern;

/**
 * Rejects the packets with which a program for release 0.3.0 asks for a guarantee, which it would
 * otherwise lose silently. A connection that enables {@link MeridelProperties} can use any key.
 */
final class RemovedProperties {
  private static final Pattern TOKEN_SHAPE = Pattern.compile("\\s*m1[A-Za-z0-9_-]{16,}\\s*");

  private RemovedProperties() {}

  static void rejectRequests(PacketProperties properties, Packet packet) {
    for (StringPair pair : properties.getUserProperties()) {
      if (isRequest(pair, properties, packet)) {
        throw MqttException.createRejection(
            ("user property \"%s\" has had no meaning since Meridel 0.4.0: set %s=true on CONNECT,"
                    + " and use the properties with the prefix meridel-; see Upgrading in the changelog")
                .formatted(pair.key, MeridelProperties.ENABLE));
      }
    }
  }

  /** Release 0.3.0 removed duplicates by these keys, which may as well be the app's own. */
  static boolean hasNumberingKeys(PacketProperties properties) {
    return !properties.listValues("producer").isEmpty()
        && !properties.listValues("sequence").isEmpty();
  }

  private static boolean isRequest(StringPair pair, PacketProperties properties, Packet packet) {
    return switch (pair.key) {
      case "after" ->
          TOKEN_SHAPE.matcher(pair.value).matches()
              || (pair.value.isEmpty()
                  && (packet == Packet.CONNECT || !properties.listValues("producer").isEmpty()));
      case "first-token" -> TOKEN_SHAPE.matcher(pair.value).matches();
      case "from" -> packet == Packet.CONNECT || packet == Packet.SUBSCRIBE;
      case "producer" -> packet == Packet.CONNECT;
      case "progress" -> pair.value.equals(CursorPackets.TOPIC);
      default -> false;
    };
  }
}
