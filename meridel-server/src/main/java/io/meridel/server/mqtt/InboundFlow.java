package io.meridel.server.mqtt;

import io.meridel.core.Publisher;
import io.meridel.server.security.Permissions;
import io.meridel.server.session.PublishSession;
import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.SessionServices;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SendHistory;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageLimits;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The messages that one MQTT session publishes. Consecutive packets become runs, and a packet is
 * acknowledged when its run is stored.
 *
 * <p>The flow outlives a connection until all its runs have outcomes. So a QoS 0 message survives
 * an immediate DISCONNECT, and what a client sends after reconnecting follows what it sent before.
 */
final class InboundFlow implements PublishSession.Listener {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int RECEIPT_BYTES = 512;

  private final SessionServices services;
  private final EventLoop executor;
  private final String user;
  private final Listener listener;

  /** Runs wait here while an earlier producer or sequence range has runs without an outcome. */
  private final ArrayDeque<Run> waitingRuns = new ArrayDeque<>();

  private final ArrayDeque<Run> publishedRuns = new ArrayDeque<>();

  /** The QoS 2 messages whose PUBREL has not arrived, by packet identifier. */
  private final Map<Integer, Receipt> unreleased = new HashMap<>();

  /**
   * Only {@code low} changes, so {@code high} identifies all of the session's unnamed producers.
   */
  private ProducerId ownProducer = new ProducerId(RANDOM.nextLong(), 0);

  private long nextOwnSequence = 1;
  private @Nullable MessageId lastNamed;
  private @Nullable Run openRun;
  private @Nullable PublishSession publishSession;
  private @Nullable MessageId nextInPublishSession;
  private Frontier acknowledgedToken = Frontier.EMPTY;

  /** The client's {@code after} tokens that {@code acknowledgedToken} does not yet imply. */
  private Frontier after = Frontier.EMPTY;

  /** The session's end of the flow. */
  interface Listener {
    /** A run got its outcome, which may end backpressure or leave the flow idle. */
    void onOutcome();

    /** A message and everything behind it was refused and has no acknowledgement. */
    void onRefusal(MqttException cause);
  }

  /** A QoS 1 or 2 packet that awaits its acknowledgement. */
  record Packet(
      PacketWriter writer, int packetId, int qos, boolean duplicate, boolean tokenRequested) {}

  private record PendingAck(Packet packet, Receipt receipt) {}

  /** One accepted message, which all its transmissions share. */
  private static final class Receipt {
    final MessageId id;
    final PacketWriter firstWriter;
    final int checksum;
    Publisher.@Nullable Stored stored;

    Receipt(MessageId id, PacketWriter firstWriter, int checksum) {
      this.id = id;
      this.firstWriter = firstWriter;
      this.checksum = checksum;
    }
  }

  private static final class Run {
    final MessageId first;
    final Frontier after;
    final Permissions permissions;
    final List<PendingAck> acks = new ArrayList<>();
    MessageBlockBuilder builder = new MessageBlockBuilder();
    int count;

    Run(MessageId first, Frontier after, Permissions permissions) {
      this.first = first;
      this.after = after;
      this.permissions = permissions;
    }

    /** Moves the messages out of the run, which then only awaits its outcome. */
    SharedBuffer takeBlock() {
      SharedBuffer block = builder.build();
      builder = new MessageBlockBuilder();
      return block;
    }

    MessageId getNextId() {
      return new MessageId(first.producer(), first.sequence() + count);
    }
  }

  InboundFlow(SessionServices services, EventLoop executor, String user, Listener listener) {
    this.services = services;
    this.executor = executor;
    this.user = user;
    this.listener = listener;
  }

  /** Starts a connection, whose named producer may continue at any sequence number. */
  void attach(boolean cleanStart) {
    if (cleanStart) {
      unreleased.clear();
    }
    lastNamed =
        lastNamed == null ? null : new MessageId(lastNamed.producer(), Frontier.MAX_SEQUENCE);
  }

