package io.meridel.core.delivery;

import io.meridel.core.journal.DeliveredBatch;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Log;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.ControlRecord.GapStart;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Reads the journal backwards to the messages that the delivered streams of some gaps followed. */
final class GapSearch {
  /** Bounds a step to a few milliseconds. */
  private static final int MAX_COST_PER_STEP = 16_384;

  /** The cost of a journal record, in addition to 1 for each run. */
  private static final int RECORD_COST = 64;

  private final Log log;
  private final StreamTable streams;
  private final BiConsumer<Long, Frontier> tokenHandler;

  /** By the high half of the producer. */
  private final Map<Long, List<GapStart>> pending = new HashMap<>();

  private long endIndex;

  /** {@code tokenHandler} gets each stream with its token, which is empty if it is trimmed. */
  GapSearch(
      Log log, StreamTable streams, List<GapStart> gaps, BiConsumer<Long, Frontier> tokenHandler) {
    this.log = log;
    this.streams = streams;
    this.tokenHandler = tokenHandler;
    for (GapStart gap : gaps) {
      pending.computeIfAbsent(gap.producer().high(), _ -> new ArrayList<>()).add(gap);
      endIndex = Math.max(endIndex, Math.min(getDeliveryIndex(gap), log.getJournalEnd() - 1) + 1);
    }
  }

  /** Reads some records, and returns whether the search has ended. */
  boolean runStep() {
    for (int cost = 0;
        !pending.isEmpty() && endIndex > log.getJournalStart();
        cost += RECORD_COST) {
      if (cost >= MAX_COST_PER_STEP) {
        return false;
      }
      byte[] bytes = log.readJournal(--endIndex);
      if (bytes != null
          && JournalRecord.CODEC.decode(bytes).event()
              instanceof JournalRecord.Delivered delivery) {
        for (DeliveredBatch batch : delivery.batches()) {
          batch.forEachRun(
              (run, streamSequence, duplicateCount) ->
                  visitRun(run, batch.stream(), streamSequence, duplicateCount));
          cost += batch.runs().size();
        }
      }
    }
    pending.values().stream()
        .flatMap(List::stream)
        .forEach(gap -> tokenHandler.accept(gap.stream(), Frontier.EMPTY));
    return true;
  }

  private void visitRun(ProducerRun run, long stream, long streamSequence, int duplicateCount) {
    pending.computeIfPresent(
        run.producer().high(),
        (_, gaps) -> {
          gaps.removeIf(
              gap -> {
                long offset = gap.firstSequence() - 1 - run.firstSequence();
                boolean found =
                    offset >= duplicateCount
                        && offset < run.count()
                        && endIndex <= getDeliveryIndex(gap);
                if (found) {
                  tokenHandler.accept(gap.stream(), readToken(stream, streamSequence + offset));
                }
                return found;
              });
          return gaps.isEmpty() ? null : gaps;
        });
  }

  private long getDeliveryIndex(GapStart gap) {
    return streams.get(gap.stream()).getFirstJournalIndex();
  }

  private Frontier readToken(long stream, long sequence) {
    BatchLocation location = log.findBatch(stream, sequence);
    BatchHeader header = location == null ? null : log.readHeader(location);
    return header == null ? Frontier.of(stream, sequence) : header.getToken(sequence);
  }
}
