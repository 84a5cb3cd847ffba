package io.meridel.mqtt;

import io.meridel.mqtt.InboundReceipts.Receipt;
import io.meridel.mqtt.InboundRun.Kind;
import io.meridel.mqtt.InboundRun.Packet;
import io.meridel.mqtt.InboundRun.PendingAck;
import io.meridel.server.session.IssuedProducer;
import io.meridel.server.session.Login;
import io.meridel.server.session.SessionServices;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.InvalidMessageException;
import io.meridel.wire.message.MessageId;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubComp;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives the messages of one MQTT connection their ids, and collects consecutive ones into the runs
 * of an {@link InboundQueue}.
 *
 * <p>The flow outlives its connection until all its runs have outcomes. So a QoS 0 message survives
 * an immediate DISCONNECT, and what a client sends after reconnecting follows what it sent before.
 */
final class InboundFlow implements InboundQueue.Listener {

  /** The session's end of the flow. */
  interface Listener {
    /** Returns whether the connection still handles packets. */
    boolean isConnected();

    /** A run has advanced, which may end backpressure or leave the flow idle. */
    void onPublishProgress();

    /** A message and everything behind it was refused and has no acknowledgement. */
    void onRefusal(MqttException cause);
  }

  private final EventLoop executor;
  private final PacketWriter writer;
  private final SessionRecorder recorder;
  private final InboundReceipts receipts;
  private final RetainedReceipts retainedReceipts;
  private final Listener listener;
  private final InboundQueue queue;
  private final DemotedResends demotedResends = new DemotedResends();
  private final IssuedProducer issuedProducer;
  private @Nullable MessageId nextTransientId;
  private @Nullable InboundRun openRun;

  InboundFlow(
      SessionServices services,
      PacketWriter writer,
      SessionRecorder recorder,
      InboundReceipts receipts,
      RetainedReceipts retainedReceipts,
      Login login,
      Listener listener) {

    this.executor = writer.getClient().getChannel().eventLoop();
    this.writer = writer;
    this.recorder = recorder;
    this.receipts = receipts;
    this.retainedReceipts = retainedReceipts;
    this.queue =
        new InboundQueue(services, writer, recorder, receipts, retainedReceipts, login, this);
    this.issuedProducer = new IssuedProducer(login.getUser(), receipts.getClientHash());
    this.listener = listener;
  }

  /** Makes all later messages depend on {@code token}. */
  void addDependency(Frontier token) {
    queue.addDependency(token);
  }

  /** See {@link InboundQueue#captureDependencies}. */
  Frontier captureDependencies(boolean lastWrite) {
    return queue.captureDependencies(lastWrite);
  }

  /** Returns the id under which the client may number the messages of this connection. */
  String getIssuedProducer() {
    return issuedProducer.getText();
  }

  /** Copies a message into the open run. {@code packet} is null if it needs no acknowledgement. */
  void add(Publication message, @Nullable Packet packet) {
    boolean qos2 = packet != null && packet.qos() == 2;
    long checksum = qos2 || (packet != null && packet.retained()) ? message.computeChecksum() : 0;
    Receipt previous =
        packet != null && qos2 ? receipts.findRetransmitted(packet.packetId(), checksum) : null;
    if (packet != null && previous != null && previous.restored) {
      retainedReceipts.markResent(packet.packetId());
      demotedResends.clear();
    }
    if (packet != null
        && previous != null
        && !(previous.restored && receipts.isOwnProducer(previous.id.producer()))) {
      acknowledgeAgain(new PendingAck(packet, previous));
      return;
    }
    queue.addDependency(message.after());
    IssuedProducer.Numbering numbering = message.numbering();
    InboundRun run =
        numbering != null
            ? prepareNumberedRun(message, numbering, packet)
            : prepareSessionRun(message, packet, previous, checksum);
    if (run == null) {
      return;
    }
    if (packet != null) {
      Receipt receipt = new Receipt(run.getNextId(), checksum);
      run.acks.add(new PendingAck(packet, receipt));
      if (qos2) {
        receipts.put(packet.packetId(), receipt);
      }
    }
    run.add(message);
  }

  /** Ends the open run. A connection calls it after each read from its socket. */
  @Override
  public void flush() {
    InboundRun run = openRun;
    if (run != null) {
      openRun = null;
      queue.addRun(run);
    }
  }

  /** Handles PUBREL. After PUBCOMP the client reuses the identifier, so that waits for a write. */
  void release(int packetId) {
    retainDemoted(packetId);
    retainedReceipts.release(packetId);
    PubComp code =
        receipts.release(packetId) ? PubComp.SUCCESS : PubComp.PACKET_IDENTIFIER_NOT_FOUND;
    recorder.runWhenStored(
        () ->
            writer.writeReply(
                MqttMessageType.PUBCOMP, packetId, code.byteValue(), MqttProperties.NO_PROPERTIES));
  }

  /** Returns whether this client identifier has published under {@code producer}. */
  boolean isOwnProducer(ProducerId producer) {
    return receipts.isOwnProducer(producer) || issuedProducer.isSameClient(producer);
  }

  boolean needsBackpressure() {
    return queue.needsBackpressure();
  }

