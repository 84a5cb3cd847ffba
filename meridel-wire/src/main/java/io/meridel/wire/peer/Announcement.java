package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;
import java.util.List;

/** State that the leader of a group floods to all other leaders. */
public sealed interface Announcement {
  /**
   * The group's members that are in sync, and its links to other groups.
   *
   * @param viewId the highest view id among the members
   * @param viewDigest the digest of the view that all members share, or none if they differ
   */
  @Tag(1)
  record Topology(
      long leader, List<Long> members, List<GroupLink> links, long viewId, long viewDigest)
      implements Announcement {}

  /**
   * What the group has.
   *
   * @param load the aggregate over the members that are in sync
   * @param delta what the leader has delivered, some member holds, and those in sync allow
   */
  @Tag(2)
  record Progress(LoadReport load, ProgressDelta delta) implements Announcement {}

  /**
   * What all of {@code servers} have durably delivered.
   *
   * @param clock a Lamport time; for each server the latest report counts
   * @param rosterDigest the roster that these servers had delivered
   * @param wholeSite a site whose members in that roster take the place of {@code servers}, or
   *     empty
   * @param tracked the literal entries of the streams that one of these servers tracks
   * @param untracked the literal entries of the streams that only other servers track
   */
  @Tag(3)
  record Minimum(
      long clock,
      long rosterDigest,
      String wholeSite,
      List<Long> servers,
      Frontier tracked,
      Frontier untracked)
      implements Announcement {
    public Minimum withClock(long time) {
      return new Minimum(time, rosterDigest, wholeSite, servers, tracked, untracked);
    }

    public Frontier getDelivered() {
      return tracked.join(untracked);
    }
  }

  /** Starts a flush round in {@code groups}. A member abandons it after {@code timeoutMicros}. */
  @Tag(4)
  record Proposal(long viewId, List<Long> groups, long timeoutMicros) implements Announcement {}

  /** The flush reports of one group. */
  @Tag(5)
  record GroupFlush(FlushResult result) implements Announcement {}

  /** Ends a round. A member that {@code result} does not list abandons it. */
  @Tag(6)
  record Decision(List<Long> groups, FlushResult result) implements Announcement {}

  /**
   * A live link to the leader of {@code group}, and whether this leader is in sync with that one.
   */
  record GroupLink(long group, boolean inSync) {}
}
