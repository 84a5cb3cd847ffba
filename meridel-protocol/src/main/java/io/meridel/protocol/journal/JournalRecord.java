package io.meridel.protocol.journal;

import io.meridel.protocol.stream.StreamState;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Codec;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.Tag;
import io.meridel.wire.peer.RepairFrame;
import java.util.List;

/** What a server decided, in the order of its log. */
public record JournalRecord(JournalPosition before, Event event) {
  public static final Codec<JournalRecord> CODEC = Codec.derive(JournalRecord.class);

  /** The content of a record. */
  public sealed interface Event {}

  /** Batches are delivered in this order. */
  @Tag(1)
  public record Delivered(List<DeliveredBatch> batches) implements Event {}

  /** A flush round opens. */
  @Tag(2)
  public record Flushed(long viewId) implements Event {}

  /**
   * A view is installed, and any open round closes. All of {@code cut} is delivered. {@code
   * previousMembers} outlast the trimming of the previous view's record.
   */
  @Tag(3)
  public record Installed(
      long viewId,
      List<Long> members,
      List<Long> transitionalMembers,
      List<Long> previousMembers,
      Frontier cut)
      implements Event {}

  /** The open round closes without a view change. */
  @Tag(4)
  public record Abandoned() implements Event {}

  /** This server keeps {@code range} until it is stable. */
  @Tag(5)
  public record CustodyAccepted(StreamRange range) implements Event {}

  /** This server is no custodian of {@code range}, whatever the headers say. */
  @Tag(7)
  public record CustodyDeclined(StreamRange range) implements Event {}

  /** This log belongs to a founded cluster, and any {@link CatchUpIncomplete} has ended. */
  @Tag(6)
  public record Established() implements Event {}

  /**
   * This log belongs to a founded cluster, and has been in no view of the whole roster since it was
   * empty.
   *
   * @param pending whether it has not even caught up with a server that has history
   */
  @Tag(8)
  public record CatchUpIncomplete(boolean pending) implements Event {}

  /**
   * Subscriptions may not read the records before {@code index}, and their batches may be freed.
   */
  @Tag(10)
  public record HistoryTrimmed(long index) implements Event {}

  /** The frontier of the checkpoint with this id is stable. */
  @Tag(11)
  public record BaselineAdvanced(long checkpoint) implements Event {}

  /** Producer marks of a peer's baseline. They have no effect until it is adopted. */
  @Tag(12)
  public record MarksStaged(List<RepairFrame.BaselineMark> marks) implements Event {}

  /** Archived streams of a peer's baseline. They have no effect until it is adopted. */
  @Tag(14)
  public record StreamsStaged(List<StreamState.Snapshot> streams) implements Event {}

  /**
   * A peer's baseline counts as delivered, and history begins after this record.
   *
   * @param firstStagedIndex the index from which the journal holds the baseline's staged pages
   * @param controlRecords the records that join the replicated state with that of the baseline
   * @param coversOwn whether the baseline covers all that this server had delivered
   * @param streams the baseline's streams that are not archived
   */
  @Tag(13)
  public record BaselineAdopted(
      long firstStagedIndex,
      Frontier delivered,
      boolean coversOwn,
      List<StreamState.Snapshot> streams,
      List<ControlRecord> controlRecords,
      List<JoinPosition> joinPositions,
      List<ControlRecord.LostProducerRange> producerGaps)
      implements Event {}

  /**
   * The records {@code firstIndex..lastIndex} read as empty ones at {@code position}. Only
   * checkpoints have this event.
   */
  @Tag(60)
  public record RolledBack(long firstIndex, long lastIndex, JournalPosition position)
      implements Event {}

  /** A {@link DurableStored} as release 0.1.0 wrote it. */
  @Tag(20)
  public record UnfilteredDurableStored(ControlRecord.UnfilteredDurableCopy copy)
      implements Event {}

  /** A {@link DurableStored} as release 0.2.0 wrote it. */
  @Tag(50)
  public record PrefixDurableStored(
      ControlRecord.PrefixDurableCopy copy, long minIndex, long firstChunkId, Frontier gap)
      implements Event {
    public DurableStored upgradeFormat() {
      return new DurableStored(copy.upgradeFormat(), minIndex, firstChunkId, gap, false);
    }
  }

