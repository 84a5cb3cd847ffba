package io.meridel.mqtt;

import io.meridel.server.net.ThrottledLog;
import io.meridel.server.session.Quota;
import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionServices;
import io.meridel.wire.message.MessageLimits;
import io.netty.channel.Channel;

/** The MQTT 5 and 3.1.1 listener of one server, and its sessions. */
public final class MqttServer {

  final SessionServices services;
  final OpenSessions sessions;
  final UnsentMemory unsentMemory;
  final WillPublisher wills;
  final Quota exchangeBytes;
  final Quota retainedReferences;
  final int maxPacketBytes;

  private final ThrottledLog log = new ThrottledLog("mqtt");

  public MqttServer(SessionServices services) {
    this.services = services;
    SessionConfig config = services.getConfig();
    unsentMemory = new UnsentMemory(config.bufferBytes());
    wills = new WillPublisher(services);
    exchangeBytes = new Quota("bytes of unfinished MQTT exchanges", config.bufferBytes() / 2);
    retainedReferences =
        new Quota("retained messages that wait for MQTT subscribers", config.bufferBytes() / 8);
    sessions = new OpenSessions(services.getLoop(), unsentMemory.quota);
    MessageLimits limits = config.messageLimits();
    maxPacketBytes =
        limits.maxPayloadBytes() + limits.maxSubjectBytes() + MessageLimits.MAX_HEADERS_BYTES;
  }

  /** Adds the protocol's handlers to an accepted channel, after its TLS handler if it has one. */
  public void initializeChannel(Channel channel, OriginPolicy originPolicy) {
    channel.pipeline().addLast(new WebSocketUpgrade(originPolicy));
    MqttConnection.initializeChannel(this, channel);
  }

  public long getUnsentBytes() {
    return unsentMemory.quota.getUsed();
  }

  /**
   * Ends all connections, stores their sessions and publishes their wills. The node must still be
   * running.
   */
  public void shutDown() {
    sessions.shutDown();
    wills.shutDown();
  }

  void closeConnection(PacketWriter writer, MqttException cause) {
    logWarning("closing", writer, cause);
    writer.close(cause);
  }

  /** MQTT 3.1.1 cannot tell a client the cause, so it is logged, at most once a second. */
  void logWarning(String action, PacketWriter writer, MqttException cause) {
    log.logWarning(
        action
            + " the MQTT connection from "
            + writer.getClient().getChannel().remoteAddress()
            + ": "
            + cause.getMessage());
  }
}
