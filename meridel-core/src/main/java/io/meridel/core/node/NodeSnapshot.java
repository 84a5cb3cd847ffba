package io.meridel.core.node;

import io.meridel.core.admin.Administration;
import io.meridel.core.group.Groups;
import io.meridel.core.journal.JournalPosition;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.retention.Custody;
import io.meridel.core.stream.MessageCounts;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.Codec;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.WireReader;
import io.meridel.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The state in a checkpoint. With the producer marks, it is all that outlives trimming.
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
    List<Groups.JoinPosition> joinPositions,
    Custody.Snapshot custody,
    RetentionParts.Snapshot retention,
    Administration.Snapshot administration,
    List<JournalRecord.Event> localEvents) {
  private static final Codec<NodeSnapshot> DERIVED_CODEC = Codec.derive(NodeSnapshot.class);

  /** A checkpoint of 0.1.0 ends before {@code localEvents}, and a zero byte is an empty list. */
  public static final Codec<NodeSnapshot> CODEC =
      new Codec<>() {
        @Override
        public void write(WireWriter writer, NodeSnapshot value) {
          DERIVED_CODEC.write(writer, value);
        }

        @Override
        public NodeSnapshot read(WireReader reader) {
          return DERIVED_CODEC.read(reader);
        }

        @Override
        public NodeSnapshot decode(byte[] bytes) {
          return read(
              new WireReader(
                  SharedBuffer.wrap(ByteBuffer.wrap(Arrays.copyOf(bytes, bytes.length + 1)))));
        }
      };

  /** Captures the state as of the log's appended position. */
  public static NodeSnapshot capture(NodeParts parts) {
    List<ControlRecord> controlRecords = new ArrayList<>(parts.roster.listChanges());
    controlRecords.addAll(parts.groups.listMemberships());
    controlRecords.addAll(parts.sessions.listRecords());
    controlRecords.addAll(parts.losses.listRecords());
    controlRecords.addAll(parts.administration.listRecords());
    List<JournalRecord.Event> localEvents = new ArrayList<>(parts.journal.listLocalEvents());
    localEvents.addAll(parts.administration.listLocalEvents());
    return new NodeSnapshot(
        parts.readiness.isEstablished(),
        parts.journal.getHead(),
        parts.journal.getStart(),
        parts.view.getInstalled(),
        parts.streams.createSnapshot(),
        parts.counts.createSnapshot(),
        controlRecords,
        parts.groups.listPositions(),
        parts.custody.createSnapshot(),
        parts.retention.createSnapshot(),
        parts.administration.createSnapshot(),
        localEvents);
  }

  void restore(NodeParts parts) {
    if (established) {
      parts.readiness.restoreEstablished();
    }
    parts.journal.restore(position, historyStart);
    localEvents.forEach(parts.journal::restoreLocalEvent);
    parts.view.set(view);
    parts.streams.restore(streams);
    parts.counts.restore(counts);
    controlRecords.forEach(parts::applyControlRecord);
    joinPositions.forEach(parts.groups::addPosition);
    parts.custody.restore(custody);
    parts.retention.restore(retention);
    parts.administration.restore(administration);
    localEvents.forEach(parts.administration::replay);
  }
}
