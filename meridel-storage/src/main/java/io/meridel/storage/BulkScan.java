package io.meridel.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * The records in a part of a bulk segment that is known to be synced, so that all invalid bytes are
 * damage.
 *
 * @param records includes those with damaged payloads
 * @param unidentifiedDamage describes each range in which no record header is valid
 */
record BulkScan(List<ScannedRecord> records, List<String> unidentifiedDamage) {
  static BulkScan read(DiskReader disk, SegmentFile file, int startOffset, int endOffset) {
    List<ScannedRecord> records =
        SegmentScanner.scan(new SalvagingReader(disk), file, startOffset, endOffset);
    List<String> damage = new ArrayList<>();
    int expectedOffset = startOffset;
    for (int index = 0; index <= records.size(); index++) {
      int offset = index < records.size() ? records.get(index).offset() : endOffset;
      if (offset > expectedOffset) {
        damage.add(
            "%s/%s is missing, truncated or corrupt from offset %d to %d"
                .formatted(disk.getLocation(), file.name(), expectedOffset, offset));
      }
      expectedOffset = index < records.size() ? records.get(index).getEndOffset() : endOffset;
    }
    return new BulkScan(records, damage);
  }

  /** Returns the end of the intact records that follow each other from {@code startOffset} on. */
  static int findIntactEnd(DiskReader disk, SegmentFile file, int startOffset) {
    DiskReader reader = new SalvagingReader(disk);
    int endOffset = startOffset;
    while (true) {
      List<ScannedRecord> next = SegmentScanner.scan(reader, file, endOffset, endOffset + 1);
      if (next.isEmpty() || !next.getFirst().intact()) {
        return endOffset;
      }
      endOffset = next.getFirst().getEndOffset();
    }
  }
}
