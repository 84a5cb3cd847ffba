package io.meridel.wire.message;

import io.meridel.wire.MalformedDataException;
import io.meridel.wire.ProducerRun;
import java.util.List;

/** Maps ascending message indexes to ids, through the producer runs of a batch. */
public final class MessageIdResolver {
  private final List<ProducerRun> runs;
  private int runIndex;
  private long runStartIndex;

  public MessageIdResolver(List<ProducerRun> runs) {
    this.runs = runs;
  }

  /** Returns the id of the message at {@code index}, which is not below that of the last call. */
  public MessageId resolveId(int index) {
    for (; runIndex < runs.size(); runIndex++) {
      ProducerRun run = runs.get(runIndex);
      if (index - runStartIndex < run.count()) {
        return new MessageId(run.producer(), run.firstSequence() + index - runStartIndex);
      }
      runStartIndex += run.count();
    }
    throw new MalformedDataException("producer runs end before message " + index);
  }
}
