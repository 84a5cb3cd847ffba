package io.meridel.storage;

import io.meridel.wire.Batch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes and syncs appended records in groups.
 *
 * <p>A small group is written and synced by one task, which saves two thread switches. A large one
 * is queued behind the running write, so the writer does not wait for the node's next cycle. The
 * task that writes a seal also syncs it, so only the last main segment in use can have a torn tail.
 */
final class GroupCommitter {
  private static final int MIN_PIPELINED_BYTES = 256 * 1024;
  private static final int MAX_GROUP_BYTES = 8 << 20;
  private static final int MAX_WRITING_BYTES = 2 * MAX_GROUP_BYTES;

  /** Long enough that a busy log, whose next write says the same, writes no END records. */
  private static final long END_RECORD_DELAY_MILLIS = 50;

  private final Disk disk;
  private final Runnable durableListener;
  private final Deque<Pending> queue = new ArrayDeque<>();
  private @Nullable Boundary written;
  private long appendedPosition;
  private long durablePosition;
  private long appendedMainBytes;
  private long committedMainBytes;
  private long submittedMainBytes;
  private long durableMainBytes;

  /** The submitted tasks that sync and have not completed. */
  private int syncCount;

  private boolean endRecordScheduled;

  /** What follows a record's header. */
  sealed interface Payload {}

  record BatchPayload(Batch batch) implements Payload {}

  record JournalPayload(JournalRecord record) implements Payload {}

  record SealPayload(OpenSegment successor) implements Payload {}

  /** Adds the last {@code addedBytes} before {@code endOffset} of a bulk segment to the log. */
  record BulkPayload(long segment, int endOffset, int addedBytes) implements Payload {}

  /**
   * The end of a record. {@code journalEnd} counts that record.
   *
   * @param mainBytes the part of {@code position} that lies in main segments
   */
  private record Boundary(
      OpenSegment segment,
      int offset,
      long position,
      long mainBytes,
      long journalEnd,
      boolean sealed) {}

  private record Pending(Payload payload, int offset, Boundary end) {}

  GroupCommitter(Disk disk, Runnable durableListener) {
    this.disk = disk;
    this.durableListener = durableListener;
  }

  long getAppendedPosition() {
    return appendedPosition;
  }

  /** Returns the position up to which records can be read from their files. */
  long getWrittenPosition() {
    return written == null ? 0 : written.position();
  }

  long getDurablePosition() {
    return durablePosition;
  }

  long getAppendedMainBytes() {
    return appendedMainBytes;
  }

  long getUnsyncedBytes() {
    return appendedMainBytes - durableMainBytes;
  }

  /** Queues a record at the end of {@code segment}, whose journal range already includes it. */
  long append(OpenSegment segment, Payload payload, int recordBytes) {
    int offset = segment.endOffset;
    boolean seal = payload instanceof SealPayload;
    if (payload instanceof BatchPayload(Batch batch)) {
      batch.bytes().retain();
    }
    segment.endOffset += seal ? 0 : recordBytes;
    appendedMainBytes += recordBytes;
    appendedPosition +=
        recordBytes + (payload instanceof BulkPayload bulk ? bulk.addedBytes() : 0L);
    Boundary end =
        new Boundary(
            segment,
            offset + recordBytes,
            appendedPosition,
            appendedMainBytes,
            segment.journalEnd,
            seal);
    queue.add(new Pending(payload, offset, end));
    return appendedPosition;
  }

  void commit() {
    committedMainBytes = appendedMainBytes;
    startWork();
  }

  /** Starts whatever write and sync can start now. */
  void startWork() {
    while (canStartWrite()) {
      boolean large = hasLargeGroup();
      List<Pending> group = takeGroup();
      if (group.isEmpty()) {
        break;
      }
      write(group, !large || group.getLast().end().sealed());
    }
    Boundary target = written;
    if (syncCount == 0 && target != null && target.position() > durablePosition) {
      syncCount++;
      Disk.Output output = Objects.requireNonNull(target.segment().output);
      disk.execute(Disk.Queue.SYNC, output::sync, () -> finishSync(target));
    }
  }

  private boolean canStartWrite() {
    return hasLargeGroup() ? computeWritingBytes() < MAX_WRITING_BYTES : isIdle();
  }

  private boolean hasLargeGroup() {
    return committedMainBytes - submittedMainBytes >= MIN_PIPELINED_BYTES;
  }

