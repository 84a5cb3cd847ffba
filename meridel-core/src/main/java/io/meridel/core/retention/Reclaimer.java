package io.meridel.core.retention;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.delivery.Deliverer;
import io.meridel.core.journal.Journal;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Log;
import io.meridel.core.log.SegmentInfo;
import io.meridel.core.membership.Readiness;
import io.meridel.core.node.NodeParts;
import io.meridel.core.node.RetentionParts;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.subscription.Subscriptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Frees log space when the room falls below the headroom, oldest segment first. The less room is
 * left, the more it is willing to lose or to copy.
 */
public final class Reclaimer {
  private static final int MAX_COMPACTIONS = 8;

  private static final long MIN_PLAN_INTERVAL = 2 * MILLISECOND;
  private static final long PLAN_INTERVAL_PER_SEGMENT = 20;
  private static final long IDLE_PLAN_INTERVAL = 200 * MILLISECOND;

  /** Copying waits this long for the baseline, after which a segment is freed without any copy. */
  private static final long COPY_DELAY = 500 * MILLISECOND;

  /** Refusal waits this long for the baseline. */
  private static final long REFUSAL_DELAY = 2 * SECOND;

  /**
   * A log that is still too large for a copy after this long is above its budget, and must shrink.
   */
  private static final long DELETION_TIMEOUT = SECOND;

  /** The delivery records of a segment's last batches follow in this many segments. */
  private static final int FLOOR_LOOKAHEAD = 2;

  /** The steps in the order of their cost. A step takes a segment if it frees its share of it. */
  private enum Step {
    FREE_WHOLE_SEGMENTS(1),
    COPY_OUT_CUSTODY(0.25),
    DROP_THIRD_COPIES(0.06),
    PASS_STALLED_SUBSCRIBERS(0.06);

    final double minFreedShare;

    Step(double minFreedShare) {
      this.minFreedShare = minFreedShare;
    }

    boolean keepsThirdCopies() {
      return compareTo(DROP_THIRD_COPIES) < 0;
    }
  }

  /** {@code copiedBytes} bounds the size of the output. */
  private record Compaction(long freedBytes, long copiedBytes) {}

  private final Context context;
  private final Log log;
  private final StreamTable streams;
  private final Journal journal;
  private final Subscriptions subscriptions;
  private final Readiness readiness;
  private final Deliverer deliverer;
  private final Budget budget;
  private final RetentionParts retention;
  private final SegmentUsages usages;
  private final Map<Long, Compaction> compactions = new HashMap<>();
  private final Map<Long, Optional<HistoryFloor.Point>> pointsByIndex = new HashMap<>();
  private long plannedAt;
  private long compactedAt;
  private long planInterval;
  private boolean waitsForSpace;

  public Reclaimer(NodeParts parts, RetentionParts retention) {
    this.context = parts.context;
    this.log = context.getLog();
    this.streams = parts.streams;
    this.journal = parts.journal;
    this.subscriptions = parts.subscriptions;
    this.readiness = parts.readiness;
    this.deliverer = parts.deliverer;
    this.budget = parts.budget;
    this.retention = retention;
    this.usages = new SegmentUsages(context, streams, retention.baselines, retention.keepRule);
  }

  /** Returns whether batches of {@code segment} may vanish although they are readable now. */
  public boolean isCompacting(long segment) {
    return compactions.containsKey(segment);
  }

  public void runCycle() {
    budget.tick();
    boolean pressed = budget.getRoomBytes() < budget.getHeadroomBytes();
    boolean busy = pressed && (budget.isTurningOverFast() || compactedAt > plannedAt);
    long interval = busy ? planInterval : pressed ? 10 * planInterval : 100 * planInterval;
    if (context.getAge(plannedAt)
        >= (pressed ? interval : Math.max(interval, IDLE_PLAN_INTERVAL))) {
      plannedAt = context.getNow();
      plan(pressed);
    }
  }

