package io.meridel.storage;

import io.meridel.wire.BatchHeader;
import org.jspecify.annotations.Nullable;

/**
 * A record with a valid header, whose payload may be damaged.
 *
 * @param intact whether the whole payload is present and passes its checksums
 * @param batchHeader the header of a batch, if at least that much of it is valid
 * @param journalRecord the payload of an intact journal record
 */
record ScannedRecord(
    int offset,
    RecordHeader header,
    boolean intact,
    @Nullable BatchHeader batchHeader,
    @Nullable JournalRecord journalRecord) {
  int getEndOffset() {
    return offset + RecordHeader.computeRecordBytes(header.length());
  }

  /** An unreadable header counts as naming this server a custodian, which errs towards keeping. */
  BatchLocation toLocation(long segment, long serverId) {
    return new BatchLocation(
        header.stream(),
        header.firstSequence(),
        header.firstSequence() + header.count() - 1,
        segment,
        offset + RecordHeader.BYTES,
        header.length(),
        batchHeader == null || batchHeader.custodians().contains(serverId));
  }
}
