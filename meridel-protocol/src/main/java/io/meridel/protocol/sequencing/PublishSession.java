package io.meridel.protocol.sequencing;

import io.meridel.protocol.Publisher;
import io.meridel.protocol.Rule;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.RetainedBlocks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One producer at its accepting server. Its runs go to the shared stream or, while their
 * predecessors are unreachable, to a side stream.
 *
 * <p>On any change of stream all unacknowledged runs are submitted again, in order, after the last
 * acknowledged one. So no stream holds a message without depending on a copy of its predecessor.
 * Held runs are submitted in groups, each after the acknowledgement of the one before, so each may
 * enter another side stream.
 *
 * <p>A run that is not held is reported as stored once this server has durably delivered it. Every
 * later message here then follows it, also after a restart, and is not held for it in a split.
 */
final class PublishSession implements Publisher {

  private record Entry(
      ProducerRun run,
      Frontier token,
      List<ControlRecord> controlRecords,
      SharedBuffer block,
      long acceptedJournalIndex,
      long journalEnd) {}

  private record StoredRun(Stored stored, long acceptedJournalIndex) {}

  private final Publishing publishing;
  private final Router router;
  private final Context context;
  private final Admission admission;
  private final ProducerId producer;
  private final String user;
  private final boolean predecessorInToken;
  private final Listener listener;
  private final ArrayDeque<Entry> submitted = new ArrayDeque<>();
  private final ArrayDeque<Entry> queued = new ArrayDeque<>();
  private final ArrayDeque<StoredRun> unreported = new ArrayDeque<>();
  private final OutcomeQueue outcomes;
  private PredecessorProbe.@Nullable Wait predecessorWait;

  private @Nullable ProducerRun firstRun;
  private @Nullable Fence fence;
  private long confirmedEpoch;
  private boolean confirming;
  private Frontier lastStoredToken = Frontier.EMPTY;

  /** The missing predecessors of the held runs, apart from the session's own messages. */
  private Frontier heldToken = Frontier.EMPTY;

  private long nextSequence;
  private long highestSubmittedSequence;
  private long predecessorJournalEnd = -1;
  private long generation;

  private boolean holding;
  private boolean submittedAsHeld;
  private boolean refusing;
  private boolean closed;

  PublishSession(
      Publishing publishing,
      Router router,
      Context context,
      Admission admission,
      ProducerId producer,
      String user,
      boolean predecessorInToken,
      Listener listener) {
    this.publishing = publishing;
    this.router = router;
    this.context = context;
    this.admission = admission;
    this.producer = producer;
    this.user = user;
    this.predecessorInToken = predecessorInToken;
    this.listener = listener;
    this.outcomes = new OutcomeQueue(context, publishing.getFirstCopySearch(), listener);
  }

  @Override
  public void publish(long firstSequence, int count, Frontier token, SharedBuffer block) {
    if (refusing || closed) {
      return;
    }
    ProducerRun run = new ProducerRun(producer, firstSequence, count);
    RefusalReason refusal =
        (nextSequence != 0 && run.firstSequence() != nextSequence) || admission.isDeclaredLost(run)
            ? RefusalReason.SEQUENCE_GAP
            : admission.findRefusal(listener.isExemptFromDrain());

    if (refusal != null) {
      refuse(run.firstSequence(), refusal);
    } else {
      enqueue(
          run,
          context.isEnabled(Rule.DEPEND_ON_CLIENT_TOKEN) ? token : Frontier.EMPTY,
          List.of(),
          block);
    }
  }

  void refuse(long firstSequence, RefusalReason reason) {
    refusing = true;
    listener.onRefused(firstSequence, reason);
  }

  /** Queues a run that is never refused. */
  void enqueue(
      ProducerRun run, Frontier token, List<ControlRecord> controlRecords, SharedBuffer block) {

    block.retain();
    firstRun = Objects.requireNonNullElse(firstRun, run);
    nextSequence = run.getLastSequence() + 1;
    queued.add(
        new Entry(
            run,
            token,
            controlRecords,
            block,
            context.getLog().getJournalEnd(),
            controlRecords.isEmpty() ? 0 : context.getLog().getJournalEnd()));
    publishing.schedule(this, block.size());
  }

  @Override
  public void close() {
    closed = true;
    unreported.clear();
    outcomes.discardOutcomes();
    restart();
    discardQueued();
  }

  /** Returns whether the session has runs without an outcome. */
  boolean isBusy() {
    return !submitted.isEmpty() || !queued.isEmpty();
  }

  /** Handles the failure of the route to the shared stream. */
  void onRouteFailure(Router failed) {
    if (!submittedAsHeld && failed.equals(router)) {
      restart();
    }
  }

  void onHeldRouteFailure() {
    if (submittedAsHeld) {
      restart();
      wake();
    }
  }

