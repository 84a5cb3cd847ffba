package io.meridel.mqtt;

import io.meridel.server.session.IssuedProducer;
import io.meridel.server.session.SessionException;
import io.meridel.wire.Frontier;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageLimits;
import io.meridel.wire.message.MessageReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Consecutive messages from an MQTT client, and the packets that await their outcome. */
final class InboundRun {
  /** How a run's ids were chosen. */
  enum Kind {
    /** By this connection. */
    TRANSIENT,
    /** By the persistent session, which stores them first. */
    RECORDED,
    /** By the client, under an {@link IssuedProducer}. */
    NUMBERED
  }

  /** A QoS 1 or 2 packet that awaits its acknowledgement. */
  record Packet(int packetId, int qos, boolean duplicate, boolean retained) {
    Packet withoutRetain() {
      return new Packet(packetId, qos, duplicate, false);
    }
  }

  record PendingAck(Packet packet, InboundReceipts.Receipt receipt) {}

  final Frontier after;

  /** What the run's retained messages replace, or null if its accepting server decides that. */
  @Nullable Frontier firstToken;

  /**
   * Whether the run is a resend under new ids. It then also replaces its client's earlier values,
   * which may be second copies of its predecessors. The client resends its successors too.
   */
  boolean replacesClientValues;

  /** Whether the session must fix and store {@code firstToken}. */
  boolean needsFirstToken;

  final List<PendingAck> acks = new ArrayList<>();
  final MessageId first;
  final Kind kind;
  int count;

  /** For how many writes of the session and queries the run waits. */
  int blockCount;

  private @Nullable MessageBlockBuilder builder = new MessageBlockBuilder();
  private @Nullable SharedBuffer block;

  InboundRun(MessageId first, Kind kind, Frontier after, @Nullable Frontier firstToken) {
    this.first = first;
    this.kind = kind;
    this.after = after;
    this.firstToken = firstToken;
  }

  boolean canGrow() {
    return needsFirstToken && blockCount == 0;
  }

  boolean canAdd(MessageId id, Publication message, Frontier dependencies) {
    return builder != null
        && getNextId().equals(id)
        && after.covers(dependencies)
        && builder.size() + message.computeBlockBytes() <= MessageLimits.MAX_RUN_BYTES;
  }

  void add(Publication message) {
    Objects.requireNonNull(builder)
        .add(message.subject(), message.encodedHeaders(), message.payload());

    count++;
  }

  /** Adds the acknowledgement of a packet whose message is in this run or an earlier one. */
  void addRepeatedAck(PendingAck ack) {
    SessionException.checkLimit(
        "packets that await one run", acks.size(), 2L * Character.MAX_VALUE);
    acks.add(ack);
  }

  /** Returns two runs with the messages and acknowledgements of this one. */
  List<InboundRun> splitInHalves() {
    int headCount = count / 2;
    InboundRun head = new InboundRun(first, kind, after, firstToken);
    InboundRun tail =
        new InboundRun(InboundReceipts.advance(first, headCount), kind, after, firstToken);
    head.replacesClientValues = replacesClientValues;
    tail.replacesClientValues = replacesClientValues;
    MessageReader reader = MessageBlock.parse(getBlock()).createReader();
    while (reader.advance()) {
      InboundRun half = reader.getIndex() < headCount ? head : tail;
      Objects.requireNonNull(half.builder).add(reader);
      half.count++;
    }
    for (PendingAck ack : acks) {
      MessageId id = ack.receipt().id;
      boolean inTail =
          id.producer().equals(first.producer()) && id.sequence() >= tail.first.sequence();
      (inTail || !tail.acks.isEmpty() ? tail : head).acks.add(ack);
    }
    return List.of(head, tail);
  }

  int getBytes() {
    return builder != null ? builder.size() : getBlock().size();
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
