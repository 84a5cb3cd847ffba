package io.meridel.wire.message;

import io.meridel.wire.MalformedDataException;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.ProducerRuns;
import java.util.List;

/** Maps ascending message indexes to ids, through the producer runs of a batch. */
public final class MessageIdResolver {
  private final ProducerRuns.Cursor run;
  private long runEndIndex;

  public MessageIdResolver(List<ProducerRun> runs) {
    this.run = ProducerRuns.copyOf(runs).createCursor();
  }

  /** Returns the id of the message at {@code index}, which is not below that of the last call. */
  public MessageId resolveId(int index) {
    while (index >= runEndIndex) {
      if (!run.advance()) {
        throw new MalformedDataException("producer runs end before message " + index);
      }
      runEndIndex += run.getCount();
    }
    return new MessageId(
        new ProducerId(run.getProducerHigh(), run.getProducerLow()),
        run.getFirstSequence() + run.getCount() - (runEndIndex - index));
  }
}
