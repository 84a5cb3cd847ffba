package io.meridel.storage;

import io.meridel.wire.Batch;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Finds every valid record header in a range of a segment file, searching on after damage. */
final class SegmentScanner {
  private static final int WINDOW_BYTES = 1 << 20;

  private final DiskReader reader;
  private final SegmentFile file;
  private SharedBuffer window = SharedBuffer.wrap(ByteBuffer.allocate(0));
  private ByteBuffer windowView = window.getView();
  private int windowOffset;
  private final int windowBytes;

  private SegmentScanner(DiskReader reader, SegmentFile file, int windowBytes) {
    this.windowBytes = windowBytes;
    this.reader = reader;
    this.file = file;
  }

  /** Returns the records that start from {@code startOffset} to before {@code endOffset}. */
  static List<ScannedRecord> scan(
      DiskReader reader, SegmentFile file, int startOffset, int endOffset) {
    SegmentScanner scanner =
        new SegmentScanner(reader, file, Math.min(WINDOW_BYTES, endOffset - startOffset));
    try {
      return scanner.scanRange(startOffset, endOffset);
    } finally {
      scanner.window.release();
    }
  }

  /** Returns the capacity that the file's first record states, or 0 if that is damaged. */
  static int readCapacity(DiskReader reader, SegmentFile file) {
    ByteBuffer bytes = BlockFiles.readBytes(reader, file.name(), 0, RecordHeader.BYTES);
    RecordHeader header =
        bytes.limit() < RecordHeader.BYTES ? null : RecordHeader.decode(bytes, 0, file, 0);
    return header == null ? 0 : header.count();
  }

  private List<ScannedRecord> scanRange(int startOffset, int endOffset) {
    List<ScannedRecord> records = new ArrayList<>();
    int offset = startOffset;
    while (offset < endOffset && load(offset, RecordHeader.BYTES)) {
      RecordHeader header = RecordHeader.decode(windowView, offset - windowOffset, file, offset);
      if (header == null) {
        offset += RecordHeader.ALIGNMENT;
        continue;
      }
      ScannedRecord record = verifyPayload(offset, header);
      records.add(record);
      offset = header.type() == RecordHeader.SEAL ? endOffset : record.getEndOffset();
    }
    return records;
  }

  private ScannedRecord verifyPayload(int offset, RecordHeader header) {
    int payloadOffset = offset + RecordHeader.BYTES;
    if (!load(payloadOffset, header.length())) {
      return new ScannedRecord(offset, header, false, null, null);
    }
    SharedBuffer payload = window.slice(payloadOffset - windowOffset, header.length());
    if (header.type() == RecordHeader.BATCH) {
      return verifyBatch(offset, header, payload);
    }
    boolean intact =
        RecordHeader.computeJournalChecksum(payload.getView()) == header.payloadChecksum();
    JournalRecord journalRecord = null;
    if (intact && header.type() == RecordHeader.JOURNAL) {
      journalRecord = new JournalRecord(header.journalIndex(), new byte[header.length()]);
      payload.getView().get(journalRecord.bytes());
    }
    return new ScannedRecord(offset, header, intact, null, journalRecord);
  }

  private static ScannedRecord verifyBatch(int offset, RecordHeader header, SharedBuffer payload) {
    // After a torn write to a reused file, a valid but older batch can lie under a new header.
    if (payload.size() < Batch.PREFIX_BYTES
        || RecordHeader.readBatchChecksum(payload) != header.payloadChecksum()) {
      return new ScannedRecord(offset, header, false, null, null);
    }
    try {
      return new ScannedRecord(offset, header, true, Batch.parse(payload).header(), null);
    } catch (MalformedDataException _) {
      return new ScannedRecord(offset, header, false, StoredBatches.parseHeader(payload), null);
    }
  }

  /** Moves the window over the range if needed. Returns false if the file ends before it does. */
  private boolean load(int offset, int length) {
    if (offset < windowOffset || offset + length > windowOffset + windowView.limit()) {
      SharedBuffer next = reader.read(file.name(), offset, Math.max(length, windowBytes));
      window.release();
      window = next;
      windowView = next.getView();
      windowOffset = offset;
    }
    return offset + length <= windowOffset + windowView.limit();
  }
}
