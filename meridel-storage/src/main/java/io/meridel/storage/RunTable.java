package io.meridel.storage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a table that is part of each checkpoint. Each checkpoint adds one run, and runs of
 * similar size are merged in the background.
 *
 * @param <K> the type of the keys
 * @param <V> the type of the values
 */
final class RunTable<K extends Comparable<K>, V> {
  private static final int MIN_MERGED_RUNS = 3;
  private static final int MAX_SIZE_RATIO = 2;

  /**
   * The files of one kind of table.
   *
   * @param absentValue the value of a key without an entry
   * @param hasObsoleteEntries accepts runs from which {@code obsoleteFilter} may remove entries
   * @param obsoleteFilter leaves those out of ascending entries
   */
  record Format<K, V>(
      Manifest.Table table,
      V absentValue,
      BiFunction<BlockFiles, Manifest.Run, SortedRun<K, V>> loader,
      RunWriter<K, V> writer,
      Predicate<List<SortedRun<K, V>>> hasObsoleteEntries,
      UnaryOperator<Iterator<Map.Entry<K, V>>> obsoleteFilter) {}

  /** Writes and syncs ascending {@code entries}, of which there are {@code maxCount} at most. */
  interface RunWriter<K, V> {
    SortedRun<K, V> write(
        Disk disk, BlockFiles blocks, long id, Iterator<Map.Entry<K, V>> entries, long maxCount);
  }

  private final LogParts parts;
  private final ManifestStore manifests;
  private final MergeSpace mergeSpace;
  private final Format<K, V> format;
  private final Map<Manifest.Run, SortedRun<K, V>> openRuns = new HashMap<>();
  private boolean merging;

  /** Whether a merge of all runs may be due, and has not had the space. */
  private boolean fullMergePostponed = true;

  /** The entries that one checkpoint adds. */
  final class Capture {
    private final Supplier<Stream<Map.Entry<K, V>>> entries;
    private final Runnable onFinished;
    private @Nullable SortedRun<K, V> run;

    private Capture(Supplier<Stream<Map.Entry<K, V>>> entries, Runnable onFinished) {
      this.entries = entries;
      this.onFinished = onFinished;
    }

    /** Writes the entries, if any, as run {@code id}. Blocks, and may run on any thread. */
    void writeRun(long id) {
      List<Map.Entry<K, V>> sorted = entries.get().sorted(Map.Entry.comparingByKey()).toList();
      if (!sorted.isEmpty()) {
        run = writeSorted(id, sorted.iterator(), sorted.size());
      }
    }

    /** Makes the written run readable, which precedes the manifest that names it. */
    List<Manifest.Run> registerRun() {
      if (run == null) {
        return List.of();
      }
      openRuns.put(run.describe(), run);
      return List.of(run.describe());
    }

    /** Notes that this capture, which is the oldest, is part of the newest checkpoint. */
    void finish() {
      onFinished.run();
      startMerge();
    }
  }

  RunTable(LogParts parts, MergeSpace mergeSpace, Format<K, V> format) {
    this.parts = parts;
    this.manifests = parts.manifests();
    this.mergeSpace = mergeSpace;
    this.format = format;
    for (Manifest.Checkpoint checkpoint : manifests.get().checkpoints()) {
      for (Manifest.Run run : selectOwn(checkpoint.runs())) {
        openRuns.computeIfAbsent(run, _ -> format.loader().apply(parts.getBlocks(), run));
      }
    }
  }

  /** A full log may write no further checkpoint, which would start the merge. */
  void resumePostponedMerge() {
    if (fullMergePostponed) {
      startMerge();
    }
  }

  boolean isMerging() {
    return merging;
  }

  /** Returns the runs of the newest checkpoint, oldest first. */
  List<SortedRun<K, V>> getNewestRuns() {
    return getRuns(manifests.get().getNewestRuns());
  }

  /**
   * Starts a run of {@code entries}, which must not change and are listed on another thread. {@code
   * onFinished} runs once {@link #readValue} finds them.
   */
  Capture capture(Supplier<Stream<Map.Entry<K, V>>> entries, Runnable onFinished) {
    return new Capture(entries, onFinished);
  }

