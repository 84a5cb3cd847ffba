package io.meridel.protocol.subscription;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The open subscriptions, divided so that periodic work visits only those in use. Of the dormant
 * ones it keeps only how many need each journal index, which cannot change until they are used
 * again.
 */
final class OpenSubscriptions {
  /** The subscriptions in use, with the time at which each was last live. */
  private final Map<JournalSubscription, Long> active = new LinkedHashMap<>();

  private final Set<JournalSubscription> unstarted = new HashSet<>();
  private final Map<JournalSubscription, Long> dormantIndexes = new HashMap<>();
  private final TreeMap<Long, Integer> dormantCountsByIndex = new TreeMap<>();

  Map<JournalSubscription, Long> getActive() {
    return active;
  }

  NavigableMap<Long, Integer> getDormantCountsByIndex() {
    return dormantCountsByIndex;
  }

  boolean hasUnstarted() {
    return !unstarted.isEmpty();
  }

  /** Adds a subscription, or notes that it is used or has ended. */
  void updateSubscription(JournalSubscription subscription) {
    if (active.containsKey(subscription) && !subscription.hasEnded()) {
      return;
    }
    active.remove(subscription);
    unstarted.remove(subscription);
    Long dormantIndex = dormantIndexes.remove(subscription);
    if (dormantIndex != null) {
      dormantCountsByIndex.computeIfPresent(
          dormantIndex, (_, count) -> count == 1 ? null : count - 1);
    }
    if (subscription.hasEnded()) {
      return;
    }
    if (subscription.hasStarted()) {
      active.put(subscription, 0L);
    } else {
      unstarted.add(subscription);
    }
  }

  void makeDormant(JournalSubscription subscription) {
    active.remove(subscription);
    dormantIndexes.put(subscription, subscription.getNeededIndex());
    dormantCountsByIndex.merge(subscription.getNeededIndex(), 1, Integer::sum);
  }
}
