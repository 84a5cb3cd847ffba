package io.meridel.protocol.custody;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.retention.Custody;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.RangeSet;
import io.meridel.storage.StreamRange;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.CatchUpState;
import io.meridel.wire.peer.CustodyFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts the batches of which this server is the only known custodian, and finds a second one. */
final class CustodyRestorer {
  private static final int MAX_HEADER_READS_PER_TICK = 16;
  private static final int MAX_ACTIVE_CHUNKS = 16;
  private static final long MAX_CHUNK_BYTES = 8 << 20;
  private static final int MIN_CHUNKS_PER_BUDGET = 128;

  /** The rounds in which the link to a named custodian can come up before its chunk counts. */
  private static final int CONNECT_ROUNDS = 3;

  private static final int ROUNDS_PER_TARGET = 8;

  /** Consecutive batches whose headers name the same other servers. */
  private static final class Chunk {
    final List<Long> namedServers;
    StreamRange range;
    long byteCount;

    /** The rounds of queries that it has outlasted. It counts as under-replicated from 0 on. */
    int roundCount;

    Chunk(BatchLocation first, List<Long> namedServers, int roundCount) {
      this.namedServers = namedServers;
      this.range = first.getRange();
      this.roundCount = roundCount;
    }
  }

  private final Context context;
  private final Log log;
  private final Links links;
  private final Roster roster;
  private final StreamTable streams;
  private final Custody custody;
  private final ObjLongConsumer<StreamRange> presumedPartnerHandler;

  /** The unconfirmed ranges whose headers are not read yet. */
  private final RangeSet unread = new RangeSet();

  /** The parts of the chunks that are still unconfirmed. */
  private final RangeSet missing = new RangeSet();

  /** The ranges from before the start that no server has confirmed since. */
  private final RangeSet recovered = new RangeSet();

  private final ArrayDeque<Chunk> waitingChunks = new ArrayDeque<>();
  private final List<Chunk> activeChunks = new ArrayList<>();

  /** For each server that is catching up, the rounds since it last took a range back. */
  private final Map<Long, Integer> idleRoundsByServer = new HashMap<>();

  /** The servers that are known to be unreachable, so that no chunk waits for their links. */
  private final Set<Long> absentServers = new HashSet<>();

  /** {@code presumedPartnerHandler} gets each range that is left to an unreachable custodian. */
  CustodyRestorer(
      Context context,
      Links links,
      StreamTable streams,
      Custody custody,
      ObjLongConsumer<StreamRange> presumedPartnerHandler) {
    this.context = context;
    this.log = context.getLog();
    this.links = links;
    this.roster = links.getRoster();
    this.streams = streams;
    this.custody = custody;
    this.presumedPartnerHandler = presumedPartnerHandler;
  }

  long countMissingBytes() {
    return streamMissingChunks()
        .filter(chunk -> chunk.roundCount >= 0)
        .mapToLong(chunk -> chunk.byteCount)
        .sum();
  }

  /** Returns whether {@link #countMissingBytes} covers all added ranges. */
  boolean isCountComplete() {
    return unread.isEmpty() && streamMissingChunks().allMatch(chunk -> chunk.roundCount >= 0);
  }

  /** Returns whether every added range is confirmed. */
  boolean isIdle() {
    return unread.isEmpty() && missing.isEmpty();
  }

  void markAbsent(long server) {
    absentServers.add(server);
  }

  void markRecovered(StreamRange range) {
    recovered.add(range);
  }

  /** Notes that {@code server} has confirmed a range that had no partner. */
  void recordProgress(long server) {
    idleRoundsByServer.replace(server, 0);
  }

  /** Takes a range that no reachable server has confirmed. */
  void add(StreamRange range) {
    unread.add(range);
    missing.listOverlaps(range).forEach(unread::remove);
  }

  /** Drops {@code range}, and returns its parts that were unconfirmed. */
  List<StreamRange> remove(StreamRange range) {
    List<StreamRange> parts = new ArrayList<>(unread.listOverlaps(range));
    parts.addAll(missing.listOverlaps(range));
    List.of(unread, missing, recovered).forEach(set -> set.remove(range));
    return parts;
  }

  void removePrefixes(LongUnaryOperator prefixByStream) {
    List.of(unread, missing, recovered).forEach(set -> set.removePrefixes(prefixByStream));
  }

  void tick() {
    for (int count = 0; count < MAX_HEADER_READS_PER_TICK && !unread.isEmpty(); count++) {
      StreamRange range = unread.getFirst();
      BatchLocation location = log.findBatch(range.stream(), range.firstSequence());
      BatchHeader header = location == null ? null : log.readHeader(location);
      if (location != null && header != null) {
        unread.remove(location.getRange());
        classifyBatch(location, header);
      } else {
        long lastSequence =
            Math.max(range.firstSequence(), streams.get(range.stream()).getBaseline());
        unread.remove(new StreamRange(range.stream(), 1, lastSequence));
      }
    }
  }

