package io.meridel.protocol.subscription;

import io.meridel.protocol.Rule;
import io.meridel.protocol.Subscription.ViewChange;
import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalPosition;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.storage.BatchLocation;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Turns the journal's records of views into the events of a subscription with views. */
record ViewRecords(Context context, Journal journal, StreamTable streams, Roster roster) {
  /**
   * A flush round that ends {@code previousViewId}. A subscription reads its records from {@code
   * firstIndex} on, and {@code install} is at {@code installIndex}.
   */
  record Round(
      long firstIndex, long installIndex, long previousViewId, JournalRecord.Installed install) {}

  /** Returns the view of a subscription that starts at {@code position}, or null after damage. */
  @Nullable ViewChange findInitialView(
      JournalPosition position, CurrentView currentView, Frontier cursor) {
    List<Long> members = findViewMembers(position, currentView);
    return members == null
        ? null
        : new ViewChange(false, position.viewId(), roster.getSortedNames(members), true, cursor);
  }

  /**
   * Passes the round's batches that are in the cut to {@code output}, which adds them to {@code
   * shownSet}. Returns the view changes that follow them, or none if {@code reader} returns null.
   */
  List<ViewChange> showCut(
      ShownSet shownSet,
      Round round,
      LongFunction<@Nullable JournalRecord> reader,
      Consumer<DeliveredBatch> output) {
    // A stream that was opened before the flush implies none of the batches after it.
    Frontier cut =
        streams.expand(
            round.install().cut(), stream -> stream.getFirstJournalIndex() < round.firstIndex());
    List<DeliveredBatch> postponed = new ArrayList<>();
    for (long index = round.firstIndex(); index < round.installIndex(); index++) {
      JournalRecord record = reader.apply(index);
      if (record == null) {
        return List.of();
      }
      for (DeliveredBatch batch : JournalSubscription.getBatches(record)) {
        if (batch.lastSequence() > cut.get(batch.stream()) && !shownSet.covers(batch)) {
          if (context.isEnabled(Rule.CUT_COVERS_ANY_COPY)) {
            shownSet.defer(batch);
          }
        } else {
          postponed.add(batch);
          showUnblocked(shownSet, postponed, output);
        }
      }
    }
    postponed.forEach(output);
    shownSet.clearDeferred();
    return listChanges(round, cut, shownSet.getCursor());
  }

  private List<ViewChange> listChanges(Round round, Frontier cut, Frontier cursor) {
    JournalRecord.Installed install = round.install();
    ViewChange regular =
        new ViewChange(
            false,
            install.viewId(),
            roster.getSortedNames(install.members()),
            // The pruned expansion omits trimmed streams, which the cursor may still name.
            !cut.covers(cursor) && !streams.implies(cut, cursor),
            cursor);
    if (round.previousViewId() == Ids.NONE) {
      return List.of(regular);
    }
    List<String> transitionalNames = roster.getSortedNames(install.transitionalMembers());
    return List.of(
        new ViewChange(true, install.viewId(), transitionalNames, false, cursor), regular);
  }

  /**
   * A view's own record may be trimmed, so the next view's repeats its members. Returns null after
   * damage.
   */
  private @Nullable List<Long> findViewMembers(JournalPosition position, CurrentView currentView) {
    if (currentView.getId() == position.viewId()) {
      return currentView.getMembers();
    }
    JournalRecord record = journal.read(position.viewIndex());
    if (record != null && record.event() instanceof JournalRecord.Installed own) {
      return own.members();
    }
    record = journal.read(journal.getHead().viewIndex());
    while (record != null && record.event() instanceof JournalRecord.Installed later) {
      if (record.before().viewIndex() <= position.viewIndex()) {
        return record.before().viewId() == position.viewId() ? later.previousMembers() : null;
      }
      record = journal.read(record.before().viewIndex());
    }
    return null;
  }

  /**
   * Shows the batches of {@code queue}, which is in delivery order, as far as causality allows. A
   * side stream depends on its producer's previous message and not on one copy of it, so the copy
   * in the cut can come later in this server's order. The batch and its successors then wait.
   */
  private void showUnblocked(
      ShownSet shownSet, List<DeliveredBatch> queue, Consumer<DeliveredBatch> output) {
    int position = 0;
    while (position < queue.size()) {
      DeliveredBatch batch = queue.get(position);
      if (!shownSet.covers(batch)
          && (shownSet.followsDeferred(batch) || dependsOnAny(batch, queue.subList(0, position)))) {
        shownSet.defer(batch);
        position++;
      } else {
        output.accept(queue.remove(position));
        position = 0;
      }
    }
  }

  private boolean dependsOnAny(DeliveredBatch batch, List<DeliveredBatch> others) {
    if (others.isEmpty()) {
      return false;
    }
    BatchLocation location = context.getLog().findBatch(batch.stream(), batch.firstSequence());
    BatchHeader header = location == null ? null : context.getLog().readHeader(location);
    if (header == null) {
      return true;
    }
    Frontier past = expand(header.getToken(batch.firstSequence()));
    return others.stream().anyMatch(other -> past.get(other.stream()) >= other.firstSequence());
  }

  private Frontier expand(Frontier closed) {
    long start = journal.getFirstIndex();
    return streams.expand(closed, stream -> stream.getFirstJournalIndex() < start);
  }
}
