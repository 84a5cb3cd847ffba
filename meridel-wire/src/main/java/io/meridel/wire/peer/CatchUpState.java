package io.meridel.wire.peer;

/** How much of the cluster's history a log has got since it was empty. */
public enum CatchUpState {
  /** It has not caught up with any server that has history. */
  PENDING,
  /** It has caught up, and the members do not have its server in their rosters yet. */
  UNLISTED,
  /** It may lack what the server's previous log shared only with a server that is absent. */
  PARTIAL,
  /** It has been in a view of the whole roster, or is the first log of an added server. */
  COMPLETE
}