  private long computeWritingBytes() {
    return submittedMainBytes - (written == null ? 0 : written.mainBytes());
  }

  private boolean isIdle() {
    return computeWritingBytes() == 0 && syncCount == 0;
  }

  private List<Pending> takeGroup() {
    Pending first = queue.peek();
    if (first == null || !first.end().segment().isReady()) {
      return List.of();
    }
    List<Pending> group = new ArrayList<>();
    for (Pending next = first; next != null && canJoin(first, next); next = queue.peek()) {
      group.add(queue.remove());
    }
    return group;
  }

  private boolean canJoin(Pending first, Pending next) {
    return next.end().mainBytes() <= committedMainBytes
        && next.end().segment().getId() == first.end().segment().getId()
        && next.offset() - first.offset() < MAX_GROUP_BYTES
        && (!(next.payload() instanceof SealPayload(OpenSegment successor)) || successor.isReady());
  }

  private void write(List<Pending> group, boolean withSync) {
    Boundary end = group.getLast().end();
    Disk.Output output = Objects.requireNonNull(end.segment().output);
    int syncedOffset = end.segment().syncedOffset;
    submittedMainBytes = end.mainBytes();
    syncCount += withSync ? 1 : 0;
    disk.execute(
        Disk.Queue.WRITE,
        () -> {
          writeGroup(output, group, syncedOffset);
          if (withSync) {
            output.sync();
          }
        },
        () -> {
          written = end;
          if (withSync) {
            finishSync(end);
          } else {
            startWork();
          }
        });
  }

  private void finishSync(Boundary end) {
    syncCount--;
    // The sync of a seal can overtake an earlier one, which is on another queue.
    if (end.position() > durablePosition) {
      durablePosition = end.position();
      durableMainBytes = end.mainBytes();
      end.segment().syncedOffset = end.offset();
    }
    if (end.sealed()) {
      disk.execute(Disk.Queue.SYNC, Objects.requireNonNull(end.segment().output)::close, () -> {});
    } else if (!endRecordScheduled) {
      endRecordScheduled = true;
      disk.schedule(END_RECORD_DELAY_MILLIS, this::writeEndRecord);
    }
    startWork();
    durableListener.run();
  }

  /** Without this, damage in the last group of an idle log would look like a torn write. */
  private void writeEndRecord() {
    endRecordScheduled = false;
    Boundary end = written;
    if (end != null && !end.sealed() && isIdle()) {
      Disk.Output output = Objects.requireNonNull(end.segment().output);
      ByteBuffer record =
          RecordHeader.createTrailer(RecordHeader.END, end.offset(), end.journalEnd())
              .encode(end.segment().file, end.offset());
      disk.execute(Disk.Queue.WRITE, () -> output.append(end.offset(), List.of(record)), () -> {});
    }
  }

  private static void writeGroup(Disk.Output output, List<Pending> group, int syncedOffset) {
    List<ByteBuffer> buffers = new ArrayList<>(3 * group.size());
    for (Pending pending : group) {
      long journalEnd = pending.end().journalEnd();
      RecordHeader header =
          switch (pending.payload()) {
            case BatchPayload(Batch batch) ->
                RecordHeader.createBatch(batch, syncedOffset, journalEnd);
            case JournalPayload(JournalRecord record) ->
                RecordHeader.createJournal(record.bytes(), syncedOffset, record.index());
            case BulkPayload bulk ->
                RecordHeader.createBulkCommit(
                    bulk.segment(), bulk.endOffset(), syncedOffset, journalEnd);
            case SealPayload _ ->
                RecordHeader.createTrailer(RecordHeader.SEAL, syncedOffset, journalEnd);
          };
      buffers.add(header.encode(pending.end().segment().file, pending.offset()));
      if (pending.payload() instanceof BatchPayload(Batch batch)) {
        buffers.add(batch.bytes().getView());
      } else if (pending.payload() instanceof JournalPayload(JournalRecord record)) {
        buffers.add(ByteBuffer.wrap(record.bytes()));
      }
      buffers.add(header.getPadding());
    }
    output.append(group.getFirst().offset(), buffers);
    for (Pending pending : group) {
      if (pending.payload() instanceof BatchPayload(Batch batch)) {
        batch.bytes().release();
      }
    }
  }
}
