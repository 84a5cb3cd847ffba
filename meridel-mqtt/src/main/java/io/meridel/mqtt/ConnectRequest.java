package io.meridel.mqtt;

import io.meridel.mqtt.MeridelProperties.Packet;
import io.meridel.protocol.Subscription;
import io.meridel.server.security.Permissions;
import io.meridel.server.session.Login;
import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionServices;
import io.meridel.wire.Frontier;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectPayload;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttConnectVariableHeader;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A validated and authenticated CONNECT packet.
 *
 * @param expirySeconds the requested life of the session after the connection
 * @param from the start of the session's subscriptions, or null
 * @param propertiesEnabled whether the connection uses {@link MeridelProperties}
 * @param movable whether the client wants to be disconnected when a site peer would serve it better
 * @param bridge whether the client is another broker, which must not get its own messages back
 */
record ConnectRequest(
    Login login,
    String clientId,
    boolean clientIdAssigned,
    boolean cleanStart,
    int keepAliveSeconds,
    long expirySeconds,
    int receiveMaximum,
    Frontier after,
    Subscription.@Nullable Start from,
    boolean propertiesEnabled,
    boolean movable,
    boolean bridge,
    @Nullable Will will) {
  private static final long MAX_EXPIRY_SECONDS = TimeUnit.DAYS.toSeconds(7);

  /** Each write of a persistent session lists the client's unreleased QoS 2 messages. */
  private static final int PERSISTENT_RECEIVE_MAXIMUM = 1024;

  private static final int MAX_CLIENT_ID_CHARACTERS = 256;
  private static final long NEVER_EXPIRES = 0xFFFF_FFFFL;

  /** The message to publish if the connection ends without a normal DISCONNECT. */
  record Will(Publication message, long delaySeconds) {}

  String user() {
    return login.getUser();
  }

  Permissions permissions() {
    return login.getPermissions();
  }

  /** Returns this request with no identifier, session or will. */
  ConnectRequest toAnonymous() {
    return new ConnectRequest(
        login,
        UUID.randomUUID().toString(),
        true,
        true,
        keepAliveSeconds,
        0,
        receiveMaximum,
        after,
        from,
        propertiesEnabled,
        movable,
        bridge,
        null);
  }

  static long limitExpiry(long seconds) {
    return Math.min(seconds, MAX_EXPIRY_SECONDS);
  }

  /**
   * Returns whether a Mosquitto bridge reports its state on {@code topic}, which nobody can read.
   */
  static boolean isBridgeStateTopic(@Nullable String topic) {
    return topic != null && topic.startsWith("$SYS/broker/connection/") && topic.endsWith("/state");
  }

  MqttProperties createAckProperties(int maxPacketBytes) {
    MqttProperties properties = new MqttProperties();
    properties.add(new IntegerProperty(MqttProperties.SHARED_SUBSCRIPTION_AVAILABLE, 0));
    properties.add(new IntegerProperty(MqttProperties.MAXIMUM_PACKET_SIZE, maxPacketBytes));
    properties.add(new IntegerProperty(MqttProperties.TOPIC_ALIAS_MAXIMUM, TopicAliases.MAX_ALIAS));
    if (expirySeconds > 0) {
      properties.add(
          new IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, PERSISTENT_RECEIVE_MAXIMUM));
    }
    if (expirySeconds > MAX_EXPIRY_SECONDS) {
      properties.add(
          new IntegerProperty(MqttProperties.SESSION_EXPIRY_INTERVAL, (int) MAX_EXPIRY_SECONDS));
    }
    if (clientIdAssigned) {
      properties.add(
          new MqttProperties.StringProperty(MqttProperties.ASSIGNED_CLIENT_IDENTIFIER, clientId));
    }
    return properties;
  }

  static ConnectRequest parse(
      MqttConnectMessage packet, boolean bridgeFlag, SessionServices services) {
    MqttConnectVariableHeader header = packet.variableHeader();
    boolean version5 = header.version() == MqttVersion.MQTT_5.protocolLevel();
    PacketProperties properties = new PacketProperties(header.properties());
    checkHeader(header, version5, properties);
    String clientId = packet.payload().clientIdentifier();
    if (clientId.length() > MAX_CLIENT_ID_CHARACTERS
        || (clientId.isEmpty() && !version5 && !header.isCleanSession())) {
      throw new MqttException(
          MqttConnectReturnCode.CONNECTION_REFUSED_CLIENT_IDENTIFIER_NOT_VALID,
          "client identifier length "
              + clientId.length()
              + " is outside 1.."
              + MAX_CLIENT_ID_CHARACTERS);
    }
    String user = Objects.requireNonNullElse(packet.payload().userName(), "");
    byte[] password = Objects.requireNonNullElse(packet.payload().passwordInBytes(), new byte[0]);
    Login login =
        Login.authenticate(
            services.getAuthenticator(), user, new String(password, StandardCharsets.UTF_8));
    SessionConfig config = services.getConfig();
    boolean bridgeWill = isBridgeStateTopic(packet.payload().willTopic());
    boolean enabled = MeridelProperties.isEnabled(properties);
    if (!enabled) {
      RemovedProperties.rejectRequests(properties, Packet.CONNECT);
      RemovedProperties.rejectRequests(
          new PacketProperties(packet.payload().willProperties()), Packet.WILL);
    }
    MeridelProperties own =
        new MeridelProperties(properties, Packet.CONNECT, enabled, config.clusterId());
    return new ConnectRequest(
        login,
        clientId.isEmpty() ? UUID.randomUUID().toString() : clientId,
        clientId.isEmpty(),
        header.isCleanSession(),
        header.keepAliveTimeSeconds(),
        properties.getInteger(
            MqttProperties.SESSION_EXPIRY_INTERVAL,
            version5 || header.isCleanSession() ? 0 : NEVER_EXPIRES),
        (int)
            properties.getPositiveInteger(
                MqttProperties.RECEIVE_MAXIMUM, "Receive Maximum", Character.MAX_VALUE),
        own.parseAfter(),
        own.parseFrom(),
        enabled,
        own.parseFlag(MeridelProperties.MOVE),
        bridgeFlag || bridgeWill,
        header.isWillFlag() && !bridgeWill
            ? parseWill(packet, config, login.getPermissions(), enabled)
            : null);
  }

  private static void checkHeader(
      MqttConnectVariableHeader header, boolean version5, PacketProperties properties) {
    if (!version5 && header.version() != MqttVersion.MQTT_3_1_1.protocolLevel()) {
      throw new MqttException(
          MqttConnectReturnCode.CONNECTION_REFUSED_UNSUPPORTED_PROTOCOL_VERSION,
          "protocol level " + header.version() + " is not supported; expected 4 (3.1.1) or 5");
    }
    if (header.willQos() > 2
        || (!header.isWillFlag() && (header.willQos() != 0 || header.isWillRetain()))) {
      throw new MqttException(Disconnect.MALFORMED_PACKET, "invalid will flags");
    }
    if (!version5 && header.hasPassword() && !header.hasUserName()) {
      throw new MqttException(Disconnect.MALFORMED_PACKET, "a password needs a user name");
    }
    if (properties.contains(MqttProperties.AUTHENTICATION_METHOD)) {
      throw new MqttException(
          MqttConnectReturnCode.CONNECTION_REFUSED_BAD_AUTHENTICATION_METHOD,
          "enhanced authentication is unavailable; send a user name and a password");
    }
  }

  private static Will parseWill(
      MqttConnectMessage packet,
      SessionConfig config,
      Permissions permissions,
      boolean propertiesEnabled) {
    MqttConnectVariableHeader header = packet.variableHeader();
    MqttConnectPayload payload = packet.payload();
    if (payload.willTopic() == null) {
      throw new MqttException(Disconnect.TOPIC_NAME_INVALID, "the will topic is too long");
    }
    MqttFixedHeader flags =
        new MqttFixedHeader(
            MqttMessageType.PUBLISH,
            false,
            MqttQoS.valueOf(header.willQos()),
            header.isWillRetain(),
            0);
    return new Will(
        Publication.parse(
            config,
            permissions,
            Packet.WILL,
            propertiesEnabled,
            flags,
            payload.willTopic(),
            payload.willProperties(),
            ByteBuffer.wrap(payload.willMessageInBytes())),
        new PacketProperties(payload.willProperties())
            .getInteger(MqttProperties.WILL_DELAY_INTERVAL, 0));
  }
}
