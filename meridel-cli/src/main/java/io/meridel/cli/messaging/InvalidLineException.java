package io.meridel.cli.messaging;

/** An input line does not describe a message. */
final class InvalidLineException extends Exception {
  private static final long serialVersionUID = 1;

  private final String reason;

  InvalidLineException(String detail) {
    this("invalid_input", detail);
  }

  InvalidLineException(String reason, String detail) {
    super(detail);
    this.reason = reason;
  }

  String getReason() {
    return reason;
  }
}