  /**
   * This server's copy of a durable subscription is created or changed.
   *
   * @param minIndex a journal index before which the copy needs nothing of the log
   * @param firstChunkId the first spill chunk that was written with regard to the copy
   * @param gap the history floor at the copy's creation, or empty if its cursor covered that
   * @param spills whether a copy that matches everything keeps its messages in spill files
   */
  @Tag(56)
  public record DurableStored(
      ControlRecord.DurableCopy copy,
      long minIndex,
      long firstChunkId,
      Frontier gap,
      boolean spills)
      implements Event {}

  /** The index of a spill file could not be read. {@code bound} covers the file's messages. */
  @Tag(54)
  public record SpillUnread(long fileId, Frontier bound) implements Event {}

  /**
   * The spill files now have all that filtered durable subscriptions need before {@code scanIndex}.
   * The present copies may lack what {@code gap} covers.
   */
  @Tag(51)
  public record SpillChanged(
      long scanIndex, Frontier gap, List<SpillFile> addedFiles, List<Long> removedFileIds)
      implements Event {}

  /**
   * The files {@code fileIds}, in this order, are the retained state at {@code cursor}. That covers
   * the deliveries before {@code endIndex}.
   */
  @Tag(70)
  public record RetainedSaved(List<Long> fileIds, Frontier cursor, long endIndex)
      implements Event {}

  /**
   * The files of the retained state lack {@code deliveries}, and what {@code missing} covers. Only
   * a peer's state can supply the latter.
   */
  @Tag(71)
  public record RetainedUnsaved(List<RetainedDelivery> deliveries, Frontier missing)
      implements Event {}

  /**
   * The delivery of a batch with retained messages. Only its journal record lists the duplicates,
   * so that the size of a checkpoint does not depend on their number.
   */
  public record RetainedDelivery(
      long journalIndex, long stream, long firstSequence, boolean hasDuplicates) {}

  /** A spill file, and the offset of its index block. */
  public record SpillFile(long id, long indexOffset) {}

  /**
   * This server's copy is deleted, and it asks for the deletion of the copies {@code remoteIds}.
   */
  @Tag(21)
  public record DurableDeleted(String name, List<Long> remoteIds) implements Event {}

  /** This server has deleted a subscription, and must publish {@code deletion}. */
  @Tag(53)
  public record DurableDeletionStored(ControlRecord.DurableDeletion deletion) implements Event {}

  /** This server has set the limit of a subscription, and must publish {@code limit}. */
  @Tag(55)
  public record DurableLimitStored(ControlRecord.DurableLimit limit) implements Event {}

  /** A {@link DurableDeletionStored} as release 0.2.0 wrote it. */
  @Tag(52)
  public record DurableTombstoneStored(ControlRecord.DurableTombstone tombstone) implements Event {}

  /** This server drains together with {@code leavingServers}, or no longer if that is empty. */
  @Tag(22)
  public record DrainChanged(List<Long> leavingServers) implements Event {}

  /** {@code budgetBytes} applies for as long as the cluster file says {@code configuredBytes}. */
  @Tag(23)
  public record BudgetChanged(long budgetBytes, long configuredBytes) implements Event {}

  /** This server has acted on the replicated budgets up to {@code version}. */
  @Tag(90)
  public record BudgetEntryHandled(long version) implements Event {}

  /** This server has {@code entry} from a neighbour, ahead of its delivery. */
  @Tag(97)
  public record ConfigFetched(ControlRecord.ConfigEntry entry) implements Event {}

  /** Only release 0.3.0 has written this. It has no effect. */
  @Tag(72)
  public record CommonPastAdvanced(Frontier frontier) implements Event {}

  /** A value that only this server keeps. */
  @Tag(95)
  public record LocalSettingChanged(String key, String value) implements Event {}

  /** Joins {@code entries} into the cursors of a consumer group. From feature level 2 on. */
  @Tag(110)
  public record PartitionCursorsStored(
      String name, long generation, Frontier skipped, List<PartitionCursor> entries)
      implements Event {}
}
