package io.meridel.wire.peer;

import io.meridel.wire.DurableIdentity;
import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.Tag;
import java.util.List;

/** A message between the servers that have a copy of a consumer group's subscription. */
public sealed interface ConsumerFrame extends RoutedMessage {
  GroupKey group();

  /** The sender's copy of the subscription. */
  record GroupKey(String name, DurableIdentity identity, long filtersHash) {}

  /** Cursors that acknowledge no message of {@code skipped}; see {@code DurableRange}. */
  record Cursors(Frontier skipped, List<PartitionCursor> entries) {
    public static final Cursors EMPTY = new Cursors(Frontier.EMPTY, List.of());
  }

  /**
   * The partitions that one member claims.
   *
   * @param owned it reads these
   * @param releasing it has been asked to release these, and may still process their messages
   * @param requested it reads these once no other member claims them
   */
  record MemberClaims(
      long memberId, List<Integer> owned, List<Integer> releasing, List<Integer> requested) {}

  /**
   * Asks for the claims of the receiver's members, and reports changed cursors.
   *
   * @param claimsVersion changes with the claims of the sender's members
   */
  @Tag(220)
  record GroupQuery(
      GroupKey group, long sequence, long claimsVersion, boolean requestsCursors, Cursors cursors)
      implements ConsumerFrame {}

  /**
   * The sender's state after the query {@code sequence} arrived.
   *
   * @param stored whether the cursors of the query are on the sender's disk
   */
  @Tag(221)
  record GroupAnswer(
      GroupKey group,
      long sequence,
      long claimsVersion,
      List<MemberClaims> members,
      boolean stored,
      Cursors cursors)
      implements ConsumerFrame {}
}
