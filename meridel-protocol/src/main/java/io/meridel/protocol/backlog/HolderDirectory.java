package io.meridel.protocol.backlog;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.RangeSet;
import io.meridel.storage.StreamRange;
import io.meridel.wire.peer.RangeFrame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Answers and relays queries for holders. An answer returns over the path of its query, so it opens
 * no link. All servers of a merge ask for the same ranges, so the index is scanned in aligned
 * blocks, whose extents are cached.
 */
final class HolderDirectory {
  static final long BLOCK_MESSAGES = 1 << 14;

  private static final int MAX_CACHED_BLOCKS = 4096;
  private static final int MAX_BLOCKS_PER_ANSWER = 64;
  private static final int MAX_HOPS = 8;

  /** Bounds the time that one answer takes of the protocol thread. */
  private static final int MAX_SCANNED_BATCHES = 8192;

  /**
   * The stored ranges of a block while the stream had the given prefixes.
   *
   * @param spareRanges the trimmed batches that name other custodians. Most are about to be
   *     deleted, so they are listed only to a query that starts in them.
   */
  private record Block(
      List<StreamRange> ranges,
      List<StreamRange> spareRanges,
      long received,
      long trimmed,
      long scannedAt) {}

  /** An answer in progress. */
  private static final class Scan {
    final Peer sender;
    final RangeFrame.HolderQuery query;
    final long received;
    final long trimmed;
    final RangeSet ranges = new RangeSet();
    final RangeSet spareRanges = new RangeSet();
    long nextSequence;
    long prefetchedSequence;
    int batchCount;

    Scan(Peer sender, RangeFrame.HolderQuery query, StreamState stream) {
      this.sender = sender;
      this.query = query;
      this.received = stream.getReceived();
      this.trimmed = stream.getTrimmed();
      this.nextSequence = query.extent().firstSequence();
    }
  }

  private final Context context;
  private final StreamTable streams;
  private final Links links;
  private final SequencedMap<StreamRange, Block> blocks = new LinkedHashMap<>();

  HolderDirectory(Context context, StreamTable streams, Links links) {
    this.context = context;
    this.streams = streams;
    this.links = links;
  }

  void onQuery(Peer sender, RangeFrame.HolderQuery query) {
    if (query.relay() && query.returnPath().size() < MAX_HOPS) {
      relayQuery(sender, query);
    }
    StreamState stream = streams.find(query.stream());
    if (stream != null && stream.getReceived() >= query.extent().firstSequence()) {
      continueScan(new Scan(sender, query, stream));
    }
  }

  /** Passes an answer for another server one step towards it. */
  void forwardHoldings(Peer sender, RangeFrame.Holdings holdings) {
    List<Long> returnPath = holdings.returnPath();
    Peer next = links.find(returnPath.getLast());
    if (next != null) {
      next.send(
          new RangeFrame.Holdings(
              holdings.stream(),
              holdings.scannedSequence(),
              holdings.received(),
              holdings.trimmed(),
              holdings.extents(),
              returnPath.subList(0, returnPath.size() - 1),
              Stream.concat(Stream.of(sender.getId()), holdings.hops().stream()).toList()));
    }
  }

  /** Notes that the log lacks {@code sequence}, which a cached block may list. */
  void invalidate(long stream, long sequence) {
    blocks.remove(computeBlock(stream, sequence));
  }

  private void relayQuery(Peer sender, RangeFrame.HolderQuery query) {
    List<Long> returnPath =
        Stream.concat(query.returnPath().stream(), Stream.of(sender.getId())).toList();
    RangeFrame local =
        new RangeFrame.HolderQuery(query.stream(), query.extent(), returnPath, false, List.of());
    links.getLiveSitePeers().forEach(peer -> peer.send(local));
    if (query.askedSites().isEmpty()) {
      return;
    }
    List<String> askedSites = new ArrayList<>(query.askedSites());
    List<Peer> unasked =
        links.getSiteLinks().stream()
            .filter(link -> !query.askedSites().contains(link.getInfo().site()))
            .toList();
    unasked.forEach(link -> askedSites.add(link.getInfo().site()));
    RangeFrame remote =
        new RangeFrame.HolderQuery(query.stream(), query.extent(), returnPath, true, askedSites);
    unasked.forEach(link -> link.send(remote));
  }

