package io.meridel.mqtt;

import io.meridel.mqtt.ExchangeWindow.Exchange;
import io.meridel.mqtt.StoredSession.Stage;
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
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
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
  private static final int MAX_STAGED_BYTES = 1 << 20;

  /** Mosquitto's default {@code max_inflight_messages}. It drops a QoS 2 message beyond that. */
  private static final int BRIDGE_MAX_QOS_2_COUNT = 20;

  /** A client may withhold its next PUBREC until it has the previous PUBREL. */
  private static final long MAX_RECEIPT_DELAY_MILLIS = 10;

  private static final int MAX_BLOCKED_COUNT = 16;
  private static final int MAX_BLOCKED_BYTES = 64 << 10;

  private static final class Staged {
    final MqttPublishMessage packet;
    final OutboundMessage message;
    final @Nullable Exchange exchange;

    /** Whether its write or confirmation is complete. */
    boolean ready;

    Staged(MqttPublishMessage packet, OutboundMessage message, @Nullable Exchange exchange) {
      this.packet = packet;
      this.message = message;
      this.exchange = exchange;
    }
  }

  private final PacketWriter writer;
  private final SessionRecorder recorder;
  private final UnsentMemory memory;
  private final ExchangeWindow window;
  private final LossReports losses;
  private final int receiveMaximum;
  private final int maxQos2Count;
  private final Runnable onUnblocked;

  private final ArrayDeque<OutboundMessage> unsent = new ArrayDeque<>(1);
  private final ArrayDeque<Staged> staged = new ArrayDeque<>(1);

  /** The exchanges of earlier connections, which precede all of {@code unsent}. */
  private final ArrayDeque<Exchange> interrupted = new ArrayDeque<>(1);

  /** The interrupted exchanges whose messages are still to be read, and those that have been. */
  private final LinkedHashMap<MessageId, Exchange> unread = new LinkedHashMap<>();

  private final Map<MessageId, OutboundMessage> reread = new HashMap<>();
  private int activeCount;
  private int activeQos2Count;
  private int stagedBytes;
  private boolean paused;
  private boolean qos0Written;
  private @Nullable Exchange lastQos2Exchange;
  private @Nullable Future<?> receiptTimer;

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
    return !writer.isWritable()
        || !reread.isEmpty()
        || (!staged.isEmpty() && staged.getFirst().ready);
  }

  /** Returns whether the socket is full, and may hold messages that get no acknowledgement. */
  boolean mayHideProgress() {
    return qos0Written && !writer.isWritable();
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
    sendStaged();
    boolean sent = true;
    while (sent && canWrite()) {
      sent = interrupted.isEmpty() ? !unsent.isEmpty() && trySend() : tryResend();
    }
    // Behind a message that the client blocks, a write would only delay that of its PUBREC.
    if (!staged.isEmpty() && !staged.getFirst().ready) {
      // A write in flight may lack the message, and its completion does not call this method.
      recorder.requestWrite();
    }
  }

  /** Handles PUBACK, PUBREC and PUBCOMP. */
  void handleReply(MqttMessageType type, int packetId, boolean success) {
    Exchange exchange = window.find(packetId);
    boolean received = type == MqttMessageType.PUBREC && success;
    if (exchange == null
        || exchange.stage == Stage.NOTHING
        || !(exchange.active || exchange.restored)) {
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
      recorder.runAfterNextWrite(
          () -> {
            unreleasedCount--;
            exchange.released = true;
            writer.writeReply(MqttMessageType.PUBREL, packetId);
            notifyIfDeferred();
          });
      requestReceiptWrite();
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

  /**
   * A blocked message waits for the PUBRECs of all before it. A write for only the first of those
   * would delay the write for the others.
   */
  private void requestReceiptWrite() {
    if (!staged.isEmpty()
        && staged.getFirst().ready
        && lastQos2Exchange != null
        && lastQos2Exchange.stage == Stage.PUBLISH) {
      if (receiptTimer == null || receiptTimer.isDone()) {
        receiptTimer =
            writer
                .getClient()
                .getChannel()
                .eventLoop()
                .schedule(recorder::requestWrite, MAX_RECEIPT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      }
    } else {
      if (receiptTimer != null) {
        receiptTimer.cancel(false);
      }
      recorder.requestWrite();
    }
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
    int qos = message.getQos();
    boolean sendable = staged.isEmpty() && canSend(qos);
    if (!(sendable || canStage(message)) || (qos > 0 && !window.canBegin())) {
      return false;
    }
    message.setLosses(losses.list());
    MqttProperties properties = writer.createProperties(message);
    losses.markSent(qos);
    unsent.removeFirst();
    Exchange exchange = qos == 0 ? null : window.begin(message);
    Staged next =
        new Staged(
            PacketWriter.createPublish(
                message, exchange == null ? 0 : exchange.packetId, false, properties),
            message,
            exchange);
    next.ready =
        !recorder.isPersistent()
            || (qos < 2 && recorder.isConfirmed(message.getStream(), message.getStreamSequence()));
    if (sendable && next.ready) {
      writePublish(next);
      return true;
    }
    message.retain(memory);
    staged.add(next);
    stagedBytes += message.getContent().computeBytes();
    Runnable markReady =
        () -> {
          next.ready = true;
          onUnblocked.run();
        };
    if (qos == 2) {
      recorder.runAfterNextWrite(markReady);
    } else if (!next.ready) {
      recorder.runWhenDeliveriesConfirmed(markReady);
    }
    return true;
  }

  /**
   * Many clients give a QoS 2 message to the app only at PUBREL, so a lower QoS would overtake it.
   */
  private boolean canSend(int qos) {
    return (qos == 2 || unreleasedCount == 0) && (qos == 0 || canActivate(qos));
  }

  /**
   * A few messages are staged while the client blocks them, so that the write of its PUBREC also
   * stores their identifiers.
   */
  private boolean canStage(OutboundMessage message) {
    if (!recorder.isPersistent() || stagedBytes >= MAX_STAGED_BYTES) {
      return false;
    }
    OutboundMessage first = staged.isEmpty() ? message : staged.getFirst().message;
    return (canSend(first.getQos())
            && (message.getQos() == 0 || activeCount + staged.size() < receiveMaximum))
        || (staged.size() < MAX_BLOCKED_COUNT
            && stagedBytes + message.getContent().computeBytes() <= MAX_BLOCKED_BYTES
            && !memory.quota.isHalfUsed());
  }

  private void sendStaged() {
    while (!staged.isEmpty()
        && staged.getFirst().ready
        && canSend(staged.getFirst().message.getQos())) {
      Staged next = staged.remove();
      stagedBytes -= next.message.getContent().computeBytes();
      writePublish(next);
    }
  }

  private void writePublish(Staged next) {
    qos0Written |= next.exchange == null;
    if (next.exchange != null) {
      activate(next.exchange);
      unreleasedCount += next.exchange.qos == 2 ? 1 : 0;
      lastQos2Exchange = next.exchange.qos == 2 ? next.exchange : lastQos2Exchange;
    }
    writer.writePublish(next.packet, next.message);
  }

  /** The client may answer an interrupted exchange before its retransmission. */
  private boolean tryResend() {
    Exchange exchange = interrupted.getFirst();
    boolean answered = exchange.active || exchange.stage == Stage.NOTHING;
    if (!answered && (!canActivate(exchange.qos) || unread.containsKey(exchange.id))) {
      return false;
    }
    if (!answered
        && (exchange.qos < 2 || exchange.stage == Stage.RELEASE)
        && window.hasUnreleasedBefore(exchange)) {
      // Either would overtake: a value of the state is stored in stage RELEASE from the start.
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
