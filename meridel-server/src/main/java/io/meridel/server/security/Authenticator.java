package io.meridel.server.security;

import org.jspecify.annotations.Nullable;

/** Checks a client's credentials. Calls are thread-safe and never block. */
public interface Authenticator {
  /** The authenticator of a cluster without security. */
  Authenticator ALLOW_ALL = (user, password) -> Permissions.ALL;

  /** Returns the user's permissions, or null if refused. Absent credentials are empty strings. */
  @Nullable Permissions authenticate(String user, String password);

  /** Returns false while the users file is unreadable or invalid, when every user is refused. */
  default boolean isAvailable() {
    return true;
  }

  /**
   * Returns whether this server has a valid users file without {@code user}. That includes a new
   * user whose entry has reached only other servers.
   */
  default boolean isUserAbsent(String user) {
    return false;
  }

  /**
   * Runs {@code listener}, on any thread, after the results of the other methods may have changed.
   * It must not block. Returns the action that removes it.
   */
  default Runnable addListener(Runnable listener) {
    return () -> {};
  }
}