  /** Submits the queued runs that can go now. Returns whether it must be called again later. */
  boolean submitQueued() {
    if (submittedAsHeld) {
      return false;
    }
    while (!queued.isEmpty()) {
      Entry entry = queued.element();
      if (mustWaitForSpace(entry)) {
        RefusalReason refusal = admission.findRefusal(listener.isExemptFromDrain());
        if (refusal != null) {
          refuseQueued(refusal);
        }
        break;
      } else if (isHolding()) {
        return submitHeld(entry);
      } else if (isShareable(entry.token())) {
        if (!publishing.isOpen(router) || !isImplicitPastDurable(entry) || !tryPassFence()) {
          break;
        }
        router.submit(
            createSubmission(), admission.getDependencies(entry.token().join(lastStoredToken)));
      } else {
        return awaitPredecessors(entry);
      }
    }
    return !queued.isEmpty();
  }

  /** The present route needs no confirmation, since the producer asks for one before each run. */
  void setFence(Fence newFence) {
    fence = newFence;
    confirmedEpoch = router.getEpoch();
  }

  private boolean tryPassFence() {
    long epoch = router.getEpoch();
    if (fence == null || confirmedEpoch == epoch) {
      return true;
    }
    if (!confirming) {
      confirming = true;
      fence.confirmRoute(
          confirmed -> {
            confirming = false;
            if (confirmed) {
              confirmedEpoch = epoch;
              context.wakeAt(context.getNow());
            } else if (!queued.isEmpty()) {
              refuseQueued(RefusalReason.NO_SECOND_SERVER);
            }
          });
    }
    return false;
  }

  private boolean isShareable(Frontier token) {
    return admission.isShareable(token)
        && admission.isShareable(lastStoredToken)
        && !hasProducerGap();
  }

  /**
   * No token names the deliveries that a control record follows, or a producer's previous message.
   * The dependencies cover them once they are durable.
   */
  private boolean isImplicitPastDurable(Entry entry) {
    if (predecessorJournalEnd < 0) {
      predecessorJournalEnd =
          entry.run().firstSequence() == 1 ? 0 : context.getLog().getJournalEnd();
    }
    return admission.isJournalDurable(Math.max(entry.journalEnd(), predecessorJournalEnd));
  }

  /** Later runs follow the session's first one, so only its predecessor can be missing. */
  private boolean hasProducerGap() {
    return firstRun != null
        && !admission.hasPredecessor(firstRun)
        && context.getLog().getProducerMark(producer) < firstRun.firstSequence() - 1;
  }

  private boolean isHolding() {
    if (holding && admission.isShareable(heldToken) && !hasProducerGap()) {
      holding = false;
      heldToken = Frontier.EMPTY;
    }
    return holding;
  }

  /** Waits while the predecessors are late. Returns whether the session must be called again. */
  private boolean awaitPredecessors(Entry entry) {
    if (predecessorWait == null) {
      predecessorWait =
          publishing.getProbe().startWait(Objects.requireNonNull(firstRun), this::wake);
    }
    if (!predecessorWait.isUnreachable() || !entry.controlRecords().isEmpty()) {
      predecessorWait.await(admission.selectMissing(entry.token().join(lastStoredToken)));
      return false;
    }
    if (!submitted.isEmpty()) {
      return true;
    }
    // A token that lacks nothing cannot cover the missing number, which may not exist at all.
    boolean skipsNumbers = admission.isShareable(entry.token()) && hasProducerGap();
    if (skipsNumbers && !admission.hasDelivered(entry.token())) {
      return true;
    }
    if (!skipsNumbers && !publishing.getHeldRouter().isAtLimit()) {
      return submitHeld(entry);
    }
    if (entry.run().firstSequence() > highestSubmittedSequence) {
      refuseQueued(skipsNumbers ? RefusalReason.SEQUENCE_GAP : RefusalReason.TOO_MANY_SIDE_STREAMS);
    }
    return !queued.isEmpty();
  }

  /**
   * Submits {@code first} and the following runs that wait for nothing more. Returns whether the
   * session must be called again.
   */
  private boolean submitHeld(Entry first) {
    boolean producerGap = hasProducerGap();
    if (!publishing.getHeldRouter().isOpen(!holding)
        || !(producerGap || isImplicitPastDurable(first))) {
      return true;
    }
    Frontier token = first.token().join(lastStoredToken);
    Frontier missing = admission.selectMissing(token);
    List<Submission> submissions = new ArrayList<>();
    do {
      token = token.join(queued.element().token());
      submissions.add(createSubmission());
    } while (!queued.isEmpty()
        && !mustWaitForSpace(queued.element())
        && missing.covers(admission.selectMissing(queued.element().token())));
    HeldRuns runs =
        new HeldRuns(
            submissions,
            admission.getDependencies(token.subtract(missing)),
            missing,
            // A token that lacks nothing disproves the client's statement.
            producerGap && lastStoredToken.isEmpty() && (!predecessorInToken || missing.isEmpty()));
    boolean startsHolding = !holding;
    heldToken = heldToken.join(startsHolding ? missing : missing.subtract(lastStoredToken));
    holding = true;
    submittedAsHeld = true;
    publishing.getHeldRouter().submit(runs, startsHolding);
    return false;
  }