  /** Makes all later messages depend on {@code token}. */
  void addDependency(Frontier token) {
    Frontier joined = after.join(token);
    SessionException.checkLimit("token entries", joined.size(), SessionConfig.MAX_TOKEN_ENTRIES);
    after = joined;
  }

  /** Copies a message into the open run. {@code packet} is null if it needs no acknowledgement. */
  void add(Publication message, Permissions permissions, @Nullable Packet packet) {
    int checksum = packet != null && packet.qos == 2 ? message.computeChecksum() : 0;
    if (packet != null && packet.qos == 2 && acknowledgeRetransmission(packet, checksum)) {
      return;
    }
    addDependency(message.after());
    MessageId id = assignId(message);
    if (openRun == null || !canExtend(openRun, id, message)) {
      flush();
      openRun = new Run(id, after, permissions);
    }
    openRun.builder.add(message.subject(), message.encodedHeaders(), message.payload());
    openRun.count++;
    if (packet != null) {
      Receipt receipt = new Receipt(id, packet.writer, checksum);
      openRun.acks.add(new PendingAck(packet, receipt));
      if (packet.qos == 2) {
        unreleased.put(packet.packetId, receipt);
      }
    }
  }

  /** Ends the open run. A connection calls it after each read from its socket. */
  void flush() {
    if (openRun != null) {
      waitingRuns.add(openRun);
      openRun = null;
      publishWaitingRuns();
    }
  }

  /** Handles PUBREL. Returns false if {@code packetId} is unknown. */
  boolean release(int packetId) {
    return unreleased.remove(packetId) != null;
  }

  /** Returns whether this session's unnamed producers or its last named one include {@code id}. */
  boolean isOwnProducer(ProducerId id) {
    return id.high() == ownProducer.high()
        || (lastNamed != null && id.high() == lastNamed.producer().high());
  }

  boolean needsBackpressure() {
    return !waitingRuns.isEmpty() || (publishSession != null && publishSession.needsBackpressure());
  }

  /** Returns whether every message has an outcome. */
  boolean isIdle() {
    return getLastRun() == null;
  }

  long computeRetainedBytes() {
    return (long) unreleased.size() * RECEIPT_BYTES;
  }

  /** Frees the node's resources while the flow is idle. The next message reacquires them. */
  void closePublishSession() {
    if (publishSession != null) {
      publishSession.close();
      publishSession = null;
    }
  }

  @Override
  public void onStored(Publisher.Stored stored) {
    Run run = publishedRuns.remove();
    acknowledgedToken =
        stored.dependencies().advance(stored.stream(), stored.streamSequence() + run.count - 1);
    if (run.after.equals(after)) {
      after = Frontier.EMPTY;
    }
    for (PendingAck ack : run.acks) {
      if (ack.receipt.stored == null) {
        ack.receipt.stored = stored;
      }
      writeAck(ack);
    }
    publishWaitingRuns();
    listener.onOutcome();
  }

  @Override
  public void onRefused(long firstSequence, RefusalReason reason, String detail) {
    if (openRun != null) {
      waitingRuns.add(openRun);
      openRun = null;
    }
    while (!publishedRuns.isEmpty() && publishedRuns.getLast().first.sequence() >= firstSequence) {
      waitingRuns.add(publishedRuns.removeLast());
    }
    Set<MessageId> surviving = new HashSet<>();
    publishedRuns.forEach(run -> run.acks.forEach(ack -> surviving.add(ack.receipt.id)));
    unreleased
        .values()
        .removeIf(receipt -> receipt.stored == null && !surviving.contains(receipt.id));
    waitingRuns.clear();
    // A producer never skips a sequence number, so later messages need a new one.
    nextInPublishSession = null;
    ownProducer = new ProducerId(ownProducer.high(), ownProducer.low() + 1);
    nextOwnSequence = 1;
    listener.onRefusal(MqttException.fromRefusal(reason, detail));
    listener.onOutcome();
  }

