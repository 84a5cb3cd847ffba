package io.meridel.protocol.subscription;

import io.meridel.protocol.runtime.Context;
import io.meridel.wire.Frontier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The cursors of connected subscribers that are behind. Their readers run ahead of them, and are
 * closed and reopened to save memory, so the readers' positions do not protect their history.
 */
public final class CursorLeases {
  /**
   * The client of a lease.
   *
   * @param pinName names the spill files of its persistent session, or is empty
   * @param requiresRecords whether its session must write records in order to read
   */
  public record Client(String name, String pinName, boolean requiresRecords) {}

  private record Lease(Client client, Frontier cursor, long renewedAtMicros) {}

  private final Context context;
  private final CursorLocator locator;
  private final CursorQueue cursors;

  /** In the order of their last renewal. */
  private final LinkedHashMap<String, Lease> leasesByKey = new LinkedHashMap<>();

  private final Set<String> suspendedKeys = new HashSet<>();

  CursorLeases(Context context, CursorLocator locator) {
    this.context = context;
    this.locator = locator;
    this.cursors = new CursorQueue(locator, true);
  }

  /**
   * Keeps the history after {@code cursor} for {@link HistoryReaders#STALL_TIMEOUT_MICROS}. The
   * cursor of a {@code key} only advances until {@link #releaseLease}.
   */
  public void renewLease(String key, Client client, Frontier cursor) {
    leasesByKey.putLast(key, new Lease(client, cursor, context.getNow()));
    suspendedKeys.remove(key);
    cursors.putCursor(key, cursor, 0);
  }

  public void releaseLease(String key) {
    leasesByKey.remove(key);
    suspendedKeys.remove(key);
    cursors.removeCursor(key);
  }

  /**
   * While the log is full, suspends the leases of the sessions that have spill files in their
   * place, and of those that cannot read until it takes records again, which would deadlock.
   */
  public void updateSessionLeases(boolean logFull, Predicate<String> isPinActive) {
    if (!logFull && suspendedKeys.isEmpty()) {
      return;
    }
    leasesByKey.forEach(
        (key, lease) -> {
          if (logFull
              && (lease.client().requiresRecords() || isPinActive.test(lease.client().pinName()))) {
            suspendedKeys.add(key);
            cursors.removeCursor(key);
          } else if (suspendedKeys.remove(key)) {
            cursors.putCursor(key, lease.cursor(), 0);
          }
        });
  }

  /**
   * Returns the names of the clients that are reading before {@code floor} and need no records for
   * that, by the names of their pins.
   */
  public Map<String, String> findSpillReaders(Frontier floor) {
    releaseExpiredLeases();
    Map<String, String> clientsByPin = new HashMap<>();
    for (Lease lease : leasesByKey.values()) {
      if (!lease.client().pinName().isEmpty()
          && !lease.client().requiresRecords()
          && !locator.streams().implies(lease.cursor(), floor)) {
        clientsByPin.put(lease.client().pinName(), lease.client().name());
      }
    }
    return clientsByPin;
  }

  /** Names the clients with the oldest leased cursor. */
  public List<String> listLimitingClients() {
    return findLowestIndex() >= locator.journal().getDurableEnd()
        ? List.of()
        : cursors.listLowest().stream()
            .map(key -> Objects.requireNonNull(leasesByKey.get(key)).client().name())
            .distinct()
            .toList();
  }

  /** Returns an index before which no lease needs anything, or the maximum. */
  long findLowestIndex() {
    releaseExpiredLeases();
    cursors.refreshLowest(locator.journal().getFirstIndex());
    return cursors.getLowestIndex();
  }

  private void releaseExpiredLeases() {
    while (!leasesByKey.isEmpty()
        && context.getAge(leasesByKey.firstEntry().getValue().renewedAtMicros())
            >= HistoryReaders.STALL_TIMEOUT_MICROS) {
      releaseLease(leasesByKey.firstEntry().getKey());
    }
  }
}
