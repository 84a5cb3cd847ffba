package io.meridel.services.consumer;

import static io.meridel.services.consumer.PartitionSets.intersect;
import static io.meridel.services.consumer.PartitionSets.subtract;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.services.consumer.GroupPeers.Peer;
import io.meridel.services.durable.Epochs;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.PartitionCursor.Overlap;
import io.meridel.wire.peer.ConsumerFrame.Cursors;
import io.meridel.wire.peer.ConsumerFrame.GroupAnswer;
import io.meridel.wire.peer.ConsumerFrame.GroupKey;
import io.meridel.wire.peer.ConsumerFrame.GroupQuery;
import io.meridel.wire.peer.ConsumerFrame.MemberClaims;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One server's part of a consumer group: it assigns partitions to its own members. There is no
 * coordinator.
 *
 * <p>A server first records a request for a partition, and then asks every reachable peer for its
 * claims. It assigns the partition only if no answer has one. Of two servers that request it, at
 * least one therefore sees the other's request, and a partition has one owner in a view. The same
 * answers bring the previous owner's cursor.
 *
 * <p>An owner's position changes only by its own acknowledgements, unless the partition has had
 * another owner across a split. It is then <em>contested</em>, and is assigned anew. Each further
 * assignment says so, until one of them has acknowledged.
 */
public final class ConsumerGroup {
  private record UnconfirmedAcknowledgement(
      long sequence, long startedAtMicros, Runnable onStored) {}

  public final GroupCursors cursors;
  private final GroupEnvironment environment;
  private final Context context;
  private final GroupKey key;
  private final PartitionTable table;
  private final List<GroupMember> members = new ArrayList<>();
  private final ArrayDeque<UnconfirmedAcknowledgement> acknowledgements = new ArrayDeque<>();

  /** Null while this server has no member, and nothing to report. */
  private @Nullable GroupPeers peers;

  private long claimsVersion;
  private boolean announced;

  public ConsumerGroup(GroupEnvironment environment, GroupKey key, DurableCopy copy) {
    this.environment = environment;
    this.context = environment.context();
    this.key = key;
    cursors = new GroupCursors(environment, copy);
    table = cursors.table;
  }

  /**
   * Permits assignments. The members of the view must know of this server's copy, so that of two
   * servers with new copies, at least one asks the other.
   */
  public void markAnnounced() {
    announced = true;
    rebalance();
  }

  public GroupMember addMember(GroupMember.Listener listener) {
    if (peers == null) {
      peers = new GroupPeers(environment, key, cursors);
      claimsVersion = context.generateId() / 2;
    }
    GroupMember member = new GroupMember(context.generateId(), listener);
    members.add(member);
    markClaimsChanged();
    rebalance();
    return member;
  }

  /**
   * Ends the claims of {@code removed} together, so that none of them gets another's partitions.
   */
  public void removeMembers(List<GroupMember> removed) {
    if (members.removeAll(removed)) {
      markClaimsChanged();
      rebalance();
    }
  }

  /**
   * Stores those {@code entries} that have the member's epochs, and then releases partitions.
   * {@code onStored} runs once the cursors are durable here, and at a peer if one is reachable.
   */
  public void acknowledge(
      GroupMember member,
      List<PartitionCursor> entries,
      List<Integer> released,
      Runnable onStored) {
    BitSet changed = new BitSet();
    for (PartitionCursor entry : entries) {
      BitSet current =
          cursors.partitioning.createSet(
              entry.partitions().stream()
                  .filter(
                      partition ->
                          Objects.equals(member.epochsByPartition.get(partition), entry.epoch()))
                  .toList());
      changed.or(table.joinPosition(current, entry.epoch(), Overlap.NONE, entry.cursor()));
    }
    acknowledgements.add(
        new UnconfirmedAcknowledgement(storeChanges(changed), context.getNow(), onStored));
    if (released.isEmpty()) {
      sendQueries();
    } else {
      for (int partition : released) {
        if (member.epochsByPartition.remove(partition) != null) {
          member.owned.clear(partition);
          member.releasing.clear(partition);
        }
      }
      markClaimsChanged();
      rebalance();
    }
    confirmAcknowledgements();
  }

