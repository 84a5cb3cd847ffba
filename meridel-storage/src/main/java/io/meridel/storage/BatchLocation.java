package io.meridel.storage;

/**
 * The index entry of one batch.
 *
 * @param length the size of the batch's bytes
 * @param custodian whether the header names this server as a custodian
 */
public record BatchLocation(
    long stream,
    long firstSequence,
    long lastSequence,
    long segment,
    long offset,
    int length,
    boolean custodian) {
  /** Returns the bytes that the batch occupies in its segment. */
  public int getRecordBytes() {
    return RecordHeader.computeRecordBytes(length);
  }

  public boolean isInBulkSegment() {
    return FileNames.isBulk(segment);
  }

  public StreamRange getRange() {
    return new StreamRange(stream, firstSequence, lastSequence);
  }
}
