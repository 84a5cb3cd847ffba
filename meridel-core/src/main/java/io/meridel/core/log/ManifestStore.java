package io.meridel.core.log;

import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The durable manifest. Edits that arrive during a write share the next write. */
final class ManifestStore {
  private final Disk disk;
  private final BackgroundTasks tasks;
  private final Consumer<Change> listener;
  private List<Edit> queuedEdits = new ArrayList<>();
  private Manifest manifest;
  private long lastFileId;
  private Totals totals;
  private boolean writing;

  /**
   * The difference between two manifests.
   *
   * @param garbage the sizes of the files that are no longer referred to
   */
  record Change(
      List<SegmentSummary> removed, List<SegmentSummary> added, Map<String, Long> garbage) {}

  private record Edit(UnaryOperator<Manifest> change, Runnable callback) {}

  /**
   * Sums over one manifest, which are computed off the node's thread.
   *
   * @param checkpointedBytes the size of its files and of their replacements, without the segment
   *     in which replay starts
   * @param metadataBytes the part of that outside segments and their indexes
   * @param newestRunBytes the size of the runs of the newest checkpoint
   */
  record Totals(long checkpointedBytes, long metadataBytes, long newestRunBytes) {}

  private record Written(Manifest manifest, Change change, Totals totals) {}

  /** Reads the manifest, or creates it in a directory that has none of the log's files. */
  ManifestStore(
      Disk disk, Manifest.Owner newOwner, BackgroundTasks tasks, Consumer<Change> listener) {
    this.disk = disk;
    this.tasks = tasks;
    this.listener = listener;
    // A killed process may have left renames that are visible and not yet durable.
    disk.syncDirectory();
    disk.delete(FileNames.NEW_MANIFEST);
    Map<String, Long> files = disk.listFiles();
    long manifestBytes = files.getOrDefault(FileNames.MANIFEST, 0L);
    if (files.containsKey(FileNames.MANIFEST)
        || files.keySet().stream().anyMatch(FileNames::isLogFile)) {
      manifest = Manifest.read(disk, manifestBytes);
      requireOwner(newOwner);
    } else {
      Manifest.ReplayStart none = new Manifest.ReplayStart(0, RecordHeader.BYTES, 0);
      manifest = new Manifest(newOwner, none, 0, List.of(), List.of());
      manifestBytes = manifest.write(disk);
    }
    lastFileId = manifest.findHighestFileId();
    totals = computeTotals(manifest, manifest.listFiles(), manifestBytes);
  }

  Manifest get() {
    return manifest;
  }

  long allocateFileId() {
    return ++lastFileId;
  }

  Totals getTotals() {
    return totals;
  }

  /** Records synchronously that the first segment exists, so that its absence is damage. */
  void startAtFirstSegment() {
    manifest = manifest.withReplayStart(new Manifest.ReplayStart(1, RecordHeader.BYTES, 0));
    manifest.write(disk);
  }

  /** Runs {@code callback} once the durable manifest has the current format version. */
  void upgradeFormat(Runnable callback) {
    if (Manifest.isOutdated(disk)) {
      update(UnaryOperator.identity(), callback);
    } else {
      callback.run();
    }
  }

  /**
   * Applies {@code change} to the newest manifest, on another thread. {@code callback} runs once
   * that is durable.
   */
  void update(UnaryOperator<Manifest> change, Runnable callback) {
    queuedEdits.add(new Edit(change, callback));
    writeQueuedEdits();
  }

  private void writeQueuedEdits() {
    if (writing || queuedEdits.isEmpty()) {
      return;
    }
    writing = true;
    List<Edit> edits = queuedEdits;
    queuedEdits = new ArrayList<>();
    Manifest before = manifest;

    tasks.submit(
        Disk.Queue.MANIFEST,
        () -> write(before, edits),
        written -> {
          manifest = written.manifest();
          totals = written.totals();
          listener.accept(written.change());
          edits.forEach(edit -> edit.callback().run());
          writing = false;
          writeQueuedEdits();
        });
  }

  private Written write(Manifest before, List<Edit> edits) {
    Manifest after = before;
    for (Edit edit : edits) {
      after = edit.change().apply(after);
    }
    int manifestBytes = after.write(disk);
    Map<String, Long> files = after.listFiles();
    Map<String, Long> garbage = before.listFiles();
    garbage.keySet().removeAll(files.keySet());
    Change change =
        new Change(
            subtract(before.segments(), after.segments()),
            subtract(after.segments(), before.segments()),
            garbage);
    return new Written(after, change, computeTotals(after, files, manifestBytes));
  }

  private static List<SegmentSummary> subtract(
      List<SegmentSummary> minuend, List<SegmentSummary> subtrahend) {
    Map<Long, SegmentSummary> byId = new HashMap<>();
    subtrahend.forEach(segment -> byId.put(segment.id(), segment));
    return minuend.stream().filter(segment -> !segment.equals(byId.get(segment.id()))).toList();
  }

  /**
   * The manifest and the newest checkpoint file count twice, because the next checkpoint writes
   * their replacement beside them.
   */
  private static Totals computeTotals(
      Manifest manifest, Map<String, Long> files, long manifestBytes) {
    String replaySegment = FileNames.formatSegment(manifest.replayStart().segment(), 0);
    long totalBytes =
        files.values().stream().mapToLong(Long::longValue).sum()
            + 2 * manifestBytes
            + (manifest.checkpoints().isEmpty() ? 0 : manifest.checkpoints().getLast().fileBytes());
    long segmentBytes =
        manifest.segments().stream()
            .mapToLong(segment -> segment.fileBytes() + segment.index().fileBytes())
            .sum();
    return new Totals(
        totalBytes - files.getOrDefault(replaySegment, 0L),
        totalBytes - segmentBytes,
        Manifest.sumRunBytes(manifest.getNewestRuns()));
  }

  private void requireOwner(Manifest.Owner expected) {
    Manifest.Owner actual = manifest.owner();
    if (actual.clusterId() != expected.clusterId()
        || !actual.serverName().equals(expected.serverName())) {
      throw new DiskException(
          "data directory %s belongs to server %s of cluster %s, not to server %s of cluster %s"
              .formatted(
                  disk.getLocation(),
                  actual.serverName(),
                  Ids.format(actual.clusterId()),
                  expected.serverName(),
                  Ids.format(expected.clusterId())));
    }
  }
}
