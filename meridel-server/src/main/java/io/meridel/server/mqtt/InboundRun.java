package io.meridel.server.mqtt;

import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageDigests;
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
    UNNAMED,
    /** By the persistent session, which stores them first. */
    RECORDED,
    /** By the client, which asked for that. */
    NAMED,
    /** By the properties {@code producer} and {@code sequence}, which may be the app's own. */
    INFERRED
  }

  /** A QoS 1 or 2 packet that awaits its acknowledgement. */
  record Packet(
      int packetId, int qos, boolean duplicate, boolean retained, boolean tokenRequested) {
    Packet withoutRetain() {
      return new Packet(packetId, qos, duplicate, false, tokenRequested);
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

  /** Whether the app says that {@code after} covers the causes of every earlier copy. */
  boolean hasKnownPast;

  /** Whether the session must fix and store {@code firstToken}. */
  boolean needsFirstToken;

  final List<PendingAck> acks = new ArrayList<>();
  MessageId first;
  Kind kind;
  int count;

  /** For how many writes of the session and queries the run waits. */
  int blockCount;

  /** Whether the run has broken an inferred numbering, and has the id that records that. */
  boolean marker;

  /** Whether the marker of the run's inferred name has been read since the run arrived. */
  boolean markerChecked;

  /**
   * Whether an earlier connection may have stored the run under its inferred name or the marker.
   */
  boolean inferredResend;

  /**
   * Whether a first copy of the run's retained QoS 1 message may precede an unreleased QoS 2
   * message. That is not stored again, so a second copy could undo it.
   */
  boolean hasQos2Successor;

  /** See {@link Publication#alternateHeaders}. Null once it is used. */
  byte @Nullable [] alternateHeaders;

  /** The copy with the alternate headers that is delivered under {@code first}, if any. */
  @Nullable SharedBuffer deliveredBlock;

  private @Nullable MessageBlockBuilder builder = new MessageBlockBuilder();
  private @Nullable SharedBuffer block;

  InboundRun(MessageId first, Kind kind, Frontier after, @Nullable Frontier firstToken) {
    this.first = first;
    this.kind = kind;
    this.after = after;
    this.firstToken = firstToken;
  }

  boolean isNamed() {
    return kind == Kind.NAMED || kind == Kind.INFERRED;
  }

  /** Such a run's resend is stored again if its name has stopped counting by then. */
  boolean isInferredAtQos1() {
    PendingAck own = kind == Kind.INFERRED ? findOwnAck() : null;
    return own != null && own.packet().qos() == 1;
  }

  /** Returns whether a named run's one message has QoS 1 and the DUP flag. */
  boolean isQos1Resend() {
    PendingAck own = findOwnAck();
    return own != null && own.packet().qos() == 1 && own.packet().duplicate();
  }

  /** Returns the acknowledgement of a named run's one message, or null at QoS 0. */
  @Nullable PendingAck findOwnAck() {
    return !acks.isEmpty() && acks.getFirst().receipt().id.equals(first) ? acks.getFirst() : null;
  }

  /**
   * Returns the receipt of an inferred QoS 2 message that the session has not recorded, or null.
   */
  InboundReceipts.@Nullable Receipt findUnrecordedReceipt() {
    PendingAck own = kind == Kind.INFERRED ? findOwnAck() : null;
    return own != null && own.packet().qos() == 2 && !own.receipt().inferred ? own.receipt() : null;
  }

  /** Gives a named run's one message another id. */
  void changeFirstId(MessageId id) {
    PendingAck own = findOwnAck();
    if (own != null) {
      own.receipt().id = id;
    }
    first = id;
    alternateHeaders = null;
    deliveredBlock = null;
  }

  boolean canGrow() {
    return needsFirstToken && blockCount == 0 && !isNamed();
  }

  boolean canAdd(MessageId id, Publication message, Frontier dependencies) {
    return !isNamed()
        && builder != null
        && getNextId().equals(id)
        && after.covers(dependencies)
        && builder.size() + message.computeBlockBytes() <= MessageLimits.MAX_RUN_BYTES;
  }

  void add(Publication message) {
    Objects.requireNonNull(builder)
        .add(message.subject(), message.encodedHeaders(), message.payload());
    hasKnownPast = message.hasFirstToken();
    byte[] alternate = message.alternateHeaders();
    if (isNamed() && alternate != null && alternate.length <= MessageLimits.MAX_HEADERS_BYTES) {
      alternateHeaders = alternate;
    }
    count++;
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
    return (builder != null ? builder.size() : getBlock().size())
        + (alternateHeaders == null ? 0 : alternateHeaders.length);
  }

  /** Ends the run and returns its messages. */
  SharedBuffer getBlock() {
    if (block == null) {
      block = Objects.requireNonNull(builder).build();
      builder = null;
    }
    return block;
  }

  /** Returns the one message of a named run with {@code alternateHeaders}, and clears those. */
  SharedBuffer takeAlternateBlock() {
    byte[] headers = Objects.requireNonNull(alternateHeaders);
    alternateHeaders = null;
    MessageReader reader = MessageBlock.parse(getBlock()).createReader();
    reader.advanceTo(0);
    MessageBlockBuilder alternate = new MessageBlockBuilder();
    alternate.add(reader.copySubject(), headers, reader.getPayloadView());
    return alternate.build();
  }

  /** Returns the producer under which the one message of a named run is delivered. */
  ProducerId computeDigestId() {
    return MessageDigests.computeRuns(first.producer(), first.sequence(), getBlock())
        .getFirst()
        .producer();
  }

  MessageId getNextId() {
    return InboundReceipts.advance(first, count);
  }
}
