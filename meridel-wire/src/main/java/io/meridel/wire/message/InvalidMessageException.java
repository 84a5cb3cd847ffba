package io.meridel.wire.message;

import io.meridel.wire.RefusalReason;

/** A message is over a limit or has an invalid subject. */
public final class InvalidMessageException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final RefusalReason reason;

  public InvalidMessageException(RefusalReason reason, String message) {
    super(message);
    this.reason = reason;
  }

  /** Returns {@code TOO_LARGE} or {@code INVALID_MESSAGE}. */
  public RefusalReason getReason() {
    return reason;
  }
}
