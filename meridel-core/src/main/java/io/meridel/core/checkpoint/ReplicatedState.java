package io.meridel.core.checkpoint;

import io.meridel.wire.ControlRecord;

/** The state that every server derives from the control records that it delivers. */
public interface ReplicatedState {
  /** Drops the state that a baseline replaces if it covers all of this server's deliveries. */
  void clearSuperseded();

  /** Runs before the record that adopts {@code baseline} is appended, and not in recovery. */
  void prepareAdoption(NodeSnapshot baseline);

  void applyControlRecord(ControlRecord record);
}
