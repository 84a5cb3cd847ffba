package io.meridel.server.session;

import io.meridel.core.retained.RetainedSource;
import io.meridel.core.retained.RetainedState;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.InvalidMessageException;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.RetainedMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Bounds what this server's clients add to the retained state. A run reserves its growth until the
 * state has it. A message that does not enlarge its subject always passes. Thread-safe.
 */
final class RetainedQuota {
  private final long limitBytes;
  private final Supplier<RetainedSource> source;
  private final Map<String, Long> reservedBySubject = new HashMap<>();
  private long reservedBytes;

  RetainedQuota(long limitBytes, Supplier<RetainedSource> source) {
    this.limitBytes = limitBytes;
    this.source = source;
  }

  /**
   * Reserves the growth of the validated {@code block}. Running the result releases it.
   *
   * @throws InvalidMessageException if the state would exceed the quota
   */
  Runnable reserveGrowth(SharedBuffer block) {
    RetainedState state = source.get().getLatestState();
    Map<String, Long> growthBySubject = new HashMap<>();
    for (MessageReader reader = MessageBlock.parse(block).createReader(); reader.advance(); ) {
      if (reader.getPayloadLength() > 0 && reader.isRetained()) {
        String subject = reader.getSubject();
        long growthBytes =
            RetainedMessage.computeBytes(
                    subject, reader.getHeadersLength(), reader.getPayloadLength())
                - RetainedState.sumBytes(state.getMessages(subject));
        growthBySubject.merge(subject, growthBytes, Math::max);
      }
    }
    addReservations(growthBySubject, state.getByteCount());
    return () -> removeReservations(growthBySubject);
  }

  /** Leaves in {@code growthBySubject} what it adds to the earlier reservations. */
  private synchronized void addReservations(Map<String, Long> growthBySubject, long stateBytes) {
    growthBySubject.replaceAll(
        (subject, bytes) -> bytes - reservedBySubject.getOrDefault(subject, 0L));
    growthBySubject.values().removeIf(bytes -> bytes <= 0);
    long addedBytes = growthBySubject.values().stream().mapToLong(Long::longValue).sum();
    if (addedBytes > 0 && stateBytes + reservedBytes + addedBytes > limitBytes) {
      throw new InvalidMessageException(
          RefusalReason.RETAINED_QUOTA,
          "%d more bytes would make the retained state of %d bytes exceed its quota of %d"
              .formatted(addedBytes, stateBytes + reservedBytes, limitBytes));
    }
    growthBySubject.forEach((subject, bytes) -> reservedBySubject.merge(subject, bytes, Long::sum));
    reservedBytes += addedBytes;
  }

  private synchronized void removeReservations(Map<String, Long> growthBySubject) {
    growthBySubject.forEach(
        (subject, bytes) -> {
          reservedBySubject.computeIfPresent(
              subject, (_, reserved) -> reserved > bytes ? reserved - bytes : null);
          reservedBytes -= bytes;
        });
  }
}