  private void plan(boolean pressed) {
    List<SegmentInfo> segments = log.listSegments();
    planInterval = Math.max(MIN_PLAN_INTERVAL, segments.size() * PLAN_INTERVAL_PER_SEGMENT);
    usages.startPlan();
    waitsForSpace = false;
    long pinIndex = Math.min(retention.pins.getLimitIndex(), retention.getStagingIndex());
    if (pressed) {
      for (Step step : Step.values()) {
        runStep(step, segments, pinIndex);
      }
      pointsByIndex.clear();
      if (getExpectedRoomBytes() < budget.getHeadroomBytes()) {
        // The last two segments are the open one and, at most, one that a batch has just sealed.
        boolean sealedSinceCheckpoint =
            segments.size() > 1 && !segments.get(segments.size() - 2).checkpointed();
        waitsForSpace |= sealedSinceCheckpoint;
        retention.baselines.requestCheckpoint(sealedSinceCheckpoint);
      }
    }
    boolean pinned = !retention.pins.listLimiting().isEmpty();
    long pinnedBytes = 0;
    for (SegmentInfo segment : segments) {
      pinnedBytes +=
          pinned && segment.journalEnd() > pinIndex
              ? segment.sizeBytes()
              : usages.estimateRequiredBytes(segment, budget.hasRoom());
    }
    budget.setHeldBytes(
        deliverer.listHeld().stream()
            .mapToLong(held -> deliverer.getHeldBytes(held.stream()))
            .sum());
    budget.update(
        pinnedBytes,
        waitsForSpace || !compactions.isEmpty(),
        retention.baselines.isExpectedWithin(REFUSAL_DELAY));
  }

  private void runStep(Step step, List<SegmentInfo> segments, long pinIndex) {
    long targetBytes =
        switch (step) {
          case FREE_WHOLE_SEGMENTS -> budget.getHeadroomBytes();
          case COPY_OUT_CUSTODY -> budget.getHeadroomBytes() * 2 / 3;
          case DROP_THIRD_COPIES, PASS_STALLED_SUBSCRIBERS -> budget.getShareBytes();
        };
    if (getExpectedRoomBytes() >= targetBytes) {
      return;
    }
    boolean lastStep = step == Step.PASS_STALLED_SUBSCRIBERS;
    long readerIndex =
        lastStep
            ? subscriptions.findLowestActiveIndex(selectTolerance())
            : subscriptions.findLowestIndex();
    long limitIndex = Math.max(journal.getFirstIndex(), Math.min(pinIndex, readerIndex));
    for (int index = 0; index < segments.size(); index++) {
      SegmentInfo segment = segments.get(index);
      if (isCompacting(segment.id())) {
        continue;
      }
      if (!segment.checkpointed()
          || segment.journalEnd() > retention.getStagingIndex()
          || compactions.size() == MAX_COMPACTIONS) {
        return;
      }
      if (segment.journalEnd() > limitIndex) {
        waitsForSpace |= lastStep && readerIndex < pinIndex;
        return;
      }
      Compaction compaction = assess(step, segment);
      HistoryFloor.Point point =
          compaction == null ? null : findFloor(segments, index, limitIndex, lastStep);
      if (compaction != null && point != null && compaction.copiedBytes() == 0) {
        // A cached usage misses later custody records and changes of the third copies' keepers, and
        // no space is reserved for a copy that was not planned.
        usages.invalidate(segment.id());
        compaction = assess(step, segment);
      }
      if (compaction != null && point != null) {
        start(
            segment.id(),
            compaction,
            point,
            step.keepsThirdCopies() && compaction.copiedBytes() > 0);
        if (getExpectedRoomBytes() >= targetBytes) {
          return;
        }
      }
    }
  }

  private Subscriptions.Tolerance selectTolerance() {
    if (!readiness.isReady()) {
      return Subscriptions.Tolerance.ANY_LAG;
    }
    return budget.isFull() || budget.isPassingBacklog()
        ? Subscriptions.Tolerance.SLOW_READS
        : Subscriptions.Tolerance.SHORT_PAUSES;
  }

