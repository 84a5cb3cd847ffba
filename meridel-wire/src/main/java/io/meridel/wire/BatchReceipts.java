package io.meridel.wire;

/**
 * Counts the large batches that one connection has read and verified. Its receipts tell the sender
 * when it may reuse the memory that it has sent without a copy; see journal/zero-copy-sends.md.
 */
public final class BatchReceipts {
  /** A copy of a smaller batch costs less than the system calls that avoid it. */
  private static final int MIN_BATCH_BYTES = 32 << 10;

  private static final int RECEIPT_INTERVAL_BYTES = 1 << 20;

  private int unconfirmedBytes;

  /** Returns whether receipts count the bytes of {@code batch}. */
  public static boolean isCounted(Batch batch) {
    return batch.bytes().size() >= MIN_BATCH_BYTES;
  }

  /** Returns the bytes of the receipt that is due after {@code batch}, or 0. */
  public int recordBatch(Batch batch) {
    unconfirmedBytes += isCounted(batch) ? batch.bytes().size() : 0;
    int dueBytes = unconfirmedBytes < RECEIPT_INTERVAL_BYTES ? 0 : unconfirmedBytes;
    unconfirmedBytes -= dueBytes;
    return dueBytes;
  }
}
