package io.meridel.server.mqtt;

import io.meridel.server.net.ThrottledLog;
import io.meridel.server.session.Quota;
import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionServices;
import io.meridel.wire.message.MessageLimits;
import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The MQTT 5 and 3.1.1 listener of one server, and its sessions. */
public final class MqttServer {

  final SessionServices services;
  final Map<SessionKey, MqttSession> sessions = new ConcurrentHashMap<>();
  final Quota inFlightBytes;
  final Quota offlineBytes;
  final int maxPacketBytes;

  private final ThrottledLog log = new ThrottledLog("mqtt");

  /** A client identifier is private to its user, so no user can take over another's session. */
  record SessionKey(String user, String clientId) {}

  public MqttServer(SessionServices services) {
    this.services = services;
    SessionConfig config = services.getConfig();
    inFlightBytes =
        new Quota("bytes that MQTT clients have not acknowledged", config.bufferBytes());
    offlineBytes = new Quota("bytes of disconnected MQTT sessions", config.bufferBytes());
    MessageLimits limits = config.messageLimits();
    maxPacketBytes =
        limits.maxPayloadBytes() + limits.maxSubjectBytes() + MessageLimits.MAX_HEADERS_BYTES;
  }

  /** Adds the protocol's handlers to an accepted channel, after its TLS handler if it has one. */
  public void initializeChannel(Channel channel) {
    MqttDecoder decoder = new MqttDecoder(MqttConnection.MAX_CONNECT_BYTES);
    MqttConnection connection = new MqttConnection(this, channel, decoder);
    channel
        .pipeline()
        .addLast(
            new PacketSplitter(connection::requireDecodedPacket),
            decoder,
            MqttEncoder.INSTANCE,
            connection);
  }

  /** MQTT 3.1.1 cannot tell a client the cause, so it is logged, at most once a second. */
  void closeConnection(PacketWriter writer, MqttException cause) {
    log.logWarning(
        "closing the MQTT connection from "
            + writer.getClient().getChannel().remoteAddress()
            + ": "
            + cause.getMessage());
    writer.close(cause);
  }
}
