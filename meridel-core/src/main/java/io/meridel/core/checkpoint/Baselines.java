package io.meridel.core.checkpoint;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.retention.BaselineCoverage;
import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.retention.SpaceLedger;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stability.StableFrontier;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.DiskException;
import io.meridel.storage.Log;
import io.meridel.storage.SegmentInfo;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the log's checkpoints, and tracks the <em>baseline</em>: the newest one whose delivered
 * frontier is stable. Custodians trim only what their baseline covers, so whoever has trimmed a
 * batch can give a server with an empty or old disk a checkpoint in its place.
 */
public final class Baselines implements BaselineCoverage {
  /** The id of no checkpoint. */
  public static final long NONE = 0;

  private static final int MAX_CANDIDATES = 12;

  /** More than two candidates are kept only within this part of the budget. */
  private static final int CANDIDATE_BUDGET_DIVISOR = 16;

  private record Candidate(long id, Frontier delivered, long capturedAt, long messageCount) {}

  final AdoptedBaselines adopted;

  private final StreamTable streams;
  private final Journal journal;
  private final Budget budget;
  private final SpaceLedger ledger;
  private final StableFrontier stable;
  private final Supplier<NodeSnapshot> snapshotSupplier;
  private final Context context;
  private final Log log;
  private final List<Candidate> candidates = new ArrayList<>();
  private final Map<Long, Long> leasedAtById = new TreeMap<>();
  private final List<Runnable> checkpointWaiters = new ArrayList<>();
  private Set<Long> retainedIds = Set.of();
  private long appendedId = NONE;
  private long durableId = NONE;
  private Frontier baselineDelivered = Frontier.EMPTY;
  private Frontier captured = Frontier.EMPTY;
  private long capturedAt;
  private long capturedPosition;
  private long capturedBatchBytes;
  private boolean requested;
  private boolean retainedIdsOutdated = true;
  private boolean busy;
  private boolean promoting;
  private boolean newestHasAllMarks;
  private long checkpointBytes = 1;

  public Baselines(
      Context context,
      StreamTable streams,
      Journal journal,
      Budget budget,
      SpaceLedger ledger,
      StableFrontier stable,
      Supplier<NodeSnapshot> snapshotSupplier) {
    this.context = context;
    this.streams = streams;
    this.journal = journal;
    this.budget = budget;
    this.ledger = ledger;
    this.stable = stable;
    this.snapshotSupplier = snapshotSupplier;
    this.log = context.getLog();
    this.adopted = new AdoptedBaselines(context, streams);
  }

  /** Returns the checkpoint that the last appended journal record names as the baseline. */
  public long getAppendedId() {
    return appendedId;
  }

  public void restore(long id) {
    appendedId = id;
  }

  /** Takes over the baseline of the newest checkpoint. */
  public void restore(NodeSnapshot.Retention retention) {
    appendedId = retention.baseline();
    newestHasAllMarks = retention.hasAllMarks();
  }

  public void completeRecovery() {
    capturedPosition = log.getAppendedPosition() - budget.getMaxPendingBytes() / 2;
    List<Long> ids = log.listCheckpoints();
    for (long id : ids) {
      if (id == appendedId) {
        captured = NodeSnapshot.Head.decode(log.readCheckpoint(id)).position().delivered();
        log.cacheCheckpoint(id, _ -> {});
        setBaseline(id, captured);
        stable.advance(captured);
      } else if (id > appendedId && (newestHasAllMarks || id != ids.getLast())) {
        // An older checkpoint is listed only if it was a candidate.
        restoreCandidate(id);
      }
    }
    appendedId = durableId;
    adopted.completeRecovery(journal.getHead().delivered());
  }

  @Override
  public long getSequence(long stream) {
    return streams.get(stream).getBaseline();
  }

