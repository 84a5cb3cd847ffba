package io.meridel.json;

/** JSON input does not have the expected form. */
public final class InvalidInputException extends Exception {
  private static final long serialVersionUID = 1;

  private final String reason;

  public InvalidInputException(String detail) {
    this("invalid_input", detail);
  }

  public InvalidInputException(String reason, String detail) {
    super(detail);
    this.reason = reason;
  }

  public String getReason() {
    return reason;
  }
}
