package io.meridel.core.session;

/** The client sessions that all servers share, as a client protocol uses them. */
public interface SessionStore {
  /** Claims a client identifier for a new connection. {@code listener} may be called at once. */
  SessionLease claim(SessionLease.Request request, SessionLease.Listener listener);

  /** Stores a {@link CursorReport}. A newer one replaces it while the previous is in flight. */
  void reportCursors(byte[] report);
}
