package io.meridel.core.backlog;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.peer.RangeFrame;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks who has the next parts of one stream: this site and the stream's site, and all sites once
 * those have not sufficed.
 */
final class HolderDiscovery {
  private static final int MIN_BLOCKS_PER_QUERY = 3;
  private static final int MAX_BLOCKS_PER_QUERY = 32;
  private static final long MAX_RETRY_INTERVAL_MICROS = 4 * SECOND;

  private final Context context;
  private final Links links;
  private final StreamState stream;
  private long queriedSequence;
  private long queriedAt;
  private long missingSequence;
  private int attemptCount;
  private boolean allSites;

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
   * Asks for {@code sequence}, which has no known holder, with exponential backoff. A link that has
   * healed since the last query ends the backoff. Returns whether it sent a query.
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
    if (context.getAge(queriedAt) < intervalMicros
        && links.getSiteLinks().stream().allMatch(link -> link.getLiveSince() <= queriedAt)) {
      return false;
    }
    allSites |= attemptCount++ > 0;
    sendQuery(sequence, messageCount);
    return true;
  }

  private void sendQuery(long first, long messageCount) {
    long blockCount =
        Math.clamp(
            Math.ceilDiv(messageCount, HolderDirectory.BLOCK_MESSAGES),
            MIN_BLOCKS_PER_QUERY,
            MAX_BLOCKS_PER_QUERY);
    // It extends beyond the known prefix, or each batch of a growing stream would cause a query.
    long last =
        (first / HolderDirectory.BLOCK_MESSAGES + blockCount + 1) * HolderDirectory.BLOCK_MESSAGES
            - 1;
    RangeFrame.Extent extent = new RangeFrame.Extent(first, last);
    queriedSequence = Math.max(queriedSequence, last);
    queriedAt = context.getNow();
    RangeFrame local =
        new RangeFrame.HolderQuery(stream.getId(), extent, List.of(), false, List.of());
    links.getLiveSitePeers().forEach(peer -> peer.send(local));
    boolean toAllSites = allSites || stream.getSite().isEmpty();
    List<String> askedSites = new ArrayList<>();
    if (allSites) {
      askedSites.add(context.getSelf().site());
      links.getSiteLinks().forEach(link -> askedSites.add(link.getInfo().site()));
    }
    RangeFrame remote =
        new RangeFrame.HolderQuery(stream.getId(), extent, List.of(), true, askedSites);
    for (Peer link : links.getSiteLinks()) {
      if (toAllSites || link.getInfo().site().equals(stream.getSite())) {
        link.send(remote);
      }
    }
  }
}
