package io.meridel.core.delivery;

import io.meridel.core.log.Log;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * Bounds the digests of named messages. A digest is needed while a different message with its
 * number can still arrive. No server accepts such a message once it has delivered {@link
 * NamedIds#MIN_RETAINED_DIGESTS} later numbers, so the digest expires when those are stable and
 * nothing that was accepted earlier is outstanding.
 */
public final class DigestExpiry {
  /** Each multiple of this number starts an expiry of its name. */
  private static final int SAMPLE_INTERVAL = 1024;

  /** Digests that could expire take about 3% of the log budget, at 24 bytes each. */
  private static final int BUDGET_BYTES_PER_DIGEST = 768;

  private static final long MAX_SPARE_DIGESTS = 1 << 22;

  private record Sample(ProducerId id, long number, long stream, long streamSequence) {}

  private final Log log;
  private final StreamTable streams;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  DigestExpiry(Log log, StreamTable streams) {
    this.log = log;
    this.streams = streams;
  }

  /** Notes the first delivery of a named {@code run}, at or before {@code streamSequence}. */
  void onDelivered(ProducerRun run, long stream, long streamSequence) {
    if (run.firstSequence() % SAMPLE_INTERVAL == 0) {
      samples.add(new Sample(run.producer(), run.firstSequence(), stream, streamSequence));
    }
  }

  /** {@code hasWholeHistory} says whether all servers are in the view and nothing is held. */
  public void tick(BooleanSupplier hasWholeHistory) {
    long spareSampleCount =
        Math.min(MAX_SPARE_DIGESTS, log.getBudgetBytes() / BUDGET_BYTES_PER_DIGEST)
            / SAMPLE_INTERVAL;
    if (!isOldestDue(spareSampleCount) || !hasWholeHistory.getAsBoolean()) {
      return;
    }
    for (int count = 0; count < SAMPLE_INTERVAL && isOldestDue(spareSampleCount); count++) {
      Sample sample = samples.remove();
      log.setProducerMark(
          NamedIds.getExpiryKey(sample.id()), sample.number() - NamedIds.MIN_RETAINED_DIGESTS);
    }
  }

  private boolean isOldestDue(long spareSampleCount) {
    return samples.size() > spareSampleCount
        && streams.covers(
            StreamState::getStable,
            Frontier.of(samples.element().stream(), samples.element().streamSequence()));
  }
}
