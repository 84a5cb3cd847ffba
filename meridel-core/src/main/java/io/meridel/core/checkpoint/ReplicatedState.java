package io.meridel.core.checkpoint;

import io.meridel.wire.ControlRecord;

/** The state that every server derives from the control records that it delivers. */
public interface ReplicatedState {
  /** Drops the state that a baseline replaces if it covers all of this server's deliveries. */
  void clearSuperseded();

  void applyControlRecord(ControlRecord record);
}
