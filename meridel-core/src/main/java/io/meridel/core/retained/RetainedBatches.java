package io.meridel.core.retained;

import io.meridel.core.journal.DeliveredBatch;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.journal.JournalRecord.RetainedDelivery;
import io.meridel.core.journal.JournalRecord.RetainedSaved;
import io.meridel.core.journal.JournalRecord.RetainedUnsaved;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * What the files of the retained state lack. It changes in the same way while running and during
 * recovery.
 *
 * <p>Invariant: each delivered batch with retained messages is covered by the saved cursor, is one
 * of the unsaved deliveries, or is covered by the missing frontier.
 */
public final class RetainedBatches {
  private static final RetainedSaved NOTHING_SAVED =
      new RetainedSaved(List.of(), Frontier.EMPTY, 0);

  final ArrayDeque<RetainedDelivery> unsaved = new ArrayDeque<>();

  /** The unsaved deliveries that the state in memory lacks too. */
  final ArrayDeque<RetainedDelivery> unapplied = new ArrayDeque<>();

  private RetainedSaved saved = NOTHING_SAVED;
  private Frontier missing = Frontier.EMPTY;

  /** Notes the delivery of a batch with retained messages. */
  public void onDelivered(DeliveredBatch batch, long journalIndex) {
    List<ProducerRun> duplicates = new ArrayList<>();
    if (!batch.duplicateCounts().isEmpty()) {
      batch.forEachRun(
          (run, _, duplicateCount) -> {
            if (duplicateCount > 0) {
              duplicates.add(new ProducerRun(run.producer(), run.firstSequence(), duplicateCount));
            }
          });
    }
    RetainedDelivery delivery =
        new RetainedDelivery(
            journalIndex,
            batch.stream(),
            batch.firstSequence(),
            batch.duplicateCounts(),
            duplicates);
    unsaved.add(delivery);
    unapplied.add(delivery);
  }

  /** Returns the events of a checkpoint. There are none until a message is retained. */
  public List<JournalRecord.Event> listLocalEvents() {
    return saved.equals(NOTHING_SAVED) && unsaved.isEmpty() && missing.isEmpty()
        ? List.of()
        : List.of(saved, new RetainedUnsaved(List.copyOf(unsaved), missing));
  }

  /** Applies an event of the journal or of a checkpoint. Other kinds have no effect. */
  public void applyEvent(JournalRecord.Event event) {
    if (event instanceof RetainedSaved files) {
      saved = files;
      while (!unsaved.isEmpty() && unsaved.element().journalIndex() < files.endIndex()) {
        unsaved.remove();
      }
    } else if (event instanceof RetainedUnsaved rest) {
      unsaved.addAll(rest.deliveries());
      addMissing(rest.missing());
    }
  }

  RetainedSaved getSaved() {
    return saved;
  }

  Frontier getMissing() {
    return missing;
  }

  void addMissing(Frontier frontier) {
    missing = missing.join(frontier);
  }

  void clearMissing() {
    missing = Frontier.EMPTY;
  }

  /** Gives up a delivery whose batch cannot be read. */
  void markMissing(RetainedDelivery delivery) {
    unsaved.remove(delivery);
    unapplied.remove(delivery);
    addMissing(Frontier.of(delivery.stream(), delivery.firstSequence()));
  }
}
