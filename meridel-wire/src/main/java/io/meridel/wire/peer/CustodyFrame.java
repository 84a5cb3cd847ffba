package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;
import java.util.List;

/** A frame that assigns, confirms or ends the custody of a range. */
public sealed interface CustodyFrame extends PeerFrame {
  /**
   * Asks the receiver to keep a range until it is stable. Only a sequencer's is {@code
   * withdrawable}.
   */
  @Tag(11)
  record CustodyRequest(long stream, long firstSequence, long lastSequence, boolean withdrawable)
      implements CustodyFrame {}

  /** The sender has synced the range and a custody record for it. */
  @Tag(12)
  record CustodyGrant(long stream, long firstSequence, long lastSequence) implements CustodyFrame {}

  /**
   * The sequencer withdraws its {@link CustodyRequest}. If two other servers have {@code
   * acknowledged} the range, the custody that the headers assign ends too.
   */
  @Tag(36)
  record CustodyWithdrawal(long stream, long firstSequence, long lastSequence, boolean acknowledged)
      implements CustodyFrame {}

  /** Asks which parts of {@code ranges} the receiver keeps. */
  @Tag(100)
  record CustodyQuery(long queryId, List<Range> ranges) implements CustodyFrame {}

  /**
   * Answers a {@link CustodyQuery}.
   *
   * @param generation changes when earlier answers no longer hold; none while the sender has not
   *     scanned its log
   * @param kept the parts that are in the sender's custody or under its baseline
   * @param recorded the parts for which the sender has a custody record
   */
  @Tag(101)
  record CustodyAnswer(long queryId, long generation, List<Range> kept, List<Range> recorded)
      implements CustodyFrame {}

  /**
   * Asks whether the receiver's state permits the removal of a disk.
   *
   * @param verify whether it must read its copies, starting at the first query with this id
   */
  @Tag(106)
  record AuditQuery(long queryId, boolean verify) implements CustodyFrame {}

  /**
   * Answers an {@link AuditQuery}.
   *
   * @param verified whether the sender has finished reading its copies
   * @param repairing whether a batch that it must keep is damaged
   * @param fileDamage empty, or what is wrong with a file other than a segment
   * @param underReplicatedBytes the sender's custody that no other server has confirmed
   * @param audited whether the sender's disk has the only copy of nothing else, apart from the
   *     messages of durable subscriptions
   * @param soleCopy empty, or the durable subscription for which the sender's disk is needed
   */
  @Tag(107)
  record AuditAnswer(
      long queryId,
      boolean verified,
      boolean repairing,
      String fileDamage,
      long underReplicatedBytes,
      boolean audited,
      String soleCopy)
      implements CustodyFrame {}

  /**
   * Asks whether the receiver's disk can stand in for the sender's: it has {@code delivered} with
   * the retained state, and can offer each of {@code baselines}.
   *
   * @param obtain whether the receiver should get the baselines that it lacks
   */
  @Tag(102)
  record CoverageQuery(long queryId, Frontier delivered, List<Baseline> baselines, boolean obtain)
      implements CustodyFrame {}

  /** Answers a {@link CoverageQuery}. {@code deficit} is empty, or says why the sender cannot. */
  @Tag(103)
  record CoverageAnswer(long queryId, String deficit) implements CustodyFrame {}

  /** A stable frontier, and the id under which the sender offers a baseline that covers it. */
  record Baseline(Frontier delivered, long checkpoint) {}

  /** Consecutive messages of one stream, both ends included. */
  record Range(long stream, long firstSequence, long lastSequence) {}
}
