package io.meridel.server.session;

import io.meridel.services.retained.RetainedSource;
import io.meridel.services.retained.RetainedState;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.InvalidMessageException;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.RetainedMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what this server's clients add to the retained state. A run reserves its growth until the
 * state has it. A message that does not enlarge its subject always passes. Thread-safe.
 */
final class RetainedQuota {
  private final LongSupplier limit;
  private final Supplier<RetainedSource> source;
  private final Map<Key, Long> reservedByKey = new HashMap<>();
  private long reservedBytes;

  /**
   * The values of {@code subject} that a message replaces: those of {@code producer}, or all if
   * null.
   */
  private record Key(String subject, @Nullable ProducerId producer) {}

  RetainedQuota(LongSupplier limit, Supplier<RetainedSource> source) {
    this.limit = limit;
    this.source = source;
  }

  /**
   * Reserves the growth of the validated {@code block}. Running the result releases it.
   *
   * @param replacedProducer the only producer whose values the messages replace, or null for all
   * @throws InvalidMessageException if the state would exceed the quota
   */
  Runnable reserveGrowth(SharedBuffer block, @Nullable ProducerId replacedProducer) {
    RetainedState state = source.get().getLatestState();
    Map<Key, Long> growthByKey =
        computeGrowth(
            state,
            block,
            replacedProducer,
            value -> replacedProducer == null || isFromProducer(value, replacedProducer));
    addReservations(growthByKey, state.getByteCount());
    return () -> removeReservations(growthByKey);
  }

  /**
   * Returns whether {@code block} fits if it replaces only the values that {@code isReplaced}
   * accepts. That is called only near the quota.
   */
  boolean fitsAsReplacement(
      SharedBuffer block, int messageCount, Predicate<RetainedMessage> isReplaced) {
    RetainedState state = source.get().getLatestState();
    long freeBytes = Math.max(0, limit.getAsLong() - state.getByteCount());
    return block.size() + messageCount * RetainedMessage.computeBytes("", 0, 0) <= freeBytes
        || computeGrowth(state, block, null, isReplaced).values().stream()
                .mapToLong(bytes -> Math.max(0, bytes))
                .sum()
            <= freeBytes;
  }

  private static Map<Key, Long> computeGrowth(
      RetainedState state,
      SharedBuffer block,
      @Nullable ProducerId replacedProducer,
      Predicate<RetainedMessage> isReplaced) {
    Map<Key, Long> growthByKey = new HashMap<>();
    for (MessageReader reader = MessageBlock.parse(block).createReader(); reader.advance(); ) {
      if (reader.getPayloadLength() > 0 && reader.isRetained()) {
        String subject = reader.getSubject();
        // The new value's token is not known yet, so neither size includes one.
        long growthBytes =
            RetainedMessage.computeBytes(
                    subject, reader.getHeadersLength(), reader.getPayloadLength())
                - state.getMessages(subject).stream()
                    .filter(isReplaced)
                    .mapToLong(
                        value ->
                            RetainedMessage.computeBytes(
                                subject, value.encodedHeaders().length, value.payload().length))
                    .sum();
        growthByKey.merge(new Key(subject, replacedProducer), growthBytes, Math::max);
      }
    }
    return growthByKey;
  }

  /** All ids of one MQTT client share their high half. */
  private static boolean isFromProducer(RetainedMessage value, ProducerId producer) {
    return value.id().producer().high() == producer.high();
  }

  /** Leaves in {@code growthByKey} what it adds to the earlier reservations. */
  private synchronized void addReservations(Map<Key, Long> growthByKey, long stateBytes) {
    growthByKey.replaceAll((key, bytes) -> bytes - reservedByKey.getOrDefault(key, 0L));
    growthByKey.values().removeIf(bytes -> bytes <= 0);
    long addedBytes = growthByKey.values().stream().mapToLong(Long::longValue).sum();
    long limitBytes = limit.getAsLong();
    if (addedBytes > 0 && stateBytes + reservedBytes + addedBytes > limitBytes) {
      throw new InvalidMessageException(
          RefusalReason.RETAINED_QUOTA,
          "%d more bytes would make the retained state of %d bytes exceed its quota of %d"
              .formatted(addedBytes, stateBytes + reservedBytes, limitBytes));
    }
    growthByKey.forEach((key, bytes) -> reservedByKey.merge(key, bytes, Long::sum));
    reservedBytes += addedBytes;
  }

  private synchronized void removeReservations(Map<Key, Long> growthByKey) {
    growthByKey.forEach(
        (key, bytes) -> {
          reservedByKey.computeIfPresent(
              key, (_, reserved) -> reserved > bytes ? reserved - bytes : null);
          reservedBytes -= bytes;
        });
  }
}
