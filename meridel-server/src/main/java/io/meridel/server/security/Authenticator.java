package io.meridel.server.security;

import org.jspecify.annotations.Nullable;

/** Checks a client's credentials. Calls are thread-safe and never block. */
public interface Authenticator {
  /** The authenticator of a cluster without security. */
  Authenticator ALLOW_ALL = (user, password) -> Permissions.ALL;

  /** No user name has this character. */
  char GENERATION_SEPARATOR = '#';

  /** Returns the user name in a result of {@link #getOwner}. */
  static String parseUser(String owner) {
    int index = owner.indexOf(GENERATION_SEPARATOR);
    return index < 0 ? owner : owner.substring(0, index);
  }

  /** Returns the user's permissions, or null if refused. Absent credentials are empty strings. */
  @Nullable Permissions authenticate(String user, String password);

  /**
   * Returns the permissions of a user who has authenticated earlier, or null if it no longer has
   * that password. The default is for authenticators that ignore passwords.
   */
  default @Nullable Permissions findPermissions(String user, String passwordSha256) {
    return authenticate(user, "");
  }

  /** Returns why this server refuses every user, or null if it knows them. */
  default @Nullable String findUnavailableReason() {
    return null;
  }

  /**
   * Returns the owner of {@code user}'s sessions and durable subscriptions, which no later user of
   * that name shares.
   */
  default String getOwner(String user) {
    return user;
  }

  /**
   * Returns whether {@code owner} is removed. A user who is only absent counts once this server has
   * {@code caughtUp}. That includes a new user whose entry is only in the files of other servers.
   */
  default boolean isOwnerRemoved(String owner, boolean caughtUp) {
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
