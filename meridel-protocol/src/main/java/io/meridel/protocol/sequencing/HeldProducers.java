package io.meridel.protocol.sequencing;

import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The last runs of the producers in this server's side streams. This is a cache: without its entry,
 * a producer that reconnects gets a side stream of its own.
 */
final class HeldProducers {
  private static final int MAX_ENTRIES = 1 << 15;

  /** The producer's consecutive numbers in side streams. */
  private static final class Entry {
    final long firstSequence;
    final long lastSequence;
    final SideStream stream;

    /** The token of the last message, or empty until that is acknowledged. */
    Frontier token = Frontier.EMPTY;

    Entry(long firstSequence, long lastSequence, SideStream stream) {
      this.firstSequence = firstSequence;
      this.lastSequence = lastSequence;
      this.stream = stream;
    }

    boolean isContinuedBy(HeldRuns runs) {
      return firstSequence <= runs.getFirstSequence()
          && runs.getFirstSequence() <= lastSequence + 1;
    }
  }

  private final LinkedHashMap<ProducerId, Entry> entries = new LinkedHashMap<>();

  @Nullable SideStream findStream(ProducerId producer) {
    Entry entry = entries.get(producer);
    return entry == null ? null : entry.stream;
  }

  /**
   * Replaces a producer gap by a dependency on the producer's last runs, if {@code runs} continue
   * or repeat those. Returns null while they await their acknowledgement, since they may yet be
   * lost.
   */
  @Nullable HeldRuns resolveGap(HeldRuns runs) {
    Entry entry = runs.producerGap() ? entries.get(runs.getProducer()) : null;
    if (entry == null || !entry.isContinuedBy(runs)) {
      return runs;
    }
    if (entry.token.isEmpty()) {
      return entry.stream.getWriter().isClosed() ? runs : null;
    }
    return new HeldRuns(
        runs.submissions(), runs.dependencies(), runs.missing().join(entry.token), false);
  }

  /** Omits the missing entries that the producer's last message implies, if that is among them. */
  Frontier compactMissing(HeldRuns runs) {
    Entry entry = entries.get(runs.getProducer());
    Frontier missing = runs.missing();
    if (entry == null) {
      return missing;
    }
    long stream = entry.stream.getId();
    return missing.get(stream) == entry.token.get(stream)
        ? missing.subtract(entry.token).advance(stream, missing.get(stream))
        : missing;
  }

  /** Notes appended runs, and returns the callback for the receipt of the last one. */
  Consumer<Submission.Receipt> recordAppend(HeldRuns runs, SideStream stream) {
    Entry previous = entries.get(runs.getProducer());
    long firstSequence =
        previous != null && previous.isContinuedBy(runs)
            ? previous.firstSequence
            : runs.getFirstSequence();
    Entry entry = new Entry(firstSequence, runs.getLastSequence(), stream);
    entries.putLast(runs.getProducer(), entry);
    if (entries.size() > MAX_ENTRIES) {
      entries.pollFirstEntry();
    }
    int lastCount = runs.submissions().getLast().run().count();
    return receipt -> entry.token = receipt.computeToken(lastCount);
  }

  void removeFinished() {
    while (!entries.isEmpty() && entries.firstEntry().getValue().stream.isFinished()) {
      entries.pollFirstEntry();
    }
  }
}