  /** {@code joinsCursors} is false while the sender's copy may be of a deleted subscription. */
  public void onQuery(
      long sender, GroupQuery query, boolean joinsCursors, Consumer<GroupAnswer> replySender) {
    boolean contested = joinsCursors && joinForeignCursors(query.cursors());
    boolean stores = joinsCursors && environment.space().hasFreeSpace();
    GroupAnswer answer =
        new GroupAnswer(
            key,
            query.sequence(),
            claimsVersion,
            members.stream().map(GroupMember::describeClaims).toList(),
            stores,
            query.requestsCursors()
                ? cursors.describeCursors(table.getAllPartitions())
                : Cursors.EMPTY);
    if (stores && !query.cursors().entries().isEmpty()) {
      cursors.appendChanges();
      environment.syncQueue().runWhenDurable(() -> replySender.accept(answer));
    } else {
      replySender.accept(answer);
    }
    if (peers != null && !members.isEmpty()) {
      peers.onQuery(sender, query);
      if (contested) {
        rebalance();
      } else {
        sendQueries();
      }
    }
  }

  public void onAnswer(long sender, GroupAnswer answer, boolean joinsCursors) {
    if (peers == null || !peers.acceptAnswer(sender, answer)) {
      return;
    }
    if (joinsCursors) {
      joinForeignCursors(answer.cursors());
    }
    BitSet shared = intersect(collectHeld(answer.members()), collectLocallyHeld());
    if (!shared.isEmpty()) {
      markContested(shared);
    }
    rebalance();
    confirmAcknowledgements();
  }

  /** Returns whether the group needs further ticks. */
  public boolean tick() {
    if (peers == null) {
      return false;
    }
    if (peers.updatePeers()) {
      rebalance();
    } else {
      sendQueries();
    }
    confirmAcknowledgements();
    if (members.isEmpty() && acknowledgements.isEmpty() && peers.isSettled()) {
      peers = null;
    }
    return peers != null;
  }

  private void rebalance() {
    if (peers == null) {
      return;
    }
    peers.updatePeers();
    List<Peer> reachable = peers.listReachable();
    if (announced
        && !members.isEmpty()
        && reachable.stream().allMatch(peer -> !peer.isInView() || peer.answeredSequence > 0)) {
      revokeContested(reachable);
      Map<Long, BitSet> targets = computeTargets(reachable);
      members.forEach(member -> setTarget(member, Objects.requireNonNull(targets.get(member.id))));
      assignRequested(reachable);
    }
    sendQueries();
  }

  private Map<Long, BitSet> computeTargets(List<Peer> reachable) {
    SortedMap<Long, BitSet> ownedById = new TreeMap<>();
    for (Peer peer : reachable) {
      if (peer.isInView()) {
        peer.members.forEach(
            claims ->
                ownedById.put(claims.memberId(), cursors.partitioning.createSet(claims.owned())));
      }
    }
    members.forEach(member -> ownedById.put(member.id, member.owned));
    return PartitionBalancer.computeTargets(cursors.partitioning.partitionCount(), ownedById);
  }

  private void setTarget(GroupMember member, BitSet target) {
    revokePartitions(member, subtract(member.owned, target));
    BitSet requested = subtract(target, member.owned);
    if (!requested.equals(member.requested)) {
      long sequence = markClaimsChanged();
      if (!subtract(requested, member.requested).isEmpty()) {
        member.requestSequence = sequence;
      }
      member.requested.clear();
      member.requested.or(requested);
    }
  }

  /** The request of a server outside the view blocks nothing, since it plans for itself. */
  private void assignRequested(List<Peer> reachable) {
    if (!hasRequests()) {
      return;
    }
    BitSet claimed = collectLocallyHeld();
    long answeredSequence = Long.MAX_VALUE;
    for (Peer peer : reachable) {
      answeredSequence = Math.min(answeredSequence, peer.answeredSequence);
      claimed.or(collectHeld(peer.members));
      if (peer.isInView()) {
        peer.members.forEach(
            claims -> claimed.or(cursors.partitioning.createSet(claims.requested())));
      }
    }
    for (GroupMember member : members) {
      BitSet free = subtract(member.requested, claimed);
      if (answeredSequence >= member.requestSequence && !free.isEmpty()) {
        assignPartitions(member, free);
      }
    }
  }

