package io.meridel.protocol.repair;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.Rule;
import io.meridel.protocol.custody.CustodyAudit;
import io.meridel.protocol.delivery.Deliverer;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.retention.BaselineCoverage;
import io.meridel.protocol.retention.Custody;
import io.meridel.protocol.retention.HistoryFloor;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.sequencing.Sequencer;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.RangeSet;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces damaged batches with good copies, and scrubs the log to find damage before it matters.
 * Until a batch that nobody has acknowledged or delivered is repaired, it is not claimed as a copy.
 *
 * <p>Messages are given up only if no server offers them and their bytes here are proven wrong.
 */
public final class DamageRepair {
  private static final long REPAIR_INTERVAL = 60 * MILLISECOND;
  private static final long SEARCH_ATTEMPT_COUNT = Timing.SEARCH_TIMEOUT_MICROS / REPAIR_INTERVAL;
  private static final int MAX_ACTIVE_RANGES = 32;
  private static final long ROTATION_INTERVAL = 4 * SECOND;
  private static final int MAX_REPORTED_RANGES = 20;

  private static final long SCRUB_INTERVAL = 5 * SECOND;
  private static final long MIN_SCRUB_BYTES = 4 << 20;
  private static final long SCRUB_STEPS_PER_PASS = 24 * 3600 * SECOND / SCRUB_INTERVAL;

  private record WaitingRead(
      long stream, long sequence, long startedAt, Consumer<@Nullable Batch> callback) {}

  private final Roster roster;
  private final StreamTable streams;
  private final Journal journal;
  private final CurrentView view;
  private final SyncQueue syncQueue;
  private final Deliverer deliverer;
  private final Sequencer sequencer;
  private final BaselineCoverage baselines;
  private final HistoryFloor floor;
  private final CustodyAudit custodyAudit;
  private final RangeFetcher rangeFetcher;
  private final LongSupplier pinIndex;
  private final DamageRereader rereader;
  private final Context context;
  private final Log log;
  private final RangeSet damaged = new RangeSet();
  private final Set<StreamState> limitedStreams = new LinkedHashSet<>();
  private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();

  /** The attempts at each range in a row that had the whole roster in the view and no offer. */
  private final Map<StreamRange, Integer> attemptCounts = new HashMap<>();

  /** The last of those attempts in a row at which the local bytes were proven wrong too. */
  private final Map<StreamRange, Integer> corruptCounts = new HashMap<>();

  private long repairedAt;
  private long nextScrubAt;
  private long repairedCount;

  /** {@code pinIndex} gives the first journal index that a durable subscription needs. */
  public DamageRepair(
      Context context,
      Roster roster,
      StreamTable streams,
      Journal journal,
      CurrentView view,
      SyncQueue syncQueue,
      Deliverer deliverer,
      Sequencer sequencer,
      BaselineCoverage baselines,
      HistoryFloor floor,
      Custody custody,
      CustodyAudit custodyAudit,
      RangeFetcher rangeFetcher,
      LongSupplier pinIndex) {
    this.context = context;
    this.roster = roster;
    this.streams = streams;
    this.journal = journal;
    this.view = view;
    this.syncQueue = syncQueue;
    this.deliverer = deliverer;
    this.sequencer = sequencer;
    this.baselines = baselines;
    this.floor = floor;
    this.custodyAudit = custodyAudit;
    this.rangeFetcher = rangeFetcher;
    this.pinIndex = pinIndex;
    this.rereader = new DamageRereader(context, custody);
    this.log = context.getLog();
    this.nextScrubAt = context.getNow() + SCRUB_INTERVAL;
  }

  public void onDamage(StreamRange range, String description) {
    if (!damaged.intersects(range.stream(), range.firstSequence(), range.firstSequence())) {
      context.logWarning("messages " + formatRange(range) + " are damaged: " + description);
    }
    damaged.add(range);
    custodyAudit.onDamage(range);
    limitClaims();
  }

  public List<StreamRange> listRanges() {
    return damaged.listRanges();
  }

  /** Returns the first damaged ranges, as {@code stream:first..last}. */
  public List<String> listDamage() {
    return damaged.listRanges().stream()
        .limit(MAX_REPORTED_RANGES)
        .map(DamageRepair::formatRange)
        .toList();
  }

