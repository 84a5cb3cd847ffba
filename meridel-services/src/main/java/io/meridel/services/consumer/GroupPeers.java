package io.meridel.services.consumer;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.peer.ConsumerFrame.GroupAnswer;
import io.meridel.wire.peer.ConsumerFrame.GroupKey;
import io.meridel.wire.peer.ConsumerFrame.GroupQuery;
import io.meridel.wire.peer.ConsumerFrame.MemberClaims;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Queries the other servers of a group. A query carries this server's changed cursors, and only an
 * answer carries claims, so a claim is known together with a sequence that it was read after. This
 * uses no log records, so it works on a lone server and on full logs.
 */
final class GroupPeers {
  private static final long REFRESH_INTERVAL_MICROS = Timing.REFRESH_INTERVAL_MICROS / 2;

  /** Another server with a copy. The sequences are those of this server's queries. */
  static final class Peer {
    List<MemberClaims> members = List.of();
    long answeredSequence;
    long storedSequence;

    /** It counts from the first query to the peer, until that has answered. */
    private long heardAtMicros;

    private long sentSequence;
    private long sentAtMicros;
    private long claimsVersion;

    /** Whether it has reported claims that may be newer than {@link #members}. */
    private boolean outdated = true;

    /** Whether its next query asks for its cursors. */
    private boolean needsCursors = true;

    private boolean inView;
    private boolean reachable = true;

    boolean isInView() {
      return inView;
    }
  }

  private final GroupEnvironment environment;
  private final Context context;
  private final GroupKey key;
  private final GroupCursors cursors;
  private final Map<Long, Peer> peersById = new TreeMap<>();

  /** For each partition, the sequence of the first query after its last local change. */
  private final long[] changeSequences;

  /** It starts at random, so that no answer to an earlier process counts. */
  private long nextSequence;

  private long lastChangeSequence;

  GroupPeers(GroupEnvironment environment, GroupKey key, GroupCursors cursors) {
    this.environment = environment;
    this.context = environment.context();
    this.key = key;
    this.cursors = cursors;
    changeSequences = new long[cursors.partitioning.partitionCount()];
    nextSequence = 1 + context.generateId() / 2;
  }

  /** Makes each peer's next query due, and returns the lowest sequence that it can have. */
  long markChanged(BitSet changedCursors) {
    changedCursors.stream().forEach(partition -> changeSequences[partition] = nextSequence);
    lastChangeSequence = nextSequence;
    return nextSequence;
  }

  /** Returns the peers that are in the view, or have answered lately. */
  List<Peer> listReachable() {
    return peersById.values().stream().filter(peer -> peer.reachable).toList();
  }

  /** Returns whether every reachable peer knows of the last change. */
  boolean isSettled() {
    return listReachable().stream().allMatch(peer -> peer.answeredSequence >= lastChangeSequence);
  }

  /** Returns whether a peer has appeared, or has entered or left the view or the component. */
  boolean updatePeers() {
    int previousCount = peersById.size();
    environment.shared().listUndeleted(key.name()).forEach(copy -> addPeer(copy.server()));
    boolean changed = peersById.size() != previousCount;
    for (Map.Entry<Long, Peer> entry : peersById.entrySet()) {
      Peer peer = entry.getValue();
      boolean inView = environment.isInView().test(entry.getKey());
      boolean reachable =
          inView || context.getAge(peer.heardAtMicros) < Timing.DISCOVERY_TIMEOUT_MICROS;
      changed |= inView != peer.inView || reachable != peer.reachable;
      if (!reachable) {
        peer.members = List.of();
        peer.answeredSequence = 0;
        peer.needsCursors = true;
      }
      peer.outdated |= reachable && !peer.reachable;
      peer.inView = inView;
      peer.reachable = reachable;
    }
    return changed;
  }

  /** A sender whose copy is not published yet becomes a peer by its query. */
  void onQuery(long sender, GroupQuery query) {
    addPeer(sender);
    Peer peer = peersById.get(sender);
    if (peer != null) {
      peer.outdated |= query.claimsVersion() != peer.claimsVersion;
    }
  }

  /** Returns false for an answer that is older than the last one. */
  boolean acceptAnswer(long sender, GroupAnswer answer) {
    Peer peer = peersById.get(sender);
    if (peer == null
        || answer.sequence() <= peer.answeredSequence
        || answer.sequence() > peer.sentSequence
        || answer.sequence() < peer.sentSequence - Integer.MAX_VALUE) {
      return false;
    }
    peer.answeredSequence = answer.sequence();
    peer.storedSequence = answer.stored() ? answer.sequence() : peer.storedSequence;
    peer.heardAtMicros = context.getNow();
    peer.claimsVersion = answer.claimsVersion();
    peer.members = answer.members();
    peer.needsCursors &= answer.cursors().entries().isEmpty();
    return true;
  }

  /** A peer has one unanswered query, unless that may be lost. */
  void sendQueries(long claimsVersion, boolean hasRequests) {
    peersById.forEach(
        (server, peer) -> {
          boolean refreshes = context.getAge(peer.sentAtMicros) >= REFRESH_INTERVAL_MICROS;
          boolean due = peer.outdated || peer.sentSequence < lastChangeSequence;
          if (refreshes || (due && peer.answeredSequence >= peer.sentSequence)) {
            sendQuery(server, peer, claimsVersion, hasRequests || peer.needsCursors);
          }
        });
  }

  private void sendQuery(long server, Peer peer, long claimsVersion, boolean requestsCursors) {
    BitSet changed = new BitSet();
    for (int partition = 0; partition < changeSequences.length; partition++) {
      changed.set(partition, changeSequences[partition] > peer.storedSequence);
    }
    peer.outdated = false;
    peer.sentSequence = nextSequence++;
    peer.sentAtMicros = context.getNow();
    environment
        .router()
        .sendToServer(
            server,
            new GroupQuery(
                key,
                peer.sentSequence,
                claimsVersion,
                requestsCursors,
                cursors.describeCursors(changed)));
  }

  private void addPeer(long server) {
    if (server != context.getSelfId() && !peersById.containsKey(server)) {
      Peer peer = new Peer();
      peer.heardAtMicros = context.getNow();
      peer.inView = environment.isInView().test(server);
      peersById.put(server, peer);
    }
  }
}