  private void continueScan(Scan scan) {
    RangeFrame.Extent extent = scan.query.extent();
    long last =
        Math.min(
            Math.min(extent.lastSequence(), scan.received),
            extent.firstSequence() + MAX_BLOCKS_PER_ANSWER * BLOCK_MESSAGES);
    while (scan.nextSequence <= last && scan.batchCount < MAX_SCANNED_BATCHES) {
      StreamRange range = computeBlock(scan.query.stream(), scan.nextSequence);
      Block block = blocks.get(range);
      if (block == null || isOutdated(block, range, scan)) {
        if (scan.prefetchedSequence != scan.nextSequence) {
          scan.prefetchedSequence = scan.nextSequence;
          if (context.getLog().prefetchLocations(range, () -> continueScan(scan))) {
            return;
          }
        }
        block = scanBlock(scan, range);
      }
      block.ranges().forEach(scan.ranges::add);
      block.spareRanges().forEach(scan.spareRanges::add);
      scan.nextSequence = range.lastSequence() + 1;
    }
    long first = extent.firstSequence();
    scan.spareRanges
        .streamRanges()
        .filter(range -> range.firstSequence() <= first && first <= range.lastSequence())
        .forEach(scan.ranges::add);
    if (scan.query.returnPath().isEmpty() || hasScarceRange(scan)) {
      scan.sender.send(
          new RangeFrame.Holdings(
              scan.query.stream(),
              Math.min(scan.nextSequence - 1, scan.received),
              scan.received,
              scan.trimmed,
              scan.ranges
                  .streamRanges()
                  .map(range -> new RangeFrame.Extent(range.firstSequence(), range.lastSequence()))
                  .toList(),
              scan.query.returnPath(),
              List.of()));
    }
  }

  /**
   * Returns whether a relayed query gets an answer. Later history is omitted, since the requester's
   * own links have that too.
   */
  private static boolean hasScarceRange(Scan scan) {
    RangeFrame.Extent extent = scan.query.extent();
    return scan.ranges
        .streamRanges()
        .anyMatch(
            range ->
                range.lastSequence() >= extent.firstSequence()
                    && range.firstSequence() <= Math.max(extent.firstSequence(), scan.trimmed));
  }

  private boolean isOutdated(Block block, StreamRange range, Scan scan) {
    return context.getAge(block.scannedAt())
            > (block.spareRanges().isEmpty()
                ? Timing.LEASE_DURATION_MICROS
                : Timing.REFRESH_INTERVAL_MICROS)
        || block.received() < Math.min(scan.received, range.lastSequence())
        || (block.trimmed() < Math.min(scan.trimmed, range.lastSequence())
            && scan.trimmed >= range.firstSequence());
  }

  private Block scanBlock(Scan scan, StreamRange range) {
    Log log = context.getLog();
    List<BatchLocation> stored = new ArrayList<>();
    log.forEachBatch(range, stored::add);
    scan.batchCount += stored.size();
    RangeSet kept = new RangeSet();
    RangeSet spare = new RangeSet();
    for (BatchLocation batch : stored) {
      if (batch.lastSequence() <= scan.received
          && log.findBatch(batch.stream(), batch.firstSequence()) != null) {
        (batch.custodian() || batch.lastSequence() > scan.trimmed ? kept : spare)
            .add(batch.getRange());
      }
    }
    Block block =
        new Block(
            kept.listRanges(), spare.listRanges(), scan.received, scan.trimmed, context.getNow());
    blocks.putLast(range, block);
    if (blocks.size() > MAX_CACHED_BLOCKS) {
      blocks.pollFirstEntry();
    }
    return block;
  }

  private static StreamRange computeBlock(long stream, long sequence) {
    long start = sequence / BLOCK_MESSAGES * BLOCK_MESSAGES;
    return new StreamRange(stream, Math.max(1, start), start + BLOCK_MESSAGES - 1);
  }
}
