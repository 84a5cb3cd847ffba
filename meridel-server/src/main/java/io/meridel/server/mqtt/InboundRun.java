package io.meridel.server.mqtt;

import io.meridel.wire.Frontier;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Consecutive messages from an MQTT client, and the packets that await their outcome. */
final class InboundRun {
  /** How a run's ids were chosen. */
  enum Kind {
    /** By this connection. */
    UNNAMED,
    /** By the persistent session, which stores them first. */
    RECORDED,
    /** By the client, which asked for that. */
    NAMED,
    /** By the properties {@code producer} and {@code sequence}, which may be the app's own. */
    INFERRED
  }

  /** A QoS 1 or 2 packet that awaits its acknowledgement. */
  record Packet(int packetId, int qos, boolean duplicate, boolean tokenRequested) {}

  record PendingAck(Packet packet, InboundReceipts.Receipt receipt) {}

  final Frontier after;

  /** Whether an earlier connection may have published the messages under their recorded ids. */
  final boolean resent;

  final List<PendingAck> acks = new ArrayList<>();
  MessageId first;
  Kind kind;
  int count;

  /** Whether the run waits for a write of the session, a query or a delay. */
  boolean blocked;

  private @Nullable MessageBlockBuilder builder = new MessageBlockBuilder();
  private @Nullable SharedBuffer block;

  InboundRun(MessageId first, Kind kind, Frontier after, boolean resent) {
    this.first = first;
    this.kind = kind;
    this.after = after;
    this.resent = resent;
  }

  boolean isNamed() {
    return kind == Kind.NAMED || kind == Kind.INFERRED;
  }

  boolean canAdd(MessageId id, Publication message, Frontier dependencies) {
    return !isNamed()
        && getNextId().equals(id)
        && after.covers(dependencies)
        && Objects.requireNonNull(builder).size() + message.computeBlockBytes()
            <= MessageLimits.MAX_RUN_BYTES;
  }

  void add(Publication message) {
    Objects.requireNonNull(builder)
        .add(message.subject(), message.encodedHeaders(), message.payload());
    count++;
  }

  /** Ends the run and returns its messages. */
  SharedBuffer getBlock() {
    if (block == null) {
      block = Objects.requireNonNull(builder).build();
      builder = null;
    }
    return block;
  }

  MessageId getNextId() {
    return InboundReceipts.advance(first, count);
  }
}