  /** Returns whether the log hides the batch of {@code range} and may read it again. */
  public boolean mayBecomeReadable(StreamRange range) {
    return damaged.intersects(range) && !rereader.isCorrupt(range);
  }

  /** Returns whether a damaged message is stable, and a whole search has found no other copy. */
  public boolean isUnobtainable(long stream, long sequence) {
    return damaged.intersects(stream, sequence, sequence)
        && sequence <= streams.get(stream).getStable()
        && attemptCounts.entrySet().stream()
            .anyMatch(
                search ->
                    search.getValue() > SEARCH_ATTEMPT_COUNT
                        && search.getKey().stream() == stream
                        && search.getKey().firstSequence() <= sequence
                        && sequence <= search.getKey().lastSequence());
  }

  /** Returns the messages that were damaged and have been repaired since the start. */
  public long getRepairedCount() {
    return repairedCount;
  }

  /** Reads a batch for a subscriber, waiting a few seconds for its repair if it is damaged. */
  public void readBatch(long stream, long sequence, Consumer<@Nullable Batch> callback) {
    tryRead(new WaitingRead(stream, sequence, context.getNow(), callback));
  }

  public void tick() {
    if (context.getNow() >= nextScrubAt) {
      nextScrubAt = Long.MAX_VALUE;
      log.scrub(
          Math.max(MIN_SCRUB_BYTES, log.getUsedBytes() / SCRUB_STEPS_PER_PASS),
          () -> nextScrubAt = context.getNow() + SCRUB_INTERVAL);
    }
    if (context.getAge(repairedAt) < REPAIR_INTERVAL) {
      return;
    }
    repairedAt = context.getNow();
    deliverer
        .listUnread()
        .forEach(stream -> reportIfMissing(stream.getId(), stream.getDeliveryAppended() + 1));
    rereader.tick(damaged);
    // The active ranges rotate, so that those with no reachable copy do not block the others.
    List<StreamRange> ranges = damaged.listRanges().stream().flatMap(this::splitRange).toList();
    attemptCounts.keySet().retainAll(Set.copyOf(ranges));
    corruptCounts.keySet().retainAll(attemptCounts.keySet());
    long offset = context.getNow() / ROTATION_INTERVAL * MAX_ACTIVE_RANGES;
    for (int index = 0; index < Math.min(ranges.size(), MAX_ACTIVE_RANGES); index++) {
      repairRange(ranges.get((int) ((offset + index) % ranges.size())));
    }
    for (int remaining = waitingReads.size(); remaining > 0; remaining--) {
      tryRead(waitingReads.remove());
    }
  }

  private void tryRead(WaitingRead read) {
    Consumer<@Nullable Batch> complete =
        batch -> {
          if (batch == null
              && context.getAge(read.startedAt()) < Timing.REQUEST_TIMEOUT_MICROS
              && reportIfMissing(read.stream(), read.sequence())) {
            waitingReads.add(read);
          } else {
            read.callback().accept(batch);
          }
        };
    BatchLocation location = log.findBatch(read.stream(), read.sequence());
    if (location == null) {
      complete.accept(null);
    } else {
      log.readBatch(location, complete);
    }
  }

  /** The log reports damage once, so a gap that it rebuilt an index around is found on demand. */
  private boolean reportIfMissing(long stream, long sequence) {
    StreamState state = streams.find(stream);
    boolean expected =
        state != null && sequence <= state.getReceived() && !floor.covers(stream, sequence);
    if (expected && log.findBatch(stream, sequence) == null) {
      onDamage(new StreamRange(stream, sequence, sequence), "their batch is missing from the log");
    }
    return expected;
  }

  /** The stable part of a range may be trimmed everywhere, and must not delay the other parts. */
  private Stream<StreamRange> splitRange(StreamRange range) {
    StreamState stream = streams.get(range.stream());
    long first = range.firstSequence();
    long last = range.lastSequence();
    long stable = Math.clamp(stream.getStable(), first - 1, last);
    long appended = Math.clamp(stream.getDeliveryAppended(), first - 1, last);
    return Stream.of(
            new StreamRange(range.stream(), appended + 1, last),
            new StreamRange(range.stream(), stable + 1, appended),
            new StreamRange(range.stream(), first, stable))
        .filter(part -> part.firstSequence() <= part.lastSequence());
  }

