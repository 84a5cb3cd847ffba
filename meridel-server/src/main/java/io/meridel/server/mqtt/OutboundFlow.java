package io.meridel.server.mqtt;

import io.meridel.server.mqtt.ExchangeWindow.Exchange;
import io.meridel.server.mqtt.StoredSession.Stage;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.MessageId;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's messages in order, and runs their QoS 1 and QoS 2 exchanges.
 *
 * <p>A client recognizes a repeated QoS 2 message by its packet identifier, and only until PUBREL.
 * So the identifier is stored before the PUBLISH is sent, and the PUBREC before the PUBREL is. Any
 * message waits for a witness, so that the session's next server has all that the client has.
 */
final class OutboundFlow {

  /** The limit on the messages of a persistent session that wait for a write or a witness. */
  private static final int MAX_STAGED_BYTES = 512 << 10;

  /** Mosquitto's default {@code max_inflight_messages}. It drops a QoS 2 message beyond that. */
  private static final int BRIDGE_MAX_QOS_2_COUNT = 20;

  private record Staged(MqttPublishMessage packet, OutboundMessage message) {}

  private final PacketWriter writer;
  private final SessionRecorder recorder;
  private final UnsentMemory memory;
  private final ExchangeWindow window;
  private final LossReports losses;
  private final int receiveMaximum;
  private final int maxQos2Count;
  private final Runnable onUnblocked;
  private final QosBoundaryMeter boundaryMeter = new QosBoundaryMeter();
  private final ArrayDeque<OutboundMessage> unsent = new ArrayDeque<>(1);
  private final ArrayDeque<Staged> staged = new ArrayDeque<>(1);
  private final OrderedActions stagedSends = new OrderedActions();

  /** The exchanges of earlier connections, which precede all of {@code unsent}. */
  private final ArrayDeque<Exchange> interrupted = new ArrayDeque<>(1);

  /** The interrupted exchanges whose messages are still to be read, and those that have been. */
  private final LinkedHashMap<MessageId, Exchange> unread = new LinkedHashMap<>();

  private final Map<MessageId, OutboundMessage> reread = new HashMap<>();
  private int activeCount;
  private int activeQos2Count;
  private int stagedBytes;
  private boolean paused;

  /** The QoS 2 exchanges whose PUBREL this connection has not sent. */
  private int unreleasedCount;

  /** {@code onUnblocked} runs when a stored write may let more messages go. */
  OutboundFlow(
      PacketWriter writer,
      SessionRecorder recorder,
      UnsentMemory memory,
      ExchangeWindow window,
      LossReports losses,
      ConnectRequest request,
      Runnable onUnblocked) {
    this.writer = writer;
    this.recorder = recorder;
    this.memory = memory;
    this.window = window;
    this.losses = losses;
    this.receiveMaximum = request.receiveMaximum();
    this.maxQos2Count = request.bridge() ? BRIDGE_MAX_QOS_2_COUNT : receiveMaximum;
    this.onUnblocked = onUnblocked;
  }

  /** Queues the exchanges of a restored window. */
  void queueInterrupted() {
    for (Exchange exchange : window.getExchanges()) {
      interrupted.add(exchange);
      if (exchange.stage == Stage.PUBLISH) {
        unread.put(exchange.id, exchange);
        unreleasedCount += exchange.qos == 2 ? 1 : 0;
      }
    }
  }

  void setPaused(boolean paused) {
    this.paused = paused;
  }

  boolean hasUnread() {
    return !unread.isEmpty();
  }

  @Nullable Exchange findUnread(MessageId id) {
    return unread.get(id);
  }

  /**
   * Returns whether the message of {@code exchange} precedes all others that are still to be read.
   */
  boolean isFirstUnread(Exchange exchange) {
    return exchange.id.equals(unread.firstEntry().getKey());
  }

  void addReread(OutboundMessage message) {
    message.retain(memory);
    unread.remove(message.getContent().id());
    reread.put(message.getContent().id(), message);
  }

  void add(OutboundMessage message) {
    unsent.add(message);
  }

  @Nullable OutboundMessage peekUnsent() {
    return unsent.peek();
  }

  /** Returns whether a message from the retained state is unsent or unacknowledged. */
  boolean hasUnfinishedStateMessage() {
    return unsent.stream().anyMatch(OutboundMessage::isFromState)
        || window.hasUnacknowledgedStateMessage();
  }

  void retainUnsent() {
    unsent.forEach(message -> message.retain(memory));
  }

  /** Drops the messages that have no exchange and that {@code predicate} accepts. */
  void removeUnsent(Predicate<OutboundMessage> predicate) {
    unsent.stream().filter(predicate).forEach(OutboundMessage::drop);
    unsent.removeIf(predicate);
  }

  /** Returns whether it holds memory that only the end of the connection frees. */
  boolean holdsMemory() {
    return !writer.isWritable() || !reread.isEmpty();
  }

  /** Returns whether the connection waits for the next message from the log. */
  boolean isReady() {
    return canWrite()
        && (interrupted.isEmpty() ? unsent.isEmpty() : unread.containsKey(interrupted.peek().id));
  }

  /** Sends a QoS 0 {@code packet}, or returns false if it could reach the app before a message. */
  boolean sendIfIdle(MqttMessage packet) {
    boolean idle =
        canWrite()
            && interrupted.isEmpty()
            && unsent.isEmpty()
            && staged.isEmpty()
            && unreleasedCount == 0;
    if (idle) {
      writer.write(packet);
    }
    return idle;
  }

  /** Sends until the socket, the client's Receive Maximum or an unreleased message stops it. */
  void sendMessages() {
    boolean sent = true;
    while (sent && canWrite()) {
      sent = interrupted.isEmpty() ? !unsent.isEmpty() && trySend() : tryResend();
    }
  }

