package io.meridel.storage;

import io.meridel.wire.Batch;
import io.meridel.wire.Batches;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes backlog to bulk segments, several at a time, so that no commit of the main segments waits
 * for it.
 *
 * <p>Invariant: a batch enters the log only after its bulk segment is synced, through a commit
 * record in the active main segment. So the log is still durable in append order, a bulk segment
 * has no torn tail below its committed offset, and what lies above that offset is ignored.
 *
 * <p>An open segment cannot be freed. While space is short the segments are therefore closed, and
 * backlog goes to the main segments.
 */
final class BulkWriter {
  /** A write ends in a later cycle of the node, so the writes in progress must cover several. */
  private static final int MAX_WRITE_BYTES = 32 << 20;

  /** Live commits wait for backlog that goes to the main segments. */
  private static final int MAX_MAIN_WRITE_BYTES = 8 << 20;

  /** A write starts beside another only with this many bytes, or a quarter of a segment. */
  private static final int MIN_PARALLEL_WRITE_BYTES = 2 << 20;

  /** A new file grows in this many steps. One that takes all has the size for reuse. */
  private static final int GROWTH_STEP_COUNT = 32;

  private final LogParts parts;
  private final SegmentAllocator allocator;
  private final RecordAppender appender;
  private final LongPredicate spaceTest;
  private final Deque<Pending> queue = new ArrayDeque<>();
  private final Deque<Write> writes = new ArrayDeque<>();

  /** The open segments with no write in progress. They take turns, and so fill evenly. */
  private final Deque<OpenSegment> idleSegments = new ArrayDeque<>();

  private long unassignedBytes;
  private long queuedBytes;

  /** The space that the queued batches may leave unused at the ends of segments. */
  private long slackBytes;

  /** The capacity that the writes in progress add to the log, beyond their records. */
  private long extraCapacityBytes;

  /** 0 until bulk segments may be written. */
  private long nextSegment;

  /** Owns a reference to {@code batches}. */
  private record Pending(
      Batches batches, int recordBytes, long slackBytes, Consumer<Batches> onAppended) {}

  /** Consecutive batches of the queue. Without a segment they go to the main segments. */
  private static final class Write {
    final List<Pending> pending = new ArrayList<>();
    @Nullable OpenSegment segment;
    int recordBytes;
    long extraCapacityBytes;
    int capacity;
    boolean finished;

    List<Batches> listBatches() {
      return pending.stream().map(Pending::batches).toList();
    }
  }

  /** {@code spaceTest} tells whether open bulk segments and some further bytes fit the log. */
  BulkWriter(
      LogParts parts,
      SegmentAllocator allocator,
      RecordAppender appender,
      LongPredicate spaceTest) {
    this.parts = parts;
    this.allocator = allocator;
    this.appender = appender;
    this.spaceTest = spaceTest;
  }

