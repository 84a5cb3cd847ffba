package io.meridel.protocol.retention;

import io.meridel.protocol.Rule;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.storage.BatchLocation;
import io.meridel.wire.Ids;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Chooses, with no coordination, the servers outside a stream's site that keep further copies of
 * its unstable batches while they have space. For each chunk, rendezvous hashing picks one site,
 * and one server in it. Every site with an absent server keeps a copy too, so that the server can
 * catch up without a wide-area link.
 */
public final class ThirdCopyPolicy {
  /** Chunks have about a mebibyte or more. The classes are wide, so that a stream stays in one. */
  private static final NavigableMap<Long, Integer> CHUNK_BITS_BY_MESSAGE_BYTES =
      new TreeMap<>(Map.of(0L, 14, 256L, 10, 8L << 10, 5, 128L << 10, 1));

  private final Context context;
  private final Roster roster;
  private final Links links;
  private final Map<String, Long> siteIds = new HashMap<>();

  public ThirdCopyPolicy(Context context, Roster roster, Links links) {
    this.context = context;
    this.roster = roster;
    this.links = links;
  }

  /** Returns the rendezvous key of the chunk that contains the batch at {@code location}. */
  static long computeChunkKey(BatchLocation location) {
    long messageBytes =
        location.length() / (location.lastSequence() - location.firstSequence() + 1);
    int bits = CHUNK_BITS_BY_MESSAGE_BYTES.floorEntry(messageBytes).getValue();
    return Ids.mix(location.stream(), location.firstSequence() >>> bits);
  }

  /** Returns whether this server keeps the chunk {@code chunkKey} of {@code stream}. */
  boolean isKeeper(StreamState stream, long chunkKey) {
    String ownSite = context.getSelf().site();
    List<Long> serving = links.getServingSiteMembers();
    if (stream.getSite().equals(ownSite) || !serving.contains(context.getSelfId())) {
      return false;
    }
    long ownWeight = Ids.mix(chunkKey, context.getSelfId());
    if (serving.stream().anyMatch(server -> Ids.mix(chunkKey, server) > ownWeight)) {
      return false;
    }
    if (hasAbsentSitePeer(ownSite) && context.isEnabled(Rule.THIRD_COPY_IN_ABSENT_SITE)) {
      return true;
    }
    long ownSiteWeight = computeWeight(chunkKey, ownSite);
    return roster.getSites().stream()
        .noneMatch(
            site ->
                !site.equals(stream.getSite()) && computeWeight(chunkKey, site) > ownSiteWeight);
  }

  /** A peer that is only slow still has all that this server has. */
  private boolean hasAbsentSitePeer(String site) {
    long readyCount =
        links.getLiveSitePeers().stream().filter(peer -> peer.getState().ready()).count();
    return readyCount + 1 < roster.getSiteMembers(site).size();
  }

  private long computeWeight(long chunkKey, String site) {
    return Ids.mix(chunkKey, siteIds.computeIfAbsent(site, Ids::hashName));
  }
}
