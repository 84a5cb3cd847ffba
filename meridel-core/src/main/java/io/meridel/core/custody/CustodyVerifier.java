package io.meridel.core.custody;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Log;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.RangeSet;
import io.meridel.core.stream.StreamRange;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the batches in this server's custody, since its confirmations come from the index. A pass
 * begins while the baseline stalls and the other servers release their copies, and whenever a
 * neighbour has lost its disk.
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
  private long baselineId;

  /** The log's appended position when the baseline last advanced or the last pass began. */
  private long startPosition;

  private boolean reading;
  private boolean required;

  CustodyVerifier(Context context, Links links, DiskContents contents, CustodyInventory inventory) {
    this.context = context;
    this.log = context.getLog();
    this.links = links;
    this.contents = contents;
    this.inventory = inventory;
  }

  /** Returns false until all custody is read after the loss of a neighbour's disk. */
  boolean isVerified() {
    return !required;
  }

  void tick() {
    if (baselineId != contents.getBaselineId()) {
      baselineId = contents.getBaselineId();
      startPosition = log.getAppendedPosition();
    }
    boolean diskLost = inventory.getGeneration() != Ids.NONE && recordEmptyStarts();
    if (diskLost
        || (unverified.isEmpty()
            && log.getAppendedPosition() - startPosition
                > log.getBudgetBytes() / PASSES_PER_BUDGET)) {
      startPosition = log.getAppendedPosition();
      inventory.listKept().forEach(unverified::add);
    }
    required = (required || diskLost) && (reading || !unverified.isEmpty());
    // A full log needs its disk for compactions.
    if (!reading && (required || links.getState(context.getSelfId()).freePermille() > 0)) {
      verifyNextBatches();
    }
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
      StreamRange kept = inventory.findFirstKept(range);
      BatchLocation location =
          kept == null ? null : log.findBatch(kept.stream(), kept.firstSequence());
      long lastSequence =
          location != null
              ? location.lastSequence()
              : kept != null ? kept.firstSequence() : range.lastSequence();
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
