package io.meridel.services.group;

/** A limit forbids a further group membership now. The message names it. */
public final class JoinRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  JoinRefusedException(String message) {
    super(message, null, false, false);
  }
}
