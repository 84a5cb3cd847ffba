package io.meridel.server.session;

import io.meridel.wire.client.ErrorCode;

/** A client's request cannot be served. The message is sent to the client. */
public final class SessionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public SessionException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }

  /** Throws {@code LIMIT_EXCEEDED} if {@code count} of {@code resource} is over {@code limit}. */
  public static void checkLimit(String resource, long count, long limit) {
    if (count > limit) {
      throw new SessionException(
          ErrorCode.LIMIT_EXCEEDED, count + " " + resource + " exceed the limit of " + limit);
    }
  }
}
