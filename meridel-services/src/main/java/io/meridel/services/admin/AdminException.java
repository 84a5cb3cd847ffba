package io.meridel.services.admin;

import io.meridel.wire.client.ErrorCode;

/** An administrative or durable-subscription request that changed nothing. */
public final class AdminException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private final ErrorCode code;

  public AdminException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  /** Creates the exception for a request that the cluster's state forbids. */
  static AdminException createConflict(String message) {
    return new AdminException(ErrorCode.CONFLICT, message);
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
