package io.meridel.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Syncs the files that a start finds. A program that has just restored or moved the directory may
 * have left them in the page cache only, and later acknowledgements depend on them.
 */
final class InheritedFiles {
  private static final int FILES_PER_TASK = 32;

  private final LogParts parts;
  private final Set<String> unsynced;
  private final Deque<Long> segments = new ArrayDeque<>();

  private InheritedFiles(LogParts parts) {
    this.parts = parts;
    unsynced = new TreeSet<>(parts.disk().listFiles().keySet());
    unsynced.removeIf(name -> !FileNames.isLogFile(name) && !name.equals(FileNames.MANIFEST));
  }

  /**
   * Syncs what the next start needs at once. The checkpointed segments follow in the background,
   * since their number grows with the log and their loss is damage that peers repair.
   */
  static void syncAll(LogParts parts) {
    InheritedFiles files = new InheritedFiles(parts);
    Set<String> required = new TreeSet<>(files.unsynced);
    for (SegmentSummary summary : parts.manifests().getSegments()) {
      files.segments.add(summary.id());
      files.listCheckpointedFiles(summary.id()).forEach(required::remove);
    }
    required.forEach(parts.disk()::syncIfPresent);
    files.syncNextSegments();
  }

  private void syncNextSegments() {
    List<String> names = new ArrayList<>();
    while (!segments.isEmpty() && names.size() < FILES_PER_TASK) {
      names.addAll(listCheckpointedFiles(segments.removeLast()));
    }
    if (!names.isEmpty()) {
      names.retainAll(unsynced);
      parts
          .disk()
          .execute(
              Disk.Queue.ALLOCATE,
              () -> names.forEach(parts.disk()::syncIfPresent),
              this::syncNextSegments);
    }
  }

  private List<String> listCheckpointedFiles(long segment) {
    SegmentSummary summary = parts.getCheckpointedSummary(segment);
    return summary == null
        ? List.of()
        : List.of(summary.formatFileName(), summary.formatIndexName());
  }
}
