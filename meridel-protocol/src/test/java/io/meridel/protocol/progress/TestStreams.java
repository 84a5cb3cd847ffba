package io.meridel.protocol.progress;

import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.StreamArchive;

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
