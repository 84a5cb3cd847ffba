package io.meridel.protocol.custody;

import io.meridel.protocol.retention.Custody;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamChanges;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.RangeSet;
import io.meridel.storage.SegmentInfo;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The ranges that this server has synced and keeps as a custodian. It is rebuilt from the log's
 * index after each start. It may omit a range, which only costs a repeated request for custody.
 */
final class CustodyInventory implements Custody.Listener {
  private static final int MAX_LOOKUPS_PER_TICK = 2048;

  private final Context context;
  private final Log log;
  private final StreamTable streams;
  private final Custody custody;
  private final DiskContents contents;
  private final StreamChanges changes;
  private final Listener listener;
  private final RangeSet kept = new RangeSet();

  /** The part of {@code kept} on which other servers may rely. */
  private final RangeSet reported = new RangeSet();

  /** For each stream, the synced prefix that is scanned or queued for a scan. */
  private final Map<Long, Long> queuedPrefixes = new HashMap<>();

  private final RangeSet unscannedRanges = new RangeSet();
  private final ArrayDeque<SegmentInfo> unscannedSegments = new ArrayDeque<>();
  private final RangeSet endedDuringScan = new RangeSet();
  private long generation;
  private boolean scanning;

  /** Learns of each change. */
  interface Listener {
    /** {@code recovered} is whether the log had {@code range} at the start. */
    void onAdded(StreamRange range, boolean recovered);

    void onRemoved(StreamRange range);
  }

  CustodyInventory(
      Context context,
      StreamTable streams,
      Custody custody,
      DiskContents contents,
      Listener listener) {
    this.context = context;
    this.log = context.getLog();
    this.streams = streams;
    this.custody = custody;
    this.contents = contents;
    this.changes = streams.openChangeFeed();
    this.listener = listener;
  }

  void completeRecovery() {
    generation = context.generateId();
    for (SegmentInfo segment : log.listSegments()) {
      List<StreamRange> ranges = segment.streams().stream().filter(this::isAboveBaseline).toList();
      ranges.forEach(
          range -> queuedPrefixes.put(range.stream(), streams.get(range.stream()).getReceived()));
      if (!ranges.isEmpty()) {
        unscannedSegments.add(segment);
      }
    }
  }

  /** Returns an id that changes when a reported range is lost, or none during the first scan. */
  long getGeneration() {
    return unscannedSegments.isEmpty() ? generation : Ids.NONE;
  }

  List<StreamRange> listKept() {
    return kept.listRanges();
  }

  /** Returns the first part of {@code range} that this server keeps, or null. */
  @Nullable StreamRange findFirstKept(StreamRange range) {
    return kept.listOverlaps(range).stream().findFirst().orElse(null);
  }

  /** Returns the parts of {@code range} that this server can supply, or replace by its baseline. */
  List<StreamRange> reportKept(StreamRange range) {
    List<StreamRange> parts = new ArrayList<>(kept.listOverlaps(range));
    parts.forEach(reported::add);
    StreamState stream = streams.find(range.stream());
    long lastSequence = Math.min(range.lastSequence(), stream == null ? 0 : stream.getBaseline());
    // An adoption can advance the stream's baseline without leaving one that can be offered.
    if (lastSequence >= range.firstSequence()
        && contents.findBaseline(Frontier.of(range.stream(), lastSequence)) != Ids.NONE) {
      parts.add(new StreamRange(range.stream(), range.firstSequence(), lastSequence));
    }
    return parts;
  }

  @Override
  public void onGranted(StreamRange range) {
    add(range, false);
  }

  @Override
  public void onEnded(StreamRange range) {
    if (reported.intersects(range)) {
      generation = context.generateId();
    }
    if (!unscannedSegments.isEmpty()) {
      endedDuringScan.add(range);
    }
    reported.remove(range);
    kept.remove(range);
    listener.onRemoved(range);
  }

  void removePrefixes(LongUnaryOperator prefixByStream) {
    kept.removePrefixes(prefixByStream);
    reported.removePrefixes(prefixByStream);
    queuedPrefixes
        .entrySet()
        .removeIf(entry -> entry.getValue() <= prefixByStream.applyAsLong(entry.getKey()));
  }

  void tick() {
    if (!scanning && !unscannedSegments.isEmpty()) {
      scanning = true;
      SegmentInfo segment = unscannedSegments.element();
      if (segment.checkpointed()) {
        // A segment that has been merged into another one has no index.
        log.readBatchLocations(
            segment.id(),
            batches -> finishSegment(batches.isEmpty() ? log.listBatches(segment) : batches));
      } else {
        finishSegment(log.listBatches(segment));
      }
    }
    scanSynced();
  }

  /** Adds the newly synced batches in this server's custody. */
  void scanSynced() {
    changes.drain(this::queueSynced);
    for (int count = 0; count < MAX_LOOKUPS_PER_TICK && !unscannedRanges.isEmpty(); ) {
      StreamRange range = unscannedRanges.getFirst();
      // The scan descends, since an adopted baseline leaves a gap below the new batches.
      long sequence = range.lastSequence();
      for (; sequence >= range.firstSequence() && count < MAX_LOOKUPS_PER_TICK; count++) {
        BatchLocation location = log.findBatch(range.stream(), sequence);
        sequence = (location == null ? range.firstSequence() : location.firstSequence()) - 1;
        if (location != null && custody.isCustodian(location)) {
          add(location.getRange(), false);
        }
      }
      unscannedRanges.remove(new StreamRange(range.stream(), sequence + 1, range.lastSequence()));
    }
  }

  private void finishSegment(List<BatchLocation> locations) {
    scanning = false;
    unscannedSegments.remove();
    for (BatchLocation location : locations) {
      // The index also lists damaged batches, and those after a gap.
      if (custody.isCustodian(location)
          && location.lastSequence() <= queuedPrefixes.getOrDefault(location.stream(), 0L)
          && !endedDuringScan.intersects(location.getRange())) {
        add(location.getRange(), true);
      }
    }
  }

  private void queueSynced(StreamState stream) {
    long prefix = Math.max(queuedPrefixes.getOrDefault(stream.getId(), 0L), stream.getBaseline());
    StreamRange unreceived =
        new StreamRange(stream.getId(), stream.getReceived() + 1, Long.MAX_VALUE - 1);
    if (stream.getReceived() < prefix || kept.intersects(unreceived)) {
      // A damaged batch that was never acknowledged is forgotten with its successors. Grants can
      // have added those above the scanned prefix.
      onEnded(unreceived);
      queuedPrefixes.put(stream.getId(), Math.min(prefix, stream.getReceived()));
    }
    if (stream.getDurable() > prefix) {
      unscannedRanges.add(new StreamRange(stream.getId(), prefix + 1, stream.getDurable()));
      queuedPrefixes.put(stream.getId(), stream.getDurable());
    }
  }

  private void add(StreamRange range, boolean recovered) {
    if (!kept.contains(range) && isAboveBaseline(range)) {
      kept.add(range);
      listener.onAdded(range, recovered);
    }
  }

  private boolean isAboveBaseline(StreamRange range) {
    return range.lastSequence() > streams.get(range.stream()).getBaseline();
  }
}
