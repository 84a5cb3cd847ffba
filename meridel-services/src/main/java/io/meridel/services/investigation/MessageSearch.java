package io.meridel.services.investigation;

import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.message.MessageId;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the position of a message by its id, for which a server has no index.
 *
 * <p>A producer's numbers ascend in the journal, so any of its runs halves the range to search.
 * Each probe reads forward to the next such run. The probes start near the end, so a producer with
 * one message costs twice the records since then. Undelivered batches are searched afterwards.
 */
final class MessageSearch {
  /** Bounds a step to about a millisecond. A run costs 1. */
  private static final int MAX_STEP_COST = 16_384;

  private static final int RECORD_COST = 64;

  private final Context context;
  private final HeaderReader headers;
  private final Journal journal;
  private final StreamTable streams;
  private final Consumer<Runnable> nextStep;
  private final MessageId id;
  private final ProducerId numberingKey;
  private final long deadline;
  private final Consumer<Investigation.SearchResult> callback;
  private final ArrayDeque<StreamState> heldStreams = new ArrayDeque<>();
  private long startIndex;
  private long endIndex;
  private long probeIndex;
  private long nextIndex;
  private long windowSize = 64;
  private boolean foundLower;
  private boolean foundHigher;
  private @Nullable Position found;

  MessageSearch(
      Context context,
      Journal journal,
      StreamTable streams,
      Consumer<Runnable> nextStep,
      MessageId id,
      long timeoutMicros,
      Consumer<Investigation.SearchResult> callback) {
    this.context = context;
    this.headers = new HeaderReader(context.getLog());
    this.journal = journal;
    this.streams = streams;
    this.nextStep = nextStep;
    this.id = id;
    this.numberingKey = id.producer().getNumberingKey();
    this.deadline = context.getNow() + timeoutMicros;
    this.callback = callback;
  }

  void start(boolean delivered) {
    if (delivered) {
      startIndex = journal.getStart();
      endIndex = context.getLog().getJournalEnd();
      startProbe();
      searchJournal(false);
    } else {
      // A backlog can be large, and a held message is mostly in a side stream.
      streams.getUndelivered().stream()
          .filter(stream -> stream.getReceived() > stream.getDeliveryAppended())
          .sorted(Comparator.comparing(stream -> !stream.isSideStream()))
          .forEach(heldStreams::add);
      searchHeld(0);
    }
  }

  private void startProbe() {
    probeIndex = Math.max((startIndex + endIndex) >>> 1, endIndex - windowSize);
    nextIndex = probeIndex;
    windowSize = Math.min(2 * windowSize, endIndex);
  }

  /** {@code prefetched}: a small cache may have dropped the next record again. */
  private void searchJournal(boolean prefetched) {
    for (int cost = 0;
        found == null && startIndex < endIndex && !isTimedOut();
        prefetched = false) {
      if (cost >= MAX_STEP_COST) {
        nextStep.accept(() -> searchJournal(false));
        return;
      }
      if (!prefetched && journal.prefetchRecord(nextIndex, () -> searchJournal(true))) {
        return;
      }
      cost += visitRecord(journal.read(nextIndex++));
      if (foundLower) {
        startIndex = nextIndex;
        startProbe();
      } else if (foundHigher || nextIndex >= endIndex) {
        endIndex = probeIndex;
        startProbe();
      }
    }
    finish(startIndex < endIndex);
  }

  /** Returns the cost. */
  private int visitRecord(@Nullable JournalRecord record) {
    foundLower = false;
    foundHigher = false;
    int cost = RECORD_COST;
    if (record != null && record.event() instanceof JournalRecord.Delivered delivery) {
      for (DeliveredBatch batch : delivery.batches()) {
        cost += batch.runs().size();
        batch.forEachRun(
            (run, sequence, duplicateCount) ->
                visitRun(run, batch.stream(), sequence, duplicateCount));
      }
    }
    return cost;
  }

  private void visitRun(ProducerRun run, long stream, long streamSequence, int duplicateCount) {
    if (duplicateCount == run.count() || !run.producer().getNumberingKey().equals(numberingKey)) {
      return;
    }
    if (run.getLastSequence() < id.sequence()) {
      foundLower = true;
    } else if (run.firstSequence() + duplicateCount > id.sequence()) {
      foundHigher = true;
    } else if (run.producer().equals(id.producer())) {
      found = new Position(stream, streamSequence + id.sequence() - run.firstSequence());
    }
  }

  /** Continues in the first of {@code heldStreams}, after {@code searchedSequence}. */
  private void searchHeld(long searchedSequence) {
    StreamState stream = heldStreams.peek();
    if (stream == null || found != null || isTimedOut()) {
      finish(stream != null);
      return;
    }
    long sequence = Math.max(searchedSequence, stream.getDeliveryAppended()) + 1;
    headers.readHeader(
        stream.getId(),
        sequence,
        header -> {
          if (header != null) {
            visitHeader(header);
          }
          if (header != null && header.computeLastSequence() < stream.getReceived()) {
            searchHeld(header.computeLastSequence());
          } else {
            heldStreams.remove();
            nextStep.accept(() -> searchHeld(0));
          }
        });
  }

  private void visitHeader(BatchHeader header) {
    long sequence = header.firstSequence();
    for (ProducerRun run : header.runs()) {
      visitRun(run, header.stream(), sequence, 0);
      sequence += run.count();
    }
  }

  private boolean isTimedOut() {
    return context.getNow() >= deadline;
  }

  private void finish(boolean hasUnsearchedPart) {
    callback.accept(new Investigation.SearchResult(found, found == null && hasUnsearchedPart));
  }
}
