package io.meridel.wire.peer;

import java.util.List;

/**
 * The rows of a table that changed after {@code baseVersion}, as of {@code version}. An empty row
 * removes its stream.
 */
public record ProgressDelta(long baseVersion, long version, List<StreamProgress> rows) {
  /** The base version of a delta that replaces the whole table. */
  public static final long FULL_STATE = 0;
}
