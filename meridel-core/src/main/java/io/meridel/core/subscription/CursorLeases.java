package io.meridel.core.subscription;

import io.meridel.core.retention.HistoryReaders;
import io.meridel.core.runtime.Context;
import io.meridel.wire.Frontier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The cursors of connected subscribers that are behind. Their readers run ahead of them, and are
 * closed and reopened to save memory, so the readers' positions do not protect their history.
 */
public final class CursorLeases {
  private record Lease(String clientName, boolean persistent, long renewedAtMicros) {}

  private final Context context;
  private final CursorLocator locator;
  private final CursorQueue cursors;

  /** In the order of their last renewal. */
  private final LinkedHashMap<String, Lease> leasesByKey = new LinkedHashMap<>();

  CursorLeases(Context context, CursorLocator locator) {
    this.context = context;
    this.locator = locator;
    this.cursors = new CursorQueue(locator, true);
  }

  /**
   * Keeps the history after {@code cursor} for {@link HistoryReaders#STALL_TIMEOUT_MICROS}. The
   * cursor of a {@code key} only advances until {@link #releaseLease}.
   *
   * @param persistent whether the client's session must write records in order to read
   */
  public void renewLease(String key, String clientName, boolean persistent, Frontier cursor) {
    leasesByKey.putLast(key, new Lease(clientName, persistent, context.getNow()));
    cursors.putCursor(key, cursor, 0);
  }

  public void releaseLease(String key) {
    leasesByKey.remove(key);
    cursors.removeCursor(key);
  }

  /**
   * A persistent session cannot read while the log takes no records, so its lease would deadlock.
   */
  public void releasePersistentLeases() {
    leasesByKey.entrySet().stream()
        .filter(entry -> entry.getValue().persistent())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::releaseLease);
  }

  /** Names the clients with the oldest leased cursor. */
  public List<String> listLimitingClients() {
    return findLowestIndex() >= locator.journal().getDurableEnd()
        ? List.of()
        : cursors.listLowest().stream()
            .map(key -> Objects.requireNonNull(leasesByKey.get(key)).clientName())
            .distinct()
            .toList();
  }

  /** Returns an index before which no lease needs anything, or the maximum. */
  long findLowestIndex() {
    while (!leasesByKey.isEmpty()
        && context.getAge(leasesByKey.firstEntry().getValue().renewedAtMicros())
            >= HistoryReaders.STALL_TIMEOUT_MICROS) {
      releaseLease(leasesByKey.firstEntry().getKey());
    }
    cursors.refreshLowest(locator.journal().getFirstIndex());
    return cursors.getLowestIndex();
  }
}
