package io.meridel.protocol.custody;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.RangeSet;
import io.meridel.storage.SpillFiles;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the copies on which other servers rely, since confirmations come from the index: the
 * batches in custody, and the pinned deliveries. A pass begins while the baseline stalls and the
 * other servers release their copies. One is <em>required</em>, and covers the other files too,
 * when a neighbour has lost its disk or an operator is about to remove one.
 */
final class CustodyVerifier {
  private static final long MAX_BYTES_PER_TICK = 1 << 20;
  private static final int MAX_LOOKUPS_PER_TICK = 256;
  private static final int PASSES_PER_BUDGET = 4;

  private final Context context;
  private final Log log;
  private final Links links;
  private final DiskContents contents;
  private final CustodyInventory inventory;
  private final RangeSet unverified = new RangeSet();
  private final Map<Long, Long> emptyIncarnationsByServer = new HashMap<>();
  private final Map<Long, Long> requestTimesByQuery = new HashMap<>();
  private String fileDamage = "";
  private long baselineId;

  /** The log's appended position when the baseline last advanced or the last pass began. */
  private long startPosition;

  private boolean reading;
  private boolean requested;
  private boolean required;
  private boolean filesUnverified;

  CustodyVerifier(Context context, Links links, DiskContents contents, CustodyInventory inventory) {
    this.context = context;
    this.log = context.getLog();
    this.links = links;
    this.contents = contents;
    this.inventory = inventory;
  }

  /** Returns false until each required pass has ended. */
  boolean isVerified() {
    return !requested && !required;
  }

  /** Describes a file that the last required pass could not read, or returns an empty string. */
  String getFileDamage() {
    return fileDamage;
  }

  /** Requires a new pass, unless this repeats the query {@code queryId}. */
  void requestPass(long queryId) {
    requestTimesByQuery
        .values()
        .removeIf(time -> context.getAge(time) > Timing.LEASE_DURATION_MICROS);
    requested |= requestTimesByQuery.put(queryId, context.getNow()) == null;
    // A read error can pass, and a damaged file can be replaced.
    filesUnverified |= !fileDamage.isEmpty() && !reading && !required;
  }

  void tick() {
    if (baselineId != contents.getBaselineId()) {
      baselineId = contents.getBaselineId();
      startPosition = log.getAppendedPosition();
    }
    if (inventory.getGeneration() != Ids.NONE && (recordEmptyStarts() || requested)) {
      requested = false;
      required = true;
      filesUnverified = true;
      startPass();
      queuePinnedDeliveries();
    } else if (unverified.isEmpty()
        && log.getAppendedPosition() - startPosition > log.getBudgetBytes() / PASSES_PER_BUDGET) {
      startPass();
    }
    required &= reading || filesUnverified || !unverified.isEmpty();
    // A full log needs its disk for compactions.
    if (reading || (!required && links.getState(context.getSelfId()).freePermille() == 0)) {
      return;
    }
    if (filesUnverified && unverified.isEmpty()) {
      verifyFiles();
    } else {
      verifyNextBatches();
    }
  }

  private void startPass() {
    startPosition = log.getAppendedPosition();
    inventory.listKept().forEach(unverified::add);
  }

  private void queuePinnedDeliveries() {
    log.listSegments().stream()
        .flatMap(segment -> segment.streams().stream())
        .filter(range -> range.lastSequence() > contents.getUnpinnedSequence(range.stream()))
        .forEach(unverified::add);
  }

  private void verifyFiles() {
    filesUnverified = false;
    reading = true;
    log.verifyFiles(
        damage -> {
          if (required && damage.contains(SpillFiles.RETAINED_SUFFIX)) {
            contents.rewriteRetainedState();
          }
          fileDamage = damage;
          reading = false;
        });
  }

  /**
   * Returns the first message of {@code range} that is in custody or pinned, or one past its end.
   */
  private long findFirstNeeded(StreamRange range) {
    long unpinned =
        Math.clamp(
            contents.getUnpinnedSequence(range.stream()),
            range.firstSequence() - 1,
            range.lastSequence());
    StreamRange kept = inventory.findFirstKept(range);
    return kept == null ? unpinned + 1 : Math.min(unpinned + 1, kept.firstSequence());
  }

  private boolean recordEmptyStarts() {
    boolean found = false;
    for (Peer peer : links.getLivePeers()) {
      if (!peer.getState().catchUp().hasBeenComplete()) {
        Long previous = emptyIncarnationsByServer.put(peer.getId(), peer.getIncarnation());
        found |= previous == null || previous != peer.getIncarnation();
      }
    }
    return found;
  }

  private void verifyNextBatches() {
    List<BatchLocation> locations = new ArrayList<>();
    long byteCount = 0;
    for (int count = 0;
        count < MAX_LOOKUPS_PER_TICK && byteCount < MAX_BYTES_PER_TICK && !unverified.isEmpty();
        count++) {
      StreamRange range = unverified.getFirst();
      long sequence = findFirstNeeded(range);
      BatchLocation location =
          sequence > range.lastSequence() ? null : log.findBatch(range.stream(), sequence);
      long lastSequence =
          location != null ? location.lastSequence() : Math.min(sequence, range.lastSequence());
      unverified.remove(new StreamRange(range.stream(), range.firstSequence(), lastSequence));
      if (location != null) {
        locations.add(location);
        byteCount += location.length();
      }
    }
    if (!locations.isEmpty()) {
      reading = true;
      log.verifyBatches(locations, () -> reading = false);
    }
  }
}
