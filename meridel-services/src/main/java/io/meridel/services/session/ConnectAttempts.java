package io.meridel.services.session;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The connection attempts, at any server, whose outcome this server does not know yet. */
final class ConnectAttempts {
  /**
   * The timeouts of a claim and of its first write. An older attempt has lost its server, and
   * counts as failed.
   */
  static final long TIMEOUT_MICROS = 2 * Timing.REQUEST_TIMEOUT_MICROS;

  private final Context context;
  private final Map<SessionKey, Map<Long, Long>> startMicrosByKey = new HashMap<>();

  /** In the order of their starts. */
  private final LinkedHashMap<SessionUpdate.Attempt, Long> startMicrosByAttempt =
      new LinkedHashMap<>();

  ConnectAttempts(Context context) {
    this.context = context;
  }

  void add(SessionUpdate.Attempt attempt) {
    if (startMicrosByAttempt.putIfAbsent(attempt, context.getNow()) == null) {
      startMicrosByKey
          .computeIfAbsent(attempt.key(), _ -> new HashMap<>())
          .put(attempt.epoch(), context.getNow());
    }
  }

  void remove(SessionKey key, long epoch) {
    startMicrosByAttempt.remove(new SessionUpdate.Attempt(key, epoch));
    startMicrosByKey.computeIfPresent(
        key, (_, starts) -> starts.remove(epoch) != null && starts.isEmpty() ? null : starts);
  }

  /** Returns whether an attempt above {@code epoch} has started by {@code maxStartMicros}. */
  boolean hasAttemptAbove(SessionKey key, long epoch, long maxStartMicros) {
    return startMicrosByKey.getOrDefault(key, Map.of()).entrySet().stream()
        .anyMatch(start -> start.getKey() > epoch && start.getValue() <= maxStartMicros);
  }

  void removeExpired() {
    while (!startMicrosByAttempt.isEmpty()
        && context.getAge(startMicrosByAttempt.firstEntry().getValue()) > TIMEOUT_MICROS) {
      SessionUpdate.Attempt oldest = startMicrosByAttempt.firstEntry().getKey();
      remove(oldest.key(), oldest.epoch());
    }
  }
}