  private void wake() {
    publishing.schedule(this, 0);
  }

  private void endPredecessorWait() {
    if (predecessorWait != null) {
      predecessorWait.cancel();
      predecessorWait = null;
    }
  }

  /** Only the first submission of a run waits, since only that can still be refused. */
  private boolean mustWaitForSpace(Entry entry) {
    return entry.run().firstSequence() > highestSubmittedSequence
        && entry.controlRecords().isEmpty()
        && !admission.getBudget().canSubmit(entry.block().size());
  }

  private void refuseQueued(RefusalReason reason) {
    long firstSequence = queued.element().run().firstSequence();
    discardQueued();
    refuse(firstSequence, reason);
  }

  /** Moves the first queued run to the submitted ones. */
  private Submission createSubmission() {
    Entry entry = fixRetainedContext(queued.remove());
    submitted.add(entry);
    admission.getBudget().addSubmittedBytes(entry.block().size());
    endPredecessorWait();
    highestSubmittedSequence = Math.max(highestSubmittedSequence, entry.run().getLastSequence());
    long submittedGeneration = generation;
    return new Submission(
        entry.run(),
        user,
        entry.controlRecords(),
        entry.block(),
        receipt -> {
          if (generation == submittedGeneration) {
            complete(receipt);
          }
        });
  }

  /**
   * Decides at a run's first submission what its retained messages replace. The run's token then
   * covers that, so each copy is delivered after it.
   */
  private Entry fixRetainedContext(Entry entry) {
    if (entry.run().firstSequence() <= highestSubmittedSequence
        || !RetainedBlocks.isEnvelope(entry.block())) {
      return entry;
    }
    Frontier token = admission.getDependencies().join(entry.token());
    RetainedBlocks.Context received = RetainedBlocks.decodeContext(entry.block());
    Frontier predecessors = received.resent() ? received.predecessors() : token;
    long mark = context.getLog().getProducerMark(producer);
    SharedBuffer envelope =
        RetainedBlocks.createEnvelope(
            entry.block(),
            new RetainedBlocks.Context(
                predecessors,
                received.clientPredecessors(),
                received.entryMarks(),
                mark,
                received.resent()));
    entry.block().release();
    return new Entry(entry.run(), token, List.of(), envelope, entry.acceptedJournalIndex(), 0);
  }

  private void complete(Submission.Receipt receipt) {
    Entry entry = submitted.remove();
    admission.getBudget().addSubmittedBytes(-entry.block().size());
    lastStoredToken = receipt.computeToken(entry.run().count());

    entry.block().release();
    // The receipt cannot decide this: a later batch omits what the stream's first one waits for.
    boolean held = submittedAsHeld && isHolding();
    if (!submittedAsHeld) {
      admission.addAcknowledged(lastStoredToken);
    } else if (submitted.isEmpty()) {
      submittedAsHeld = false;
      wake();
    }
    Stored stored =
        new Stored(
            entry.run(),
            receipt.stream(),
            receipt.streamSequence(),
            receipt.dependencies(),
            receipt.storedOn(),
            held,
            List.of());
    unreported.add(new StoredRun(stored, entry.acceptedJournalIndex()));
    if (!reportDelivered()) {
      publishing.awaitDelivery(this);
    }
  }

  /** Reports the stored runs that are delivered or held. Returns whether none remains. */
  boolean reportDelivered() {
    while (!unreported.isEmpty() && isReportable(unreported.element().stored())) {
      StoredRun run = unreported.remove();
      outcomes.addOutcome(run.stored(), countSearchedMessages(run));
    }
    return outcomes.reportOutcomes() && unreported.isEmpty();
  }

  /** Returns how many messages of {@code run} are delivered, or 0 if none has an earlier copy. */
  private int countSearchedMessages(StoredRun run) {
    Stored stored = run.stored();
    if (producer.isControl() || !listener.needsFirstCopies()) {
      return 0;
    }
    if (stored.held()) {
      long lastDelivered = context.getLog().getProducerMark(producer);
      return Math.clamp(lastDelivered - stored.firstSequence() + 1, 0, stored.count());
    }
    return publishing.getFirstCopySearch().mayHaveEarlierCopy(producer, run.acceptedJournalIndex())
        ? stored.count()
        : 0;
  }

  private boolean isReportable(Stored stored) {
    return stored.held()
        || producer.isControl()
        || admission.hasDelivered(stored.stream(), stored.streamSequence());
  }

  private void restart() {
    generation++;
    while (!submitted.isEmpty()) {
      queued.addFirst(submitted.removeLast());
      admission.getBudget().addSubmittedBytes(-queued.element().block().size());
    }
    submittedAsHeld = false;
  }

  private void discardQueued() {
    endPredecessorWait();
    queued.forEach(entry -> entry.block().release());
    queued.clear();
  }
}
