package io.meridel.audit.check;

import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.PublisherKind;
import java.util.HashMap;
import java.util.Map;

/** Decides whether a server may trim the cursor of a subscriber that uses only that server. */
record TrimmingRule(History history, Topology topology) {
  /** Payloads take half of their size in the log, so this leaves space for records and indexes. */
  private static final int MEAN_PAYLOAD_BYTES = 2048;

  /** The history of a wiped server begins at a peer's baseline, whatever the subscriber's lag. */
  boolean isPermitted(Subscription subscription, int time) {
    int server = subscription.opened.server();
    int start = subscription.getLastTime() - topology.recoveryMillis;
    if (!history.hasTrimmed(server)) {
      return false;
    }
    if (topology.findLastWipe(server, start, time).isPresent()) {
      return true;
    }
    long lagBytes = estimateLagBytes(subscription, time);
    return history.getStatuses(server).stream()
        .filter(status -> start <= status.time())
        .filter(status -> status.time() <= time + LivenessChecker.TIMEOUT_MILLIS)
        .anyMatch(status -> 2 * lagBytes >= status.budgetBytes() - status.pinnedBytes());
  }

  /**
   * Sums what each publisher sent between its last message in the subscription and {@code time}.
   */
  private long estimateLagBytes(Subscription subscription, int time) {
    Map<Integer, Integer> lastMessages = new HashMap<>();
    for (int offset = 0; offset < subscription.getCount(); offset++) {
      int message = subscription.getMessage(offset);
      lastMessages.put(history.getBurst(message).getPublisher(), message);
    }
    long bytes = 0;
    for (History.Burst burst : history.bursts) {
      int lastMessage = lastMessages.getOrDefault(burst.getPublisher(), -1);
      if (burst.sent().time() <= time && burst.getEndMessage() > lastMessage) {
        bytes +=
            burst
                    .getMessages()
                    .filter(
                        message ->
                            message > lastMessage && history.getResult(message) != Result.REFUSED)
                    .count()
                * (PublisherKind.getKind(burst.getPublisher()) == PublisherKind.FLOOD
                    ? PublisherKind.FLOOD_PAYLOAD_BYTES
                    : MEAN_PAYLOAD_BYTES);
      }
    }
    return bytes;
  }
}
