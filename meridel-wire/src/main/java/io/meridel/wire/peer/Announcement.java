package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;
import java.util.List;

/** State that the leader of a cell floods to all other leaders. */
public sealed interface Announcement {
  /**
   * The cell's members and its links to other cells.
   *
   * @param viewId the highest view id among the members
   * @param viewDigest the digest of the view that all members share, or none if they differ
   */
  @Tag(1)
  record Topology(
      long leader, List<Long> members, List<CellLink> links, long viewId, long viewDigest)
      implements Announcement {}

  /**
   * What the cell has.
   *
   * @param delivered what the leader has delivered
   * @param available the entries above {@code delivered} that some member holds durably
   * @param grant the entries above {@code delivered} that every member allows to be delivered
   */
  @Tag(2)
  record Progress(Frontier delivered, Frontier available, Frontier grant) implements Announcement {}

  /**
   * What all of {@code servers} have durably delivered.
   *
   * @param clock a Lamport time; for each server the latest report counts
   * @param rosterDigest the roster that these servers had delivered
   * @param wholeSite a site whose members in that roster take the place of {@code servers}, or
   *     empty
   */
  @Tag(3)
  record Minimum(
      long clock, long rosterDigest, String wholeSite, List<Long> servers, Frontier delivered)
      implements Announcement {}

  /** Starts a flush round in {@code cells}. A member abandons it after {@code timeoutMicros}. */
  @Tag(4)
  record Proposal(long viewId, List<Long> cells, long timeoutMicros) implements Announcement {}

  /** The flush reports of one cell. */
  @Tag(5)
  record CellFlush(FlushResult result) implements Announcement {}

  /** Ends a round. A member that {@code result} does not list abandons it. */
  @Tag(6)
  record Decision(List<Long> cells, FlushResult result) implements Announcement {}

  /** A live link to the leader of {@code cell}, and whether this leader is level with that one. */
  record CellLink(long cell, boolean level) {}
}
