package io.meridel.core.checkpoint;

import io.meridel.protocol.Rule;
import io.meridel.protocol.delivery.Deliverer;
import io.meridel.protocol.journal.JoinPosition;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.membership.Readiness;
import io.meridel.protocol.retention.HistoryFloor;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stability.StableFrontier;
import io.meridel.protocol.stream.MessageCounts;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.group.Groups;
import io.meridel.storage.DiskException;
import io.meridel.storage.StreamRange;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.RepairFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/**
 * Joins a peer's baseline with what this server has delivered. One journal record moves the
 * frontier. Delivery then pauses while the staged streams and producer marks are applied, a page at
 * a time, and resumes when a checkpoint has them all. A restart continues from the staged pages.
 */
public final class BaselineAdoption {
  private static final int MAX_RECORDS_PER_TICK = 256;

  private final StreamTable streamTable;
  private final MessageCounts counts;
  private final Journal journal;
  private final Groups groups;
  private final Deliverer deliverer;
  private final Readiness readiness;
  private final StableFrontier stable;
  private final Baselines baselines;
  private final HistoryFloor floor;
  private final ReplicatedState replicatedState;
  private final Context context;

  /** The staged pages that are not applied lie in {@code nextIndex..endIndex - 1}. */
  private long nextIndex;

  private long endIndex;
  private long pinnedIndex = Long.MAX_VALUE;

  public BaselineAdoption(
      Context context,
      StreamTable streamTable,
      MessageCounts counts,
      Journal journal,
      Groups groups,
      Deliverer deliverer,
      Readiness readiness,
      StableFrontier stable,
      Baselines baselines,
      HistoryFloor floor,
      ReplicatedState replicatedState) {
    this.context = context;
    this.streamTable = streamTable;
    this.counts = counts;
    this.journal = journal;
    this.groups = groups;
    this.deliverer = deliverer;
    this.readiness = readiness;
    this.stable = stable;
    this.baselines = baselines;
    this.floor = floor;
    this.replicatedState = replicatedState;
  }

  /** Returns whether the frontier has moved and no checkpoint has all of its marks yet. */
  public boolean isPending() {
    return pinnedIndex != Long.MAX_VALUE;
  }

  /** Returns the first journal index that a restart may need for marks, or the maximum. */
  public long getStagingIndex() {
    return pinnedIndex;
  }

  public long getNextIndex() {
    return nextIndex;
  }

  public long getEndIndex() {
    return endIndex;
  }

  /** Continues with the staged pages before the adoption record at {@code end - 1}, if any. */
  public void resume(long next, long end) {
    if (next < end) {
      nextIndex = next;
      endIndex = end;
      setPinnedIndex(next);
      journal.advanceStart(end);
    }
  }

  /** Applies the record at {@code journalIndex}, in the same way while running and in recovery. */
  public void apply(JournalRecord.BaselineAdopted record, long journalIndex) {
    record.streams().forEach(snapshot -> adoptStream(snapshot, journalIndex));
    for (ControlRecord.LostProducerRange gap : record.producerGaps()) {
      long next = context.getLog().getProducerMark(gap.producer()) + 1;
      counts.addGap(gap.producer(), Math.max(next, gap.firstSequence()), gap.lastSequence());
    }
    if (record.coversOwn()) {
      replicatedState.clearSuperseded();
    }
    record.controlRecords().forEach(replicatedState::applyControlRecord);
    record.joinPositions().forEach(groups::addPosition);
    resume(record.firstStagedIndex(), journalIndex + 1);
  }

  public void tick() {
    if (nextIndex == endIndex || journal.getDurableEnd() < endIndex) {
      return;
    }
    for (int count = 0; count < MAX_RECORDS_PER_TICK && nextIndex < endIndex; count++) {
      JournalRecord.Event event = readStaged(nextIndex++);
      if (event instanceof JournalRecord.MarksStaged page) {
        page.marks().forEach(this::applyMark);
        break;
      } else if (event instanceof JournalRecord.StreamsStaged page) {
        page.streams().forEach(this::settleStream);
        break;
      } else if (event instanceof JournalRecord.BaselineAdopted adopted) {
        adopted.streams().forEach(this::settleStream);
      }
    }
    if (nextIndex == endIndex) {
      baselines.runAfterCheckpoint(() -> setPinnedIndex(Long.MAX_VALUE));
    }
  }

