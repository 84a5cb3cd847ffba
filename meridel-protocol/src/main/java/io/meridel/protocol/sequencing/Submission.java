package io.meridel.protocol.sequencing;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * One run on its way into a stream.
 *
 * @param user the authenticated publisher, or empty
 * @param controlRecords the run's messages if they are control records, else empty
 * @param block the run's application messages, else empty
 * @param onStored called once if the run is acknowledged
 */
record Submission(
    ProducerRun run,
    String user,
    List<ControlRecord> controlRecords,
    SharedBuffer block,
    Consumer<Receipt> onStored) {
  /** Where a run is stored, and the dependencies of its batch. */
  record Receipt(long stream, long streamSequence, Frontier dependencies, List<String> storedOn) {
    /** Returns the token of the run's last message. */
    Frontier computeToken(int messageCount) {
      return dependencies.advance(stream, streamSequence + messageCount - 1);
    }
  }

  /** Counts the block and any session updates. Other control records are small. */
  int computeBytes() {
    int bytes = block.size();
    for (ControlRecord record : controlRecords) {
      if (record instanceof ControlRecord.SessionUpdates sessions) {
        bytes += sessions.updates().stream().mapToInt(update -> update.length).sum();
      }
    }
    return bytes;
  }

  boolean isControl() {
    return !controlRecords.isEmpty();
  }
}
