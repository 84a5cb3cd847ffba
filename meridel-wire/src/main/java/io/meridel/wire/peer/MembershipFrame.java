package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;
import java.util.List;

/** A frame that reports progress or changes the view. */
public sealed interface MembershipFrame extends PeerFrame {
  /**
   * A server's progress, for the leaders of its site and for neighbours that are catching up.
   *
   * @param level whether the sender is level with the receiver
   * @param pending the entries above {@code delivered} that are durable at the sender
   * @param grant the entries above {@code delivered} that the sender allows to be delivered
   */
  @Tag(16)
  record Summary(
      boolean level,
      long viewId,
      long viewDigest,
      long rosterDigest,
      Frontier delivered,
      Frontier pending,
      Frontier grant)
      implements MembershipFrame {}

  /**
   * A leader's knowledge, for the servers of its site.
   *
   * @param available the entries above the summary's that some reachable server holds durably
   * @param grant the entries above the summary's that every member of the view allows
   */
  @Tag(17)
  record Briefing(Summary summary, Frontier available, Frontier grant) implements MembershipFrame {}

  /** A leader tells its site which cells and sites it can reach, directly or by relay. */
  @Tag(18)
  record Reachability(List<Long> cells, List<String> sites) implements MembershipFrame {}

  /**
   * A leader tells its site the stable frontier, and the servers that hold it back, as a bitmap
   * over the members of the roster {@code rosterDigest}.
   */
  @Tag(19)
  record Stable(Frontier stable, long rosterDigest, List<Long> blockerBitmap)
      implements MembershipFrame {}

  /** An announcement. A higher {@code version} of the same cell and kind supersedes it. */
  @Tag(20)
  record Flood(long cell, long version, Announcement announcement) implements MembershipFrame {}

  /** A leader asks a member to flush. */
  @Tag(21)
  record FlushRequest(long viewId, long timeoutMicros) implements MembershipFrame {}

  /** A member's flush record is durable. */
  @Tag(22)
  record FlushReply(FlushResult result) implements MembershipFrame {}

  /** A leader passes on a round's decision. */
  @Tag(23)
  record FlushDecision(FlushResult result) implements MembershipFrame {}
}
