package io.meridel.core.progress;

import io.meridel.core.stream.StreamArchive;
import io.meridel.core.stream.StreamTable;

final class TestStreams {
  private TestStreams() {}

  /** Creates a table for tests that archive no stream. */
  static StreamTable createTable() {
    return new StreamTable(
        new StreamArchive() {
          @Override
          public byte[] readArchivedStream(long stream) {
            return new byte[0];
          }

          @Override
          public void archiveStream(long stream, byte[] state) {
            throw new AssertionError("stream " + stream + " was archived");
          }
        });
  }
}
