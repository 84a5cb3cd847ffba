package io.meridel.checker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What the final checks need from any number of senders and subscribers. It is plain data for any
 * serializer. Subscribers that agree share one entry, so the size of a correct run's record depends
 * on its clients and views, not on its messages or servers.
 */
public record HistoryRecord(
    List<Sender> senders, List<DeliveredSet> deliveredSets, List<ViewSet> viewSets) {
  public static final HistoryRecord EMPTY = new HistoryRecord(List.of(), List.of(), List.of());

  /** Merges records of distinct senders and subscribers, in any order and grouping. */
  public static HistoryRecord merge(Collection<HistoryRecord> records) {
    List<Sender> senders = new ArrayList<>();
    Map<List<?>, DeliveredSet> deliveredSets = new LinkedHashMap<>();
    Map<List<?>, ViewSet> viewSets = new LinkedHashMap<>();
    for (HistoryRecord record : records) {
      senders.addAll(record.senders);
      for (DeliveredSet set : record.deliveredSets) {
        deliveredSets.merge(List.of(set.digest, set.counters), set, DeliveredSet::addSubscribers);
      }
      for (ViewSet set : record.viewSets) {
        viewSets.putIfAbsent(
            List.of(set.viewId, set.nextViewId, set.messageCount, set.digest), set);
      }
    }
    return new HistoryRecord(
        List.copyOf(senders), List.copyOf(deliveredSets.values()), List.copyOf(viewSets.values()));
  }

  /** A client's highest counter in each state. */
  public record Sender(
      int client, long sentCounter, long unrefusedCounter, long storedCounter, long heldCounter) {}

  /**
   * The messages that {@code subscriberCount} subscribers have got.
   *
   * @param subscriber the name of one of them
   * @param counters the highest counter of each client
   */
  public record DeliveredSet(
      String subscriber, int subscriberCount, long messageCount, long digest, List<Long> counters) {
    long getCounter(int client) {
      return client < counters.size() ? counters.get(client) : 0;
    }

    private DeliveredSet addSubscribers(DeliveredSet other) {
      return new DeliveredSet(
          subscriber, subscriberCount + other.subscriberCount, messageCount, digest, counters);
    }
  }

  /** The messages that {@code subscriber} got between two consecutive regular views. */
  public record ViewSet(
      String viewId, String nextViewId, String subscriber, long messageCount, long digest) {}
}
