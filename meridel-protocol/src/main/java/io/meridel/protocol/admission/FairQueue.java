package io.meridel.protocol.admission;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Shares a byte rate equally among flows, by self-clocked fair queueing behind a token bucket. A
 * flow that uses less than its share goes before those that use more.
 */
final class FairQueue {
  /** Unused tokens accumulate for this long. */
  private static final long BURST_MICROS = 250 * MILLISECOND;

  /** A sequence of items that wait for their turns. */
  interface Flow {
    /** Returns the cost of the oldest item, or 0 if there is none. */
    int peekCostBytes();

    /** Removes the oldest item and lets it pass. The flow must queue again for its next. */
    void admitOldest();
  }

  private record Turn(long finishBytes, long arrivalIndex, Flow flow) {}

  private final PriorityQueue<Turn> turns =
      new PriorityQueue<>(
          Comparator.comparingLong(Turn::finishBytes).thenComparingLong(Turn::arrivalIndex));

  /** The bytes that a flow would have sent if it had always been waiting. */
  private long virtualBytes;

  private long arrivalCount;

  /** Negative after an item that cost more than was left. */
  private double tokenBytes;

  /** Queues {@code flow}, which has an item and is not queued. */
  void addFlow(Flow flow) {
    turns.add(new Turn(virtualBytes + flow.peekCostBytes(), arrivalCount++, flow));
  }

  int countFlows() {
    return turns.size();
  }

  /** Forgets the flows that have dropped their items. */
  void removeEmptyFlows() {
    turns.removeIf(turn -> turn.flow().peekCostBytes() == 0);
  }

  /** Queues the flows that {@code filter} accepts at {@code target} instead. */
  void moveFlows(Predicate<Flow> filter, FairQueue target) {
    List<Flow> moved = turns.stream().map(Turn::flow).filter(filter).toList();
    if (!moved.isEmpty()) {
      turns.removeIf(turn -> filter.test(turn.flow()));
      moved.forEach(target::addFlow);
    }
  }

  void addTokens(double bytesPerSecond, long elapsedMicros) {
    double bytesPerMicro = bytesPerSecond / SECOND;
    tokenBytes =
        Math.min(bytesPerMicro * BURST_MICROS, tokenBytes + bytesPerMicro * (double) elapsedMicros);
  }

  /** Admits items for as long as there are tokens and {@code isOpen} holds. */
  void admitItems(BooleanSupplier isOpen) {
    while (tokenBytes > 0 && !turns.isEmpty() && isOpen.getAsBoolean()) {
      Turn turn = turns.remove();
      int costBytes = turn.flow().peekCostBytes();
      if (costBytes > 0) {
        virtualBytes = turn.finishBytes();
        tokenBytes -= costBytes;
        turn.flow().admitOldest();
      }
    }
  }
}
