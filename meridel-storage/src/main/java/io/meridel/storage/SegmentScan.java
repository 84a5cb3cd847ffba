package io.meridel.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * The records of a segment from some offset on, with the torn tail told apart from damage.
 *
 * <p>An invalid range is damage if any record states that the segment was synced beyond its start,
 * or if a later segment is in use. Otherwise it is a write that a power failure interrupted: it was
 * never durable, and the log ends there. An unreadable sector may hold that evidence, so a segment
 * that has one has no torn tail.
 */
final class SegmentScan {
  private final List<ScannedRecord> records = new ArrayList<>();
  private final List<ScannedRecord> tornRecords = new ArrayList<>();
  private final List<String> unidentifiedDamage = new ArrayList<>();
  private final SalvagingReader reader;
  private final int capacity;
  private final int syncedOffset;
  private int endOffset;
  private boolean sealed;
  private final boolean endLost;

  /**
   * Scans from {@code startOffset}. The segment is known to be synced up to {@code
   * checkpointedOffset}, and entirely if it is {@code followed} by a later one in use.
   */
  SegmentScan(
      DiskReader disk,
      SegmentFile file,
      long fileBytes,
      int startOffset,
      int checkpointedOffset,
      boolean followed) {
    reader = new SalvagingReader(disk);
    List<ScannedRecord> found = SegmentScanner.scan(reader, file, startOffset, Integer.MAX_VALUE);
    int statedCapacity = SegmentScanner.readCapacity(reader, file);
    capacity = (int) Math.max(statedCapacity, fileBytes);
    int lastType = found.isEmpty() ? RecordHeader.OPEN : found.getLast().header().type();
    int foundEnd = found.isEmpty() ? startOffset : found.getLast().getEndOffset();
    boolean truncated =
        statedCapacity == 0
            || fileBytes < Math.max(statedCapacity, (long) foundEnd + RecordHeader.BYTES);
    boolean allSynced = followed || reader.hasSkippedSectors();
    endLost =
        lastType != RecordHeader.SEAL && (allSynced || (truncated && lastType != RecordHeader.END));
    syncedOffset =
        found.stream()
            .mapToInt(record -> record.header().syncedOffset())
            .reduce(Math.max(startOffset, checkpointedOffset), Math::max);
    endOffset = startOffset;
    String path = reader.getLocation() + "/" + file.name();
    classify(found, allSynced || endLost ? Integer.MAX_VALUE : syncedOffset, path);
    if (endLost) {
      unidentifiedDamage.add(path + " is missing, truncated or corrupt from offset " + endOffset);
    }
  }

  /** Returns the records that belong to the log, including those with damaged payloads. */
  List<ScannedRecord> getRecords() {
    return records;
  }

  /** Returns the valid headers in the torn tail. */
  List<ScannedRecord> getTornRecords() {
    return tornRecords;
  }

  /** Describes each synced range in which no record header is valid. */
  List<String> getUnidentifiedDamage() {
    return unidentifiedDamage;
  }

  /** Returns whether the sector that contains {@code offset} could not be read. */
  boolean isUnreadable(long offset) {
    return reader.isSkipped(offset);
  }

  int getCapacity() {
    return capacity;
  }

  int getSyncedOffset() {
    return syncedOffset;
  }

  /** Returns the offset after the last batch or journal record. */
  int getEndOffset() {
    return endOffset;
  }

  boolean isSealed() {
    return sealed;
  }

  /** Returns whether an unknown number of synced records may have followed the last one found. */
  boolean isEndLost() {
    return endLost;
  }

  private void classify(List<ScannedRecord> found, int damageLimit, String path) {
    for (int index = 0; index < found.size(); index++) {
      ScannedRecord record = found.get(index);
      boolean gap = record.offset() != endOffset;
      if (gap && endOffset < damageLimit) {
        unidentifiedDamage.add(
            path + " is corrupt from offset " + endOffset + " to " + record.offset());
        endOffset = record.offset();
        gap = false;
      }
      if (gap || (!record.intact() && record.offset() >= damageLimit)) {
        tornRecords.addAll(found.subList(index, found.size()));
        return;
      }
      records.add(record);
      sealed = record.header().type() == RecordHeader.SEAL;
      if (!sealed && record.header().type() != RecordHeader.END) {
        endOffset = record.getEndOffset();
      }
    }
  }
}
