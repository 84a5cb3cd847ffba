package io.meridel.protocol;

/** A protocol rule that a mutation test can switch off. No server setting reaches these. */
public enum Rule {
  /** An acknowledgement needs two disks. */
  ACKNOWLEDGE_AFTER_TWO_DISKS,
  /** A batch is delivered after its dependencies. */
  DELIVER_AFTER_DEPENDENCIES,
  /** Subscribers and reports see a delivery only when its record is durable. */
  EXPOSE_AFTER_SYNC,
  /** Only the first copy of a message is delivered. */
  DEDUPLICATE,
  /** A message depends on its client's token, which carries its causes across a failover. */
  DEPEND_ON_CLIENT_TOKEN,
  /** Every copy of a message depends on what its first server had delivered. */
  FIX_PAST_BEFORE_FIRST_COPY,
  /** A message whose token may lack causes follows the site at which its app was before. */
  FOLLOW_PREVIOUS_SITE,
  /**
   * Only causally closed frontiers omit implied entries; a frontier of received data is literal.
   */
  EXPAND_ONLY_CLOSED_FRONTIERS,
  /** A batch that another server has delivered needs no further proof of a second copy. */
  DELIVERY_ELSEWHERE_PROVES_COPY,
  /** A batch that was synced before a restart still counts as a copy. */
  RECOVERED_BATCH_IS_COPY,
  /** Producer marks survive a restart. */
  PERSIST_PRODUCER_MARKS,
  /** A cursor skips a message if it covers any copy of it. */
  CURSOR_COVERS_ANY_COPY,
  /** The cut is the maximum over all members of the new view. */
  CUT_COVERS_ALL_MEMBERS,
  /** A view shows each message that has any copy in its cut. */
  CUT_COVERS_ANY_COPY,
  /** An abandoned round is never installed. */
  ABANDONMENT_IS_FINAL,
  /** A stability report counts only if its authors have delivered the same roster. */
  REPORT_NEEDS_SAME_ROSTER,
  /** The backlog of the streams is requested and sent in the order of its delivery. */
  STREAMS_ADVANCE_TOGETHER,
  /** Backlog also comes from other sites than the stream's that are ahead. */
  BACKLOG_AVOIDS_NARROW_LINK,
  /** The grant of a member that is ejected or an outlier in its site does not count. */
  STRAGGLER_LEAVES_VIEW,
  /**
   * The replication reserve admits only deliverable batches, and held ones that need a custodian.
   */
  RESERVE_ADMITS_ONLY_DELIVERABLE,
  /** In a log with little space, backlog waits for sends and for the other members of the view. */
  BACKLOG_YIELDS_SCARCE_ROOM,
  /**
   * A batch enters the reserve only if other servers keep it, and this one declines its custody.
   */
  RESERVE_TAKES_NO_CUSTODY,
  /** A server that a durable subscription has filled asks its neighbours for the cursor. */
  QUERY_PINNING_CURSORS,
  /** The custodians of a batch keep it until their baseline covers it. */
  CUSTODIANS_KEEP_UNSTABLE,
  /**
   * A server asks the custodians about the unacknowledged end of a closed stream, to release it.
   */
  CONFIRM_CLOSED_STREAMS,
  /** The site of an absent server keeps a copy for it while there is space. */
  THIRD_COPY_IN_ABSENT_SITE,
  /** A server that needs a trimmed batch starts from a peer's baseline. */
  ADOPT_BASELINE,
  /** An adopted baseline brings its producer marks. */
  BASELINE_CARRIES_MARKS,
  /** A message depends on a delivery of its accepting server only once that is durable. */
  DEPEND_ONLY_ON_TWO_COPIES,
  /** A session's writes and claims are confirmed by quorums that intersect. */
  SESSION_QUORUMS_INTERSECT,
  /** A damaged batch that is not delivered is not claimed as a copy. */
  DAMAGED_BATCH_IS_NO_COPY
}
