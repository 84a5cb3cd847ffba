package io.meridel.storage;

import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The durable manifest and its segments. Updates that arrive during a write share the next write,
 * which takes time in proportion to the segments that they change.
 */
final class ManifestStore {
  private final Disk disk;
  private final BackgroundTasks tasks;
  private final Consumer<Change> listener;

  /** Changes only between two writes, so the thread that writes may read it. */
  private final NavigableMap<Long, SegmentSummary> segmentsById;

  private List<Update> queuedUpdates = new ArrayList<>();
  private ManifestFile file;
  private Manifest manifest;
  private long lastFileId;
  private long segmentBytes;
  private Totals totals;
  private boolean writing;

  /**
   * The difference between two manifests.
   *
   * @param garbage the sizes of the files that are no longer referred to
   */
  record Change(
      List<SegmentSummary> removed, List<SegmentSummary> added, Map<String, Long> garbage) {}

  private record Update(
      UnaryOperator<Manifest> change,
      List<SegmentSummary> segments,
      List<Long> removedSegmentIds,
      Runnable callback) {}

  /**
   * Sums over one manifest.
   *
   * @param checkpointedBytes the size of its files and of their replacements, without the segment
   *     in which replay starts
   * @param metadataBytes the part of that outside segments and their indexes
   * @param newestRunBytes the size of the runs of the newest checkpoint
   */
  record Totals(long checkpointedBytes, long metadataBytes, long newestRunBytes) {}

  private record Written(
      ManifestFile file, ManifestFile.Edit edit, Change change, long checkpointFileBytes) {}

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
    if (files.containsKey(FileNames.MANIFEST)
        || files.keySet().stream().anyMatch(FileNames::isLogFile)) {
      ManifestFile.Content content =
          ManifestFile.read(disk, files.getOrDefault(FileNames.MANIFEST, 0L));
      file = content.file();
      manifest = content.manifest();
      segmentsById = content.segmentsById();
      requireOwner(newOwner);
      file.syncHeader(disk);
    } else {
      Manifest.ReplayStart none = new Manifest.ReplayStart(0, RecordHeader.BYTES, 0);
      manifest = new Manifest(newOwner, none, 0, List.of());
      segmentsById = new TreeMap<>();
      file = ManifestFile.create(disk, manifest, List.of());
    }
    lastFileId =
        getSegments().stream()
            .mapToLong(segment -> Math.max(segment.compactionId(), segment.index().id()))
            .reduce(manifest.findHighestFileId(), Math::max);
    segmentBytes = sumBytes(getSegments());
    totals = computeTotals(manifest.sumCheckpointFileBytes());
  }

  Manifest get() {
    return manifest;
  }

  /** Returns the main segments up to that of the replay start and the bulk ones, ascending. */
  Collection<SegmentSummary> getSegments() {
    return Collections.unmodifiableCollection(segmentsById.values());
  }

  /** Returns the size of each file that the manifest refers to. */
  Map<String, Long> listFiles() {
    return listFiles(manifest, getSegments());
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
    file = ManifestFile.create(disk, manifest, getSegments());
  }

  /** Runs {@code callback} once the durable manifest has the current format version. */
  void upgradeFormat(Runnable callback) {
    if (file.isOutdated()) {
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
    update(change, List.of(), List.of(), callback);
  }

  /** Also removes {@code removedSegmentIds} and then adds or replaces {@code segments}. */
  void update(
      UnaryOperator<Manifest> change,
      List<SegmentSummary> segments,
      List<Long> removedSegmentIds,
      Runnable callback) {
    queuedUpdates.add(new Update(change, segments, removedSegmentIds, callback));
    writeQueuedUpdates();
  }

  private void writeQueuedUpdates() {
    if (writing || queuedUpdates.isEmpty()) {
      return;
    }
    writing = true;
    List<Update> updates = queuedUpdates;
    queuedUpdates = new ArrayList<>();
    tasks.submit(
        Disk.Queue.MANIFEST,
        () -> write(updates),
        written -> {
          file = written.file();
          manifest = written.edit().manifest();
          written.edit().applyTo(segmentsById);
          segmentBytes += sumBytes(written.change().added()) - sumBytes(written.change().removed());
          totals = computeTotals(written.checkpointFileBytes());
          listener.accept(written.change());
          updates.forEach(update -> update.callback().run());
          writing = false;
          writeQueuedUpdates();
        });
  }

  private Written write(List<Update> updates) {
    Manifest edited = manifest;
    Map<Long, SegmentSummary> addedById = new TreeMap<>();
    Set<Long> changedIds = new TreeSet<>();
    for (Update update : updates) {
      edited = update.change().apply(edited);
      update.removedSegmentIds().forEach(addedById::remove);
      update.segments().forEach(summary -> addedById.put(summary.id(), summary));
      changedIds.addAll(update.removedSegmentIds());
    }
    changedIds.addAll(addedById.keySet());
    List<SegmentSummary> added = List.copyOf(addedById.values());
    List<SegmentSummary> removed =
        changedIds.stream().map(segmentsById::get).filter(Objects::nonNull).toList();
    changedIds.removeAll(addedById.keySet());
    ManifestFile.Edit edit = new ManifestFile.Edit(edited, added, List.copyOf(changedIds));
    ManifestFile committed = file.commit(disk, edit, segmentsById);
    Map<String, Long> garbage = listFiles(manifest, removed);
    garbage.keySet().removeAll(listFiles(edited, added).keySet());
    return new Written(
        committed, edit, new Change(removed, added, garbage), edited.sumCheckpointFileBytes());
  }

  private static Map<String, Long> listFiles(
      Manifest manifest, Collection<SegmentSummary> segments) {
    Map<String, Long> sizes = new LinkedHashMap<>();
    for (SegmentSummary segment : segments) {
      sizes.put(segment.formatFileName(), (long) segment.fileBytes());
      sizes.put(segment.formatIndexName(), segment.index().fileBytes());
    }
    sizes.putAll(manifest.listCheckpointFiles());
    return sizes;
  }

  private static long sumBytes(Collection<SegmentSummary> segments) {
    return segments.stream().mapToLong(SegmentSummary::sumFileBytes).sum();
  }

  /**
   * The manifest and the newest checkpoint file count twice, because the next checkpoint writes
   * their replacement beside them.
   */
  private Totals computeTotals(long checkpointFileBytes) {
    long metadataBytes =
        checkpointFileBytes + 2L * file.fileBytes() + manifest.getNewestStateBytes();
    SegmentSummary replaySegment = segmentsById.get(manifest.replayStart().segment());
    return new Totals(
        metadataBytes + segmentBytes - (replaySegment == null ? 0 : replaySegment.fileBytes()),
        metadataBytes,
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
