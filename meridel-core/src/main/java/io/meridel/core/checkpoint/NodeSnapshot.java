package io.meridel.core.checkpoint;

import io.meridel.protocol.journal.JoinPosition;
import io.meridel.protocol.journal.JournalPosition;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.retention.Custody;
import io.meridel.protocol.stream.MessageCounts;
import io.meridel.protocol.stream.StreamState;
import io.meridel.services.admin.Administration;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Appended;
import io.meridel.wire.Codec;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.WireReader;
import java.util.List;

/**
 * The state in a checkpoint. With the producer marks, it is all that outlives trimming. It is
 * encoded on another thread, so no part of it may change.
 *
 * @param controlRecords the records that restore the replicated state
 * @param localEvents the events that restore further state of this server. They have tags, so a new
 *     kind needs no new format. A server that adopts the checkpoint ignores them.
 */
public record NodeSnapshot(
    boolean established,
    JournalPosition position,
    long historyStart,
    JournalRecord.Installed view,
    List<StreamState.Snapshot> streams,
    MessageCounts.Snapshot counts,
    List<ControlRecord> controlRecords,
    List<JoinPosition> joinPositions,
    Custody.Snapshot custody,
    Retention retention,
    Administration.Snapshot administration,
    @Appended List<JournalRecord.Event> localEvents) {
  public static final Codec<NodeSnapshot> CODEC = Codec.derive(NodeSnapshot.class);

  /** Decodes a checkpoint of this server or a peer, and skips the fields of a later release. */
  public static NodeSnapshot decode(byte[] state) {
    return CODEC.read(new WireReader(state));
  }

  /** The leading fields of a snapshot, whose size does not depend on the replicated state. */
  public record Head(
      boolean established,
      JournalPosition position,
      long historyStart,
      JournalRecord.Installed view,
      List<StreamState.Snapshot> streams,
      MessageCounts.Snapshot counts) {
    private static final Codec<Head> HEAD_CODEC = Codec.derive(Head.class);

    static Head decode(byte[] state) {
      return HEAD_CODEC.read(new WireReader(state));
    }
  }

  /**
   * The state of baselines and repair.
   *
   * @param baseline the id of the baseline's checkpoint
   * @param nextStagedIndex the first journal index with adopted marks that the checkpoint lacks
   * @param stagedEndIndex the index after the last such record
   * @param damaged the ranges that wait for repair
   */
  public record Retention(
      long baseline, long nextStagedIndex, long stagedEndIndex, List<StreamRange> damaged) {
    /** Returns whether the checkpoint's producer marks are those of its frontier. */
    public boolean hasAllMarks() {
      return nextStagedIndex == stagedEndIndex;
    }
  }
}
