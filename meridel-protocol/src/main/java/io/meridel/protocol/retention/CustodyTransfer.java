package io.meridel.protocol.retention;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.SegmentInfo;
import io.meridel.storage.StreamRange;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.CustodyFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Hands the batches that a leaving server keeps over to new custodians. It scans the log and
 * repeats the scan after a restart, so it persists nothing.
 */
public final class CustodyTransfer {
  private static final int MAX_TRANSFERS = 8;
  private static final int MAX_HEADER_READS_PER_TICK = 256;
  private static final long MAX_TRANSFER_BYTES = 8 << 20;

  /**
   * The state of a hand-over.
   *
   * @param remainingBytes an upper bound, which falls as the log is scanned
   * @param blockReason why the hand-over waits, or an empty string
   */
  public record Progress(
      boolean done, long transferredBytes, long remainingBytes, String blockReason) {}

  /**
   * A range that needs {@code copyCount} custodians other than {@code excluded}. Its header has
   * {@code namedCustodians}.
   */
  private static final class Transfer {
    final Set<Long> excluded;
    final List<Long> namedCustodians;
    final int copyCount;
    final long chunkKey;
    final Set<Long> granted = new HashSet<>();
    final Map<Long, Long> askedAtByServer = new TreeMap<>();
    StreamRange range;
    long byteCount;
    long requestedAt;

    Transfer(BatchLocation first, List<Long> namedCustodians, Set<Long> excluded, int copyCount) {
      this.namedCustodians = namedCustodians;
      this.range = first.getRange();
      this.byteCount = first.length();
      this.chunkKey = ThirdCopyPolicy.computeChunkKey(first);
      this.excluded = excluded;
      this.copyCount = copyCount;
    }

    /**
     * A receiver takes a range whole or not at all, so {@code maxBytes} is a small part of a log.
     */
    boolean tryExtend(Transfer next, long maxBytes) {
      boolean continues =
          next.range.stream() == range.stream()
              && next.range.firstSequence() == range.lastSequence() + 1
              && next.excluded.equals(excluded)
              && next.namedCustodians.equals(namedCustodians)
              && next.copyCount == copyCount
              && requestedAt == 0
              && byteCount < maxBytes;
      if (continues) {
        range = range.extend(next.range);
        byteCount += next.byteCount;
      }
      return continues;
    }
  }

  private final Roster roster;
  private final Links links;
  private final StreamTable streams;
  private final Budget budget;
  private final Custody custody;
  private final BaselineCoverage baselines;
  private final Context context;
  private final Log log;
  private final List<Transfer> transfers = new ArrayList<>();
  private final ArrayDeque<SegmentInfo> unscannedSegments = new ArrayDeque<>();
  private final ArrayDeque<BatchLocation> unscannedBatches = new ArrayDeque<>();
  private Set<Long> leavingServers = Set.of();
  private long rosterDigest;
  private long nextScanAt;
  private long transferredBytes;
  private boolean scanStarted;
  private String blockReason = "";

  public CustodyTransfer(
      Context context,
      Roster roster,
      Links links,
      StreamTable streams,
      Budget budget,
      Custody custody,
      BaselineCoverage baselines) {
    this.context = context;
    this.roster = roster;
    this.links = links;
    this.streams = streams;
    this.budget = budget;
    this.custody = custody;
    this.baselines = baselines;
    this.log = context.getLog();
  }

  /** Hands over all custody. The copies on {@code servers}, this one among them, do not count. */
  public void startHandOver(Set<Long> servers) {
    Set<Long> leaving = new HashSet<>(servers);
    leaving.add(context.getSelfId());
    if (!leaving.equals(leavingServers)) {
      leavingServers = leaving;
      transferredBytes = 0;
      restartScan();
    }
  }

  public void cancelHandOver() {
    leavingServers = Set.of();
    restartScan();
  }

  public Progress getProgress() {
    long remainingBytes =
        transfers.stream().mapToLong(transfer -> transfer.byteCount).sum()
            + unscannedBatches.stream().mapToLong(BatchLocation::length).sum()
            + unscannedSegments.stream().mapToLong(SegmentInfo::sizeBytes).sum();
    return new Progress(
        scanStarted && isIdle(),
        transferredBytes,
        scanStarted ? remainingBytes : budget.getPinnedBytes(),
        blockReason);
  }

  public void onGrant(Peer custodian, CustodyFrame.CustodyGrant grant) {
    StreamRange range =
        new StreamRange(grant.stream(), grant.firstSequence(), grant.lastSequence());
    for (Transfer transfer : transfers) {
      if (transfer.range.equals(range) && !transfer.excluded.contains(custodian.getId())) {
        transfer.granted.add(custodian.getId());
      }
    }
  }

  public void tick() {
    if (roster.getDigest() != rosterDigest) {
      rosterDigest = roster.getDigest();
      restartScan();
    }
    if (!scanStarted && !leavingServers.isEmpty() && context.getNow() >= nextScanAt) {
      startScan();
    }
    scan();
    blockReason = "";
    transfers.removeIf(this::advance);
  }

  private boolean isIdle() {
    return transfers.isEmpty() && unscannedBatches.isEmpty() && unscannedSegments.isEmpty();
  }

