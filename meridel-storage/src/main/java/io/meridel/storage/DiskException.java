package io.meridel.storage;

/** A file operation failed, or the data directory cannot be used. The message names the file. */
public class DiskException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DiskException(String message) {
    super(message);
  }

  public DiskException(String message, Throwable cause) {
    super(message, cause);
  }
}
