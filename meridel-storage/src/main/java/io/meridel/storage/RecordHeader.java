package io.meridel.storage;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The fixed-size start of every record of a segment. Records are aligned to 8 bytes.
 *
 * <p>The checksum covers the file's salt and the record's offset, so neither what a reused file
 * held before nor the contents of a message can pass as a record.
 *
 * @param length the size of the payload, without padding
 * @param syncedOffset how far the segment was synced when the record was written
 * @param payloadChecksum the CRC32C of a journal record, or a batch's own header checksum, which
 *     covers the checksum of its body
 * @param count a batch's number of messages, or the capacity in an {@link #OPEN} record
 * @param journalIndex the number of journal records that precede this record in the log
 */
record RecordHeader(
    int type,
    int length,
    int syncedOffset,
    int payloadChecksum,
    int count,
    long journalIndex,
    long stream,
    long firstSequence) {
  static final int BYTES = 48;
  static final int ALIGNMENT = 8;
  static final int MAX_LENGTH = (1 << 26) - 1;

  /** The first record, written when the file is prepared. */
  static final int OPEN = 1;

  static final int BATCH = 2;
  static final int JOURNAL = 3;

  /** States that all earlier records are synced. The next append overwrites it. */
  static final int END = 4;

  /** The last record, written once the next segment's file exists. */
  static final int SEAL = 5;

  /** States that the bulk segment {@code stream} is synced up to the offset {@code count}. */
  static final int BULK_COMMIT = 6;

  private static final byte[] PADDING = new byte[ALIGNMENT];
  private static final int TYPE_SHIFT = 26;
  private static final int MARKER_OFFSET = 4;

  static RecordHeader createOpen(int capacity) {
    return new RecordHeader(OPEN, 0, 0, 0, capacity, 0, 0, 0);
  }

  static RecordHeader createTrailer(int type, int syncedOffset, long journalIndex) {
    return new RecordHeader(type, 0, syncedOffset, 0, 0, journalIndex, 0, 0);
  }

  static RecordHeader createBulkCommit(
      long bulkSegment, int bulkOffset, int syncedOffset, long journalIndex) {
    return new RecordHeader(
        BULK_COMMIT, 0, syncedOffset, 0, bulkOffset, journalIndex, bulkSegment, 0);
  }

  static RecordHeader createJournal(byte[] record, int syncedOffset, long journalIndex) {
    int checksum = computeJournalChecksum(ByteBuffer.wrap(record));
    return new RecordHeader(JOURNAL, record.length, syncedOffset, checksum, 0, journalIndex, 0, 0);
  }

  static RecordHeader createBatch(Batch batch, int syncedOffset, long journalIndex) {
    BatchHeader header = batch.header();
    return new RecordHeader(
        BATCH,
        batch.bytes().size(),
        syncedOffset,
        readBatchChecksum(batch.bytes()),
        header.countMessages(),
        journalIndex,
        header.stream(),
        header.firstSequence());
  }

  /** Returns the space that a record with a payload of {@code length} bytes occupies. */
  static int computeRecordBytes(int length) {
    return BYTES + ((length + ALIGNMENT - 1) & -ALIGNMENT);
  }

  static int computeJournalChecksum(ByteBuffer record) {
    CRC32C checksum = new CRC32C();
    checksum.update(record);
    return (int) checksum.getValue();
  }

  static int readBatchChecksum(SharedBuffer batch) {
    return batch.getView().getInt(Batch.PREFIX_BYTES - Integer.BYTES);
  }

  /**
   * Decodes the header at {@code index} of {@code bytes}, which is at file offset {@code offset}.
   */
  static @Nullable RecordHeader decode(ByteBuffer bytes, int index, SegmentFile file, int offset) {
    if (bytes.getInt(index + MARKER_OFFSET) != computeMarker(file)) {
      return null;
    }
    ByteBuffer fields = bytes.slice(index, BYTES);
    if (fields.getInt() != computeChecksum(fields, file, offset)) {
      return null;
    }
    int typeAndLength = fields.position(MARKER_OFFSET + Integer.BYTES).getInt();
    return new RecordHeader(
        typeAndLength >>> TYPE_SHIFT,
        typeAndLength & MAX_LENGTH,
        fields.getInt(),
        fields.getInt(),
        fields.getInt(),
        fields.getLong(),
        fields.getLong(),
        fields.getLong());
  }

  ByteBuffer encode(SegmentFile file, int offset) {
    ByteBuffer fields = ByteBuffer.allocate(BYTES).position(MARKER_OFFSET);
    fields.putInt(computeMarker(file)).putInt(type << TYPE_SHIFT | length);
    fields.putInt(syncedOffset).putInt(payloadChecksum).putInt(count);
    fields.putLong(journalIndex).putLong(stream).putLong(firstSequence);
    return fields.putInt(0, computeChecksum(fields, file, offset)).flip();
  }

  /** Returns the bytes between the payload and the next record. */
  ByteBuffer getPadding() {
    return ByteBuffer.wrap(PADDING, 0, -length & (ALIGNMENT - 1));
  }

  /** Never 0, so that a search through unwritten space computes no checksums. */
  private static int computeMarker(SegmentFile file) {
    return (int) file.salt() | 1;
  }

  private static int computeChecksum(ByteBuffer fields, SegmentFile file, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(file.salt()).putInt(offset).flip());
    checksum.update(fields.slice(MARKER_OFFSET, BYTES - MARKER_OFFSET));
    return (int) checksum.getValue();
  }
}
