package io.meridel.core.replication;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The sessions that wait for one link's backlog window: the shortest lead first, then the oldest.
 */
final class SessionQueue {
  private record Turn(int leadMillis, long ticket) {}

  private final NavigableMap<Turn, ReplicationSession> sessions =
      new TreeMap<>(Comparator.comparingInt(Turn::leadMillis).thenComparingLong(Turn::ticket));
  private final Map<ReplicationSession, Turn> turns = new HashMap<>();
  private long nextTicket;

  /** Adds {@code session}, or updates its lead. */
  void add(ReplicationSession session) {
    Turn previous = turns.get(session);
    if (previous != null) {
      sessions.remove(previous);
    }
    Turn turn =
        new Turn(session.getLeadMillis(), previous == null ? nextTicket++ : previous.ticket());
    turns.put(session, turn);
    sessions.put(turn, session);
  }

  /**
   * Gives the sessions turns until {@code sender} says that one still waits. A session that has
   * sent goes to the back. Returns whether the queue is empty.
   */
  boolean serve(Predicate<ReplicationSession> sender) {
    while (!sessions.isEmpty()) {
      ReplicationSession session = sessions.firstEntry().getValue();
      long previousSequence = session.getNextSequence();
      boolean waiting = sender.test(session);
      if (!waiting || session.getNextSequence() > previousSequence) {
        sessions.pollFirstEntry();
        turns.remove(session);
      }
      if (waiting) {
        add(session);
        return false;
      }
    }
    return true;
  }
}