  /** Handles PUBACK, PUBREC and PUBCOMP. */
  void handleReply(MqttMessageType type, int packetId, boolean success) {
    Exchange exchange = window.find(packetId);
    boolean received = type == MqttMessageType.PUBREC && success;
    if (exchange == null || exchange.stage == Stage.NOTHING) {
      if (received) {
        writer.writeReply(
            MqttMessageType.PUBREL,
            packetId,
            MqttReasonCodes.PubRel.PACKET_IDENTIFIER_NOT_FOUND.byteValue(),
            MqttProperties.NO_PROPERTIES);
      }
      return;
    }
    boolean first = exchange.stage == Stage.PUBLISH;
    if ((type == MqttMessageType.PUBACK) != (exchange.qos == 1)
        || (type == MqttMessageType.PUBCOMP && first)) {
      throw MqttException.createProtocolError(
          "unexpected " + type + " for QoS " + exchange.qos + " packet " + packetId);
    }
    unread.remove(exchange.id);
    if (!received) {
      unreleasedCount -= first && exchange.qos == 2 ? 1 : 0;
      activeCount -= exchange.active ? 1 : 0;
      activeQos2Count -= exchange.active && exchange.qos == 2 ? 1 : 0;
      window.finish(exchange);
    } else if (first) {
      window.markReceived(exchange);
      activate(exchange);
      recorder.runWhenStored(
          () -> {
            unreleasedCount--;
            exchange.released = true;
            writer.writeReply(MqttMessageType.PUBREL, packetId);
            notifyIfDeferred();
          });
    }
  }

  void close() {
    removeUnsent(_ -> true);
    staged.forEach(next -> next.message.release());
    staged.clear();
    reread.values().forEach(OutboundMessage::release);
    reread.clear();
    window.close();
  }

  private boolean canWrite() {
    return !paused && writer.isWritable() && !memory.quota.isExhausted();
  }

  private boolean trySend() {
    OutboundMessage message = unsent.getFirst();
    if (recorder.isPersistent()
        && !message.isFromState()
        && window.hasUnacknowledgedStateMessage()) {
      // The next connection would resend this message, and only then the state that precedes it.
      return false;
    }
    if (message.getQos() == 1
        && message.getGrantedQos() == 2
        && unreleasedCount > 0
        && boundaryMeter.shouldRaise(System.nanoTime())) {
      message.raiseQos();
    }
    int qos = message.getQos();
    // Many clients give a QoS 2 message to the app only at PUBREL, so a lower QoS would overtake
    // it.
    if ((qos < 2 && unreleasedCount > 0)
        || stagedBytes >= MAX_STAGED_BYTES
        || (qos > 0 && (!canActivate(qos) || !window.canBegin()))) {
      return false;
    }
    boundaryMeter.recordSend(System.nanoTime());
    message.setLosses(losses.list());
    MqttProperties properties = writer.createProperties(message);
    losses.markSent(qos);
    unsent.removeFirst();
    unreleasedCount += qos == 2 ? 1 : 0;
    int packetId = qos == 0 ? 0 : activate(window.begin(message));
    MqttPublishMessage packet = PacketWriter.createPublish(message, packetId, false, properties);
    if (recorder.isPersistent()
        && (qos == 2
            || !staged.isEmpty()
            || !recorder.isConfirmed(message.getStream(), message.getStreamSequence()))) {
      message.retain(memory);
      staged.add(new Staged(packet, message));
      stagedBytes += message.getContent().computeBytes();
      Runnable release = stagedSends.add(this::sendStaged);
      if (qos == 2) {
        recorder.runWhenStored(release);
      } else {
        recorder.runWhenConfirmed(Frontier.EMPTY, release);
      }
    } else {
      writer.writePublish(packet, message);
    }
    return true;
  }

  private void sendStaged() {
    Staged next = staged.poll();
    if (next != null) {
      stagedBytes -= next.message.getContent().computeBytes();
      writer.writePublish(next.packet, next.message);
      notifyIfDeferred();
    }
  }

  /** The client may answer an interrupted exchange before its retransmission. */
  private boolean tryResend() {
    Exchange exchange = interrupted.getFirst();
    boolean answered = exchange.active || exchange.stage == Stage.NOTHING;
    if (!answered && (!canActivate(exchange.qos) || unread.containsKey(exchange.id))) {
      return false;
    }
    if (!answered && exchange.stage == Stage.RELEASE && window.hasUnreleasedBefore(exchange)) {
      // A value of the state is stored in this stage from the start, and must not overtake.
      return false;
    }
    OutboundMessage message = reread.get(exchange.id);
    if (message != null && answered) {
      message.release();
    } else if (message != null) {
      message.setLosses(exchange.losses);
      MqttProperties properties = writer.createProperties(message);
      writer.writePublish(
          PacketWriter.createPublish(message, activate(exchange), true, properties), message);
    } else if (!answered) {
      exchange.released = true;
      writer.writeReply(MqttMessageType.PUBREL, activate(exchange));
    }
    reread.remove(exchange.id);
    interrupted.removeFirst();
    return true;
  }

  private boolean canActivate(int qos) {
    return activeCount < receiveMaximum && (qos < 2 || activeQos2Count < maxQos2Count);
  }

  private int activate(Exchange exchange) {
    activeCount += exchange.active ? 0 : 1;
    activeQos2Count += !exchange.active && exchange.qos == 2 ? 1 : 0;
    exchange.active = true;
    return exchange.packetId;
  }

  private void notifyIfDeferred() {
    if (recorder.isPersistent()) {
      onUnblocked.run();
    }
  }
}