  void removeRuns(Set<String> deletedFiles) {
    openRuns.keySet().removeIf(run -> deletedFiles.contains(run.formatFileName()));
  }

  /** Iterates over a checkpoint's entries above {@code after}, or over all if that is null. */
  Iterator<Map.Entry<K, V>> iterateAfter(long checkpoint, @Nullable K after) {
    return new MergedRuns<>(getRuns(manifests.get().getCheckpoint(checkpoint).runs()), after);
  }

  /** Returns the value in the newest checkpoint, which may take a read. */
  V readValue(K key) {
    for (Manifest.Run run : manifests.get().getNewestRuns().reversed()) {
      V value = run.table() == format.table() ? getRun(run).findValue(key) : null;
      if (value != null) {
        return value;
      }
    }
    return format.absentValue();
  }

  /**
   * Merges the newest runs that are of similar size, which keeps their number logarithmic, or all
   * runs if they have obsolete entries. It takes no more runs than fit the {@link MergeSpace}.
   */
  private void startMerge() {
    List<Manifest.Run> runs = selectOwn(manifests.get().getNewestRuns());
    long availableBytes = mergeSpace.getAvailableBytes();
    boolean obsolete = format.hasObsoleteEntries().test(getRuns(runs));
    boolean mergesAll = obsolete && Manifest.sumRunBytes(runs) <= availableBytes;
    fullMergePostponed = obsolete && !mergesAll;
    int first = runs.size();
    long total = 0;
    while (first > 0
        && runs.get(first - 1).fileBytes() <= availableBytes
        && (mergesAll
            || total == 0
            || runs.get(first - 1).entryCount() <= MAX_SIZE_RATIO * total)) {
      total += runs.get(--first).entryCount();
      availableBytes -= runs.get(first).fileBytes();
    }
    if (merging || (!mergesAll && runs.size() - first < MIN_MERGED_RUNS)) {
      return;
    }
    merging = true;

    List<Manifest.Run> inputs = runs.subList(first, runs.size());
    List<SortedRun<K, V>> inputRuns = getRuns(inputs);
    long id = manifests.allocateFileId();
    long maxCount = total;
    mergeSpace.addMergingBytes(Manifest.sumRunBytes(inputs));
    parts
        .tasks()
        .submit(
            Disk.Queue.BULK,
            () -> {
              Iterator<Map.Entry<K, V>> entries = new MergedRuns<>(inputRuns, null);
              return writeSorted(
                  id, mergesAll ? format.obsoleteFilter().apply(entries) : entries, maxCount);
            },
            merged -> {
              openRuns.put(merged.describe(), merged);
              manifests.update(
                  manifest ->
                      manifest.mapCheckpoints(old -> replaceRuns(old, inputs, merged.describe())),
                  () -> {
                    merging = false;
                    mergeSpace.addMergingBytes(-Manifest.sumRunBytes(inputs));
                    startMerge();
                  });
            });
  }

  private SortedRun<K, V> writeSorted(long id, Iterator<Map.Entry<K, V>> entries, long maxCount) {
    return format.writer().write(parts.disk(), parts.getBlocks(), id, entries, maxCount);
  }

  private static Manifest.Checkpoint replaceRuns(
      Manifest.Checkpoint checkpoint, List<Manifest.Run> inputs, Manifest.Run merged) {
    if (!checkpoint.runs().containsAll(inputs)) {
      return checkpoint;
    }
    List<Manifest.Run> runs = new ArrayList<>(checkpoint.runs());
    runs.add(runs.indexOf(inputs.getFirst()), merged);
    runs.removeAll(inputs);
    return new Manifest.Checkpoint(
        checkpoint.id(), checkpoint.fileBytes(), checkpoint.retained(), runs);
  }

  private List<Manifest.Run> selectOwn(List<Manifest.Run> runs) {
    return runs.stream().filter(run -> run.table() == format.table()).toList();
  }

  private List<SortedRun<K, V>> getRuns(List<Manifest.Run> runs) {
    return selectOwn(runs).stream().map(this::getRun).toList();
  }

  private SortedRun<K, V> getRun(Manifest.Run run) {
    return Objects.requireNonNull(openRuns.get(run));
  }
}