  private void assignPartitions(GroupMember member, BitSet partitions) {
    cursors.discardIfRewound();
    long epoch = Epochs.generateAbove(table.findHighestEpoch(), context);
    Frontier copyCursor = cursors.getCopy().cursor();
    List<PartitionCursor> previousEntries = table.listEntries(partitions);
    member.requested.andNot(partitions);
    member.owned.or(partitions);
    partitions.stream().forEach(partition -> member.epochsByPartition.put(partition, epoch));
    markClaimsChanged();
    for (PartitionCursor previous : previousEntries) {
      Overlap overlap = previous.isContested() ? Overlap.EARLIER : Overlap.NONE;
      table.joinPosition(
          cursors.partitioning.createSet(previous.partitions()), epoch, overlap, Frontier.EMPTY);
      member.listener.onAssigned(
          new PartitionCursor(
              previous.partitions(),
              epoch,
              overlap,
              table.joinCursors(previous.cursor(), copyCursor)));
    }
    storeChanges(partitions);
  }

  /**
   * Both owners go on during a merge, since a successor could not start before its end. They stop
   * once they share a view, or once the other has left and its cursor is delivered here.
   */
  private void revokeContested(List<Peer> reachable) {
    BitSet heldInView = new BitSet();
    BitSet heldOutside = new BitSet();
    reachable.forEach(
        peer -> (peer.isInView() ? heldInView : heldOutside).or(collectHeld(peer.members)));
    for (GroupMember member : members) {
      BitSet ended = new BitSet();
      member.owned.stream()
          .filter(partition -> table.isContested(partition) && !heldOutside.get(partition))
          .filter(
              partition ->
                  heldInView.get(partition)
                      || environment
                          .streams()
                          .covers(StreamState::getDelivered, table.getCursor(partition)))
          .forEach(ended::set);
      revokePartitions(member, ended);
    }
  }

  private void revokePartitions(GroupMember member, BitSet partitions) {
    if (!partitions.isEmpty()) {
      member.owned.andNot(partitions);
      member.releasing.or(partitions);
      markClaimsChanged();
      member.listener.onRevoked(PartitionSets.toList(partitions));
    }
  }

  /** Returns whether they have contested a partition of this server's members. */
  private boolean joinForeignCursors(Cursors foreign) {
    BitSet contested = intersect(cursors.joinCursors(foreign), collectLocallyHeld());
    if (!contested.isEmpty()) {
      markContested(contested);
    }
    return !contested.isEmpty();
  }

  private void markContested(BitSet partitions) {
    BitSet changed = table.markContested(partitions);
    if (!changed.isEmpty()) {
      storeChanges(changed);
    }
  }

  private void confirmAcknowledgements() {
    List<Peer> reachable = Objects.requireNonNull(peers).listReachable();
    while (!acknowledgements.isEmpty()) {
      UnconfirmedAcknowledgement oldest = acknowledgements.element();
      if (reachable.stream().noneMatch(peer -> peer.storedSequence >= oldest.sequence)
          && reachable.stream().anyMatch(peer -> peer.answeredSequence < oldest.sequence)
          && context.getAge(oldest.startedAtMicros) <= Timing.TRANSFER_TIMEOUT_MICROS) {
        return;
      }
      environment.syncQueue().runWhenDurable(acknowledgements.remove().onStored);
    }
  }

  /** Returns the sequence of the first query that carries them. */
  private long storeChanges(BitSet partitions) {
    cursors.markChanged(partitions);
    cursors.appendChanges();
    return Objects.requireNonNull(peers).markChanged(partitions);
  }

  private long markClaimsChanged() {
    claimsVersion++;
    return Objects.requireNonNull(peers).markChanged(new BitSet());
  }

  private void sendQueries() {
    Objects.requireNonNull(peers).sendQueries(claimsVersion, hasRequests());
  }

  private boolean hasRequests() {
    return members.stream().anyMatch(member -> !member.requested.isEmpty());
  }

  /** Returns the partitions whose messages this server's members may be processing. */
  private BitSet collectLocallyHeld() {
    BitSet held = new BitSet();
    for (GroupMember member : members) {
      held.or(member.owned);
      held.or(member.releasing);
    }
    return held;
  }

  private BitSet collectHeld(List<MemberClaims> peerMembers) {
    BitSet held = new BitSet();
    for (MemberClaims claims : peerMembers) {
      held.or(cursors.partitioning.createSet(claims.owned()));
      held.or(cursors.partitioning.createSet(claims.releasing()));
    }
    return held;
  }
}
