package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;
import java.util.List;
import java.util.Objects;

/** A frame that reports progress or changes the view. */
public sealed interface MembershipFrame extends PeerFrame {
  /** A frame with the changes of one of the sender's tables. */
  sealed interface Report extends MembershipFrame {
    /** Returns whether the sender keeps up with what the receiver delivers. */
    boolean inSync();

    ProgressDelta progress();
  }

  /**
   * A server's own progress, for the leaders of its site and for neighbours that are not ready.
   *
   * @param meanWaitMillis the recent mean wait for the sender's protocol thread or disk
   * @param reachabilityDigest the digest of the last {@link Reachability} from the sender's leader
   */
  @Tag(16)
  record Summary(
      boolean inSync,
      long viewId,
      long viewDigest,
      long rosterDigest,
      LoadReport load,
      int meanWaitMillis,
      int reachabilityDigest,
      ProgressDelta progress)
      implements Report {}

  /**
   * A leader's knowledge, for the servers of its site.
   *
   * @param ejected whether the receiver, if it is a follower, must give up its roles
   * @param successor whether it must take over the lead
   * @param load the aggregate over the groups of the view
   * @param progress what the leader has delivered, some connected server holds, and the view allows
   */
  @Tag(17)
  record SiteProgress(
      boolean inSync, boolean ejected, boolean successor, LoadReport load, ProgressDelta progress)
      implements Report {}

  /** Follows a lost delta in the progress of {@code group}, or in the reports if that is none. */
  @Tag(119)
  record FullStateRequest(long group) implements MembershipFrame {}

  /** A leader tells its site which groups and sites it can reach, directly or by relay. */
  @Tag(18)
  record Reachability(List<Long> groups, List<String> sites) implements MembershipFrame {
    public int computeDigest() {
      return Objects.hash(groups, sites) & Integer.MAX_VALUE;
    }
  }

  /**
   * A leader tells its site the stable frontier, and the servers that hold it back, as a bitmap
   * over the members of the roster {@code rosterDigest}.
   */
  @Tag(19)
  record Stable(Frontier stable, long rosterDigest, List<Long> blockerBitmap)
      implements MembershipFrame {}

  /** An announcement. A higher {@code version} of the same group and kind supersedes it. */
  @Tag(20)
  record Flood(long group, long version, Announcement announcement) implements MembershipFrame {}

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
