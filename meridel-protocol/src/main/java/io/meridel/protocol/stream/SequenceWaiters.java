package io.meridel.protocol.stream;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Waiters that are registered under a key, such as a stream, and the sequence number that it must
 * reach. A waiter has at most one registration.
 */
public final class SequenceWaiters<K, W> {
  private record Registration<K>(K key, long sequence, long order) {}

  private static final Comparator<Registration<?>> WAKE_ORDER =
      Comparator.<Registration<?>>comparingLong(Registration::sequence)
          .thenComparingLong(Registration::order);

  private final Map<K, TreeMap<Registration<K>, W>> waitersByKey = new HashMap<>();
  private final Map<W, Registration<K>> registrations = new LinkedHashMap<>();
  private long nextOrder;

  public boolean isEmpty() {
    return registrations.isEmpty();
  }

  public void register(W waiter, K key, long sequence) {
    cancel(waiter);
    Registration<K> registration = new Registration<>(key, sequence, nextOrder++);
    registrations.put(waiter, registration);
    waitersByKey.computeIfAbsent(key, _ -> new TreeMap<>(WAKE_ORDER)).put(registration, waiter);
  }

  public void cancel(W waiter) {
    Registration<K> registration = registrations.remove(waiter);
    if (registration != null) {
      waitersByKey.computeIfPresent(
          registration.key(),
          (_, waiters) -> {
            waiters.remove(registration);
            return waiters.isEmpty() ? null : waiters;
          });
    }
  }

  /** Removes and returns the waiters of {@code key} at or below {@code sequence}. */
  public List<W> removeReached(K key, long sequence) {
    TreeMap<Registration<K>, W> waiters = waitersByKey.get(key);
    if (waiters == null || waiters.firstKey().sequence() > sequence) {
      return List.of();
    }
    return removeEach(waiters.headMap(new Registration<>(key, sequence, Long.MAX_VALUE)).values());
  }

  /** Removes and returns all waiters. */
  public List<W> removeAll() {
    return removeEach(registrations.keySet());
  }

  private List<W> removeEach(Collection<W> waiters) {
    List<W> removed = List.copyOf(waiters);
    removed.forEach(this::cancel);
    return removed;
  }
}
