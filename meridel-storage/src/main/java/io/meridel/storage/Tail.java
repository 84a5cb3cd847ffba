package io.meridel.storage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The in-memory index of everything that was appended after the newest durable checkpoint. */
final class Tail {
  /** An upper estimate of the index file space for one record, without a journal record's bytes. */
  private static final int INDEX_ENTRY_BYTES = 40;

  /** The main segments, of which the last is active, and then the bulk segments. */
  private final NavigableMap<Long, OpenSegment> segments = new TreeMap<>();

  private final RangeIndex<BatchExtent> extents = new RangeIndex<>();
  private final List<@Nullable JournalRecord> journal = new ArrayList<>();
  private long firstJournalIndex;
  private @Nullable OpenSegment active;
  private long recordCount;
  private long recordBytes;
  private long indexBytes;
  private long capturedIndexBytes;

  /** The part of a segment that one checkpoint adds to its index. None follows a final one. */
  record Slice(
      long segment,
      int fileBytes,
      int endOffset,
      long journalStart,
      long journalEnd,
      SegmentContent content,
      boolean isFinal) {}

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
    return Objects.requireNonNull(active);
  }

  @Nullable OpenSegment findSegment(long segment) {
    return segments.get(segment);
  }

  /** Returns the lowest id from {@code segment} on, or null. */
  @Nullable Long findSegmentFrom(long segment) {
    return segments.ceilingKey(segment);
  }

  /** Returns whether a checkpoint would pass the end of a segment. */
  boolean hasClosedSegment() {
    return segments.values().stream().anyMatch(segment -> segment.closed);
  }

  Collection<OpenSegment> getSegments() {
    return segments.values();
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
    for (OpenSegment segment : segments.values()) {
      total += segment.capacity - segment.manifestBytes;
    }
    return total;
  }

  void addSegment(OpenSegment segment) {
    segment.journalStart = getJournalEnd();
    segment.journalEnd = getJournalEnd();
    segments.put(segment.getId(), segment);
    if (!FileNames.isBulk(segment.getId())) {
      if (active != null) {
        active.closed = true;
      }
      active = segment;
    }
  }

  /**
   * Extends a bulk segment to the synced {@code endOffset}. It ranks in the order of cleaning like
   * a main segment that ends now.
   */
  void extendBulkSegment(OpenSegment segment, int endOffset) {
    segment.endOffset = endOffset;
    segment.syncedOffset = endOffset;
    addSegment(segment);
  }

  void addExtent(OpenSegment segment, BatchExtent extent) {
    StreamRange range = extent.getRange();
    extents.add(
        range.stream(),
        range.firstSequence(),
        range.lastSequence(),
        RangeIndex.computePriority(extent.getFirst()),
        extent);
    segment.streams.merge(range.stream(), range, StreamRange::extend);
    for (BatchLocation location : extent.locations()) {
      segment.content.batches().add(location);
      countRecord(location.length(), 0);
    }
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
    OpenSegment segment = segments.get(location.segment());
    return segment == null || segment.syncedOffset >= location.offset() + location.length();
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
    return extents.find(stream, sequence, extent -> filter.resolve(extent.findBatch(sequence)));
  }

  void forEachBatch(StreamRange range, Consumer<BatchLocation> visitor) {
    extents.forEachIntersecting(range, extent -> extent.forEachBatch(range, visitor));
  }

  List<BatchLocation> listBatches(long segment) {
    return extents
        .streamValues()
        .filter(extent -> extent.getFirst().segment() == segment)
        .flatMap(extent -> extent.locations().stream())
        .sorted(Comparator.comparingLong(BatchLocation::offset))
        .toList();
  }

  /** Hands the records since the previous capture to a checkpoint. They stay readable here. */
  Capture capture() {
    List<Slice> slices = new ArrayList<>();
    for (OpenSegment segment : segments.values()) {
      if (!segment.equals(active)
          && !segment.capturedWhole
          && (segment.closed || !segment.content.batches().isEmpty())) {
        slices.add(takeSlice(segment));
      }
    }
    slices.add(takeSlice(getActive()));
    Capture capture = new Capture(slices, indexBytes);
    capturedIndexBytes += indexBytes;
    recordCount = 0;
    recordBytes = 0;
    indexBytes = 0;
    return capture;
  }

  /** Forgets the records of the oldest capture, which the index files now hold. */
  void remove(Capture capture) {
    Manifest.ReplayStart end = capture.getEnd();
    Map<Long, Integer> endOffsets = new HashMap<>();
    for (Slice slice : capture.slices()) {
      endOffsets.put(slice.segment(), slice.endOffset());
      if (slice.isFinal()) {
        segments.remove(slice.segment());
      } else if (FileNames.isBulk(slice.segment())) {
        Objects.requireNonNull(segments.get(slice.segment())).manifestBytes = slice.fileBytes();
      }
    }
    extents.removeIf(
        extent ->
            extent.getFirst().offset() < endOffsets.getOrDefault(extent.getFirst().segment(), 0));
    journal.subList(0, (int) (end.journalIndex() - firstJournalIndex)).clear();
    firstJournalIndex = end.journalIndex();
    capturedIndexBytes -= capture.indexBytes();
  }

  private static Slice takeSlice(OpenSegment segment) {
    SegmentContent content = segment.content;
    segment.content = SegmentContent.createEmpty();
    segment.capturedWhole = segment.closed;
    return new Slice(
        segment.getId(),
        segment.capacity,
        segment.endOffset,
        segment.journalStart,
        segment.journalEnd,
        content,
        segment.closed);
  }

  private void countRecord(int length, int copiedBytes) {
    recordCount++;
    recordBytes += RecordHeader.computeRecordBytes(length);
    indexBytes += INDEX_ENTRY_BYTES + copiedBytes;
  }
}
