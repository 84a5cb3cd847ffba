package io.meridel.protocol.sequencing;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.peer.ServerState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Chooses the servers that store a sequencer's batches, rotating over them by free space. */
final class CustodianSelector {
  private static final long MIN_CHUNK_BYTES = 256 << 10;
  private static final long MAX_CHUNK_BYTES = 64 << 20;
  private static final int CHUNKS_PER_BUDGET = 128;

  /** In an overloaded site few servers are serving, and they must not take all of its custody. */
  private static final int MAX_IMBALANCE_PERMILLE = 125;

  private final Context context;
  private final Links links;
  private List<Long> custodians = List.of();
  private long chunkBytes;

  CustodianSelector(Context context, Links links) {
    this.context = context;
    this.links = links;
  }

  /** Returns the two custodians of the next batch, or an empty list if this server is alone. */
  List<Long> selectPair(int batchBytes) {
    long maxChunkBytes =
        Math.clamp(
            context.getLog().getBudgetBytes() / CHUNKS_PER_BUDGET,
            MIN_CHUNK_BYTES,
            MAX_CHUNK_BYTES);
    if (custodians.isEmpty()
        || chunkBytes > maxChunkBytes
        || !isFit(custodians.get(0))
        || !isFit(custodians.get(1))) {
      List<Long> ranked = rankCandidates();
      custodians = ranked.size() < 2 ? List.of() : List.copyOf(ranked.subList(0, 2));
      chunkBytes = 0;
    }
    chunkBytes += batchBytes;
    return custodians;
  }

  /** Starts a new chunk with the next batch. */
  void rotate() {
    custodians = List.of();
  }

  /** Returns this server and its live neighbours that are not leaving, the best custodian first. */
  List<Long> rankCandidates() {
    Map<Long, Double> scores = new TreeMap<>();
    int minFreePermille = computeMinFreePermille();
    scores.put(context.getSelfId(), computeScore(context.getSelfId(), true, minFreePermille));
    for (Peer peer : links.getLivePeers()) {
      scores.put(peer.getId(), computeScore(peer.getId(), peer.isLocal(), minFreePermille));
    }
    scores.keySet().removeIf(links::isLeaving);
    return scores.entrySet().stream()
        .sorted(Map.Entry.<Long, Double>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A server must not reach its limit, and refuse sends, while its site has much space left. */
  private int computeMinFreePermille() {
    int sum = 0;
    for (Peer peer : links.getLiveSitePeers()) {
      sum += peer.getState().freePermille();
    }
    int mean = sum / Math.max(1, links.getLiveSitePeers().size());
    return Math.max(mean - MAX_IMBALANCE_PERMILLE, mean / 2);
  }

  private boolean isFit(long server) {
    List<Long> serving = links.getServingSiteMembers();
    Peer peer = links.find(server);
    // A remote custodian stays for a whole chunk too, since each change costs a reader of released
    // data a search.
    boolean remoteNeeded =
        peer != null
            && peer.isResponsive()
            && serving.stream()
                    .filter(member -> links.getState(member).offeredKibibytes() > 0)
                    .count()
                < 2;
    return (serving.contains(server) || remoteNeeded)
        && links.getState(server).offeredKibibytes() > 0
        && links.getState(server).freePermille() >= computeMinFreePermille()
        && !links.isLeaving(server);
  }

  /** Each criterion outweighs all later ones; the last is a random share of the free space. */
  private double computeScore(long server, boolean local, int minFreePermille) {
    ServerState state = links.getState(server);
    Peer peer = links.find(server);
    int score = state.offeredKibibytes() > 0 ? 64 : 0;
    score += state.freePermille() > 0 ? 32 : 0;
    // The audit counts no copy at a server outside the roster.
    score += links.getRoster().contains(server) ? 16 : 0;
    score +=
        (links.getServingSiteMembers().contains(server) && state.freePermille() >= minFreePermille)
            ? 8
            : 0;
    score +=
        state.ready() && !state.hasStalledDisk() && (peer == null || peer.isResponsive()) ? 4 : 0;
    score += local ? 2 : 0;
    return score + state.freePermille() / 1000.0 * context.getRandom().nextDouble(0.5, 1);
  }
}
