package io.meridel.mqtt;

import io.meridel.mqtt.MeridelProperties.Packet;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.message.InvalidMessageException;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles one connection's PUBLISH packets.
 *
 * <p>A message that no server can ever accept ends the connection, which tells the app why. A stock
 * client then sends it again at every reconnect, and reports any acknowledgement as success. So a
 * retransmission gets no answer at all, and the connection goes on.
 *
 * <p>Any later message may depend on it, and a client's packets do not show whether the app queued
 * one before or after it learnt of the failure. So the connection stores nothing behind an
 * unanswered message.
 */
final class PublishRequests {
  private static final Logger LOG = LoggerFactory.getLogger(PublishRequests.class);

  private final MqttServer server;
  private final ConnectRequest connect;
  private final PacketWriter writer;
  private final InboundFlow inbound;
  private final SessionReader reader;
  private final TopicAliases topicAliases = new TopicAliases();

  /** Why the unanswered message cannot be accepted. */
  private @Nullable MqttException unansweredCause;

  private boolean numberingKeysReported;

  PublishRequests(
      MqttServer server,
      ConnectRequest connect,
      PacketWriter writer,
      InboundFlow inbound,
      SessionReader reader) {
    this.server = server;
    this.connect = connect;
    this.writer = writer;
    this.inbound = inbound;
    this.reader = reader;
  }

  void publish(MqttPublishMessage packet) {
    MqttFixedHeader flags = packet.fixedHeader();
    MqttPublishVariableHeader header = packet.variableHeader();
    String topic = topicAliases.resolveTopic(header);
    if (connect.bridge() && ConnectRequest.isBridgeStateTopic(topic)) {
      return;
    }
    int qos = flags.qosLevel().value();
    if (unansweredCause != null) {
      refuseSuccessor(qos, unansweredCause);
      return;
    }
    // This error and those of a numbering also end the connection of a resend, whose first
    // transmission may have been valid.
    if (!connect.propertiesEnabled()) {
      checkRemovedProperties(new PacketProperties(header.properties()));
    }
    Publication message = parseOrRefuse(packet, topic);
    if (message != null) {
      inbound.add(
          message,
          qos == 0
              ? null
              : new InboundRun.Packet(header.packetId(), qos, flags.isDup(), message.retained()));
      if (message.retained()) {
        reader.markReplaced(topic);
      }
    }
  }

  /** Handles a packet of which {@link PacketSplitter} has kept only the fixed header. */
  void refuseOversized(MqttFixedHeader flags) {
    refuse(
        flags,
        MqttException.fromRefusal(
            RefusalReason.TOO_LARGE,
            "packet of "
                + flags.remainingLength()
                + " bytes exceeds the limit of "
                + server.maxPacketBytes));
  }

  private @Nullable Publication parseOrRefuse(MqttPublishMessage packet, String topic) {
    try {
      return Publication.parse(
          server.services.getConfig(),
          connect.permissions(),
          Packet.PUBLISH,
          connect.propertiesEnabled(),
          packet.fixedHeader(),
          topic,
          packet.variableHeader().properties(),
          packet.payload().nioBuffer());
    } catch (MqttException | InvalidMessageException e) {
      refuse(packet.fixedHeader(), MqttException.convert(e));
      return null;
    }
  }

  /**
   * A bridge has no app to tell, and sends its retained messages as new at every reconnect. At QoS
   * 0 it expects no answer, and has nothing to discard.
   */
  private void refuse(MqttFixedHeader flags, MqttException cause) {
    if (cause.isProtocolError() || !(flags.isDup() || connect.bridge())) {
      throw cause;
    }
    if (unansweredCause == null && flags.qosLevel() != MqttQoS.AT_MOST_ONCE) {
      unansweredCause = cause;
    }
    server.logWarning("leaving a message unacknowledged on", writer, cause);
  }

  /** At QoS 0, only the end of the connection differs from success. */
  private void refuseSuccessor(int qos, MqttException predecessorCause) {
    MqttException cause =
        MqttException.createRejection(
            predecessorCause.getMessage()
                + "; no later message is stored until the client discards that one");
    if (qos == 0) {
      throw cause;
    }
    server.logWarning("leaving all messages unacknowledged on", writer, cause);
  }

  private void checkRemovedProperties(PacketProperties properties) {
    RemovedProperties.rejectRequests(properties, Packet.PUBLISH);
    if (!numberingKeysReported && RemovedProperties.hasNumberingKeys(properties)) {
      numberingKeysReported = true;
      LOG.warn(
          "MQTT client {} publishes with the user properties producer and sequence, which have not"
              + " removed duplicates since Meridel 0.4.0; see Upgrading in the changelog",
          connect.clientId().replaceAll("\\p{Cntrl}", "?"));
    }
  }
}
