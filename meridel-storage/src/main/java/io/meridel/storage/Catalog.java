package io.meridel.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Finds readable batches in the whole log, and tracks and reports the damaged ones. */
final class Catalog {
  private final Disk disk;
  private final RecentBatches recent;
  private final Tail tail;
  private final CheckpointedIndex index;

  /** Damage by segment. It is not stored: after a restart, reads and scrubs find it again. */
  private final Map<Long, Damage> damageBySegment = new HashMap<>();

  private final RangeIndex.Resolver<BatchLocation, BatchLocation> undamagedFilter =
      location -> isDamaged(location) ? null : location;
  private List<Finding> findings = new ArrayList<>();
  private List<String> unidentifiedFindings = new ArrayList<>();
  private Log.@Nullable Listener listener;

  private record Damage(String fileName, BitSet offsets) {}

  private record Finding(StreamRange range, String description) {}

  Catalog(Disk disk, RecentBatches recent, Tail tail, CheckpointedIndex index) {
    this.disk = disk;
    this.recent = recent;
    this.tail = tail;
    this.index = index;
  }

  /** Reports what was found so far, and later findings, to {@code newListener}. */
  void startReporting(Log.Listener newListener) {
    listener = newListener;
    reportFindings();
  }

  @Nullable BatchLocation findBatch(long stream, long sequence) {
    BatchLocation location = recent.findLocation(stream, sequence, cached -> !isDamaged(cached));
    location = location != null ? location : tail.findBatch(stream, sequence, undamagedFilter);
    return location != null ? location : index.findBatch(stream, sequence, undamagedFilter);
  }

  /** Returns the file that holds {@code segment}, unless it is freed. */
  String getFileName(long segment) {
    SegmentSummary summary = index.getSummary(segment);
    return FileNames.formatSegment(segment, summary == null ? 0 : summary.compactionId());
  }

  /** Returns whether {@code fileName} still holds {@code segment}, so that a bad read is damage. */
  boolean isCurrent(long segment, String fileName) {
    boolean exists = index.getSummary(segment) != null || tail.findSegment(segment) != null;
    return exists && fileName.equals(getFileName(segment));
  }

  /** Forgets the cached batches and the damage of the files that {@code change} has dropped. */
  void forgetReplacedFiles(ManifestStore.Change change) {
    for (SegmentSummary removed : change.removed()) {
      if (change.garbage().containsKey(removed.formatFileName())) {
        recent.removeSegment(removed.id());
      }
    }
    damageBySegment
        .entrySet()
        .removeIf(entry -> !isCurrent(entry.getKey(), entry.getValue().fileName()));
  }

  /** Hides {@code location}, of the segment's current file, and queues a report. */
  void markDamaged(BatchLocation location) {
    if (!isDamaged(location)) {
      Damage damage =
          damageBySegment.computeIfAbsent(
              location.segment(), segment -> new Damage(getFileName(segment), new BitSet()));
      damage.offsets().set(toBitIndex(location));
      addFinding(location.getRange(), damage.fileName());
    }
  }

  /** Makes {@code location}, of the segment's current file, visible again. */
  void markIntact(BatchLocation location) {
    Damage damage = damageBySegment.get(location.segment());
    if (damage != null) {
      damage.offsets().clear(toBitIndex(location));
    }
  }

  /**
   * Queues reports for batches that {@code summary} counts and a rebuilt index lacks. Returns
   * ranges that contain all of them.
   */
  List<StreamRange> checkRebuiltIndex(SegmentSummary summary, SegmentContent rebuilt) {
    if (!summary.hasMoreBatches(rebuilt)) {
      return List.of();
    }
    RangeSet gaps = new RangeSet();
    summary.index().streams().forEach(gaps::add);
    rebuilt.batches().forEach(location -> gaps.remove(location.getRange()));
    List<StreamRange> ranges = gaps.listRanges();
    ranges.forEach(range -> addFinding(range, summary.formatFileName()));
    return ranges;
  }

  /**
   * Returns whether all of {@code range} is synced and visible in segments that {@code filter}
   * accepts.
   */
  boolean hasSyncedCopy(StreamRange range, LongPredicate filter) {
    for (long next = range.firstSequence(); next <= range.lastSequence(); ) {
      BatchLocation copy = findBatch(range.stream(), next);
      if (copy == null || !tail.isSynced(copy) || !filter.test(copy.segment())) {
        return false;
      }
      next = copy.lastSequence() + 1;
    }
    return true;
  }

  void addUnidentifiedDamage(String description) {
    unidentifiedFindings.add(description);
  }

  /** Calls the listener for queued findings, except for batches of which another copy is intact. */
  void reportFindings() {
    Log.Listener target = listener;
    if (target == null || (findings.isEmpty() && unidentifiedFindings.isEmpty())) {
      return;
    }
    List<Finding> identified = findings;
    List<String> unidentified = unidentifiedFindings;
    findings = new ArrayList<>();
    unidentifiedFindings = new ArrayList<>();
    identified.removeIf(
        finding ->
            findBatch(finding.range().stream(), finding.range().firstSequence()) != null
                && findBatch(finding.range().stream(), finding.range().lastSequence()) != null);
    for (Finding finding : joinAdjacent(identified)) {
      StreamRange range = finding.range();
      target.onDamage(
          range.stream(), range.firstSequence(), range.lastSequence(), finding.description());
    }
    unidentified.forEach(target::onUnidentifiedDamage);
  }

  boolean isDamaged(BatchLocation location) {
    Damage damage = damageBySegment.isEmpty() ? null : damageBySegment.get(location.segment());
    return damage != null && damage.offsets().get(toBitIndex(location));
  }

  private void addFinding(StreamRange range, String fileName) {
    String description =
        disk.getLocation() + "/" + fileName + " is missing, truncated, corrupt or unreadable";
    findings.add(new Finding(range, description));
  }

  /** Records are at least a header apart, so this is unique within a file. */
  private static int toBitIndex(BatchLocation location) {
    return (int) (location.offset() / RecordHeader.BYTES);
  }

  private static List<Finding> joinAdjacent(List<Finding> findings) {
    findings.sort(
        Comparator.comparingLong((Finding finding) -> finding.range().stream())
            .thenComparingLong(finding -> finding.range().firstSequence()));
    List<Finding> joined = new ArrayList<>();
    for (Finding finding : findings) {
      Finding previous = joined.isEmpty() ? null : joined.getLast();
      if (previous != null
          && previous.description().equals(finding.description())
          && previous.range().stream() == finding.range().stream()
          && previous.range().lastSequence() + 1 >= finding.range().firstSequence()) {
        joined.set(
            joined.size() - 1,
            new Finding(previous.range().extend(finding.range()), finding.description()));
      } else {
        joined.add(finding);
      }
    }
    return joined;
  }
}
