package io.meridel.wire.client;

import java.util.Locale;

/**
 * Why a request, a subscription or a connection failed. The ordinal is the wire value: append only.
 */
public enum ErrorCode {
  MALFORMED_FRAME,
  UNSUPPORTED_VERSION,
  AUTHENTICATION_FAILED,
  NOT_AUTHORIZED,
  WRONG_CLUSTER,
  INVALID_REQUEST,
  LIMIT_EXCEEDED,
  /** Messages after the cursor are no longer on the server. */
  CURSOR_TRIMMED,
  NOT_FOUND,
  /** The state forbids the request, as for a durable name that is already attached. */
  CONFLICT,
  /** The server cannot serve now. The client reconnects, to another server if it has one. */
  UNAVAILABLE,
  INTERNAL_ERROR,
  /**
   * The token covers messages that an operator has declared lost. Its other messages are stable.
   */
  MESSAGE_LOST;

  /** Returns the code that users see, such as {@code cursor_trimmed}. */
  public String getCode() {
    return name().toLowerCase(Locale.ROOT);
  }
}