  /** Permits bulk segments, with ids above those that the recovered log has. */
  void enable() {
    nextSegment = FileNames.FIRST_BULK_SEGMENT;
    for (SegmentSummary summary : parts.manifests().getSegments()) {
      nextSegment = Math.max(nextSegment, summary.id() + 1);
    }
    for (OpenSegment segment : parts.tail().getSegments()) {
      nextSegment = Math.max(nextSegment, segment.getId() + 1);
    }
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns whether a write to a bulk segment is in progress, so space is not short. */
  boolean isWritingSegments() {
    return !writes.isEmpty() && writes.getLast().segment != null;
  }

  /** Returns the space for what is not in the log yet. */
  long getReservedBytes() {
    return queuedBytes + slackBytes + extraCapacityBytes;
  }

  void add(Batches batches, Consumer<Batches> onAppended) {
    Pending pending = createPending(batches, onAppended);
    queue.add(pending);
    unassignedBytes += pending.recordBytes();
    queuedBytes += pending.recordBytes();
  }

  /** Starts whatever writes can start now. */
  void startWork() {
    if (queue.isEmpty() && idleSegments.isEmpty()) {
      return;
    }
    boolean usesBulkSegments = nextSegment != 0 && spaceTest.test(0);
    while (!usesBulkSegments && !idleSegments.isEmpty()) {
      closeSegment(idleSegments.remove());
    }
    int maxWriteBytes = Math.min(MAX_WRITE_BYTES, allocator.getSegmentBytes());
    while (!queue.isEmpty()
        && (writes.isEmpty()
            || (writes.size() < Disk.MAX_BACKLOG_WRITES
                && unassignedBytes >= Math.min(MIN_PARALLEL_WRITE_BYTES, maxWriteBytes / 4)))) {
      if (usesBulkSegments) {
        startBulkWrite(maxWriteBytes);
      } else {
        Write write = takeBatches(Math.min(maxWriteBytes, MAX_MAIN_WRITE_BYTES));
        parts.disk().schedule(0, () -> finishWrite(write));
      }
    }
  }

  /** Closes the segments that have had no write since the previous checkpoint. */
  void closeUnusedSegments() {
    for (OpenSegment segment : List.copyOf(idleSegments)) {
      if (segment.content.batches().isEmpty()) {
        idleSegments.remove(segment);
        closeSegment(segment);
      }
    }
  }

  /** Releases the buffers of the queued batches, except those that a thread may still write. */
  void releaseBatches() {
    writes.stream()
        .filter(write -> write.finished || write.segment == null)
        .forEach(write -> queue.addAll(write.pending));
    queue.forEach(pending -> pending.batches().release());
    queue.clear();
    writes.clear();
  }

  private Pending createPending(Batches batches, Consumer<Batches> onAppended) {
    int recordBytes = 0;
    long pendingSlackBytes = 0;
    for (int index = 0; index < batches.size(); index++) {
      RecordAppender.requireValidLength(batches.getLength(index));
      int size = computeRecordBytes(batches, index);
      recordBytes += size;
      // A segment of such records has less than one of them unused.
      pendingSlackBytes += (long) size * size / Math.max(size, allocator.getSegmentBytes() - size);
    }
    batches.retain();
    slackBytes += pendingSlackBytes;
    return new Pending(batches, recordBytes, pendingSlackBytes, onAppended);
  }

  private void releasePending(Pending pending) {
    slackBytes -= pending.slackBytes();
    pending.batches().release();
  }

  private void startBulkWrite(int maxWriteBytes) {
    int segmentBytes = allocator.getSegmentBytes();
    int firstBytes = computeRecordBytes(queue.element().batches(), 0);
    while (!idleSegments.isEmpty()
        && firstBytes > segmentBytes - idleSegments.element().endOffset) {
      closeSegment(idleSegments.remove());
    }
    String freeFile =
        idleSegments.isEmpty() && spaceTest.test(segmentBytes) ? allocator.takeFreeFile() : null;
    OpenSegment segment =
        idleSegments.isEmpty()
            ? new OpenSegment(SegmentFile.of(parts.getBlocks().diskId(), nextSegment++, 0), 0)
            : idleSegments.remove();
    Write write = takeBatches(Math.min(maxWriteBytes, segmentBytes - segment.endOffset));
    write.segment = segment;
    int allocatedBytes = freeFile == null ? segment.capacity : segmentBytes;
    write.capacity =
        Math.max(
            allocatedBytes, computeCapacity(segment.endOffset + write.recordBytes, segmentBytes));
    write.extraCapacityBytes = Math.max(0, write.capacity - segment.capacity - write.recordBytes);
    extraCapacityBytes += write.extraCapacityBytes;
    // The file system must keep space for a main segment, and for a checkpoint or a compaction.
    long requiredFreeBytes =
        write.capacity > allocatedBytes ? write.capacity - allocatedBytes + 3L * segmentBytes : 0;
    WriteTask task =
        new WriteTask(
            segment.file,
            segment.output,
            freeFile,
            segment.endOffset,
            write.capacity,
            requiredFreeBytes,
            write.listBatches());
    parts
        .disk()
        .submit(
            Disk.Queue.BACKLOG,
            () -> BackgroundTasks.runUnlessFull(() -> task.run(parts.disk())),
            output -> finishBulkWrite(write, segment, output));
  }

  private void finishBulkWrite(Write write, OpenSegment segment, Optional<Disk.Output> output) {
    if (output.isPresent()) {
      segment.output = output.get();
    } else {
      write.segment = null;
      closeSegment(segment);
    }
    finishWrite(write);
  }

  /** Takes at least one batch. */
  private Write takeBatches(int maxBytes) {
    Write write = new Write();
    while (!queue.isEmpty()) {
      int count = countFittingBatches(queue.element(), maxBytes - write.recordBytes);
      if (count == 0 && !write.pending.isEmpty()) {
        break;
      }
      Pending taken = removeFirstBatches(Math.max(1, count));
      write.recordBytes += taken.recordBytes();
      write.pending.add(taken);
    }

    unassignedBytes -= write.recordBytes;
    writes.add(write);
    return write;
  }

  private static int countFittingBatches(Pending pending, int maxBytes) {
    if (pending.recordBytes() <= maxBytes) {
      return pending.batches().size();
    }
    int count = 0;
    for (int byteCount = computeRecordBytes(pending.batches(), 0); byteCount <= maxBytes; ) {
      byteCount += computeRecordBytes(pending.batches(), ++count);
    }
    return count;
  }

  /** Removes {@code count} batches of the queue's first element. */
  private Pending removeFirstBatches(int count) {
    Pending first = queue.remove();
    Batches batches = first.batches();
    if (count == batches.size()) {
      return first;
    }
    queue.addFirst(createPending(batches.slice(count, batches.size()), first.onAppended()));
    Pending removed = createPending(batches.slice(0, count), first.onAppended());
    releasePending(first);
    return removed;
  }

  private void finishWrite(Write finished) {
    finished.finished = true;
    while (!writes.isEmpty() && writes.element().finished) {
      Write write = writes.remove();
      queuedBytes -= write.recordBytes;
      extraCapacityBytes -= write.extraCapacityBytes;
      OpenSegment segment = write.segment;
      if (segment == null) {
        write.listBatches().forEach(batches -> batches.toList().forEach(appender::appendBatch));
      } else {
        segment.capacity = write.capacity;
        appender.appendBulkCommit(segment, write.listBatches());
        idleSegments.add(segment);
      }
      for (Pending pending : write.pending) {
        pending.onAppended().accept(pending.batches());
        releasePending(pending);
      }
    }
    startWork();
  }

  private void closeSegment(OpenSegment segment) {
    segment.closed = true;
    Disk.Output output = segment.output;
    if (output != null) {
      parts.disk().execute(Disk.Queue.BACKLOG, output::close, () -> {});
    }
  }

  private static int computeCapacity(int endOffset, int segmentBytes) {
    int stepBytes = roundUp(segmentBytes / GROWTH_STEP_COUNT, OpenSegment.BLOCK_BYTES);
    return endOffset > segmentBytes
        ? roundUp(endOffset, OpenSegment.BLOCK_BYTES)
        : Math.min(segmentBytes, roundUp(endOffset, stepBytes));
  }

  private static int roundUp(int value, int multiple) {
    return Math.ceilDiv(value, multiple) * multiple;
  }

  private static int computeRecordBytes(Batches batches, int index) {
    return RecordHeader.computeRecordBytes(batches.getLength(index));
  }

  /**
   * The blocking part of one write.
   *
   * @param existing null if the write creates the segment, from {@code freeFile} if that is given
   */
  private record WriteTask(
      SegmentFile file,
      Disk.@Nullable Output existing,
      @Nullable String freeFile,
      int startOffset,
      int capacity,
      long requiredFreeBytes,
      List<Batches> contents) {
    /** Returns the synced file. After {@link DiskFullException} the segment is as it was. */
    Disk.Output run(Disk disk) {
      if (requiredFreeBytes > 0 && disk.getFreeBytes() < requiredFreeBytes) {
        discardNewFile(disk);
        throw new DiskFullException(disk.getLocation(), requiredFreeBytes);
      }
      Disk.Output output = existing == null ? createFile(disk) : existing;
      output.allocate(capacity);
      List<Batch> batches = contents.stream().flatMap(part -> part.toList().stream()).toList();
      List<ByteBuffer> buffers = new ArrayList<>(3 * batches.size() + 1);
      if (existing == null) {
        buffers.add(RecordHeader.createOpen(0).encode(file, 0));
      }
      int offset = startOffset;
      for (Batch batch : batches) {
        RecordHeader header = RecordHeader.createBatch(batch, startOffset, 0);
        buffers.add(header.encode(file, offset));
        buffers.add(batch.bytes().getView());
        buffers.add(header.getPadding());
        offset += RecordHeader.computeRecordBytes(batch.bytes().size());
      }
      output.append(existing == null ? 0 : startOffset, buffers);
      output.sync();
      if (existing == null) {
        disk.syncDirectory();
      }
      return output;
    }

    private Disk.Output createFile(Disk disk) {
      Disk.Output output = null;
      try {
        if (freeFile != null) {
          // The file of a freed segment may have been missing.
          disk.open(freeFile).close();
          disk.rename(freeFile, file.name());
        }
        output = disk.openBulk(file.name());
        output.allocate(capacity);
        return output;
      } catch (DiskFullException e) {
        if (output != null) {
          output.close();
        }
        discardNewFile(disk);
        throw e;
      }
    }

    private void discardNewFile(Disk disk) {
      if (existing == null) {
        disk.delete(file.name());
      }
      if (freeFile != null) {
        disk.delete(freeFile);
      }
    }
  }
}
