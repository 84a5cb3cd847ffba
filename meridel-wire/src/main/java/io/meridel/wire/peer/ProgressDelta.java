package io.meridel.wire.peer;

import java.util.List;

/**
 * The rows of a table that changed after {@code baseVersion}, as of {@code version}. An empty row
 * removes its stream.
 */
public record ProgressDelta(long baseVersion, long version, List<Change> changes) {
  /** The base version of a delta that replaces the whole table. */
  public static final long FULL_STATE = 0;

  /**
   * A changed row. Its stream is none if the stream has had the small number {@code key} since the
   * base version, which halves the size of the row.
   */
  public record Change(int key, ProgressRow row) {}
}
