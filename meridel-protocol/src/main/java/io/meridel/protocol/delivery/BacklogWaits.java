package io.meridel.protocol.delivery;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Attributes the time in which backlog is known and not delivered to what delivery waits for. */
public final class BacklogWaits {
  /**
   * Of several streams, the one with the first reason counts, since the others may depend on it.
   */
  public enum Reason {
    /** Backlog is deliverable, and waits for its slice of the protocol thread. */
    THREAD,

    /** The history of a subscriber leaves no space. */
    SUBSCRIBER,

    /** The rate of the merge, which follows the view's subscribers and live traffic. */
    RATE,

    /** Other servers of the view, which lack the next batch. */
    GRANT,

    /** A sync here or of the second copy, a read of headers, or free space for records. */
    DISK,

    /** No reachable server is known to have the next batch. */
    HOLDER,

    /** A window or the log's space does not allow a request for the next batch. */
    CREDIT,

    /** The next batch has not arrived. */
    RANGE
  }

  private final Map<Reason, Long> microsByReason = new EnumMap<>(Reason.class);

  /**
   * Returns what the next batch of {@code stream} waits for. {@code arrivalReasons} explains a
   * missing one.
   */
  static Reason findReason(
      StreamState stream,
      DeliveryRule.@Nullable BlockReason blockReason,
      Function<StreamState, Reason> arrivalReasons) {
    long appended = stream.getDeliveryAppended();
    return switch (blockReason) {
      case null ->
          stream.getKnown() > appended && stream.getReceived() <= appended
              ? arrivalReasons.apply(stream)
              : Reason.DISK;
      case DeliveryRule.Paced _ when stream.getViewGranted() > appended -> Reason.RATE;
      case DeliveryRule.Paced _ -> stream.getDurable() > appended ? Reason.GRANT : Reason.DISK;
      case DeliveryRule.NoSecondCopy _ -> Reason.DISK;
      default -> Reason.RANGE;
    };
  }

  void addWait(Reason reason, long micros) {
    microsByReason.merge(reason, micros, Long::sum);
  }

  Map<String, Long> createStatus() {
    return Arrays.stream(Reason.values())
        .collect(
            Collectors.toMap(
                reason -> reason.name().toLowerCase(Locale.ROOT),
                reason -> microsByReason.getOrDefault(reason, 0L) / Context.MILLISECOND,
                Long::sum,
                TreeMap::new));
  }
}
