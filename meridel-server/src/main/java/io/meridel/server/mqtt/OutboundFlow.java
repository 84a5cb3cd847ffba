package io.meridel.server.mqtt;

import io.meridel.server.session.Quota;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends one MQTT session's messages in order, and runs their QoS 1 and QoS 2 exchanges. */
final class OutboundFlow {
  private static final int MAX_IN_FLIGHT_COUNT = 4096;
  private static final long MAX_IN_FLIGHT_BYTES = 8 << 20;

  private final Quota totalInFlightBytes;
  private final ArrayDeque<OutboundMessage> unsent = new ArrayDeque<>();

  /** The unfinished exchanges of the current connection, by packet identifier, oldest first. */
  private final LinkedHashMap<Integer, Exchange> inFlight = new LinkedHashMap<>();

  /** The unfinished exchanges of earlier connections, which precede all of {@code unsent}. */
  private final LinkedHashMap<Integer, Exchange> interrupted = new LinkedHashMap<>();

  private @Nullable PacketWriter writer;
  private int maxInFlightCount;
  private long inFlightBytes;
  private int unreleasedCount;
  private int lastPacketId;

  private static final class Exchange {
    final int packetId;
    final OutboundMessage message;

    /** Whether the client's PUBREC has arrived, so that PUBREL replaces the PUBLISH. */
    boolean released;

    Exchange(int packetId, OutboundMessage message) {
      this.packetId = packetId;
      this.message = message;
    }

    int computeBytes() {
      return message.message().computeBytes();
    }
  }

  OutboundFlow(Quota totalInFlightBytes) {
    this.totalInFlightBytes = totalInFlightBytes;
  }

  void attach(PacketWriter connectionWriter, int receiveMaximum) {
    writer = connectionWriter;
    maxInFlightCount = Math.min(receiveMaximum, MAX_IN_FLIGHT_COUNT);
  }

  void detach() {
    writer = null;
    inFlight
        .sequencedValues()
        .reversed()
        .forEach(exchange -> interrupted.putFirst(exchange.packetId, exchange));
    inFlight.clear();
    totalInFlightBytes.release(inFlightBytes);
    inFlightBytes = 0;
  }

  boolean isAttached() {
    return writer != null;
  }

  void add(OutboundMessage message) {
    unsent.add(message);
  }

  /** Drops the messages that have never been sent and that {@code predicate} accepts. */
  void removeUnsent(Predicate<OutboundMessage> predicate) {
    unsent.removeIf(predicate);
  }

  /** Returns whether everything is sent and the connection has room for more. */
  boolean isReady() {
    return writer != null
        && writer.getClient().isWritable()
        && unsent.isEmpty()
        && interrupted.isEmpty();
  }

  /** Sends until the socket, the client's Receive Maximum or an unreleased message stops it. */
  void sendMessages() {
    while (writer != null && writer.getClient().isWritable()) {
      boolean sent =
          interrupted.isEmpty() ? !unsent.isEmpty() && trySend(writer) : tryResend(writer);
      if (!sent) {
        return;
      }
    }
  }

  /** Handles PUBACK, PUBREC and PUBCOMP. */
  void handleReply(
      PacketWriter connectionWriter, MqttMessageType type, int packetId, boolean success) {
    Exchange exchange = inFlight.getOrDefault(packetId, interrupted.get(packetId));
    if (exchange == null) {
      if (type == MqttMessageType.PUBREC && success) {
        connectionWriter.writeReply(
            MqttMessageType.PUBREL,
            packetId,
            MqttReasonCodes.PubRel.PACKET_IDENTIFIER_NOT_FOUND.byteValue(),
            MqttProperties.NO_PROPERTIES);
      }
      return;
    }
    int qos = exchange.message.qos();
    if ((type == MqttMessageType.PUBACK) != (qos == 1)
        || (type == MqttMessageType.PUBCOMP && !exchange.released)) {
      throw MqttException.createProtocolError(
          "unexpected " + type + " for QoS " + qos + " packet " + packetId);
    }
    if (type == MqttMessageType.PUBREC && !exchange.released) {
      exchange.released = true;
      unreleasedCount--;
    }
    if (type == MqttMessageType.PUBREC && success) {
      connectionWriter.writeReply(MqttMessageType.PUBREL, packetId);
    } else if (interrupted.remove(packetId) == null) {
      inFlight.remove(packetId);
      chargeBytes(-exchange.computeBytes());
    }
  }

  /** Returns the memory that a detached flow keeps. */
  long computeRetainedBytes() {
    return interrupted.values().stream().mapToLong(Exchange::computeBytes).sum()
        + unsent.stream().mapToLong(message -> message.message().computeBytes()).sum();
  }

  private boolean trySend(PacketWriter target) {
    OutboundMessage message = unsent.getFirst();
    // Many clients give a QoS 2 message to the app only at PUBREL, so a lower QoS would overtake
    // it.
    if ((message.qos() < 2 && unreleasedCount > 0) || (message.qos() > 0 && !hasQuota())) {
      return false;
    }
    int packetId = message.qos() == 0 ? 0 : allocatePacketId();
    message.write(target, packetId, false);
    unsent.removeFirst();
    if (message.qos() > 0) {
      begin(new Exchange(packetId, message));
      unreleasedCount += message.qos() == 2 ? 1 : 0;
    }
    return true;
  }

  private boolean tryResend(PacketWriter target) {
    if (!hasQuota()) {
      return false;
    }
    Exchange exchange = interrupted.firstEntry().getValue();
    if (exchange.released) {
      target.writeReply(MqttMessageType.PUBREL, exchange.packetId);
    } else {
      exchange.message.write(target, exchange.packetId, true);
    }
    interrupted.remove(exchange.packetId);
    begin(exchange);
    return true;
  }

  /** One exchange is always allowed, so clients that exhaust the total cannot starve others. */
  private boolean hasQuota() {
    return inFlight.isEmpty()
        || (inFlight.size() < maxInFlightCount
            && inFlightBytes < MAX_IN_FLIGHT_BYTES
            && !totalInFlightBytes.isExhausted());
  }

  private void begin(Exchange exchange) {
    inFlight.put(exchange.packetId, exchange);
    chargeBytes(exchange.computeBytes());
  }

  private void chargeBytes(long bytes) {
    inFlightBytes += bytes;
    totalInFlightBytes.charge(bytes);
  }

  private int allocatePacketId() {
    do {
      lastPacketId = lastPacketId % Character.MAX_VALUE + 1;
    } while (inFlight.containsKey(lastPacketId));
    return lastPacketId;
  }
}
