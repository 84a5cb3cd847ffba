package io.meridel.wire;

/** Bytes from a socket, a file or a token do not follow their format. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }
}