  @Override
  public boolean covers(SegmentInfo segment) {
    for (StreamRange range : segment.streams()) {
      if (range.lastSequence() > getSequence(range.stream())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the next baseline has waited for stability for less than {@code duration}. */
  public boolean isExpectedWithin(long duration) {
    return candidates.isEmpty()
        ? busy || appendedId != durableId || isWorthCapturing()
        : context.getAge(candidates.getFirst().capturedAt()) < duration;
  }

  /**
   * Asks for a checkpoint if it is {@code urgent}, or if the baseline has no successor and needs
   * one.
   */
  public void requestCheckpoint(boolean urgent) {
    requested |= !busy && (urgent || (candidates.isEmpty() && isWorthCapturing()));
  }

  /** Runs {@code action} when a checkpoint of the current state or a later one is durable. */
  public void runAfterCheckpoint(Runnable action) {
    checkpointWaiters.add(action);
  }

  /** Must run when the node's state matches the log's appended position. */
  public void runCycle() {
    adopted.retryReads();
    promoteStableCandidate();
    retainedIdsOutdated |=
        leasedAtById
            .values()
            .removeIf(leasedAt -> context.getAge(leasedAt) > Timing.LEASE_DURATION_MICROS);
    if (busy) {
      return;
    }
    if (retainedIdsOutdated && context.getAge(capturedAt) > Timing.REFRESH_INTERVAL_MICROS) {
      retainCheckpoints();
    }
    if (requested
        || !checkpointWaiters.isEmpty()
        || log.isCheckpointDue()
        // While backlog is written, the log's own rule gives several checkpoints a second.
        || (log.getAppendedPosition() - capturedPosition > budget.getMaxPendingBytes()
            && log.getQueuedBacklogBytes() == 0)) {
      writeCheckpoint();
    }
  }

  /**
   * Returns the id of the baseline or of a copy that covers {@code frontier}, or {@link #NONE}.
   * After an adoption they can be behind {@link #getSequence}.
   */
  public long findOffer(Frontier frontier) {
    return streams.covers(StreamState::getBaseline, frontier)
            && streams.implies(baselineDelivered, frontier)
        ? durableId
        : adopted.findCopy(frontier);
  }

  /** Returns the frontiers of the baseline and of the copies. */
  public List<Frontier> listOffers() {
    return Stream.concat(Stream.of(baselineDelivered), adopted.listFrontiers().stream())
        .filter(frontier -> !frontier.isEmpty())
        .toList();
  }

  /**
   * Asks for a checkpoint that covers the delivered {@code frontier}. Returns false if one has
   * waited for stability for longer than a whole view needs.
   */
  public boolean requestBaseline(Frontier frontier) {
    for (Candidate candidate : candidates) {
      if (streams.implies(candidate.delivered(), frontier)) {
        return context.getAge(candidate.capturedAt()) < Timing.MAX_MEMBER_LAG_MICROS;
      }
    }
    requestCheckpoint(appendedId == durableId);
    return true;
  }

  /** Returns the baseline's checkpoint, or {@link #NONE}. */
  public long getId() {
    return durableId;
  }

  /** Keeps checkpoint {@code id} for a peer that reads it. Returns false if it is gone. */
  boolean lease(long id) {
    boolean retained = id != NONE && (id == durableId || leasedAtById.containsKey(id));
    if (retained) {
      leasedAtById.put(id, context.getNow());
    }
    return retained;
  }

  /** Starts a checkpoint now. None may be in progress. */
  public void writeCheckpoint() {
    NodeSnapshot snapshot = snapshotSupplier.get();
    long messageCount = snapshot.counts().appendedCount();
    boolean isCandidate = snapshot.retention().hasAllMarks();
    if (isCandidate) {
      removeSurplusCandidates(messageCount);
    }
    retainCheckpoints();
    List<Runnable> waiters = List.copyOf(checkpointWaiters);
    checkpointWaiters.clear();
    requested = false;
    busy = true;
    captured = snapshot.position().delivered();
    capturedAt = context.getNow();
    capturedPosition = log.getAppendedPosition();
    capturedBatchBytes = ledger.getDeliveredBatchBytes();
    log.writeCheckpoint(
        () -> NodeSnapshot.CODEC.encode(snapshot),
        id -> {
          busy = false;
          checkpointBytes = log.readCheckpoint(id).length;
          if (isCandidate) {
            addCandidate(new Candidate(id, captured, capturedAt, messageCount));
          }
          waiters.forEach(Runnable::run);
        });
  }

  private void restoreCandidate(long id) {
    try {
      NodeSnapshot.Head head = NodeSnapshot.Head.decode(log.readCheckpoint(id));
      captured = head.position().delivered();
      addCandidate(new Candidate(id, captured, 0, head.counts().appendedCount()));
    } catch (DiskException _) {
      warnOfDamage(id);
    }
  }

  private void warnOfDamage(long id) {
    context.logWarning(
        "checkpoint " + Ids.format(id) + " is damaged; a later one becomes the baseline instead");
  }

  private void addCandidate(Candidate candidate) {
    candidates.add(candidate);
    retainedIdsOutdated = true;
  }

  /**
   * Makes space for a candidate at {@code messageCount} before its file exists. The others stay
   * evenly spaced, so that trimming follows stability through a long backlog.
   */
  private void removeSurplusCandidates(long messageCount) {
    long maxCount =
        Math.clamp(
            log.getBudgetBytes() / CANDIDATE_BUDGET_DIVISOR / checkpointBytes, 2, MAX_CANDIDATES);
    IntToLongFunction countAt =
        index -> index < candidates.size() ? candidates.get(index).messageCount() : messageCount;
    while (candidates.size() >= maxCount) {
      int closest =
          IntStream.range(1, candidates.size())
              .boxed()
              .min(
                  Comparator.comparingLong(
                      index -> countAt.applyAsLong(index + 1) - countAt.applyAsLong(index - 1)))
              .orElseThrow();
      candidates.remove(closest);
    }
  }

  /**
   * Each checkpoint extends the open segment's index, so a trickle of appends does not justify one.
   * The delivery of held batches appends little, and only a checkpoint releases their custody.
   */
  private boolean isWorthCapturing() {
    long byteCount =
        Math.max(
            log.getAppendedPosition() - capturedPosition,
            ledger.getDeliveredBatchBytes() - capturedBatchBytes);
    return !captured.equals(journal.getHead().delivered())
        && byteCount > budget.getMaxPendingBytes() / 8;
  }

  /** Only the newest state is in memory, so an older one is verified before custody is trimmed. */
  private void promoteStableCandidate() {
    if (promoting || appendedId != durableId || !isStable(0)) {
      return;
    }
    while (isStable(1)) {
      candidates.removeFirst();
    }
    promoting = true;
    log.cacheCheckpoint(candidates.getFirst().id(), this::finishPromotion);
  }

  private boolean isStable(int candidateIndex) {
    return candidateIndex < candidates.size()
        && streams.covers(StreamState::getStable, candidates.get(candidateIndex).delivered());
  }

  private void finishPromotion(boolean intact) {
    promoting = false;
    Candidate candidate = candidates.removeFirst();
    if (intact) {
      appendedId = candidate.id();
      journal.append(
          new JournalRecord.BaselineAdvanced(candidate.id()),
          () -> setBaseline(candidate.id(), candidate.delivered()));
    } else {
      retainedIdsOutdated = true;
      warnOfDamage(candidate.id());
    }
  }

  private void setBaseline(long id, Frontier delivered) {
    durableId = id;
    baselineDelivered = delivered;
    adopted.deleteIf(frontier -> streams.implies(delivered, frontier));
    streams
        .expand(delivered, stream -> stream.getBaseline() > 0)
        .forEach((stream, sequence) -> streams.get(stream).advanceBaseline(sequence));
    retainedIdsOutdated = true;
  }

  private void retainCheckpoints() {
    Set<Long> ids = new TreeSet<>(leasedAtById.keySet());
    ids.add(durableId);
    ids.add(appendedId);
    candidates.forEach(candidate -> ids.add(candidate.id()));
    ids.remove(NONE);
    retainedIdsOutdated = false;
    if (!ids.equals(retainedIds)) {
      retainedIds = ids;
      log.retainCheckpoints(ids, () -> {});
    }
  }
}
