package io.meridel.server.mqtt;

import io.meridel.core.Publisher;
import io.meridel.server.mqtt.InboundReceipts.Receipt;
import io.meridel.server.mqtt.InboundRun.Kind;
import io.meridel.server.mqtt.InboundRun.Packet;
import io.meridel.server.mqtt.InboundRun.PendingAck;
import io.meridel.server.session.Login;
import io.meridel.server.session.PublishSession;
import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.SessionServices;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SendHistory;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.UnknownPast;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.MessageDigests;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.RetainedBlocks;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubComp;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The messages that one MQTT connection publishes. Consecutive packets become runs, and a packet is
 * acknowledged when its run is stored.
 *
 * <p>The flow outlives its connection until all its runs have outcomes. So a QoS 0 message survives
 * an immediate DISCONNECT, and what a client sends after reconnecting follows what it sent before.
 */
final class InboundFlow implements PublishSession.Listener {
  private static final int MAX_UNNUMBERED_NAMES = 256;
  private static final int MAX_STORED_NAMES = 1024;
  private static final int MAX_WAITING_RUNS = 16;
  private static final int MAX_UNACKNOWLEDGED_RUNS = 64;
  private static final int MAX_WAITING_BYTES = 16 << 10;

  /** The session's end of the flow. */
  interface Listener {
    /** Returns whether the connection still handles packets. */
    boolean isConnected();

    /** A run has advanced, which may end backpressure or leave the flow idle. */
    void onPublishProgress();

    /** A message and everything behind it was refused and has no acknowledgement. */
    void onRefusal(MqttException cause);
  }

  /** What this server has delivered of an inferred name, its marker and one resend's content. */
  private record NameState(long lastSequence, boolean marked, boolean copyDelivered) {}

  private final SessionServices services;
  private final EventLoop executor;
  private final PacketWriter writer;
  private final SessionRecorder recorder;
  private final InboundReceipts receipts;
  private final RetainedReceipts retainedReceipts;
  private final Login login;
  private final Listener listener;

  /** Runs wait here while they are blocked, or another producer has runs without an outcome. */
  private final ArrayDeque<InboundRun> waitingRuns = new ArrayDeque<>(1);

  private final ArrayDeque<InboundRun> publishedRuns = new ArrayDeque<>(1);
  private final OrderedActions unsentAcks = new OrderedActions();
  private @Nullable MessageId nextUnnamed;
  private @Nullable MessageId lastNamed;

  /** The last name that the client has asked for, which no other client uses meanwhile. */
  private @Nullable ProducerId requestedName;

  private @Nullable InboundRun openRun;

  /** The run whose token {@code retainedReceipts} has. */
  private @Nullable InboundRun recordedRun;

  private @Nullable PublishSession publishSession;
  private @Nullable MessageId nextInPublishSession;

  /** The highest number of the producer of {@code publishSession} that may be delivered already. */
  private long maxRepeatedSequence;

  private Frontier acknowledgedToken = Frontier.EMPTY;

  /** Differs from {@code acknowledgedToken} if the last stored message had a first copy. */
  private Frontier lastOutcomeToken = Frontier.EMPTY;

  /** The client's {@code after} tokens that {@code acknowledgedToken} does not yet imply. */
  private Frontier after = Frontier.EMPTY;

  private final InferredMessages inferredMessages = new InferredMessages();

  private final DemotedResends demotedResends = new DemotedResends();

  private boolean held;

  /** The inferred names that have broken the numbering, which shows them to be the app's own. */
  private final LinkedHashSet<ProducerId> unnumberedNames = new LinkedHashSet<>();

  /** The names whose earlier copies' causes precede {@link #acknowledgedToken}, oldest first. */
  private final LinkedHashSet<ProducerId> storedNames = new LinkedHashSet<>();

  InboundFlow(
      SessionServices services,
      PacketWriter writer,
      SessionRecorder recorder,
      InboundReceipts receipts,
      RetainedReceipts retainedReceipts,
      Login login,
      Listener listener) {
    this.services = services;
    this.executor = writer.getClient().getChannel().eventLoop();
    this.writer = writer;
    this.recorder = recorder;
    this.receipts = receipts;
    this.retainedReceipts = retainedReceipts;
    this.login = login;
    this.listener = listener;
  }

