package io.meridel.services.session;

import java.util.function.Predicate;

/** The client sessions that all servers share, as a client protocol uses them. */
public interface SessionStore {
  /** Claims a client identifier for a new connection. {@code listener} may be called at once. */
  SessionLease claim(SessionLease.Request request, SessionLease.Listener listener);

  Wills getWills();

  SessionHistory getHistory();

  HolderQueries getHolderQueries();

  /** Lets the node keep the messages that stored sessions have not acknowledged. */
  void setPositionDecoder(ReadPosition.Decoder decoder);

  /** Stores a {@link CursorReport}. A newer one replaces it while the previous is in flight. */
  void reportCursors(byte[] report);

  /**
   * Ends the sessions that this server owns, now or later, if {@code isRemoved} accepts their user.
   * Other servers decide for their own, since a new user may have reached only them.
   */
  void endSessionsOfRemovedUsers(Predicate<String> isRemoved);
}