  /**
   * Starts a round: requests custody of the next chunks, and returns the ranges to query. An {@code
   * early} round advances a chunk only up to its first request.
   */
  List<StreamRange> requestCopies(boolean early) {
    absentServers.removeIf(this::isLive);
    idleRoundsByServer.keySet().removeIf(server -> !isCatchingUp(server));
    idleRoundsByServer.replaceAll((_, count) -> early ? count : count + 1);
    activeChunks.removeIf(chunk -> !missing.intersects(chunk.range));
    while (activeChunks.size() < MAX_ACTIVE_CHUNKS && !waitingChunks.isEmpty()) {
      Chunk chunk = waitingChunks.remove();
      if (missing.intersects(chunk.range)) {
        activeChunks.add(chunk);
      }
    }
    List<StreamRange> ranges = new ArrayList<>();
    for (Chunk chunk : List.copyOf(activeChunks)) {
      chunk.namedServers.stream().filter(roster::contains).forEach(links::require);
      boolean due =
          (!early || chunk.roundCount <= 0)
              && chunk.namedServers.stream().noneMatch(this::isRefetching)
              && ++chunk.roundCount > 0;
      Peer target = due ? selectTarget(chunk) : null;
      for (StreamRange range : missing.listOverlaps(chunk.range)) {
        ranges.add(range);
        if (target != null) {
          target.require();
          target.send(
              new CustodyFrame.CustodyRequest(
                  range.stream(), range.firstSequence(), range.lastSequence(), false));
        }
      }
      // A chunk that nobody can take must not block the others.
      if (due && chunk.roundCount % ROUNDS_PER_TARGET == 0) {
        activeChunks.remove(chunk);
        waitingChunks.add(chunk);
      }
    }
    return ranges;
  }

  /**
   * A restart forgets the confirmations. For an unreachable custodian the header then counts as
   * one, unless a custody record shows that another server may have taken its place.
   */
  private void classifyBatch(BatchLocation location, BatchHeader header) {
    StreamRange range = location.getRange();
    List<Long> named =
        header.custodians().stream()
            .filter(server -> server != context.getSelfId() && roster.contains(server))
            .toList();
    boolean connecting =
        named.stream().anyMatch(server -> !isLive(server) && !absentServers.contains(server));
    if (connecting && recovered.contains(range) && !custody.hasRecord(location)) {
      recovered.remove(range);
      presumedPartnerHandler.accept(range, named.getFirst());
      return;
    }
    Chunk chunk = waitingChunks.peekLast();
    if (chunk == null
        || chunk.range.stream() != range.stream()
        || chunk.range.lastSequence() + 1 != range.firstSequence()
        || !missing.contains(chunk.range)
        || !chunk.namedServers.equals(named)
        || chunk.byteCount + location.length()
            > Math.min(MAX_CHUNK_BYTES, log.getBudgetBytes() / MIN_CHUNKS_PER_BUDGET)) {
      chunk = new Chunk(location, named, connecting ? -CONNECT_ROUNDS : 0);
      waitingChunks.add(chunk);
    }
    chunk.range = chunk.range.extend(range);
    chunk.byteCount += location.length();
    missing.add(range);
  }

  /** A server that catches up takes back the batches that name it, with no further copy. */
  private boolean isRefetching(long server) {
    return isCatchingUp(server)
        && idleRoundsByServer.computeIfAbsent(server, _ -> 0) < ROUNDS_PER_TARGET;
  }

  private boolean isCatchingUp(long server) {
    return isLive(server) && !links.getState(server).ready();
  }

  /**
   * Tries the candidates in turn, those with space and the named ones first. Other full servers
   * give their reserve only for a loss, and not for the mere absence of a named server. After the
   * replacement of a disk any chunk may be one, since no header names a substitute.
   */
  private @Nullable Peer selectTarget(Chunk chunk) {
    boolean lost = chunk.namedServers.stream().allMatch(this::isLive) || hasReplacedDisk();
    String site = streams.get(chunk.range.stream()).getSite();
    long chunkKey = Ids.mix(chunk.range.stream(), chunk.range.firstSequence());
    List<Peer> candidates =
        links.getLivePeers().stream()
            .filter(peer -> roster.contains(peer.getId()) && !links.isLeaving(peer.getId()))
            .filter(
                peer ->
                    lost
                        || peer.getState().freePermille() > 0
                        || chunk.namedServers.contains(peer.getId()))
            .sorted(
                Comparator.comparing((Peer peer) -> peer.getState().freePermille() == 0)
                    .thenComparing(peer -> !peer.getState().ready())
                    .thenComparing(peer -> !chunk.namedServers.contains(peer.getId()))
                    .thenComparing(peer -> !peer.getInfo().site().equals(site))
                    .thenComparingLong(peer -> Ids.mix(chunkKey, peer.getId())))
            .toList();
    return candidates.isEmpty()
        ? null
        : candidates.get((chunk.roundCount - 1) / ROUNDS_PER_TARGET % candidates.size());
  }

  /** Returns whether this server or a neighbour has had an empty disk since its last whole view. */
  private boolean hasReplacedDisk() {
    return Stream.concat(
            Stream.of(context.getSelfId()), links.getLivePeers().stream().map(Peer::getId))
        .anyMatch(server -> links.getState(server).catchUp() == CatchUpState.PARTIAL);
  }

  private boolean isLive(long server) {
    Peer peer = links.find(server);
    return peer != null && peer.isLive();
  }

  private Stream<Chunk> streamMissingChunks() {
    return Stream.concat(activeChunks.stream(), waitingChunks.stream())
        .filter(chunk -> missing.intersects(chunk.range));
  }
}
