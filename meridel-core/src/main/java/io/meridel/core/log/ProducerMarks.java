package io.meridel.core.log;

import io.meridel.wire.ProducerId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The table of producer marks: changed marks and a cache in memory, over the runs of the newest
 * checkpoint. Each checkpoint adds one run, and runs of similar size are merged in the background.
 */
final class ProducerMarks {
  private static final int MIN_MERGED_RUNS = 3;
  private static final int MAX_SIZE_RATIO = 2;

  private final Disk disk;
  private final BlockFiles blocks;
  private final ManifestStore manifests;
  private final BackgroundTasks tasks;
  private final Map<Long, MarkRun> runsById = new HashMap<>();
  private final Deque<Map<ProducerId, Long>> captured = new ArrayDeque<>();

  /** What the runs hold, including 0 for producers that they lack. */
  private final LruCache<ProducerId, Long> cache;

  private Map<ProducerId, Long> dirty = new HashMap<>();
  private boolean merging;

  ProducerMarks(
      Disk disk, BlockFiles blocks, ManifestStore manifests, BackgroundTasks tasks, int cacheSize) {
    this.disk = disk;
    this.blocks = blocks;
    this.manifests = manifests;
    this.tasks = tasks;
    cache = new LruCache<>(cacheSize, _ -> 1);
    for (Manifest.Checkpoint checkpoint : manifests.get().checkpoints()) {
      for (Manifest.Run run : checkpoint.runs()) {
        runsById.computeIfAbsent(run.id(), _ -> MarkRun.load(blocks, run));
      }
    }
  }

  long getMark(ProducerId producer) {
    Long changed = dirty.get(producer);
    return changed != null ? changed : getCapturedMark(producer);
  }

  void raiseMark(ProducerId producer, long sequence) {
    if (sequence > getMark(producer)) {
      dirty.put(producer, sequence);
    }
  }

  int getDirtyCount() {
    return dirty.size();
  }

  /**
   * Freezes the changed marks for a checkpoint. They stay readable until {@link #finishCapture}.
   */
  Map<ProducerId, Long> capture() {
    captured.add(dirty);
    dirty = HashMap.newHashMap(dirty.size());
    return captured.getLast();
  }

  /** Writes captured marks as run {@code id}. Blocks, and may run on any thread. */
  MarkRun writeRun(long id, Map<ProducerId, Long> marks) {
    Iterator<ProducerMark> sorted =
        marks.entrySet().stream()
            .map(entry -> new ProducerMark(entry.getKey(), entry.getValue()))
            .sorted(Comparator.comparing(ProducerMark::producer))
            .iterator();
    return MarkRun.write(disk, blocks, id, sorted, marks.size());
  }

  /** Makes a run readable. This precedes the manifest that names it. */
  void addRun(MarkRun run) {
    runsById.put(run.describe().id(), run);
  }

  void removeRuns(Set<String> deletedFiles) {
    runsById.keySet().removeIf(id -> deletedFiles.contains(FileNames.formatMarks(id)));
  }

  /** Notes that the oldest capture is part of the newest checkpoint. */
  void finishCapture() {
    captured.remove().forEach(cache::put);
    startMerge();
  }

  List<ProducerMark> readPage(long checkpoint, @Nullable ProducerId after, int limit) {
    MergedMarks marks =
        new MergedMarks(getRuns(manifests.get().getCheckpoint(checkpoint).runs()), after);
    List<ProducerMark> page = new ArrayList<>();
    while (page.size() < limit && marks.hasNext()) {
      page.add(marks.next());
    }
    return page;
  }

  private long getCapturedMark(ProducerId producer) {
    for (Iterator<Map<ProducerId, Long>> maps = captured.descendingIterator(); maps.hasNext(); ) {
      Long mark = maps.next().get(producer);
      if (mark != null) {
        return mark;
      }
    }
    Long cached = cache.get(producer);
    if (cached != null) {
      return cached;
    }
    List<Manifest.Run> runs = manifests.get().getNewestRuns();
    long mark = 0;
    for (int index = runs.size() - 1; index >= 0 && mark == 0; index--) {
      mark = getRun(runs.get(index)).findMark(producer);
    }
    cache.put(producer, mark);
    return mark;
  }

  /** Merges the newest runs that are of similar size, which keeps their number logarithmic. */
  private void startMerge() {
    List<Manifest.Run> runs = manifests.get().getNewestRuns();
    int first = runs.size();
    long total = 0;
    while (first > 0 && (total == 0 || runs.get(first - 1).markCount() <= MAX_SIZE_RATIO * total)) {
      total += runs.get(--first).markCount();
    }
    if (merging || runs.size() - first < MIN_MERGED_RUNS) {
      return;
    }
    merging = true;
    List<Manifest.Run> inputs = runs.subList(first, runs.size());
    List<MarkRun> inputRuns = getRuns(inputs);
    long id = manifests.allocateFileId();
    long maxMarkCount = total;
    tasks.submit(
        Disk.Queue.BULK,
        () -> MarkRun.write(disk, blocks, id, new MergedMarks(inputRuns, null), maxMarkCount),
        merged -> {
          addRun(merged);
          manifests.update(
              manifest ->
                  manifest.mapCheckpoints(old -> replaceRuns(old, inputs, merged.describe())),
              () -> {
                merging = false;
                startMerge();
              });
        });
  }

  private static Manifest.Checkpoint replaceRuns(
      Manifest.Checkpoint checkpoint, List<Manifest.Run> inputs, Manifest.Run merged) {
    int first = Collections.indexOfSubList(checkpoint.runs(), inputs);
    if (first < 0) {
      return checkpoint;
    }
    List<Manifest.Run> runs = new ArrayList<>(checkpoint.runs());
    runs.removeAll(inputs);
    runs.add(first, merged);
    return new Manifest.Checkpoint(
        checkpoint.id(), checkpoint.fileBytes(), checkpoint.retained(), runs);
  }

  private List<MarkRun> getRuns(List<Manifest.Run> runs) {
    return runs.stream().map(this::getRun).toList();
  }

  private MarkRun getRun(Manifest.Run run) {
    return Objects.requireNonNull(runsById.get(run.id()));
  }
}
