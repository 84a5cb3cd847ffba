package io.meridel.cli.admin;

import io.meridel.core.checkpoint.NodeSnapshot;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.storage.SpillFiles;
import io.meridel.wire.Ids;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Follows the newest checkpoint and the journal after it, to find the files that a start needs. */
final class LogVerifier extends LogTotals {
  private final Map<Long, Long> indexOffsetsBySpillId = new TreeMap<>();
  private List<Long> retainedIds = List.of();
  private long replayIndex;

  LogVerifier(PrintWriter damageOutput) {
    super(damageOutput);
  }

  @Override
  public void onCheckpoint(long id, byte[] state) {
    indexOffsetsBySpillId.clear();
    retainedIds = List.of();
    NodeSnapshot.decode(state).localEvents().forEach(this::applyEvent);
  }

  @Override
  public void onReplayStart(long journalIndex) {
    replayIndex = journalIndex;
  }

  @Override
  public void onJournal(long index, byte[] record) {
    super.onJournal(index, record);
    if (index >= replayIndex) {
      applyEvent(JournalRecord.CODEC.decode(record).event());
    }
  }

  @Override
  public Map<String, Long> listReferencedFiles() {
    Map<String, Long> offsetsByName = new TreeMap<>();
    retainedIds.forEach(id -> offsetsByName.put(Ids.format(id) + SpillFiles.RETAINED_SUFFIX, 0L));
    indexOffsetsBySpillId.forEach(
        (id, offset) -> offsetsByName.put(Ids.format(id) + SpillFiles.SPILL_SUFFIX, offset));
    return offsetsByName;
  }

  private void applyEvent(JournalRecord.Event event) {
    if (event instanceof JournalRecord.RetainedSaved saved) {
      retainedIds = saved.fileIds();
    } else if (event instanceof JournalRecord.SpillChanged change) {
      change.addedFiles().forEach(file -> indexOffsetsBySpillId.put(file.id(), file.indexOffset()));
      change.removedFileIds().forEach(indexOffsetsBySpillId::remove);
    }
  }
}
