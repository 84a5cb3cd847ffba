package io.meridel.protocol.delivery;

import io.meridel.protocol.Rule;
import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.MessageCounts;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.stream.Stripes;
import io.meridel.storage.Log;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.ProducerRuns;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Applies deliveries to the node's state, in the same way while running and during recovery. */
public final class DeliveryState {
  private final Context context;
  private final StreamTable streams;
  private final MessageCounts counts;
  private final ControlHandler controlHandler;
  private final ObjLongConsumer<DeliveredBatch> retainedHandler;
  private final ProducerMarks marks;
  private final NamedMarks namedMarks;

  /** Receives each delivered control record with its position. */
  public interface ControlHandler {
    void apply(ControlRecord record, long stream, long sequence);
  }

  /** {@code retainedHandler} gets each batch with retained messages, and its journal index. */
  public DeliveryState(
      Context context,
      StreamTable streams,
      MessageCounts counts,
      ControlHandler controlHandler,
      ObjLongConsumer<DeliveredBatch> retainedHandler) {
    this.context = context;
    this.streams = streams;
    this.counts = counts;
    this.controlHandler = controlHandler;
    this.retainedHandler = retainedHandler;
    this.namedMarks = new NamedMarks(context.getLog(), counts);
    this.marks = new ProducerMarks(context.getLog(), counts, namedMarks);
  }

  /** Decides which messages of the next batch are duplicates, and applies its delivery. */
  DeliveredBatch deliver(HeldQueue.Entry entry) {
    Log log = context.getLog();
    BatchHeader header = entry.header();
    long lastSequence = entry.lastSequence();
    List<Integer> duplicateCounts =
        entry.totals() != null
                && log.extendProducerMarks(entry.totals(), entry.firstSequence(), lastSequence)
            ? List.of()
            : marks.raiseMarks(header.runs());
    Frontier opening = header.firstSequence() == 1 ? header.dependencies() : Frontier.EMPTY;
    DeliveredBatch batch =
        new DeliveredBatch(
            header.stream(),
            header.firstSequence() | (header.hasRetained() ? BatchHeader.RETAINED_FLAG : 0),
            lastSequence,
            opening,
            header.runs(),
            context.isEnabled(Rule.DEDUPLICATE) ? duplicateCounts : List.of(),
            header.controlRecords());
    apply(batch, log.getJournalEnd());
    return batch;
  }

  /** Passes over a range that is declared lost. */
  DeliveredBatch skip(ControlRecord.LostStreamRange range) {
    context.logWarning(
        "passing over messages %d..%d of stream %s, which an operator has declared lost"
            .formatted(range.firstSequence(), range.lastSequence(), Ids.format(range.stream())));
    DeliveredBatch batch = DeliveredBatch.createLoss(range);
    replay(batch, context.getLog().getJournalEnd());
    return batch;
  }

  /** Applies a delivery from the journal record at {@code journalIndex} again. */
  public void replay(DeliveredBatch batch, long journalIndex) {
    if (context.isEnabled(Rule.PERSIST_PRODUCER_MARKS)) {
      marks.raiseMarks(batch.runs());
    }
    apply(batch, journalIndex);
  }

  private void apply(DeliveredBatch batch, long journalIndex) {
    StreamState stream = streams.get(batch.stream());
    if (batch.firstSequence() == 1) {
      streams.markFirstDelivery(stream, batch.opening(), journalIndex);
      if (stream.isSideStream()
          && Stripes.decodeIndex(batch.stream()) == Stripes.NAMED_GAP_INDEX
          && !batch.isLoss()) {
        ProducerRun run = batch.runs().getFirst();
        controlHandler.apply(
            new ControlRecord.GapStart(
                batch.stream(), run.producer().getNumberingKey(), run.firstSequence()),
            batch.stream(),
            1);
      }
    }
    streams.advanceDeliveryAppended(stream, batch.lastSequence());
    if (batch.hasRetained()) {
      retainedHandler.accept(batch, journalIndex);
    }
    boolean control = !batch.controlRecords().isEmpty();
    if (!control && batch.duplicateCounts().isEmpty()) {
      int messageCount = ProducerRuns.copyOf(batch.runs()).getMessageCount();
      counts.addRun(batch.stream(), batch.firstSequence(), messageCount, 0);
      return;
    }
    batch.forEachRun(
        (run, sequence, duplicateCount) -> {
          counts.addRun(
              batch.stream(), sequence, run.count(), control ? run.count() : duplicateCount);
          if (control && !batch.isLoss()) {
            int offset = (int) (sequence - batch.firstSequence());
            for (int index = duplicateCount; index < run.count(); index++) {
              ControlRecord record = batch.controlRecords().get(offset + index);
              if (record instanceof ControlRecord.UndigestedPrefix prefix) {
                namedMarks.applyPrefix(prefix);
              }
              controlHandler.apply(record, batch.stream(), sequence + index);
            }
          }
        });
  }
}