  /** Makes all later messages depend on {@code token}. */
  void addDependency(Frontier token) {
    Frontier joined = after.join(token);
    SessionException.checkLimit("token entries", joined.size(), SessionConfig.MAX_TOKEN_ENTRIES);
    after = joined;
  }

  /**
   * Returns what later messages must follow. Messages that are not held reach the next server
   * through a witness, so only the last write names them.
   */
  Frontier captureDependencies(boolean lastWrite) {
    return held || lastWrite ? acknowledgedToken.join(after) : after;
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
    addDependency(message.after());
    boolean inferredResend =
        packet != null
            && qos2
            && message.producerInferred()
            && receipts.mayHaveInferredCopy(packet.packetId(), checksum);
    Kind kind =
        previous != null
            ? Kind.RECORDED
            : inferredResend ? Kind.INFERRED : selectKind(message, qos2);
    Frontier firstToken =
        packet == null ? null : findFirstToken(packet, previous != null, checksum);
    Integer successorId =
        packet != null && firstToken != null && !qos2
            ? retainedReceipts.findQos2Successor(packet.packetId())
            : null;
    if (packet != null
        && successorId != null
        && kind == Kind.UNNAMED
        && demotedResends.tryAdd(message, successorId)) {
      add(message.withoutRetain(), packet.withoutRetain());
      var _ =
          executor.schedule(
              () -> retainDemoted(successorId),
              DemotedResends.TIMEOUT_MILLIS,
              TimeUnit.MILLISECONDS);
      return;
    } else if (message.retained()) {
      demotedResends.removeSubject(message.subject());
    }
    MessageId id = previous != null ? previous.id : assignId(kind, message);
    boolean replacesClientValues = firstToken != null && previous == null && successorId == null;
    if (openRun == null && !waitingRuns.isEmpty() && waitingRuns.getLast().canGrow()) {
      openRun = waitingRuns.removeLast();
    }
    if (openRun == null
        || (message.retained()
            && (!Objects.equals(openRun.firstToken, firstToken)
                || openRun.replacesClientValues != replacesClientValues))
        || !openRun.canAdd(id, message, after)) {
      flush();
      openRun = new InboundRun(id, kind, after, firstToken);
      openRun.replacesClientValues = replacesClientValues;
      openRun.inferredResend = inferredResend;
      openRun.hasQos2Successor =
          successorId != null || (message.retained() && receipts.awaitsInferredResend());
    }
    openRun.add(message);
    if (packet != null) {
      openRun.needsFirstToken |= packet.retained() && firstToken == null && recorder.isPersistent();
      Receipt receipt = new Receipt(id, checksum);
      receipt.inferred = inferredResend;
      openRun.acks.add(new PendingAck(packet, receipt));
      if (qos2) {
        receipts.put(packet.packetId(), receipt);
      }
    }
  }