  private void repairRange(StreamRange range) {
    long stream = range.stream();
    long first = range.firstSequence();
    // The sequencer's copy may have been the only one, and it must not count as one any more.
    sequencer.closeIfUnacknowledged(stream, range.lastSequence());
    // Replication fetches whatever lies above the received prefix.
    long last = Math.min(range.lastSequence(), streams.get(stream).getReceived());
    damaged.remove(new StreamRange(stream, last + 1, range.lastSequence()));
    long baseline = baselines.getSequence(stream);
    long unneeded = Math.min(baseline, floor.getSequence(stream));
    long start = Math.max(first, unneeded + 1);
    long next = rangeFetcher.fetchMissing(new StreamRange(stream, start, last));
    damaged.remove(new StreamRange(stream, first, next - 1));
    if (next > first || last < range.lastSequence()) {
      repairedCount += Math.max(0, Math.min(next, last + 1) - start);
      syncQueue.runWhenDurable(this::limitClaims);
    } else if (view.getDigest() != roster.getDigest()) {
      attemptCounts.clear();
      corruptCounts.clear();
    } else if (rangeFetcher.isObtainable(range)) {
      attemptCounts.remove(range);
      corruptCounts.remove(range);
    } else {
      attemptCounts.merge(range, 1, Integer::sum);
      if (!rereader.isCorrupt(range)) {
        corruptCounts.remove(range);
        return;
      }
      if (corruptCounts.merge(range, 1, Integer::sum) <= SEARCH_ATTEMPT_COUNT) {
        return;
      }
      StreamState state = streams.get(stream);
      if (first <= state.getStable()) {
        abandonHistory(new StreamRange(stream, first, Math.min(last, state.getStable())));
      } else if (first > Math.max(state.getDeliveryAppended(), state.getAcknowledged())
          && state.getDurable() < first) {
        abandonUndelivered(state, range);
      }
    }
  }

  /** A send that was never acknowledged has no second copy. Its client sends it again. */
  private void abandonUndelivered(StreamState stream, StreamRange range) {
    context.logWarning(
        "no server has the damaged, undelivered messages "
            + formatRange(range)
            + "; they are forgotten");
    streams.rewindReceived(stream, range.firstSequence() - 1);
    deliverer.resetQueue(stream);
    damaged.remove(range);
    limitClaims();
  }

  /** A durable subscription first gets the intact messages that precede {@code range}. */
  private void abandonHistory(StreamRange range) {
    long stream = range.stream();
    long first = Math.max(range.firstSequence(), floor.getSequence(stream) + 1);
    if (first <= range.lastSequence()) {
      if (pinIndex.getAsLong() < findDeliveryIndex(stream, first)) {
        return;
      }
      context.logWarning(
          "no server has the damaged, stable messages "
              + formatRange(range)
              + " any more; the history of this server now begins after them");
      long lastIndex = findDeliveryIndex(stream, range.lastSequence());
      floor.advanceTo(Math.min(lastIndex + 1, journal.getDurableEnd()));
    }
    damaged.remove(range);
  }

  /** Returns the index of the journal record that delivered a message, or the first index. */
  private long findDeliveryIndex(long stream, long sequence) {
    return journal.findLastIndex(
        journal.getFirstIndex(),
        position -> !streams.implies(position.delivered(), Frontier.of(stream, sequence)));
  }

  private void limitClaims() {
    limitedStreams.forEach(stream -> stream.setClaimLimit(Long.MAX_VALUE));
    limitedStreams.clear();
    for (StreamRange range : damaged.listRanges()) {
      StreamState stream = streams.get(range.stream());
      if (range.lastSequence() > stream.getDeliveryAppended()
          && context.isEnabled(Rule.DAMAGED_BATCH_IS_NO_COPY)
          && limitedStreams.add(stream)) {
        stream.setClaimLimit(range.firstSequence() - 1);
      }
    }
  }

  private static String formatRange(StreamRange range) {
    return Ids.format(range.stream()) + ":" + range.firstSequence() + ".." + range.lastSequence();
  }
}
