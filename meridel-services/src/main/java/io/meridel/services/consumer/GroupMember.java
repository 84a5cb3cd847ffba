package io.meridel.services.consumer;

import io.meridel.wire.PartitionCursor;
import io.meridel.wire.peer.ConsumerFrame.MemberClaims;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A member of a consumer group at this server. Its sets are those of {@link MemberClaims}. */
public final class GroupMember {
  /** The member's client. Its methods must not call into the group. */
  public interface Listener {
    void onAssigned(PartitionCursor assignment);

    /** The member keeps its claim on {@code partitions} until it releases them. */
    void onRevoked(List<Integer> partitions);
  }

  final long id;
  final Listener listener;
  final BitSet owned = new BitSet();
  final BitSet releasing = new BitSet();
  final BitSet requested = new BitSet();

  /** Has each partition that is owned or being released. */
  final Map<Integer, Long> epochsByPartition = new HashMap<>();

  /** The sequence of the first query after {@link #requested} last grew. */
  long requestSequence;

  GroupMember(long id, Listener listener) {
    this.id = id;
    this.listener = listener;
  }

  MemberClaims describeClaims() {
    return new MemberClaims(
        id,
        PartitionSets.toList(owned),
        PartitionSets.toList(releasing),
        PartitionSets.toList(requested));
  }
}
