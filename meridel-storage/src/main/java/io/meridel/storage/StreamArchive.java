package io.meridel.storage;

/** The states of old streams, on disk. */
public interface StreamArchive {
  /** Returns the state that was last archived for {@code stream}, or an empty array. */
  byte[] readArchivedStream(long stream);

  /** Stores a state. The next checkpoint persists it; until then the previous one must imply it. */
  void archiveStream(long stream, byte[] state);
}
