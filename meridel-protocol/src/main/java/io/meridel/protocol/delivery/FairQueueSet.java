package io.meridel.protocol.delivery;

import java.util.LinkedHashSet;

/**
 * An ordered set of held queues. Shared streams and side streams take turns, so that no number of
 * side streams delays live traffic.
 */
final class FairQueueSet {
  private final LinkedHashSet<HeldQueue> sharedQueues = new LinkedHashSet<>();
  private final LinkedHashSet<HeldQueue> sideQueues = new LinkedHashSet<>();
  private boolean sideTurn;

  int size() {
    return sharedQueues.size() + sideQueues.size();
  }

  void add(HeldQueue queue) {
    (queue.getStream().isSideStream() ? sideQueues : sharedQueues).add(queue);
  }

  void remove(HeldQueue queue) {
    sharedQueues.remove(queue);
    sideQueues.remove(queue);
  }

  HeldQueue removeNext() {
    sideTurn = sharedQueues.isEmpty() || (!sideTurn && !sideQueues.isEmpty());
    return (sideTurn ? sideQueues : sharedQueues).removeFirst();
  }
}
