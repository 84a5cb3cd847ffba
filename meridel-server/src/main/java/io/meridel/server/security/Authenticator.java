package io.meridel.server.security;

import org.jspecify.annotations.Nullable;

/** Checks a client's credentials. Calls are thread-safe and never block. */
public interface Authenticator {
  /** The authenticator of a cluster without security. */
  Authenticator ALLOW_ALL = (user, password) -> Permissions.ALL;

  /** Returns the user's permissions, or null if refused. Absent credentials are empty strings. */
  @Nullable Permissions authenticate(String user, String password);
}
