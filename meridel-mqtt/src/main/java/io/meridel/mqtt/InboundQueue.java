package io.meridel.mqtt;

import io.meridel.mqtt.InboundRun.Kind;
import io.meridel.mqtt.InboundRun.PendingAck;
import io.meridel.protocol.Publisher;
import io.meridel.server.session.ClientChannel;
import io.meridel.server.session.Login;
import io.meridel.server.session.PublishSession;
import io.meridel.server.session.SessionConfig;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.SessionServices;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.message.MessageId;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the runs of one MQTT connection in order, each after the previous ones and the client's
 * tokens, and acknowledges their packets.
 */
final class InboundQueue implements PublishSession.Listener {
  private static final int MAX_WAITING_RUNS = 16;
  private static final int MAX_WAITING_BYTES = 16 << 10;

  /** The source of the runs. */
  interface Listener {
    /** Adds any run that is still open. */
    void flush();

    /** A run has advanced, which may end backpressure or leave the queue idle. */
    void onPublishProgress();

    /** A message and everything behind it was refused and has no acknowledgement. */
    void onRefusal(MqttException cause);
  }

  private final SessionServices services;
  private final ClientChannel client;
  private final EventLoop executor;
  private final SessionRecorder recorder;
  private final InboundReceipts receipts;
  private final RetainedReceipts retainedReceipts;
  private final Login login;
  private final Listener listener;
  private final InboundAcks acks;

  /** Runs wait here while they are blocked, or another producer has runs without an outcome. */
  private final ArrayDeque<InboundRun> waitingRuns = new ArrayDeque<>(1);

  private final ArrayDeque<InboundRun> publishedRuns = new ArrayDeque<>(1);

  /** The run whose token {@code retainedReceipts} has. */
  private @Nullable InboundRun recordedRun;

  private @Nullable PublishSession publishSession;
  private @Nullable MessageId nextInPublishSession;
  private Frontier acknowledgedToken = Frontier.EMPTY;

  /** Differs from {@code acknowledgedToken} if the last stored message had a first copy. */
  private Frontier lastOutcomeToken = Frontier.EMPTY;

  /** The client's tokens that {@code acknowledgedToken} does not yet imply. */
  private Frontier after = Frontier.EMPTY;

  private boolean held;

  InboundQueue(
      SessionServices services,
      PacketWriter writer,
      SessionRecorder recorder,
      InboundReceipts receipts,
      RetainedReceipts retainedReceipts,
      Login login,
      Listener listener) {
    this.services = services;
    this.client = writer.getClient();
    this.executor = client.getChannel().eventLoop();
    this.recorder = recorder;
    this.receipts = receipts;
    this.retainedReceipts = retainedReceipts;
    this.login = login;
    this.listener = listener;
    this.acks =
        new InboundAcks(
            writer, recorder, services.getConfig().clusterId(), listener::onPublishProgress);
  }

  /** Makes all later messages depend on {@code token}. */
  void addDependency(Frontier token) {
    Frontier joined = after.join(token);
    SessionException.checkLimit("token entries", joined.size(), SessionConfig.MAX_TOKEN_ENTRIES);
    after = joined;
  }

  /** Returns the client's tokens that the next run must follow. */
  Frontier getDependencies() {
    return after;
  }

  /**
   * Returns what later messages must follow. Messages that are not held reach the next server
   * through a witness, so only the last write names them.
   */
  Frontier captureDependencies(boolean lastWrite) {
    return held || lastWrite ? acknowledgedToken.join(after) : after;
  }

  void addRun(InboundRun run) {
    waitingRuns.add(run);
    if (run.kind == Kind.RECORDED && !run.needsFirstToken) {
      blockUntilRecorded(run);
    } else if (!run.needsFirstToken && !run.acks.isEmpty() && recorder.isPersistent()) {
      // After a pause, the socket can hold a message that the client has resent elsewhere.
      run.blockCount++;
      recorder.runWhenConfirmed(Frontier.EMPTY, () -> unblock(run));
    }
    if (!recorder.isCurrent()) {
      run.blockCount++;
      recorder.runWhenCurrent(() -> unblock(run));
    }
    publishWaitingRuns();
  }

  /** Removes and returns the last run if it can take further messages, or returns null. */
  @Nullable InboundRun pollGrowableRun() {
    return !waitingRuns.isEmpty() && waitingRuns.getLast().canGrow()
        ? waitingRuns.removeLast()
        : null;
  }

  /** Answers the retransmission of an accepted packet, behind the earlier packets. */
  void acknowledgeAgain(PendingAck ack) {
    InboundRun lastRun = waitingRuns.isEmpty() ? publishedRuns.peekLast() : waitingRuns.getLast();
    if (lastRun == null) {
      acks.sendWhenSafe(List.of(ack), acknowledgedToken, held);
    } else {
      lastRun.addRepeatedAck(ack);
    }
  }

