package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;

import io.meridel.core.delivery.DeliveryRule;
import io.meridel.core.retention.Budget;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the backlog that a log without room takes ahead of its view's grant. Such a log delivers
 * backlog at once, and this server's next message then waits for it at every other member.
 *
 * <p>Each stream has its own bound, so the slowest member in a stream can always advance it.
 */
final class BacklogLead {
  private static final long MAX_LEAD_DURATION = 100 * MILLISECOND;

  private record Admitted(long lastSequence, long startBytes, long endBytes, long admittedAt) {}

  private final Context context;
  private final Budget budget;
  private final DeliveryRule deliveryRule;
  private final Map<StreamState, ArrayDeque<Admitted>> ungrantedByStream = new HashMap<>();

  BacklogLead(Context context, Budget budget, DeliveryRule deliveryRule) {
    this.context = context;
    this.budget = budget;
    this.deliveryRule = deliveryRule;
  }

  void addBatch(StreamState stream, long lastSequence, int length) {
    if (context.getConfig().pacedMerges()) {
      ArrayDeque<Admitted> batches =
          ungrantedByStream.computeIfAbsent(stream, _ -> new ArrayDeque<>());
      long startBytes = batches.isEmpty() ? 0 : batches.getLast().endBytes();
      batches.add(new Admitted(lastSequence, startBytes, startBytes + length, context.getNow()));
    }
  }

  /** Returns whether the next batch of {@code stream} must wait for the other members. */
  boolean isExcessive(StreamState stream) {
    ArrayDeque<Admitted> batches = ungrantedByStream.get(stream);
    return batches != null
        && (batches.getLast().endBytes() - batches.getFirst().startBytes() > budget.getShareBytes()
            || context.getAge(batches.getFirst().admittedAt()) - MAX_LEAD_DURATION
                > deliveryRule.getGrantDelay());
  }

  void removeGranted() {
    ungrantedByStream.forEach(
        (stream, batches) -> {
          long granted = deliveryRule.getViewGrant(stream);
          while (!batches.isEmpty()
              && (batches.getFirst().lastSequence() <= granted
                  || context.getAge(batches.getFirst().admittedAt())
                      > DeliveryRule.GRANT_TIMEOUT)) {
            batches.removeFirst();
          }
        });
    ungrantedByStream.values().removeIf(ArrayDeque::isEmpty);
  }
}
