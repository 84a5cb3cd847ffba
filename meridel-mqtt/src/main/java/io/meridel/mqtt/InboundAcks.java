package io.meridel.mqtt;

import io.meridel.mqtt.InboundRun.PendingAck;
import io.meridel.protocol.Publisher;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.MessageId;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import java.util.List;

/** Sends one connection's PUBACK and PUBREC packets, in the order of their messages. */
final class InboundAcks {
  private static final int MAX_UNSENT_GROUPS = 64;

  private final PacketWriter writer;
  private final SessionRecorder recorder;
  private final long clusterId;
  private final Runnable onSent;
  private final OrderedActions unsentGroups = new OrderedActions();

  /** {@code onSent} runs after acknowledgements that had to wait. */
  InboundAcks(PacketWriter writer, SessionRecorder recorder, long clusterId, Runnable onSent) {
    this.writer = writer;
    this.recorder = recorder;
    this.clusterId = clusterId;
    this.onSent = onSent;
  }

  /**
   * The client's next message may go to another server, which must order it after {@code token}. So
   * a witness delivers that first, or a write names it if it is {@code held}.
   */
  void sendWhenSafe(List<PendingAck> acks, Frontier token, boolean held) {
    if (!recorder.isPersistent()) {
      acks.forEach(this::writeAck);
    } else if (held || !acks.isEmpty()) {
      Runnable release =
          unsentGroups.add(
              () -> {
                acks.forEach(this::writeAck);
                onSent.run();
              });
      if (held) {
        recorder.runWhenStored(release);
      } else {
        recorder.runWhenConfirmed(token, release);
      }
    }
  }

  boolean needsBackpressure() {
    return unsentGroups.getCount() > MAX_UNSENT_GROUPS;
  }

  /** Returns whether no acknowledgement is still to be sent. */
  boolean isIdle() {
    return unsentGroups.getCount() == 0 || recorder.isWriteRefused();
  }

  private void writeAck(PendingAck ack) {
    MqttProperties properties = MqttProperties.NO_PROPERTIES;
    Publisher.Stored stored = ack.receipt().stored;
    if (writer.hasAckProperties() && stored != null) {
      MessageId id = ack.receipt().id;
      properties = new MqttProperties();
      properties.add(new UserProperty(MeridelProperties.ID, id.toString()));
      HeaderMapping.addToken(
          properties,
          MeridelProperties.TOKEN,
          new Token(clusterId, stored.getToken(id.sequence())));
      properties.add(new UserProperty(MeridelProperties.HELD, Boolean.toString(stored.held())));
    }
    writer.writeReply(
        ack.packet().qos() == 1 ? MqttMessageType.PUBACK : MqttMessageType.PUBREC,
        ack.packet().packetId(),
        MqttPubReplyMessageVariableHeader.REASON_CODE_OK,
        properties);
  }
}
