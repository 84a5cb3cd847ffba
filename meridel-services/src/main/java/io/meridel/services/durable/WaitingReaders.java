package io.meridel.services.durable;

import io.meridel.services.session.ReadPosition;
import io.meridel.services.session.SessionKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions without a name that wait for a cursor which is ahead of this server. The merge
 * that brings the cursor can turn the log over, so {@link SessionPins} keeps their unread matches
 * like those of a session, until they read in the history.
 */
final class WaitingReaders {
  /** No user name contains it. */
  private static final String USER = "\0";

  private record Waiter(DurableReader reader, List<String> filters) {}

  private final Map<SessionKey, Waiter> waitersByKey = new LinkedHashMap<>();

  /** {@code id} must differ from those of earlier starts, whose pins the journal may have. */
  static SessionKey createKey(long id) {
    return new SessionKey(USER, "without a session (" + id + ")");
  }

  static boolean isPinName(String name) {
    return name.startsWith(SessionPins.formatName(new SessionKey(USER, "")));
  }

  void addReader(SessionKey key, DurableReader reader, List<String> filters) {
    waitersByKey.put(key, new Waiter(reader, filters));
  }

  Set<SessionKey> getKeys() {
    return waitersByKey.keySet();
  }

  @Nullable ReadPosition findReadPosition(SessionKey key) {
    Waiter waiter = waitersByKey.get(key);
    return waiter == null
        ? null
        : new ReadPosition(
            0,
            waiter.filters(),
            Map.of(),
            waiter.reader().getCursor(),
            ReadPosition.RemovedFilters.NONE);
  }

  /** The next sweep removes their pins. */
  void removeStartedReaders() {
    waitersByKey.values().removeIf(waiter -> !waiter.reader().needsSpillFiles());
  }
}
