package io.meridel.storage;

/** The file system has no space for an allocation. Nothing written is lost, so a retry is safe. */
public final class DiskFullException extends DiskException {
  private static final long serialVersionUID = 1;

  public DiskFullException(String path, long size) {
    super("the file system has no space for " + size + " bytes in " + path);
  }
}
