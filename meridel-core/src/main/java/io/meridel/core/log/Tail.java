package io.meridel.core.log;

import io.meridel.core.stream.StreamRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The in-memory index of everything that was appended after the newest durable checkpoint. */
final class Tail {
  /** An upper estimate of the index file space for one record, without a journal record's bytes. */
  private static final int INDEX_ENTRY_BYTES = 40;

  private final Deque<OpenSegment> segments = new ArrayDeque<>();
  private final RangeIndex<BatchLocation> batches = new RangeIndex<>();
  private final List<@Nullable JournalRecord> journal = new ArrayList<>();
  private long firstJournalIndex;
  private long lastCapturedSegment;
  private long recordCount;
  private long recordBytes;
  private long indexBytes;
  private long capturedIndexBytes;

  /** The part of a segment that one checkpoint adds to its index. */
  record Slice(
      long segment,
      int fileBytes,
      int endOffset,
      long journalStart,
      long journalEnd,
      SegmentContent content) {}

  /** What one checkpoint captures. The last slice is of the active segment. */
  record Capture(List<Slice> slices, long indexBytes) {
    Manifest.ReplayStart getEnd() {
      Slice last = slices.getLast();
      return new Manifest.ReplayStart(last.segment(), last.endOffset(), last.journalEnd());
    }
  }

  Tail(long firstJournalIndex) {
    this.firstJournalIndex = firstJournalIndex;
  }

  OpenSegment getActive() {
    return segments.getLast();
  }

  Collection<OpenSegment> getSegments() {
    return segments;
  }

  long getJournalEnd() {
    return firstJournalIndex + journal.size();
  }

  /** Returns the number of records that no checkpoint has captured. */
  long getRecordCount() {
    return recordCount;
  }

  /** Returns the size of the records that no checkpoint has captured. */
  long getRecordBytes() {
    return recordBytes;
  }

  /** Estimates the index file space, and so the memory, of what no checkpoint has captured. */
  long getIndexBytes() {
    return indexBytes;
  }

  /** Returns the space that the segments and their future index entries take from the budget. */
  long computeReservedBytes() {
    long total = indexBytes + capturedIndexBytes;
    for (OpenSegment segment : segments) {
      total += segment.capacity;
    }
    return total;
  }

  void addSegment(OpenSegment segment) {
    segment.journalStart = getJournalEnd();
    segment.journalEnd = getJournalEnd();
    segments.add(segment);
  }

  void addBatch(BatchLocation location) {
    RangeIndex.addBatch(batches, location);
    getActive().content.batches().add(location);
    getActive().streams.merge(location.stream(), location.getRange(), StreamRange::extend);
    countRecord(location.length(), 0);
  }

  /** Adds the record with index {@link #getJournalEnd}. Null stands for a damaged one. */
  void addJournal(@Nullable JournalRecord record) {
    journal.add(record);
    getActive().journalEnd = getJournalEnd();
    if (record != null) {
      getActive().content.journal().add(record);
      countRecord(record.bytes().length, record.bytes().length);
    }
  }

  boolean isSynced(BatchLocation location) {
    return segments.stream()
        .noneMatch(
            segment ->
                segment.getId() == location.segment()
                    && segment.syncedOffset < location.offset() + location.length());
  }

  boolean coversJournal(long index) {
    return index >= firstJournalIndex && index < getJournalEnd();
  }

  byte @Nullable [] readJournal(long index) {
    JournalRecord record = journal.get((int) (index - firstJournalIndex));
    return record == null ? null : record.bytes();
  }

  @Nullable BatchLocation findBatch(
      long stream, long sequence, RangeIndex.Resolver<BatchLocation, BatchLocation> filter) {
    return batches.find(stream, sequence, filter);
  }

  void forEachBatch(StreamRange range, Consumer<BatchLocation> visitor) {
    batches.forEachIntersecting(range, visitor);
  }

  List<BatchLocation> listBatches(long segment) {
    return batches
        .streamValues()
        .filter(location -> location.segment() == segment)
        .sorted(Comparator.comparingLong(BatchLocation::offset))
        .toList();
  }

  /** Hands the records since the previous capture to a checkpoint. They stay readable here. */
  Capture capture() {
    List<Slice> slices = new ArrayList<>();
    for (OpenSegment segment : segments) {
      if (segment.getId() >= lastCapturedSegment) {
        slices.add(
            new Slice(
                segment.getId(),
                segment.capacity,
                segment.endOffset,
                segment.journalStart,
                segment.journalEnd,
                segment.content));
        segment.content = SegmentContent.createEmpty();
      }
    }
    Capture capture = new Capture(slices, indexBytes);
    lastCapturedSegment = getActive().getId();
    capturedIndexBytes += indexBytes;
    recordCount = 0;
    recordBytes = 0;
    indexBytes = 0;
    return capture;
  }

  /** Forgets the records of the oldest capture, which the index files now hold. */
  void remove(Capture capture) {
    Manifest.ReplayStart end = capture.getEnd();
    segments.removeIf(segment -> segment.getId() < end.segment());
    batches.removeIf(
        location ->
            location.segment() < end.segment()
                || (location.segment() == end.segment() && location.offset() < end.offset()));
    journal.subList(0, (int) (end.journalIndex() - firstJournalIndex)).clear();
    firstJournalIndex = end.journalIndex();
    capturedIndexBytes -= capture.indexBytes();
  }

  private void countRecord(int length, int copiedBytes) {
    recordCount++;
    recordBytes += RecordHeader.computeRecordBytes(length);
    indexBytes += INDEX_ENTRY_BYTES + copiedBytes;
  }
}
