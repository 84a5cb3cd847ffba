package io.meridel.core.sequencing;

import io.meridel.core.retention.Budget;
import io.meridel.core.runtime.Context;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.Subjects;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Stores a further copy of a retained message that is durably delivered here. The copy depends on
 * that delivery, so it is a duplicate at every server, and changes only the retained state.
 */
public final class CopyWriter {
  private final Admission admission;
  private final LocalControlWriter writer;

  public CopyWriter(Context context, Admission admission, Sequencer sequencer) {
    this.admission = admission;
    this.writer = new LocalControlWriter(context.getRandom(), admission, sequencer);
  }

  /**
   * Writes a copy of {@code message} that replaces the values in {@code predecessors}, which must
   * be durably delivered. Returns false if this server cannot store a send now.
   */
  public boolean tryWriteCopy(RetainedMessage message, Frontier predecessors) {
    Budget budget = admission.getBudget();
    if (admission.findSendBlockReason() != null
        || !budget.canSubmit(Math.toIntExact(message.computeBytes()))) {
      return false;
    }
    MessageBlockBuilder builder = new MessageBlockBuilder();
    builder.add(
        Subjects.encode(message.subject()),
        message.encodedHeaders(),
        ByteBuffer.wrap(message.payload()));
    SharedBuffer envelope =
        RetainedBlocks.createEnvelope(
            builder.build(),
            new RetainedBlocks.Context(predecessors, Frontier.EMPTY, 0, true, true));
    budget.addSubmittedBytes(envelope.size());
    writer.writeRun(
        new ProducerRun(message.id().producer(), message.id().sequence(), 1),
        List.of(),
        envelope,
        _ -> budget.addSubmittedBytes(-envelope.size()));
    return true;
  }

  public void resubmitIfClosed() {
    if (writer.hasUnacknowledgedRuns()) {
      writer.resubmitIfClosed();
    }
  }
}
