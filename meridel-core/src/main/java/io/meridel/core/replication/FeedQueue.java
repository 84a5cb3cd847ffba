package io.meridel.core.replication;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The feeds that wait for one link's backlog window: the shortest lead first, then the oldest. */
final class FeedQueue {
  private record Turn(int leadMillis, long ticket) {}

  private final NavigableMap<Turn, Feed> feeds =
      new TreeMap<>(Comparator.comparingInt(Turn::leadMillis).thenComparingLong(Turn::ticket));
  private final Map<Feed, Turn> turns = new HashMap<>();
  private long nextTicket;

  /** Adds {@code feed}, or updates its lead. */
  void add(Feed feed) {
    Turn previous = turns.get(feed);
    if (previous != null) {
      feeds.remove(previous);
    }
    Turn turn = new Turn(feed.getLeadMillis(), previous == null ? nextTicket++ : previous.ticket());
    turns.put(feed, turn);
    feeds.put(turn, feed);
  }

  /**
   * Gives the feeds turns until {@code sender} says that one still waits. A feed that has sent goes
   * to the back. Returns whether the queue is empty.
   */
  boolean serve(Predicate<Feed> sender) {
    while (!feeds.isEmpty()) {
      Feed feed = feeds.firstEntry().getValue();
      long previousSequence = feed.getNextSequence();
      boolean waiting = sender.test(feed);
      if (!waiting || feed.getNextSequence() > previousSequence) {
        feeds.pollFirstEntry();
        turns.remove(feed);
      }
      if (waiting) {
        add(feed);
        return false;
      }
    }
    return true;
  }
}
