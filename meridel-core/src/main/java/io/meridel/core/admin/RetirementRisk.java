package io.meridel.core.admin;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Peer;
import io.meridel.core.node.NodeParts;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the servers that may hold the other copy of what an unreachable server has acknowledged.
 */
final class RetirementRisk {
  private final NodeParts parts;

  /** For each retired server that was not drained, a frontier that includes its retirement. */
  private final Map<Long, Frontier> retirementByServer = new TreeMap<>();

  private final Set<Long> publishedServers = new HashSet<>();
  private long checkedAt;

  RetirementRisk(NodeParts parts) {
    this.parts = parts;
  }

  /**
   * Returns the servers outside {@code excluded} whose copies cannot be relied on. It opens links
   * to those outside the view, so a result is final only after some seconds of calls.
   */
  List<Long> probeOtherHolders(Collection<Long> excluded) {
    List<Long> holders = new ArrayList<>(parts.roster.listUndrained());
    for (long server : parts.roster.getMembers()) {
      if (!excluded.contains(server) && !isAvailable(server)) {
        holders.add(server);
      }
    }
    return holders;
  }

  /**
   * Once a retirement is stable, every remaining server has been connected since and has reported
   * what it holds. If none of that is missing here, the retired server shares no exclusive message.
   */
  void tick() {
    Context context = parts.context;
    if (context.getAge(checkedAt) < SECOND) {
      return;
    }
    checkedAt = context.getNow();
    List<Long> undrained = parts.roster.listUndrained();
    retirementByServer.keySet().retainAll(undrained);
    for (long server : undrained) {
      Frontier retirement =
          retirementByServer.computeIfAbsent(server, _ -> parts.journal.getHead().delivered());
      if (parts.roster.getMembers().stream().findFirst().orElse(Ids.NONE) == context.getSelfId()
          && parts.view.getDigest() == parts.roster.getDigest()
          && parts.streams.covers(StreamState::getStable, retirement)
          && parts.streams.getUnstable().stream()
              .allMatch(
                  stream ->
                      stream.getKnown() == stream.getReceived()
                          || parts.replicator.isOffered(stream))
          && publishedServers.add(server)) {
        parts.publishing.publishControl(
            new ControlRecord.CustodyReplaced(parts.roster.getName(server)), _ -> {});
      }
    }
  }

  private boolean isAvailable(long server) {
    if (server == parts.context.getSelfId()) {
      return parts.readiness.isReady();
    }
    Peer peer =
        parts.view.contains(server) ? parts.links.find(server) : parts.links.require(server);
    return (peer != null && peer.isLive()) ? peer.getState().ready() : parts.view.contains(server);
  }
}
