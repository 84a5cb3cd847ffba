package io.meridel.services.admin;

import io.meridel.protocol.delivery.Deliverer;
import io.meridel.protocol.delivery.DeliveryRule;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.replication.Replicator;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.sequencing.Publishing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.services.retained.RetainedStore;
import io.meridel.services.session.ClientSessions;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.CatchUpState;
import io.meridel.wire.peer.ServerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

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
  private final Deliverer deliverer;
  private final RetainedStore retained;
  private final Publishing publishing;
  private final DurableSubscriptions durableSubscriptions;
  private final ClientSessions sessions;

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
      Deliverer deliverer,
      RetainedStore retained,
      Publishing publishing,
      DurableSubscriptions durableSubscriptions,
      ClientSessions sessions) {
    this.sessions = sessions;
    this.context = context;
    this.roster = roster;
    this.links = links;
    this.streams = streams;
    this.view = view;
    this.journal = journal;
    this.replicator = replicator;
    this.deliverer = deliverer;
    this.retained = retained;
    this.publishing = publishing;
    this.durableSubscriptions = durableSubscriptions;
  }

  /**
   * Returns the servers outside {@code excluded} whose copies cannot be relied on. It opens links
   * to them, so a result is final only after some seconds of calls.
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

  /** Returns the members outside {@code excluded} that may run on an old data directory. */
  List<Long> listRestartedMembers(Collection<Long> excluded) {
    return roster.getMembers().stream()
        .filter(
            server ->
                !excluded.contains(server)
                    && links.getState(server).catchUp() == CatchUpState.RESTARTED)
        .toList();
  }

  List<Long> listViewMembersExcept(Collection<Long> excluded) {
    return view.getMembers().stream()
        .filter(server -> roster.contains(server) && !excluded.contains(server))
        .toList();
  }

  /**
   * Names a durable subscription or a session whose unacknowledged messages only {@code servers}
   * have.
   */
  Optional<String> findStrandedSubscription(List<Long> servers) {
    return durableSubscriptions
        .findCopyOnlyAt(servers)
        .or(() -> sessions.findSessionOnlyAt(servers));
  }

  /** Names a session over this server's quota whose messages only {@code servers} may have. */
  Optional<String> findGivenUpSession(List<Long> servers) {
    return sessions.findGivenUpSession(servers);
  }

  /** Returns the streams with messages that exist, and that no reachable server offers. */
  Set<Long> listUnofferedStreams() {
    Set<Long> awaited = new TreeSet<>();
    for (StreamState stream : streams.getUndelivered()) {
      if (stream.getCommitted() > stream.getReceived()) {
        awaited.add(stream.getId());
      }
    }
    for (Deliverer.HeldStream held : deliverer.listHeld()) {
      if (held.blockReason() instanceof DeliveryRule.MissingDependency missing
          && missing.sequence() > streams.get(missing.stream()).getReceived()) {
        awaited.add(missing.stream());
      }
    }
    awaited.removeIf(stream -> replicator.isOffered(streams.get(stream)));
    return awaited;
  }

  boolean hasRetainedState() {
    return retained.isOnDisk();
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
    Peer peer = links.require(server);
    ServerState state = links.getState(server);
    return (peer == null || peer.isLive()) && state.ready() && state.catchUp().hasBeenComplete();
  }
}
