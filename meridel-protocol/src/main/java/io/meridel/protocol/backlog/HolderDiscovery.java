package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.peer.RangeFrame;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks who has the next parts of one stream: this site and the stream's site, and all sites while
 * those do not suffice. Every server of a merge asks, so a query to all sites costs frames in the
 * square of the servers.
 */
final class HolderDiscovery {
  private static final int MIN_BLOCKS_PER_QUERY = 3;
  private static final int MAX_BLOCKS_PER_QUERY = 32;
  private static final long MAX_RETRY_INTERVAL_MICROS = 4 * SECOND;
  private static final int ATTEMPTS_BEFORE_ALL_SITES = 2;
  private static final long ALL_SITES_MICROS = 5 * SECOND;

  private final Context context;
  private final Links links;
  private final StreamState stream;
  private long queriedSequence;
  private long queriedAt;
  private long linksCheckedAt;
  private long missingSequence;
  private int attemptCount;
  private long allSitesUntil;
  private long detourQueriedSequence;
  private long detourQueriedAt;

  HolderDiscovery(Context context, Links links, StreamState stream) {
    this.context = context;
    this.links = links;
    this.stream = stream;
  }

  /** Keeps the queries {@code messageCount} ahead of the received prefix. */
  void queryAhead(long messageCount) {
    long first = Math.max(queriedSequence, stream.getReceived()) + 1;
    if (first <= Math.min(stream.getKnown(), stream.getReceived() + messageCount)) {
      sendQuery(first, messageCount);
    }
  }

  /**
   * Keeps the queries over {@code detourLinks} {@code messageCount} ahead. A third site ignores
   * them while it is busy, so they are repeated.
   */
  void queryDetours(List<Peer> detourLinks, long messageCount) {
    if (context.getAge(detourQueriedAt) > MAX_RETRY_INTERVAL_MICROS) {
      detourQueriedSequence = 0;
    }
    long first = Math.max(detourQueriedSequence, stream.getReceived()) + 1;
    if (detourLinks.isEmpty()
        || first > Math.min(stream.getKnown(), stream.getReceived() + messageCount)) {
      return;
    }
    RangeFrame.Extent extent = computeExtent(first, messageCount);
    detourQueriedSequence = extent.lastSequence();
    detourQueriedAt = context.getNow();
    RangeFrame query = new RangeFrame.DetourQuery(stream.getId(), extent, stream.getSite());
    detourLinks.forEach(link -> link.send(query));
  }

  /**
   * Asks for {@code sequence}, which has no known holder, with exponential backoff. A link that has
   * healed since the last query is asked at once. Returns whether it sent a query.
   */
  boolean queryMissing(long sequence, long messageCount) {
    if (sequence != missingSequence) {
      missingSequence = sequence;
      attemptCount = 0;
    }
    long intervalMicros =
        links.getMaxRoundTrip()
            + Math.min(
                Timing.RETRY_INTERVAL_MICROS << Math.min(attemptCount, 6),
                MAX_RETRY_INTERVAL_MICROS);
    if (attemptCount == 0 && sequence > queriedSequence) {
      intervalMicros = links.getMaxRoundTrip();
    }
    if (context.getAge(queriedAt) < intervalMicros) {
      return queryHealedLinks(sequence, messageCount);
    }
    if (attemptCount++ >= ATTEMPTS_BEFORE_ALL_SITES) {
      allSitesUntil = context.getNow() + ALL_SITES_MICROS;
    }
    sendQuery(sequence, messageCount);
    return true;
  }

  private boolean queryHealedLinks(long first, long messageCount) {
    List<Peer> healed =
        listAskedLinks().stream().filter(link -> link.getLiveSince() > linksCheckedAt).toList();
    sendRemoteQuery(healed, computeExtent(first, messageCount));
    return !healed.isEmpty();
  }

  private void sendQuery(long first, long messageCount) {
    RangeFrame.Extent extent = computeExtent(first, messageCount);
    queriedSequence = Math.max(queriedSequence, extent.lastSequence());
    queriedAt = context.getNow();
    RangeFrame local =
        new RangeFrame.HolderQuery(stream.getId(), extent, List.of(), false, List.of());
    links.getLiveSitePeers().forEach(peer -> peer.send(local));
    sendRemoteQuery(listAskedLinks(), extent);
  }

  private void sendRemoteQuery(List<Peer> askedLinks, RangeFrame.Extent extent) {
    linksCheckedAt = context.getNow();
    List<String> askedSites = new ArrayList<>();
    if (context.getNow() < allSitesUntil) {
      askedSites.add(context.getSelf().site());
      links.getSiteLinks().forEach(link -> askedSites.add(link.getInfo().site()));
    }
    RangeFrame query =
        new RangeFrame.HolderQuery(stream.getId(), extent, List.of(), true, askedSites);
    askedLinks.forEach(link -> link.send(query));
  }

  private List<Peer> listAskedLinks() {
    boolean allSites = context.getNow() < allSitesUntil || stream.getSite().isEmpty();
    return links.getSiteLinks().stream()
        .filter(link -> allSites || link.getInfo().site().equals(stream.getSite()))
        .toList();
  }

  /** It extends beyond the known prefix, or each batch of a growing stream would cause a query. */
  private static RangeFrame.Extent computeExtent(long first, long messageCount) {
    long blockCount =
        Math.clamp(
            Math.ceilDiv(messageCount, HolderDirectory.BLOCK_MESSAGES),
            MIN_BLOCKS_PER_QUERY,
            MAX_BLOCKS_PER_QUERY);
    long endBlockIndex = first / HolderDirectory.BLOCK_MESSAGES + blockCount + 1;
    return new RangeFrame.Extent(first, endBlockIndex * HolderDirectory.BLOCK_MESSAGES - 1);
  }
}
