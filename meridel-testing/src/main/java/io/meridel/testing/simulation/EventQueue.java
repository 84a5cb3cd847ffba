package io.meridel.testing.simulation;

import java.util.PriorityQueue;

/** Simulated time. Events with equal times run in the order in which they were scheduled. */
public final class EventQueue {
  public static final long MILLISECOND = 1000;
  public static final long SECOND = 1_000_000;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowMicros;
  private long scheduledCount;

  public long getNowMicros() {
    return nowMicros;
  }

  public long getScheduledCount() {
    return scheduledCount;
  }

  public void schedule(long delayMicros, Runnable action) {
    events.add(new Event(nowMicros + Math.max(0, delayMicros), scheduledCount++, action));
  }

  public void runFor(long durationMicros) {
    long endMicros = nowMicros + durationMicros;
    while (!events.isEmpty() && events.peek().timeMicros <= endMicros) {
      Event event = events.remove();
      nowMicros = event.timeMicros;
      event.action.run();
    }
    nowMicros = endMicros;
  }

  private record Event(long timeMicros, long index, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMicros != other.timeMicros
          ? Long.compare(timeMicros, other.timeMicros)
          : Long.compare(index, other.index);
    }
  }
}
