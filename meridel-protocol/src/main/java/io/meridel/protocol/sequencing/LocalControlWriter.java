package io.meridel.protocol.sequencing;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Writes control records into this server's own stream. A declaration of a lost range needs that,
 * since the stream of another sequencer may depend on the range.
 */
final class LocalControlWriter {
  private final RandomGenerator random;
  private final Admission admission;
  private final Sequencer sequencer;
  private final ArrayDeque<Submission> unacknowledged = new ArrayDeque<>();
  private StreamWriter writer;

  LocalControlWriter(RandomGenerator random, Admission admission, Sequencer sequencer) {
    this.random = random;
    this.admission = admission;
    this.sequencer = sequencer;
    this.writer = sequencer.getSharedWriter(0);
  }

  /** {@code onStored} gets the record's token. */
  void write(ControlRecord record, Consumer<Frontier> onStored) {
    resubmitIfClosed();
    unacknowledged.add(
        new Submission(
            new ProducerRun(ProducerId.generateControl(random), 1, 1),
            "",
            List.of(record),
            Publishing.NO_BLOCK,
            receipt -> {
              unacknowledged.remove();
              onStored.accept(receipt.computeToken(1));
            }));
    append(unacknowledged.getLast());
  }

  void resubmitIfClosed() {
    if (writer.isClosed()) {
      writer = sequencer.getSharedWriter(0);
      unacknowledged.forEach(this::append);
    }
  }

  private void append(Submission submission) {
    admission.forgetUnreceivedAcknowledgements();
    writer.append(submission, admission.getDependencies(), Ids.NONE);
  }
}
