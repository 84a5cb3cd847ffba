package io.meridel.storage;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The root of a data directory, beside the summaries of its segments. An update of both is the
 * commit point of every checkpoint, compaction and merge, and any file of the log that they do not
 * account for is garbage.
 *
 * @param replayStart where the newest checkpoint ends. Its segment is 0 until the first one exists.
 * @param journalStart the index after the last journal record that compaction removed
 * @param checkpoints ascending
 */
record Manifest(
    Owner owner, ReplayStart replayStart, long journalStart, List<Checkpoint> checkpoints) {
  record Owner(long clusterId, String serverName, long diskId) {}

  record ReplayStart(long segment, int offset, long journalIndex) {}

  /** {@code runs} are oldest first, and a later run of a table overrides an earlier one. */
  record Checkpoint(long id, int fileBytes, boolean retained, List<Run> runs) {
    byte[] readState(BlockFiles blocks) {
      return blocks.requireBytes(FileNames.formatCheckpoint(id), 0, fileBytes);
    }
  }

  enum Table {
    MARKS,
    STREAMS
  }

  record Run(Table table, long id, long entryCount, long fileBytes) {
    String formatFileName() {
      return FileNames.formatRun(table, id);
    }
  }

  /** Returns the size of each file of the checkpoints and of their runs. */
  Map<String, Long> listCheckpointFiles() {
    Map<String, Long> sizes = new LinkedHashMap<>();
    for (Checkpoint checkpoint : checkpoints) {
      sizes.put(FileNames.formatCheckpoint(checkpoint.id()), (long) checkpoint.fileBytes());
      for (Run run : checkpoint.runs()) {
        sizes.put(run.formatFileName(), run.fileBytes());
      }
    }
    return sizes;
  }

  long sumCheckpointFileBytes() {
    return listCheckpointFiles().values().stream().mapToLong(Long::longValue).sum();
  }

  long findHighestFileId() {
    long highest = 0;
    for (Checkpoint checkpoint : checkpoints) {
      highest = checkpoint.runs().stream().mapToLong(Run::id).reduce(highest, Math::max);
      highest = Math.max(highest, checkpoint.id());
    }
    return highest;
  }

  Checkpoint getCheckpoint(long id) {
    return checkpoints.stream()
        .filter(checkpoint -> checkpoint.id() == id)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("checkpoint " + id + " is not retained"));
  }

  int getNewestStateBytes() {
    return checkpoints.isEmpty() ? 0 : checkpoints.getLast().fileBytes();
  }

  List<Run> getNewestRuns() {
    return checkpoints.isEmpty() ? List.of() : checkpoints.getLast().runs();
  }

  static long sumRunBytes(List<Run> runs) {
    return runs.stream().mapToLong(Run::fileBytes).sum();
  }

  Manifest withReplayStart(ReplayStart start) {
    return new Manifest(owner, start, journalStart, checkpoints);
  }

  Manifest advanceJournalStart(long index) {
    return new Manifest(owner, replayStart, Math.max(journalStart, index), checkpoints);
  }

  /** Keeps the last of {@code candidates} and the retained ones. */
  Manifest withCheckpoints(List<Checkpoint> candidates) {
    List<Checkpoint> kept =
        candidates.stream()
            .filter(
                candidate -> candidate.retained() || candidate.id() == candidates.getLast().id())
            .toList();
    return new Manifest(owner, replayStart, journalStart, kept);
  }

  Manifest mapCheckpoints(UnaryOperator<Checkpoint> change) {
    return withCheckpoints(checkpoints.stream().map(change).toList());
  }
}
