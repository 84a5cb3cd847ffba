package io.meridel.protocol.subscription;

import java.util.Map;
import java.util.TreeMap;

/**
 * The lag by which a set of subscribers paces a merge. It ignores the slowest tenth, rounded up,
 * unless there is only one.
 */
public final class LagQuantile {
  private static final int SUBSCRIBERS_PER_IGNORED_SUBSCRIBER = 10;

  private final TreeMap<Long, Integer> countsByLag = new TreeMap<>();
  private int subscriberCount;

  public void addSubscribers(long lagMicros, int count) {
    if (count > 0) {
      countsByLag.merge(lagMicros, count, Integer::sum);
      subscriberCount += count;
    }
  }

  /** Returns {@link Subscriptions#NO_LIVE_SUBSCRIPTION} if there is no subscriber. */
  public long findQuantile() {
    int ignoredCount =
        Math.min(
            subscriberCount - 1, Math.ceilDiv(subscriberCount, SUBSCRIBERS_PER_IGNORED_SUBSCRIBER));
    for (Map.Entry<Long, Integer> entry : countsByLag.descendingMap().entrySet()) {
      ignoredCount -= entry.getValue();
      if (ignoredCount < 0) {
        return entry.getKey();
      }
    }
    return Subscriptions.NO_LIVE_SUBSCRIPTION;
  }

  int getSubscriberCount() {
    return subscriberCount;
  }

  long findMaximum() {
    return countsByLag.isEmpty() ? Subscriptions.NO_LIVE_SUBSCRIPTION : countsByLag.lastKey();
  }
}
