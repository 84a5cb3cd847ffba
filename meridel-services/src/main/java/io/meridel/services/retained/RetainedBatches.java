package io.meridel.services.retained;

import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.journal.JournalRecord.RetainedDelivery;
import io.meridel.protocol.journal.JournalRecord.RetainedSaved;
import io.meridel.protocol.journal.JournalRecord.RetainedUnsaved;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  final ArrayDeque<UnsavedDelivery> unsaved = new ArrayDeque<>();

  /** The unsaved deliveries that the state in memory lacks too. */
  final ArrayDeque<UnsavedDelivery> unapplied = new ArrayDeque<>();

  /** The unsaved deliveries before the replayed ones, until recovery ends. */
  private final List<RetainedDelivery> checkpointEntries = new ArrayList<>();

  private RetainedSaved saved = NOTHING_SAVED;
  private Frontier missing = Frontier.EMPTY;

  /** Notes the delivery of a batch with retained messages. */
  public void onDelivered(DeliveredBatch batch, long journalIndex) {
    UnsavedDelivery delivery = UnsavedDelivery.create(batch, journalIndex);
    unsaved.add(delivery);
    unapplied.add(delivery);
  }

  /** Returns the events of a checkpoint. There are none until a message is retained. */
  public List<JournalRecord.Event> listLocalEvents() {
    return saved.equals(NOTHING_SAVED) && unsaved.isEmpty() && missing.isEmpty()
        ? List.of()
        : List.of(
            saved,
            new RetainedUnsaved(
                unsaved.stream().map(UnsavedDelivery::toCheckpointEntry).toList(), missing));
  }

  /** Applies an event of the journal or of a checkpoint. Other kinds have no effect. */
  public void applyEvent(JournalRecord.Event event) {
    if (event instanceof RetainedSaved files) {
      saved = files;
      while (!unsaved.isEmpty() && unsaved.element().journalIndex() < files.endIndex()) {
        unsaved.remove();
      }
    } else if (event instanceof RetainedUnsaved rest) {
      checkpointEntries.addAll(rest.deliveries());
      addMissing(rest.missing());
    }
  }

  /** Restores the deliveries of the checkpoint that are still unsaved after the replay. */
  public void completeRecovery(Journal journal) {
    for (RetainedDelivery entry : checkpointEntries.reversed()) {
      if (entry.journalIndex() < saved.endIndex()) {
        break;
      }
      UnsavedDelivery delivery = readDelivery(journal, entry);
      if (delivery == null) {
        addMissing(Frontier.of(entry.stream(), entry.firstSequence()));
      } else {
        unsaved.addFirst(delivery);
      }
    }
    checkpointEntries.clear();
  }

  /** Returns null if {@code entry} has duplicates and its journal record is freed or damaged. */
  private static @Nullable UnsavedDelivery readDelivery(Journal journal, RetainedDelivery entry) {
    if (!entry.hasDuplicates()) {
      return new UnsavedDelivery(
          entry.journalIndex(), entry.stream(), entry.firstSequence(), List.of(), List.of());
    }
    JournalRecord record = journal.read(entry.journalIndex());
    if (record != null && record.event() instanceof JournalRecord.Delivered delivered) {
      for (DeliveredBatch batch : delivered.batches()) {
        if (batch.stream() == entry.stream() && batch.firstSequence() == entry.firstSequence()) {
          return UnsavedDelivery.create(batch, entry.journalIndex());
        }
      }
    }
    return null;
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
  void markMissing(UnsavedDelivery delivery) {
    unsaved.remove(delivery);
    unapplied.remove(delivery);
    addMissing(Frontier.of(delivery.stream(), delivery.firstSequence()));
  }
}