  boolean needsBackpressure() {
    return waitingRuns.size() > MAX_WAITING_RUNS
        || acks.needsBackpressure()
        || (!waitingRuns.isEmpty()
            && waitingRuns.stream().mapToInt(InboundRun::getBytes).sum() > MAX_WAITING_BYTES)
        || (publishSession != null && publishSession.needsBackpressure());
  }

  /** Returns whether every run has an outcome, and no acknowledgement is still to be sent. */
  boolean isIdle() {
    return waitingRuns.isEmpty() && publishedRuns.isEmpty() && acks.isIdle();
  }

  /** Drops the runs that are not yet published, with no acknowledgement. */
  void discardWaitingRuns() {
    waitingRuns.clear();
  }

  /** Frees the node's resources while the queue is idle. The next run reacquires them. */
  void closePublishSession() {
    if (publishSession != null) {
      publishSession.close();
      publishSession = null;
    }
  }

  /** Only these runs are resent under new ids, and have a lease that a later connection ends. */
  @Override
  public Publisher.@Nullable Fence getFence() {
    return recorder.isPersistent() && waitingRuns.getFirst().kind == Kind.TRANSIENT
        ? recorder::confirmRoute
        : null;
  }

  @Override
  public Frontier getPreviousOutcomeToken() {
    return lastOutcomeToken;
  }

  @Override
  public void onStored(Publisher.Stored stored) {
    InboundRun run = publishedRuns.remove();
    acknowledgedToken =
        stored.dependencies().advance(stored.stream(), stored.streamSequence() + run.count - 1);
    lastOutcomeToken = stored.getLastToken();
    if (run.after.equals(after)) {
      after = Frontier.EMPTY;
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
    acks.sendWhenSafe(run.acks, acknowledgedToken, held);
    publishWaitingRuns();
    listener.onPublishProgress();
  }

  @Override
  public void onRefused(long firstSequence, RefusalReason reason, String detail) {
    listener.flush();
    while (!publishedRuns.isEmpty() && publishedRuns.getLast().first.sequence() >= firstSequence) {
      waitingRuns.addFirst(publishedRuns.removeLast());
    }
    nextInPublishSession = null;
    if (reason == RefusalReason.OVERLOADED && !client.isClosing()) {
      // A stock client would only reconnect and resend, so the runs wait for admission again.
      publishWaitingRuns();
      listener.onPublishProgress();
      return;
    }
    InboundRun refused = waitingRuns.peek();
    if (refused != null && refused.count > 1 && reason == RefusalReason.RETAINED_QUOTA) {
      splitFirstRun();
      publishWaitingRuns();
      return;
    }
    // Otherwise a recorded id remains, since an earlier connection may have stored its message.
    if (reason == RefusalReason.SEQUENCE_GAP) {
      Set<MessageId> surviving = new HashSet<>();
      publishedRuns.forEach(run -> run.acks.forEach(ack -> surviving.add(ack.receipt().id)));
      receipts.removeIf(receipt -> receipt.stored == null && !surviving.contains(receipt.id));
    }
    listener.onRefusal(
        MqttException.fromRefusal(
            reason,
            reason == RefusalReason.SEQUENCE_GAP && refused != null && refused.kind == Kind.NUMBERED
                ? "this server lacks sequence %d; resend it first, or give the token of its acknowledgement as %s"
                    .formatted(firstSequence - 1, MeridelProperties.AFTER)
                : detail));
    listener.onPublishProgress();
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

  /** The session's earlier messages are all stored, so the token covers them. */
  private void fixFirstToken(InboundRun run) {
    run.needsFirstToken = false;
    run.blockCount++;
    var _ =
        services
            .captureFrontier()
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

  private void blockUntilRecorded(InboundRun run) {
    if (recorder.isPersistent()) {
      run.blockCount++;
      recorder.runWhenStored(() -> unblock(run));
    }
  }

  private void unblock(InboundRun run) {
    run.blockCount--;
    publishWaitingRuns();
    listener.onPublishProgress();
  }

  private void publishWaitingRuns() {
    while (!waitingRuns.isEmpty() && waitingRuns.getFirst().blockCount == 0) {
      InboundRun run = waitingRuns.getFirst();
      if (run.needsFirstToken) {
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
        publishSession =
            new PublishSession(services, executor, run.first.producer(), login.getUser(), this);
      }
      publishedRuns.add(waitingRuns.removeFirst());
      nextInPublishSession = run.getNextId();
      Frontier token = acknowledgedToken.join(run.after);
      if (run.firstToken != null) {
        Frontier clientToken =
            run.replacesClientValues ? token.join(recorder.getGrantedFrontier()) : Frontier.EMPTY;
        publishSession.markNextRunResent(run.firstToken, clientToken);
        token = token.join(run.firstToken).join(clientToken);
      }
      publishSession.publish(
          login.getPermissions(), run.first.sequence(), run.count, token, run.getBlock());
    }
  }
}
