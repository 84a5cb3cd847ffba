package io.meridel.protocol.service;

import io.meridel.protocol.journal.JournalRecord;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.peer.PeerFrame;
import java.util.List;

/**
 * State that every server derives from the control records that it delivers. The protocol thread
 * makes all calls. Each service gets all records, events and frames, and ignores those of others.
 */
public interface ReplicatedStateMachine {
  /**
   * Applies a record at its delivery, in recovery, or from a snapshot. A peer's snapshot is applied
   * on top of this server's state, so a record may be repeated or arrive after its successors.
   * Concurrent records must commute. This must not publish, since recovery repeats it.
   */
  void applyRecord(ControlRecord record);

  /** Returns the snapshot: immutable records from which {@link #applyRecord} restores the state. */
  List<ControlRecord> listRecords();

  /** Runs before the records of a peer's snapshot that covers all of this server's deliveries. */
  default void clearSuperseded() {}

  /** Returns the events from which {@link #replayEvent} restores what only this server keeps. */
  default List<JournalRecord.Event> listLocalEvents() {
    return List.of();
  }

  /** Applies an event of this server's checkpoint or journal, during recovery. */
  default void replayEvent(JournalRecord.Event event) {}

  /** Runs once, after the last record and event of recovery. */
  default void completeRecovery() {}

  /** Reports a new control connection with {@code server}, before any frame from it. */
  default void onConnected(long server) {}

  /** Handles a frame from the server {@code sender} that no part of the protocol consumes. */
  default void onFrame(long sender, PeerFrame frame) {}

  /** Runs at the end of each tick of the node. */
  default void runTimers() {}
}