  /**
   * A client that has used another server meanwhile may reuse an identifier that is still here. To
   * take its new message for a retransmission would lose it, so the content must match too.
   */
  @SuppressWarnings("ReferenceEquality") // A writer stands for its connection.
  private boolean acknowledgeRetransmission(Packet packet, int checksum) {
    Receipt receipt = unreleased.get(packet.packetId);
    if (receipt == null
        || receipt.checksum != checksum
        || !(packet.duplicate || packet.writer == receipt.firstWriter)) {
      return false;
    }
    Run lastRun = getLastRun();
    if (lastRun == null) {
      writeAck(new PendingAck(packet, receipt));
    } else {
      SessionException.checkLimit(
          "packets that await one run", lastRun.acks.size(), 2L * Character.MAX_VALUE);
      lastRun.acks.add(new PendingAck(packet, receipt));
    }
    return true;
  }

  private MessageId assignId(Publication message) {
    if (message.producer() == null) {
      return new MessageId(ownProducer, nextOwnSequence++);
    }
    ProducerId producer = message.producer().bindToUser(user);
    if (lastNamed != null
        && lastNamed.producer().equals(producer)
        && message.sequence() > lastNamed.sequence() + 1) {
      throw MqttException.fromRefusal(
          RefusalReason.SEQUENCE_GAP,
          "sequence " + message.sequence() + " follows " + lastNamed.sequence());
    }
    lastNamed = new MessageId(producer, message.sequence());
    return lastNamed;
  }

  private boolean canExtend(Run run, MessageId id, Publication message) {
    return message.producer() == null
        && run.getNextId().equals(id)
        && run.after.covers(after)
        && run.builder.size() + message.computeBlockBytes() <= MessageLimits.MAX_RUN_BYTES;
  }

  private void publishWaitingRuns() {
    while (!waitingRuns.isEmpty()) {
      Run run = waitingRuns.getFirst();
      if (publishSession == null || !run.first.equals(nextInPublishSession)) {
        // Only the token of the last stored message orders a new producer after the previous one.
        if (!publishedRuns.isEmpty()) {
          return;
        }
        closePublishSession();
        publishSession = new PublishSession(services, executor, run.first.producer(), this);
      }
      publishedRuns.add(waitingRuns.removeFirst());
      nextInPublishSession = run.getNextId();
      Frontier token = acknowledgedToken.join(run.after);
      if (run.first.producer().high() == ownProducer.high()) {
        publishSession.publish(
            run.permissions, run.first.sequence(), run.count, token, run.takeBlock());
      } else {
        publishSession.publishNamed(
            run.permissions, run.first.sequence(), SendHistory.UNKNOWN, token, run.takeBlock());
      }
    }
  }

  private @Nullable Run getLastRun() {
    return openRun != null
        ? openRun
        : waitingRuns.isEmpty() ? publishedRuns.peekLast() : waitingRuns.getLast();
  }

  private void writeAck(PendingAck ack) {
    PacketWriter writer = ack.packet.writer;
    MqttProperties properties = MqttProperties.NO_PROPERTIES;
    if (ack.packet.tokenRequested) {
      Publisher.Stored stored = Objects.requireNonNull(ack.receipt.stored);
      long streamSequence =
          stored.streamSequence() + ack.receipt.id.sequence() - stored.firstSequence();
      Token token =
          new Token(
              services.getConfig().clusterId(),
              stored.dependencies().advance(stored.stream(), streamSequence));
      properties = new MqttProperties();
      properties.add(
          new UserProperty(
              HeaderMapping.ID,
              new MessageId(stored.producer(), ack.receipt.id.sequence()).toString()));
      properties.add(new UserProperty(HeaderMapping.TOKEN, token.toString()));
      properties.add(new UserProperty("held", Boolean.toString(stored.held())));
    }
    writer.writeReply(
        ack.packet.qos == 1 ? MqttMessageType.PUBACK : MqttMessageType.PUBREC,
        ack.packet.packetId,
        MqttPubReplyMessageVariableHeader.REASON_CODE_OK,
        properties);
  }
}
