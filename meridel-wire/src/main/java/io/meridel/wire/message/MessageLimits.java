package io.meridel.wire.message;

import io.meridel.wire.RefusalReason;

/**
 * The size limits of one message, in bytes.
 *
 * @param maxPayloadBytes at most {@link #PAYLOAD_CEILING_BYTES}
 * @param maxSubjectBytes at most 65535, measured in UTF-8
 */
public record MessageLimits(int maxPayloadBytes, int maxSubjectBytes) {
  public static final int PAYLOAD_CEILING_BYTES = 16 << 20;
  public static final int MAX_HEADERS_BYTES = 0xFFFF;

  /** A block of more than one message has at most this many bytes. */
  public static final int MAX_RUN_BYTES = 256 << 10;

  /** The bound on a batch and on its decompressed payload section. */
  public static final int MAX_BATCH_BYTES = 64 << 20;

  public static final MessageLimits DEFAULT = new MessageLimits(1 << 20, 1 << 10);

  public MessageLimits {
    if (maxPayloadBytes < 1 || maxPayloadBytes > PAYLOAD_CEILING_BYTES) {
      throw new IllegalArgumentException(
          "maxPayloadBytes " + maxPayloadBytes + " is outside 1.." + PAYLOAD_CEILING_BYTES);
    }
    if (maxSubjectBytes < 1 || maxSubjectBytes > 0xFFFF) {
      throw new IllegalArgumentException(
          "maxSubjectBytes " + maxSubjectBytes + " is outside 1..65535");
    }
  }

  /** Returns the size of the largest valid block. */
  public int computeMaxBlockBytes() {
    return Math.max(
        MAX_RUN_BYTES,
        MessageBlock.PREFIX_BYTES
            + MessageBlock.computeMessageBytes(
                maxSubjectBytes, MAX_HEADERS_BYTES, maxPayloadBytes));
  }

  /**
   * Throws {@link InvalidMessageException} with {@code TOO_LARGE} if a length is over its limit.
   */
  public void checkLengths(int subjectBytes, int headersBytes, int payloadBytes) {
    checkLength("subject", subjectBytes, maxSubjectBytes);
    checkLength("header section", headersBytes, MAX_HEADERS_BYTES);
    checkLength("payload", payloadBytes, maxPayloadBytes);
  }

  static void checkLength(String field, long length, int limit) {
    if (length > limit) {
      throw new InvalidMessageException(
          RefusalReason.TOO_LARGE,
          field + " of " + length + " bytes exceeds the limit of " + limit + " bytes");
    }
  }
}
