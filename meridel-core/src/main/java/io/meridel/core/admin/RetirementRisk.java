package io.meridel.core.admin;

import io.meridel.core.journal.Journal;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.membership.Readiness;
import io.meridel.core.replication.Replicator;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.core.sequencing.Publishing;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.core.view.CurrentView;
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
public final class RetirementRisk {
  private final Context context;
  private final Roster roster;
  private final Links links;
  private final StreamTable streams;
  private final CurrentView view;
  private final Journal journal;
  private final Replicator replicator;
  private final Readiness readiness;
  private final Publishing publishing;

  /** For each retired server that was not drained, a frontier that includes its retirement. */
  private final Map<Long, Frontier> retirementByServer = new TreeMap<>();

  private final Set<Long> publishedServers = new HashSet<>();
  private long checkedAt;

  public RetirementRisk(
      Context context,
      Roster roster,
      Links links,
      StreamTable streams,
      CurrentView view,
      Journal journal,
      Replicator replicator,
      Readiness readiness,
      Publishing publishing) {
    this.context = context;
    this.roster = roster;
    this.links = links;
    this.streams = streams;
    this.view = view;
    this.journal = journal;
    this.replicator = replicator;
    this.readiness = readiness;
    this.publishing = publishing;
  }

  /**
   * Returns the servers outside {@code excluded} whose copies cannot be relied on. It opens links
   * to those outside the view, so a result is final only after some seconds of calls.
   */
  List<Long> probeOtherHolders(Collection<Long> excluded) {
    List<Long> holders = new ArrayList<>(roster.listUndrained());
    for (long server : roster.getMembers()) {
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
    if (context.getAge(checkedAt) < Timing.REFRESH_INTERVAL_MICROS) {
      return;
    }
    checkedAt = context.getNow();
    List<Long> undrained = roster.listUndrained();
    retirementByServer.keySet().retainAll(undrained);
    for (long server : undrained) {
      Frontier retirement =
          retirementByServer.computeIfAbsent(server, _ -> journal.getHead().delivered());
      if (roster.getMembers().stream().findFirst().orElse(Ids.NONE) == context.getSelfId()
          && view.getDigest() == roster.getDigest()
          && streams.covers(StreamState::getStable, retirement)
          && streams.getUnstable().stream()
              .allMatch(
                  stream ->
                      stream.getKnown() == stream.getReceived() || replicator.isOffered(stream))
          && publishedServers.add(server)) {
        publishing.publishControl(
            new ControlRecord.CustodyReplaced(roster.getName(server)), _ -> {});
      }
    }
  }

  private boolean isAvailable(long server) {
    if (server == context.getSelfId()) {
      return readiness.isReady();
    }
    Peer peer = view.contains(server) ? links.find(server) : links.require(server);
    return (peer != null && peer.isLive()) ? peer.getState().ready() : view.contains(server);
  }
}