  /** Ends the open run. A connection calls it after each read from its socket. */
  void flush() {
    InboundRun run = openRun;
    if (run != null) {
      openRun = null;
      waitingRuns.add(run);
      if (run.kind == Kind.RECORDED && !run.needsFirstToken) {
        blockUntilRecorded(run);
      } else if (run.kind == Kind.UNNAMED
          && !run.needsFirstToken
          && !run.acks.isEmpty()
          && recorder.isPersistent()) {
        blockUntilConfirmed(run);
      }
      if (!run.isNamed() && !recorder.isCurrent()) {
        run.blockCount++;
        recorder.runWhenCurrent(() -> unblock(run));
      }
      publishWaitingRuns();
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

  /** Makes the messages of the producer {@code name} count as the session's own. */
  void requestName(ProducerId name) {
    boolean first = requestedName == null;
    requestedName = name.bindToUser(login.getUser());
    if (first) {
      recorder.runWhenStored(() -> {});
    }
  }

  StoredSession.Names captureNames() {
    return new StoredSession.Names(
        Stream.ofNullable(requestedName).toList(),
        inferredMessages.capture(),
        receipts.captureInferred(),
        List.copyOf(unnumberedNames));
  }

  void restoreNames(StoredSession.Names names) {
    names.requested().forEach(name -> requestedName = name);
    inferredMessages.restore(names.inferred());
    receipts.restoreInferred(names.unstored());
    unnumberedNames.addAll(names.unnumbered());
  }

  /** Returns whether this session sent the message that {@code stream} has under {@code id}. */
  boolean isOwnMessage(long stream, MessageId id) {
    if (receipts.isOwnProducer(id.producer())
        || (requestedName != null && id.producer().high() == requestedName.high())
        || inferredMessages.contains(stream, id)) {
      return true;
    }
    // A delivery can precede its outcome. The published runs have one producer, and ascend.
    for (InboundRun run : publishedRuns) {
      if (run.first.producer().high() != id.producer().high()
          || run.first.sequence() > id.sequence()) {
        break;
      } else if (run.first.sequence() == id.sequence()) {
        return run.computeDigestId().equals(id.producer());
      }
    }
    return false;
  }

  boolean needsBackpressure() {
    return waitingRuns.size() > MAX_WAITING_RUNS
        || unsentAcks.getCount() > MAX_UNACKNOWLEDGED_RUNS
        || (!waitingRuns.isEmpty()
            && waitingRuns.stream().mapToInt(InboundRun::getBytes).sum() > MAX_WAITING_BYTES)
        || (publishSession != null && publishSession.needsBackpressure());
  }

  /** Returns whether every message has an outcome, and no acknowledgement is still to be sent. */
  boolean isIdle() {
    return getLastRun() == null && (unsentAcks.getCount() == 0 || recorder.isWriteRefused());
  }

  /** Drops the runs that are not yet published, with no acknowledgement. */
  void discardWaitingRuns() {
    openRun = null;
    waitingRuns.clear();
    // A producer never skips a sequence number, so later messages need new ones.
    nextUnnamed = null;
    receipts.resetProducer();
  }

  /** Frees the node's resources while the flow is idle. The next message reacquires them. */
  void closePublishSession() {
    if (publishSession != null) {
      publishSession.close();
      publishSession = null;
    }
  }

  /** Only these runs are resent under new ids, and have a lease that a later connection ends. */
  @Override
  public Publisher.@Nullable Fence getFence() {
    return recorder.isPersistent() && waitingRuns.getFirst().kind == Kind.UNNAMED
        ? recorder::confirmRoute
        : null;
  }

  @Override
  public UnknownPast getUnknownPast() {
    InboundRun run = waitingRuns.peekFirst();
    return run != null && (run.hasKnownPast || storedNames.contains(run.first.producer()))
        ? new UnknownPast(PreviousServers.NONE, 0)
        : UnknownPast.DEFAULT;
  }

  @Override
  public Frontier getPreviousOutcomeToken() {
    return lastOutcomeToken;
  }

  @Override
  public void onStored(Publisher.Stored stored) {
    InboundRun run = publishedRuns.remove();
    if (run.isNamed()) {
      storedNames.addLast(run.first.producer());
      if (storedNames.size() > MAX_STORED_NAMES) {
        storedNames.removeFirst();
      }
    }
    acknowledgedToken =
        stored.dependencies().advance(stored.stream(), stored.streamSequence() + run.count - 1);
    lastOutcomeToken = stored.getLastToken();
    if (run.after.equals(after)) {
      after = Frontier.EMPTY;
    }
    if (run.kind == Kind.INFERRED) {
      inferredMessages.add(run.first, stored);
    }
    if (run.needsFirstToken && run.kind == Kind.INFERRED) {
      // Its id removes a resend until the name's marker, which waits for a write of this receipt.
      retainedReceipts.recordRun(Frontier.EMPTY, run.acks.subList(0, 1));
      recordedRun = run;
    }
    if (run.equals(recordedRun)) {
      recordedRun = null;
      retainedReceipts.completeRun();
      retainedReceipts.expireReceipts(System.nanoTime());
    }
    held = stored.held();
    for (PendingAck ack : run.acks) {
      if (ack.receipt().stored == null) {
        ack.receipt().stored = stored;
      }
    }
    acknowledgeWhenSafe(run.acks);
    publishWaitingRuns();
    listener.onPublishProgress();
  }

  @Override
  public void onRefused(long firstSequence, RefusalReason reason, String detail) {
    flush();
    while (!publishedRuns.isEmpty() && publishedRuns.getLast().first.sequence() >= firstSequence) {
      waitingRuns.addFirst(publishedRuns.removeLast());
    }
    nextInPublishSession = null;
    if (reason == RefusalReason.OVERLOADED && !writer.getClient().isClosing()) {
      // A stock client would only reconnect and resend, so the runs wait for admission again.
      publishWaitingRuns();
      listener.onPublishProgress();
      return;
    }
    boolean numbering =
        reason == RefusalReason.SEQUENCE_GAP
            || reason == RefusalReason.SEQUENCE_CONFLICT
            || reason == RefusalReason.SEQUENCE_EXPIRED;
    InboundRun refused = waitingRuns.peek();
    if (refused != null && refused.kind == Kind.INFERRED && numbering) {
      disableInference(refused, /* marked= */ false);
      publishWaitingRuns();
      return;
    }
    if (refused != null && refused.count > 1 && reason == RefusalReason.RETAINED_QUOTA) {
      splitFirstRun();
      publishWaitingRuns();
      return;
    }
    // A recorded id remains, since an earlier connection may have stored the message under it.
    Set<MessageId> surviving = new HashSet<>();
    publishedRuns.forEach(run -> run.acks.forEach(ack -> surviving.add(ack.receipt().id)));
    receipts.removeIf(
        receipt -> numbering && receipt.stored == null && !surviving.contains(receipt.id));
    discardWaitingRuns();
    listener.onRefusal(MqttException.fromRefusal(reason, detail));
    listener.onPublishProgress();
  }

  /**
   * The client's next message may go to another server, which must order it after these. So a
   * witness delivers them first, and held ones, which it cannot, are named by a write.
   */
  private void acknowledgeWhenSafe(List<PendingAck> acks) {
    if (!recorder.isPersistent()) {
      acks.forEach(this::writeAck);
    } else if (held || !acks.isEmpty()) {
      Runnable release =
          unsentAcks.add(
              () -> {
                acks.forEach(this::writeAck);
                listener.onPublishProgress();
              });
      if (held) {
        recorder.runWhenStored(release);
      } else {
        recorder.runWhenConfirmed(acknowledgedToken, release);
      }
    }
  }

  /** Acknowledgements keep the order of their packets. */
  private void acknowledgeAgain(PendingAck ack) {
    InboundRun lastRun = getLastRun();
    if (lastRun == null) {
      acknowledgeWhenSafe(List.of(ack));
    } else {
      SessionException.checkLimit(
          "packets that await one run", lastRun.acks.size(), 2L * Character.MAX_VALUE);
      lastRun.acks.add(ack);
    }
  }

  /** The quota decides for a whole run, whose first messages may need no space. */
  private void splitFirstRun() {
    InboundRun run = waitingRuns.removeFirst();
    for (InboundRun half : run.splitInHalves().reversed()) {
      if (run.equals(recordedRun)) {
        half.firstToken = null;
        half.needsFirstToken = true;
      }
      waitingRuns.addFirst(half);
    }
    if (run.equals(recordedRun)) {
      run.acks.forEach(ack -> retainedReceipts.release(ack.packet().packetId()));
    }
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

  /** The session's earlier messages are all stored, so the token covers them. */
  private void fixFirstToken(InboundRun run) {
    run.needsFirstToken = false;
    run.blockCount++;
    var _ =
        services
            .captureFrontier(RetainedBlocks.hashRetainedSubjects(run.getBlock()))
            .thenAcceptAsync(
                frontier -> {
                  run.firstToken = frontier.join(acknowledgedToken).join(run.after);
                  recordedRun = run;
                  retainedReceipts.recordRun(run.firstToken, run.acks);
                  run.blockCount--;
                  blockUntilRecorded(run);
                },
                executor);
  }

  private Kind selectKind(Publication message, boolean qos2) {
    if (message.producer() != null && !message.producerInferred()) {
      return Kind.NAMED;
    } else if (message.producer() != null
        && !unnumberedNames.contains(message.producer().bindToUser(login.getUser()))) {
      return Kind.INFERRED;
    }
    return qos2 && recorder.isPersistent() ? Kind.RECORDED : Kind.UNNAMED;
  }

  private MessageId assignId(Kind kind, Publication message) {
    if (kind == Kind.RECORDED) {
      return receipts.assignId();
    }
    if (kind == Kind.UNNAMED) {
      MessageId id = nextUnnamed != null ? nextUnnamed : receipts.generateFirstId();
      nextUnnamed = InboundReceipts.advance(id, 1);
      return id;
    }
    ProducerId producer = Objects.requireNonNull(message.producer()).bindToUser(login.getUser());
    // While a server is absent a gap is held, and the missing number would then depend on it.
    if (kind == Kind.NAMED
        && lastNamed != null
        && lastNamed.producer().equals(producer)
        && message.sequence() > lastNamed.sequence() + 1) {
      throw MqttException.fromRefusal(
          RefusalReason.SEQUENCE_GAP,
          "sequence " + message.sequence() + " follows " + lastNamed.sequence());
    }
    if (kind == Kind.NAMED && (lastNamed == null || !producer.equals(requestedName))) {
      requestName(message.producer());
    }
    lastNamed = new MessageId(producer, message.sequence());
    return lastNamed;
  }

  private void blockUntilRecorded(InboundRun run) {
    if (recorder.isPersistent()) {
      run.blockCount++;
      recorder.runWhenStored(() -> unblock(run));
    }
  }

  /** After a pause, the socket can hold a message that the client has resent elsewhere. */
  private void blockUntilConfirmed(InboundRun run) {
    run.blockCount++;
    recorder.runWhenConfirmed(Frontier.EMPTY, () -> unblock(run));
  }

  private void unblock(InboundRun run) {
    run.blockCount--;
    publishWaitingRuns();
    listener.onPublishProgress();
  }

  /**
   * If the properties are the app's own, a number that skips ahead would be held for ever, and a
   * repeated one could lose a message.
   */
  private void verifyInferred(InboundRun run) {
    run.blockCount++;
    run.markerChecked = true;
    MessageId id = run.first;
    ProducerId marker = createMarker(id.producer()).producer();
    boolean follows = inferredMessages.hasNumber(InboundReceipts.advance(id, -1));
    ProducerRun copy =
        recorder.isPersistent() && run.isQos1Resend()
            ? new ProducerRun(run.computeDigestId(), id.sequence(), 1)
            : null;
    var _ =
        services
            .getLoop()
            .call(
                node ->
                    new NameState(
                        Objects.requireNonNullElse(node.findLastSequence(id.producer()), 0L),
                        Objects.requireNonNullElse(node.findLastSequence(marker), 0L) > 0,
                        copy != null && node.hasDeliveredRuns(List.of(copy))))
            .thenAcceptAsync(
                state -> {
                  run.blockCount--;
                  // A resend takes the way of its first transmission, which preceded the marker.
                  boolean marked = state.marked() && !run.inferredResend;
                  if (marked || (!follows && id.sequence() > state.lastSequence() + 1)) {
                    if (!state.copyDelivered()) {
                      disableInference(run, marked);
                    } else if (!run.hasQos2Successor) {
                      convertToUnnamedResend(run);
                    }
                  }
                  publishWaitingRuns();
                  listener.onPublishProgress();
                },
                executor);
  }

  /**
   * Another client can mark the name of an open {@code publishSession}, and a resend can open one
   * under a marked name. {@code head} then opens a new one, and so passes {@link #verifyInferred}.
   * One query covers the name's waiting runs.
   */
  private void checkMarker(InboundRun head) {
    head.blockCount++;
    ProducerId name = head.first.producer();
    ProducerId marker = createMarker(name).producer();
    List<InboundRun> runs =
        waitingRuns.stream().filter(run -> run.first.producer().equals(name)).toList();
    var _ =
        services
            .getLoop()
            .call(node -> Objects.requireNonNullElse(node.findLastSequence(marker), 0L) > 0)
            .thenAcceptAsync(
                marked -> {
                  if (marked) {
                    nextInPublishSession = null;
                  } else {
                    runs.forEach(run -> run.markerChecked = true);
                  }
                  unblock(head);
                },
                executor);
  }

  /**
   * Stores {@code run} again without replacing a successor of its delivered copy, whose receipt a
   * crash may have lost. The name stays out of {@link #unnumberedNames}, so that the resends behind
   * {@code run} are verified too.
   */
  private void convertToUnnamedResend(InboundRun run) {
    run.kind = Kind.UNNAMED;
    run.changeFirstId(receipts.generateFirstId());
    if (run.needsFirstToken) {
      run.needsFirstToken = false;
      run.firstToken = Frontier.EMPTY;
      run.replacesClientValues = true;
      retainedReceipts.recordRun(Frontier.EMPTY, run.acks.subList(0, 1));
      retainedReceipts.completeRun();
    }
    blockUntilConfirmed(run);
  }

  /**
   * A digest covers the headers, which differ if only one of two transmissions has asked for
   * Meridel's properties. A resend takes the headers of its delivered copy, and so its id.
   */
  private void findAlternateCopy(InboundRun run) {
    run.blockCount++;
    MessageId id = run.first;
    SharedBuffer block = run.takeAlternateBlock();
    List<ProducerRun> copy = MessageDigests.computeRuns(id.producer(), id.sequence(), block);
    var _ =
        services
            .getLoop()
            .call(
                node ->
                    new NameState(
                        Objects.requireNonNullElse(
                            node.findLastSequence(id.producer()), Long.MAX_VALUE),
                        false,
                        node.hasDeliveredRuns(copy)))
            .thenAcceptAsync(
                state -> {
                  maxRepeatedSequence = state.lastSequence();
                  if (state.copyDelivered() && run.first.equals(id)) {
                    run.deliveredBlock = block;
                  }
                  unblock(run);
                },
                executor);
  }

  /**
   * Once a name is marked, only a receipt tells a resend from an equal new message. One write
   * covers {@code head} and the runs that continue its numbers.
   */
  private void recordInferredRuns(InboundRun head) {
    MessageId expectedId = head.first;
    for (InboundRun run : waitingRuns) {
      if (!run.first.equals(expectedId)) {
        break;
      }
      expectedId = run.getNextId();
      Receipt receipt = run.findUnrecordedReceipt();
      if (receipt != null) {
        receipt.inferred = true;
      }
    }
    blockUntilRecorded(head);
  }

  /** Returns the id whose delivery tells every server that {@code name} does not count. */
  private static MessageId createMarker(ProducerId name) {
    return new MessageId(ProducerId.hashName("unnumbered\0" + name), 1);
  }

  /**
   * Gives the waiting messages of the name of {@code cause} the ids of a new unnamed producer.
   * Unless the name is {@code marked}, {@code cause} itself becomes its marker.
   */
  private void disableInference(InboundRun cause, boolean marked) {
    ProducerId name = cause.first.producer();
    if (!cause.marker) {
      unnumberedNames.add(name);
    }
    if (unnumberedNames.size() > MAX_UNNUMBERED_NAMES) {
      unnumberedNames.removeFirst();
    }
    if (!marked && !cause.marker) {
      cause.marker = true;
      cause.changeFirstId(createMarker(name));
      blockUntilRecorded(cause);
    }
    MessageId id = receipts.generateFirstId();
    for (InboundRun run : waitingRuns) {
      if (run.kind != Kind.INFERRED
          || !run.first.producer().equals(name)
          || (run.inferredResend && !cause.inferredResend)) {
        continue;
      }
      PendingAck own = run.findOwnAck();
      boolean qos2 = own != null && own.packet().qos() == 2;
      run.kind = qos2 ? Kind.RECORDED : Kind.UNNAMED;
      run.changeFirstId(qos2 ? receipts.generateFirstId() : id);
      id = qos2 ? id : run.getNextId();
      if (qos2) {
        blockUntilRecorded(run);
      }
    }
  }

  private void publishWaitingRuns() {
    while (!waitingRuns.isEmpty() && waitingRuns.getFirst().blockCount == 0) {
      InboundRun run = waitingRuns.getFirst();
      if (run.needsFirstToken && (!run.isNamed() || (run.marker && run.isInferredAtQos1()))) {
        if (publishedRuns.isEmpty()) {
          fixFirstToken(run);
        }
        return;
      }
      if (publishSession == null || !run.first.equals(nextInPublishSession)) {
        // Only the token of the last stored message orders a new producer after the previous one.
        if (!publishedRuns.isEmpty()) {
          return;
        }
        closePublishSession();
        publishSession = new PublishSession(services, executor, run.first.producer(), this);
        nextInPublishSession = run.first;
        maxRepeatedSequence = Long.MAX_VALUE;
        if (run.kind == Kind.INFERRED && !run.marker) {
          verifyInferred(run);
          return;
        }
      }
      if (run.kind == Kind.INFERRED && !run.marker && !run.markerChecked) {
        checkMarker(run);
        return;
      }
      if (run.alternateHeaders != null && run.first.sequence() <= maxRepeatedSequence) {
        findAlternateCopy(run);
        return;
      }
      run.alternateHeaders = null;
      if (recorder.isPersistent() && run.findUnrecordedReceipt() != null) {
        recordInferredRuns(run);
        return;
      }
      publishedRuns.add(waitingRuns.removeFirst());
      nextInPublishSession = run.getNextId();
      long sequence = run.first.sequence();
      Frontier token = acknowledgedToken.join(run.after);
      if (run.firstToken != null && !run.isNamed()) {
        Frontier clientToken =
            run.replacesClientValues ? token.join(recorder.getGrantedFrontier()) : Frontier.EMPTY;
        publishSession.markNextRunResent(run.firstToken, clientToken);
        token = token.join(run.firstToken).join(clientToken);
      }
      if (run.isNamed()) {
        publishSession.publishNamed(
            login.getPermissions(),
            sequence,
            run.count,
            SendHistory.UNKNOWN,
            token,
            Objects.requireNonNullElse(run.deliveredBlock, run.getBlock()));
      } else {
        publishSession.publish(login.getPermissions(), sequence, run.count, token, run.getBlock());
      }
    }
  }

  private @Nullable InboundRun getLastRun() {
    return openRun != null
        ? openRun
        : waitingRuns.isEmpty() ? publishedRuns.peekLast() : waitingRuns.getLast();
  }

  private void writeAck(PendingAck ack) {
    MqttProperties properties = MqttProperties.NO_PROPERTIES;
    Publisher.Stored stored = ack.receipt().stored;
    if (ack.packet().tokenRequested() && stored != null) {
      MessageId id =
          new MessageId(stored.runs().getFirst().producer(), ack.receipt().id.sequence());
      Token token = new Token(services.getConfig().clusterId(), stored.getToken(id.sequence()));
      properties = new MqttProperties();
      properties.add(new UserProperty(HeaderMapping.ID, id.toString()));
      HeaderMapping.addToken(properties, HeaderMapping.TOKEN, token);
      properties.add(new UserProperty("held", Boolean.toString(stored.held())));
    }
    writer.writeReply(
        ack.packet().qos() == 1 ? MqttMessageType.PUBACK : MqttMessageType.PUBREC,
        ack.packet().packetId(),
        MqttPubReplyMessageVariableHeader.REASON_CODE_OK,
        properties);
  }
}
