package io.meridel.wire.peer;

/** How much of the cluster's history a log has got since it was empty. */
public enum CatchUpState {
  /** It has not caught up with any server that has history. */
  PENDING,
  /** It has caught up, and the members do not have its server in their rosters yet. */
  UNLISTED,
  /** It may lack what the server's previous log shared only with a server that is absent. */
  PARTIAL,
  /**
   * It was complete before its server started. It may be an old copy, which nothing in it shows,
   * and then lack the same as a partial one.
   */
  RESTARTED,

  /**
   * Since its server started, it has been in a view of the whole roster, or that server was added.
   */
  COMPLETE;

  public boolean hasBeenComplete() {
    return this == RESTARTED || this == COMPLETE;
  }
}