  /** Returns what compacting {@code segment} would do, or null if it does not pay in this step. */
  private @Nullable Compaction assess(Step step, SegmentInfo segment) {
    SegmentUsages.Usage usage = usages.find(segment);
    if (usage == null) {
      waitsForSpace = true;
      return null;
    }
    long thirdCopyBytes = step.keepsThirdCopies() ? usage.thirdCopyBytes() : 0;
    long copiedBytes = usage.getRequiredBytes() + thirdCopyBytes;
    if (copiedBytes == 0) {
      return new Compaction(segment.sizeBytes(), 0);
    }
    if (usage.heldBytes() == 0 && retention.baselines.isExpectedWithin(REFUSAL_DELAY)) {
      waitsForSpace = true;
      if (retention.baselines.isExpectedWithin(COPY_DELAY)) {
        return null;
      }
    }
    // A second compaction cannot remove the headers and the index that the first one wrote.
    long freedBytes =
        segment.compacted()
            ? usage.unneededBytes() + usage.thirdCopyBytes() - thirdCopyBytes
            : segment.sizeBytes() - copiedBytes;
    if (freedBytes < step.minFreedShare * segment.sizeBytes()) {
      return null;
    }
    waitsForSpace = true;
    return budget.canCopy(segment.sizeBytes())
            || (compactions.isEmpty() && context.getAge(compactedAt) > DELETION_TIMEOUT)
        ? new Compaction(freedBytes, segment.sizeBytes())
        : null;
  }

  /**
   * Finds a low floor, at most {@code limitIndex}, above all that the segment holds and delivered.
   */
  private HistoryFloor.@Nullable Point findFloor(
      List<SegmentInfo> segments, int segmentIndex, long limitIndex, boolean mayReachLimit) {
    SegmentInfo segment = segments.get(segmentIndex);
    HistoryFloor.Point current = retention.floor.getAppended();
    if (isAbove(current, segment)) {
      return current;
    }
    for (int offset = 0; offset <= FLOOR_LOOKAHEAD + (mayReachLimit ? 1 : 0); offset++) {
      long boundary =
          offset > FLOOR_LOOKAHEAD
              ? limitIndex
              : segments.get(Math.min(segmentIndex + offset, segments.size() - 1)).journalEnd();
      long index = Math.clamp(boundary, journal.getFirstIndex(), limitIndex);
      Optional<HistoryFloor.Point> point =
          pointsByIndex
              .computeIfAbsent(index, key -> Optional.ofNullable(retention.floor.readPoint(key)))
              .filter(candidate -> isAbove(candidate, segment));
      if (point.isPresent()) {
        return point.get();
      }
    }
    return null;
  }

  private boolean isAbove(HistoryFloor.Point point, SegmentInfo segment) {
    return point.index() >= segment.journalEnd()
        && segment.streams().stream()
            .allMatch(
                range -> {
                  StreamState stream = streams.get(range.stream());
                  long logged = stream.getLogged();
                  return logged < range.firstSequence()
                      || Math.max(point.delivered().get(range.stream()), stream.getTrimmed())
                          >= Math.min(range.lastSequence(), logged);
                });
  }

  private void start(
      long segment, Compaction compaction, HistoryFloor.Point point, boolean keepThirdCopies) {
    compactions.put(segment, compaction);
    budget.addCopiedBytes(compaction.copiedBytes());
    Predicate<BatchLocation> keep =
        location ->
            !retention.floor.covers(location.stream(), location.lastSequence())
                || switch (retention.keepRule.findNeed(location)) {
                  case NONE -> false;
                  case THIRD_COPY -> keepThirdCopies;
                  case CUSTODY, HELD -> true;
                };
    retention.floor.advance(
        point,
        () ->
            log.compactSegment(
                segment,
                keep,
                () -> {
                  compactions.remove(segment);
                  budget.addCopiedBytes(-compaction.copiedBytes());
                  compactedAt = context.getNow();
                  usages.forget(segment);
                }));
  }

  private long getExpectedRoomBytes() {
    return budget.getRoomBytes()
        + compactions.values().stream()
            .mapToLong(compaction -> compaction.freedBytes() + compaction.copiedBytes())
            .sum();
  }
}
