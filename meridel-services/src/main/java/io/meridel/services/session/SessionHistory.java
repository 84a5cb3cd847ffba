package io.meridel.services.session;

import io.meridel.wire.Frontier;
import io.meridel.wire.peer.SessionFrame.HistoryStatus;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The messages that this server keeps for stored sessions. By default none is ever trimmed. */
public interface SessionHistory {
  /** {@code generation} and {@code cursor} are those of a {@link ReadPosition}. */
  default HistoryStatus getStatus(SessionKey key, long generation, Frontier cursor) {
    return HistoryStatus.KEPT;
  }

  /**
   * Returns the sessions that are not {@link HistoryStatus#KEPT}, in the same order at all servers,
   * or null while they are unknown.
   */
  default @Nullable Set<SessionKey> findMissingKeys() {
    return Set.of();
  }

  /**
   * Keeps the matches of {@code filters}, which the session is about to store. Returns the frontier
   * after which they start, with an entry for each stream of which it covers unacknowledged
   * messages. That is empty if they can start at the session's cursor.
   */
  default Frontier addFilters(SessionKey key, List<String> filters) {
    return Frontier.EMPTY;
  }
}
