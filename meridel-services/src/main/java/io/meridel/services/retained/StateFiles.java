package io.meridel.services.retained;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord.RetainedSaved;
import io.meridel.protocol.runtime.Timing;
import io.meridel.storage.Log;
import io.meridel.storage.SpillFiles;
import io.meridel.wire.message.RetainedMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Saves snapshots as files of one page each. A save adds the changed subjects, or replaces all
 * files once they hold twice the state. Its journal record is the commit point.
 */
final class StateFiles {
  private static final long MAX_PAGE_BYTES = 4 << 20;

  /** Bounds the size of a checkpoint, and the batches that a restart applies again. */
  private static final int MAX_UNSAVED_DELIVERIES = 4096;

  /** Bounds the time for which reads wait after a restart, at about 14 microseconds a subject. */
  private static final int MAX_UNSAVED_SUBJECTS = 65_536;

  /** The files beyond those that a full save needs. */
  private static final int MAX_SURPLUS_FILES = 64;

  /** The state without the files {@code unreadableIds}. */
  record Loaded(RetainedState state, List<Long> unreadableIds) {
    boolean damaged() {
      return !unreadableIds.isEmpty();
    }
  }

  /** Only a disk thread may use {@code subjects}, which sorts at its first call. */
  private record Save(Iterator<List<RetainedMessage>> subjects, RetainedSaved result) {}

  private final Log log;
  private final SpillFiles files;
  private final Journal journal;
  private final RetainedBatches batches;
  private final IntPredicate hasReserve;
  private @Nullable Save save;
  private byte @Nullable [] encodedPage;
  private boolean allEncoded;
  private boolean writing;
  private long lastFileId;

  /** The files in use that the last load could not read. */
  private List<Long> unreadableIds = List.of();

  private long nextRetryAt;

  /** The log's appended position when the last save began or nothing was unsaved. */
  private long savedPosition;

  StateFiles(Log log, Journal journal, RetainedBatches batches, IntPredicate hasReserve) {
    this.log = log;
    this.files = log.getRetainedFiles();
    this.journal = journal;
    this.batches = batches;
    this.hasReserve = hasReserve;
  }

  void loadState(Consumer<Loaded> callback) {
    List<Long> ids = batches.getSaved().fileIds();
    ids.forEach(id -> lastFileId = Math.max(lastFileId, id));
    files.listIds().forEach(id -> lastFileId = Math.max(lastFileId, id));
    deleteUnusedFiles();
    if (ids.isEmpty()) {
      callback.accept(new Loaded(RetainedState.EMPTY, List.of()));
    } else {
      files.submitTask(
          () -> readFiles(ids),
          loaded -> {
            unreadableIds = loaded.unreadableIds();
            callback.accept(loaded);
          });
    }
  }

  /** A failed read is no proof of damage. Loads the state again once those files can be read. */
  void retryLoad(long now, Consumer<Loaded> callback) {
    if (unreadableIds.isEmpty() || now < nextRetryAt) {
      return;
    }
    nextRetryAt = now + Timing.TRANSFER_TIMEOUT_MICROS;
    List<Long> retriedIds = unreadableIds;
    RetainedSaved saved = batches.getSaved();
    unreadableIds = List.of();
    files.submitTask(
        () ->
            retriedIds.stream().anyMatch(id -> files.readBlock(id, 0) != null)
                ? Optional.of(readFiles(saved.fileIds()))
                : Optional.<Loaded>empty(),
        result -> {
          if (saved.equals(batches.getSaved()) && save == null) {
            unreadableIds = result.map(Loaded::unreadableIds).orElse(retriedIds);
            result.ifPresent(callback);
          }
        });
  }

  boolean isSaving() {
    return save != null;
  }

  /** Unsaved deliveries pin the log, so they may last for about one segment. */
  boolean isSaveDue(int changedSubjectCount) {
    if (batches.unsaved.isEmpty()) {
      savedPosition = log.getAppendedPosition();
      return false;
    }
    return batches.unsaved.size() > MAX_UNSAVED_DELIVERIES
        || changedSubjectCount > MAX_UNSAVED_SUBJECTS
        || log.getAppendedPosition() - savedPosition > log.getNominalSegmentBytes()
        || isBlockingFloor();
  }

  /** {@code changedSubjects} is null if the files are not an earlier version of the snapshot. */
  void startSave(RetainedSnapshot snapshot, long endIndex, @Nullable Set<String> changedSubjects) {
    RetainedState state = snapshot.state();
    List<Long> ids = new ArrayList<>(batches.getSaved().fileIds());
    Iterator<List<RetainedMessage>> subjects;
    if (changedSubjects == null
        || files.getTotalBytes() > 2 * state.getByteCount()
        || ids.size() > 2 * state.getByteCount() / getPageBytes() + MAX_SURPLUS_FILES) {
      ids.clear();
      subjects = state.iterateFrom("");
    } else {
      subjects = StatePages.iterateChanges(state, changedSubjects);
    }
    savedPosition = log.getAppendedPosition();
    allEncoded = false;
    unreadableIds = List.of();
    save = new Save(subjects, new RetainedSaved(ids, snapshot.cursor(), endIndex));
  }

  void runCycle() {
    Save current = save;
    if (current == null || writing) {
      return;
    }
    byte[] page = encodedPage;
    if (page != null) {
      if (hasSpace(page.length)) {
        writing = true;
        encodedPage = null;
        current.result().fileIds().add(++lastFileId);
        files.writeBlockFile(lastFileId, page, () -> writing = false);
      }
    } else if (!allEncoded) {
      writing = true;
      int pageBytes = getPageBytes();
      files.submitTask(
          () -> StatePages.encodePage(current.subjects(), pageBytes),
          encoded -> {
            allEncoded = encoded.length == 0;
            encodedPage = allEncoded ? null : encoded;
            writing = false;
          });
    } else {
      writing = true;
      batches.applyEvent(current.result());
      journal.append(
          current.result(),
          () -> {
            deleteUnusedFiles();
            writing = false;
            save = null;
          });
    }
  }

  /**
   * A page leaves the segment that the log keeps back for copies and checkpoints. Once the floor
   * waits for the save, no more space can be freed without it.
   */
  private boolean hasSpace(int pageBytes) {
    if (!hasReserve.test(pageBytes) && !isBlockingFloor()) {
      return false;
    }
    long missingBytes = pageBytes + log.getNominalSegmentBytes() - log.getCopyableBytes();
    return missingBytes <= 0 || (!log.deleteFreeFiles(missingBytes) && isBlockingFloor());
  }

  private boolean isBlockingFloor() {
    return !batches.unsaved.isEmpty()
        && batches.unsaved.element().journalIndex() <= journal.getStart();
  }

  private int getPageBytes() {
    return (int) Math.min(MAX_PAGE_BYTES, log.getNominalSegmentBytes() / 4);
  }

  private Loaded readFiles(List<Long> ids) {
    RetainedState state = RetainedState.EMPTY;
    List<Long> failedIds = new ArrayList<>();
    Map<RetainedMessage.Origin, RetainedMessage.Origin> origins = new HashMap<>();
    for (long id : ids) {
      byte[] page = files.readBlock(id, 0);
      if (page == null) {
        failedIds.add(id);
      } else {
        state = StatePages.applyPage(state, page, origins);
      }
    }
    return new Loaded(state, failedIds);
  }

  private void deleteUnusedFiles() {
    Set<Long> usedIds = Set.copyOf(batches.getSaved().fileIds());
    files.listIds().stream().filter(id -> !usedIds.contains(id)).forEach(files::deleteFile);
  }
}