  /** Returns whether every message has an outcome, and no acknowledgement is still to be sent. */
  boolean isIdle() {
    return openRun == null && queue.isIdle();
  }

  /** Drops the runs that are not yet published, with no acknowledgement. */
  void discardWaitingRuns() {
    openRun = null;
    queue.discardWaitingRuns();
    // A producer never skips a sequence number, so later messages need new ones.
    nextTransientId = null;
    receipts.resetProducer();
  }

  /** Frees the node's resources while the flow is idle. The next message reacquires them. */
  void closePublishSession() {
    queue.closePublishSession();
  }

  @Override
  public void onPublishProgress() {
    listener.onPublishProgress();
  }

  @Override
  public void onRefusal(MqttException cause) {
    discardWaitingRuns();
    listener.onRefusal(cause);
  }

  private void acknowledgeAgain(PendingAck ack) {
    if (openRun != null) {
      openRun.addRepeatedAck(ack);
    } else {
      queue.acknowledgeAgain(ack);
    }
  }

  /**
   * Returns the run for a message that its client has numbered. In a persistent session the
   * client's library would resend it unmarked, and at QoS 0 the app could not tell which numbers to
   * resend.
   */
  private InboundRun prepareNumberedRun(
      Publication message, IssuedProducer.Numbering numbering, @Nullable Packet packet) {
    if (packet == null || recorder.isPersistent()) {
      throw MqttException.createRejection(
          "a message with "
              + MeridelProperties.PRODUCER
              + " needs QoS 1 or 2, and a Session Expiry Interval of 0");
    }
    try {
      return prepareRun(
          message,
          issuedProducer.acceptMessage(numbering),
          Kind.NUMBERED,
          message.retained() ? numbering.firstToken() : null,
          false);
    } catch (InvalidMessageException e) {
      throw MqttException.convert(e);
    }
  }

  /**
   * Returns the run for a message that the session numbers, or null if {@link DemotedResends} has
   * taken it. {@code previous} is the receipt from an earlier connection, if any.
   */
  private @Nullable InboundRun prepareSessionRun(
      Publication message, @Nullable Packet packet, @Nullable Receipt previous, long checksum) {
    boolean qos2 = packet != null && packet.qos() == 2;
    Frontier firstToken =
        packet == null ? null : findFirstToken(packet, previous != null, checksum);
    Integer successorId =
        packet != null && firstToken != null && !qos2
            ? retainedReceipts.findQos2Successor(packet.packetId())
            : null;
    if (packet != null && successorId != null && demotedResends.tryAdd(message, successorId)) {
      add(message.withoutRetain(), packet.withoutRetain());
      var _ =
          executor.schedule(
              () -> retainDemoted(successorId),
              DemotedResends.TIMEOUT_MILLIS,
              TimeUnit.MILLISECONDS);
      return null;
    } else if (message.retained()) {
      demotedResends.removeSubject(message.subject());
    }
    Kind kind =
        previous != null || (qos2 && recorder.isPersistent()) ? Kind.RECORDED : Kind.TRANSIENT;
    InboundRun run =
        prepareRun(
            message,
            previous != null ? previous.id : assignId(kind),
            kind,
            firstToken,
            firstToken != null && previous == null && successorId == null);
    run.needsFirstToken |=
        packet != null && packet.retained() && firstToken == null && recorder.isPersistent();
    return run;
  }

  /** Returns the open run, which is a new one unless {@code message} can continue the last. */
  private InboundRun prepareRun(
      Publication message,
      MessageId id,
      Kind kind,
      @Nullable Frontier firstToken,
      boolean replacesClientValues) {
    Frontier after = queue.getDependencies();
    if (openRun == null) {
      openRun = queue.pollGrowableRun();
    }
    if (openRun == null
        || (message.retained()
            && (!Objects.equals(openRun.firstToken, firstToken)
                || openRun.replacesClientValues != replacesClientValues))
        || !openRun.canAdd(id, message, after)) {
      flush();
      openRun = new InboundRun(id, kind, after, firstToken);
      openRun.replacesClientValues = replacesClientValues;
    }
    return openRun;
  }

  private MessageId assignId(Kind kind) {
    if (kind == Kind.RECORDED) {
      return receipts.assignId();
    }
    MessageId id = nextTransientId != null ? nextTransientId : receipts.generateFirstId();
    nextTransientId = InboundReceipts.advance(id, 1);
    return id;
  }

  private void retainDemoted(int successorId) {
    List<Publication> messages = demotedResends.pollMessages(successorId);
    if (!messages.isEmpty() && listener.isConnected()) {
      messages.forEach(message -> add(message, null));
      flush();
    }
  }

  /** Returns what a retained resend replaces, and null for any other packet. */
  private @Nullable Frontier findFirstToken(Packet packet, boolean unreleased, long checksum) {
    boolean resent =
        unreleased
            || (packet.duplicate() && (packet.qos() == 1 || retainedReceipts.isIncomplete()));
    if (!resent) {
      retainedReceipts.release(packet.packetId());
    }
    return resent && packet.retained()
        ? retainedReceipts.findFirstToken(packet.packetId(), checksum)
        : null;
  }
}