  void adopt(NodeSnapshot baseline, long firstStagedIndex) {
    replicatedState.prepareAdoption(baseline);
    Frontier delivered = baseline.position().delivered();

    List<StreamState.Snapshot> streams =
        baseline.streams().stream().filter(stream -> stream.deliveryAppended() > 0).toList();
    Frontier appended = findAppendedPrefixes(streams, firstStagedIndex);
    JournalRecord.BaselineAdopted record =
        new JournalRecord.BaselineAdopted(
            firstStagedIndex,
            delivered,
            appended.covers(journal.getHead().delivered()),
            streams,
            mergeControlRecords(baseline, appended),
            baseline.joinPositions(),
            baseline.counts().gaps());
    long index = context.getLog().getJournalEnd();
    apply(record, index);
    journal.append(
        record,
        () -> {
          for (StreamState.Snapshot snapshot : streams) {
            streamTable.get(snapshot.id()).advanceDurable(snapshot.deliveryAppended());
            streamTable.get(snapshot.id()).advanceDelivered(snapshot.deliveryAppended());
          }
          stable.advance(delivered);
          floor.advanceTo(index + 1);
        });
  }

  /** Returns the baseline's prefixes of the streams in this server's frontier and group joins. */
  private Frontier findAppendedPrefixes(List<StreamState.Snapshot> streams, long firstStagedIndex) {
    Map<Long, Long> prefixes = new HashMap<>();
    journal.getHead().delivered().forEach((stream, _) -> prefixes.put(stream, 0L));
    groups.listPositions().forEach(join -> prefixes.put(join.stream(), 0L));
    Consumer<StreamState.Snapshot> collector =
        stream ->
            prefixes.computeIfPresent(
                stream.id(), (_, prefix) -> Math.max(prefix, stream.deliveryAppended()));
    streams.forEach(collector);
    for (long index = firstStagedIndex;
        index < context.getLog().getJournalEnd() && !prefixes.isEmpty();
        index++) {
      if (readStaged(index) instanceof JournalRecord.StreamsStaged page) {
        page.streams().forEach(collector);
      }
    }
    return Frontier.copyOf(prefixes);
  }

  private JournalRecord.Event readStaged(long index) {
    JournalRecord record = journal.read(index);
    if (record == null) {
      throw new DiskException(
          "journal record "
              + index
              + " of an adopted baseline is damaged; start the server with an empty data directory");
    }
    return record.event();
  }

  private void adoptStream(StreamState.Snapshot snapshot, long journalIndex) {
    long appended = streamTable.get(snapshot.id()).getDeliveryAppended();
    if (snapshot.deliveryAppended() > appended) {
      // The marks count these messages, since only they tell which are duplicates.
      counts.skipRange(new StreamRange(snapshot.id(), appended + 1, snapshot.deliveryAppended()));
      streamTable.adopt(snapshot, journalIndex);
    }
  }

  /**
   * Sets each position of a stream once the adoption is durable. Expansions stop at archived
   * streams, so they do not reach every stream of the baseline.
   */
  private void settleStream(StreamState.Snapshot snapshot) {
    adoptStream(snapshot, endIndex - 1);
    StreamState stream = streamTable.get(snapshot.id());
    stream.advanceDurable(snapshot.deliveryAppended());
    stream.advanceDelivered(snapshot.deliveryAppended());
    stream.advanceTrimmed(snapshot.deliveryAppended());
    stream.advanceBaseline(snapshot.baseline());
    stable.advanceStream(snapshot.id(), snapshot.deliveryAppended());
  }

  /** A member that only one side has, and whose join the other has delivered, has left. */
  private List<ControlRecord> mergeControlRecords(NodeSnapshot baseline, Frontier appended) {
    List<ControlRecord> records = new ArrayList<>(baseline.controlRecords());
    addLeaves(records, groups.listPositions(), baseline.joinPositions(), appended::get);
    addLeaves(
        records,
        baseline.joinPositions(),
        groups.listPositions(),
        stream -> streamTable.get(stream).getDeliveryAppended());
    return records;
  }

  private static void addLeaves(
      List<ControlRecord> records,
      List<JoinPosition> joins,
      List<JoinPosition> otherJoins,
      LongUnaryOperator otherAppended) {
    Set<Long> otherIds =
        otherJoins.stream().map(JoinPosition::membershipId).collect(Collectors.toSet());
    for (JoinPosition join : joins) {
      if (!otherIds.contains(join.membershipId())
          && join.sequence() <= otherAppended.applyAsLong(join.stream())) {
        records.add(new ControlRecord.LeaveGroup(join.membershipId()));
      }
    }
  }

  private void applyMark(RepairFrame.BaselineMark mark) {
    long previous = context.getLog().getProducerMark(mark.producer());
    if (context.isEnabled(Rule.BASELINE_CARRIES_MARKS)) {
      context.getLog().setProducerMark(mark.producer(), mark.sequence());
    }
    if (mark.sequence() > previous && mark.producer().countsMessages()) {
      counts.addAdopted(mark.producer(), previous, mark.sequence());
    }
  }

  private void setPinnedIndex(long index) {
    pinnedIndex = index;
    deliverer.setPaused(isPending());
    readiness.setAdopting(isPending());
  }
}
