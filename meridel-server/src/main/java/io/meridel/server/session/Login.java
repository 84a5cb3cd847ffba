package io.meridel.server.session;

import io.meridel.server.security.Authenticator;
import io.meridel.server.security.Permissions;
import io.meridel.server.security.Sha256;
import io.meridel.wire.client.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Accepted credentials, which are checked again when the users change. Thread-safe. */
public final class Login {
  private final Authenticator authenticator;
  private final String user;
  private final String owner;
  private final String password;
  private final Permissions permissions;

  private Login(
      Authenticator authenticator, String user, String password, Permissions permissions) {
    this.authenticator = authenticator;
    this.user = user;
    this.owner = authenticator.getOwner(user);
    this.password = password;
    this.permissions = permissions;
  }

  /** Throws a {@link SessionException} unless {@code authenticator} accepts the credentials. */
  public static Login authenticate(Authenticator authenticator, String user, String password) {
    Permissions permissions = authenticator.authenticate(user, password);
    if (permissions == null) {
      throw createRefusal(
          authenticator, ErrorCode.AUTHENTICATION_FAILED, "wrong or missing user or password");
    }
    return new Login(authenticator, user, password, permissions);
  }

  public String getUser() {
    return user;
  }

  /** See {@link Authenticator#getOwner}. */
  public String getOwner() {
    return owner;
  }

  /** Returns the permissions at the time of the authentication. */
  public Permissions getPermissions() {
    return permissions;
  }

  /**
   * Returns what {@link Authenticator#findPermissions} takes, for a message that outlives its
   * connection.
   */
  public String hashPassword() {
    return Sha256.computeHex(password);
  }

  /** Returns why the credentials no longer give {@link #getPermissions}, or null if they do. */
  public @Nullable SessionException findRevocation() {
    Permissions current = authenticator.authenticate(user, password);
    if (current == null) {
      return createRefusal(
          authenticator,
          ErrorCode.NOT_AUTHORIZED,
          "user " + user + " was removed or has a new password");
    }
    return current.equals(permissions)
        ? null
        : new SessionException(
            ErrorCode.UNAVAILABLE, "the permissions of user " + user + " have changed; reconnect");
  }

  /** Without its users the fault is this server's, so the client tries another. */
  private static SessionException createRefusal(
      Authenticator authenticator, ErrorCode code, String message) {
    String reason = authenticator.findUnavailableReason();
    return reason == null
        ? new SessionException(code, message)
        : new SessionException(ErrorCode.UNAVAILABLE, reason);
  }
}