  private void restartScan() {
    budget.setLeaving(!leavingServers.isEmpty());
    transfers.clear();
    unscannedBatches.clear();
    unscannedSegments.clear();
    scanStarted = false;
    // Sequencers must first learn to name other custodians than the leaving server.
    nextScanAt = context.getNow() + Timing.REFRESH_INTERVAL_MICROS;
  }

  private void startScan() {
    scanStarted = true;
    log.listSegments().stream()
        .filter(segment -> !baselines.covers(segment))
        .forEach(unscannedSegments::add);
  }

  private void scan() {
    if (unscannedBatches.isEmpty() && !unscannedSegments.isEmpty()) {
      log.listBatches(unscannedSegments.remove()).stream()
          .sorted(
              Comparator.comparingLong(BatchLocation::stream)
                  .thenComparingLong(BatchLocation::firstSequence))
          .forEach(unscannedBatches::add);
    }
    int readCount = 0;
    while (readCount < MAX_HEADER_READS_PER_TICK
        && transfers.size() < MAX_TRANSFERS
        && !unscannedBatches.isEmpty()) {
      BatchLocation location = unscannedBatches.remove();
      boolean custodian = custody.isCustodian(location);
      if (location.lastSequence() > baselines.getSequence(location.stream())
          && (custodian || !isAcknowledged(location))) {
        readCount++;
        Transfer transfer = createTransfer(location);
        if (transfer.copyCount > 0
            && (transfers.isEmpty()
                || !transfers
                    .getLast()
                    .tryExtend(
                        transfer, Math.min(MAX_TRANSFER_BYTES, log.getBudgetBytes() / 16)))) {
          transfers.add(transfer);
        }
      }
    }
  }

  private boolean isAcknowledged(BatchLocation location) {
    return location.lastSequence() <= streams.get(location.stream()).getAcknowledged();
  }

  /**
   * A hand-over does not rely on named custodians that may never have stored the batch. A custody
   * record shows that a substitute may have relieved one of them.
   */
  private Transfer createTransfer(BatchLocation location) {
    BatchHeader header = log.readHeader(location);
    Set<Long> keepers = new HashSet<>();
    List<Long> namedCustodians = header == null ? List.of() : header.custodians();
    if (!custody.hasRecord(location) && isAcknowledged(location)) {
      keepers.addAll(namedCustodians);
    }
    keepers.removeIf(server -> !roster.contains(server) || leavingServers.contains(server));
    Set<Long> excluded = new HashSet<>(keepers);
    excluded.addAll(leavingServers);
    long eligibleCount =
        roster.getMembers().stream().filter(server -> !excluded.contains(server)).count();
    return new Transfer(
        location, namedCustodians, excluded, (int) Math.min(eligibleCount, 2 - keepers.size()));
  }

  /** Asks the best reachable servers, and others if those do not answer. Returns true when done. */
  private boolean advance(Transfer transfer) {
    StreamRange range = transfer.range;
    if (transfer.granted.size() >= transfer.copyCount
        || range.lastSequence() <= baselines.getSequence(range.stream())) {
      transferredBytes += transfer.byteCount;
      return true;
    }
    int missingCount = transfer.copyCount - transfer.granted.size();
    List<Peer> targets = selectTargets(transfer, missingCount);
    if (targets.size() < missingCount) {
      blockReason =
          "messages %d..%d of stream %s need %d more custodians, and %d reachable servers have room"
              .formatted(
                  range.firstSequence(),
                  range.lastSequence(),
                  Ids.format(range.stream()),
                  missingCount,
                  targets.size());
    }
    if (context.getAge(transfer.requestedAt) > Timing.REFRESH_INTERVAL_MICROS) {
      transfer.requestedAt = context.getNow();
      for (Peer target : targets) {
        target.require();
        transfer.askedAtByServer.putIfAbsent(target.getId(), context.getNow());
        target.send(
            new CustodyFrame.CustodyRequest(
                range.stream(), range.firstSequence(), range.lastSequence(), false));
      }
    }
    return false;
  }

  private List<Peer> selectTargets(Transfer transfer, int count) {
    String site = streams.get(transfer.range.stream()).getSite();
    return links.getLivePeers().stream()
        .filter(
            peer ->
                peer.getState().freePermille() > 0
                    && roster.contains(peer.getId())
                    && !transfer.excluded.contains(peer.getId())
                    && !transfer.granted.contains(peer.getId()))
        .sorted(
            Comparator.comparingLong((Peer peer) -> countTimeouts(transfer, peer))
                .thenComparing(peer -> !peer.getState().ready())
                .thenComparing(peer -> !transfer.namedCustodians.contains(peer.getId()))
                .thenComparing(peer -> !peer.getInfo().site().equals(site))
                .thenComparingLong(peer -> Ids.mix(transfer.chunkKey, peer.getId())))
        .limit(count)
        .toList();
  }

  private long countTimeouts(Transfer transfer, Peer peer) {
    Long askedAt = transfer.askedAtByServer.get(peer.getId());
    return askedAt == null ? 0 : context.getAge(askedAt) / Timing.LEASE_DURATION_MICROS;
  }
}
