package io.meridel.wire.peer;

import io.meridel.wire.Ids;

/**
 * What a server tells its neighbours in each ping.
 *
 * @param established whether its log belongs to a founded cluster
 * @param catchUp how much history its log has got since it was empty
 * @param freePermille the unpinned share of its log budget, or 0 if it has no space for new sends
 * @param offeredKibibytes the space that it has for new sends now, which may be 0 while it frees
 *     more
 * @param syncDelayMillis the longest recent commit, as timed by its disk's thread
 * @param publishRate kibibytes a second from its own clients
 * @param leader the leader of its membership group, or none
 * @param group the id of that group, or none
 * @param singleton whether it is in sync with no other server of that group
 * @param leaving whether it is draining or retired, and so takes no role
 * @param ejected whether its leader has found it too slow for roles
 */
public record ServerState(
    boolean ready,
    boolean established,
    CatchUpState catchUp,
    int freePermille,
    int offeredKibibytes,
    int syncDelayMillis,
    int publishRate,
    long leader,
    long group,
    boolean singleton,
    boolean leaving,
    boolean ejected) {
  private static final int STALLED_SYNC_MILLIS = 1000;

  public static final ServerState UNKNOWN =
      new ServerState(
          false, false, CatchUpState.PENDING, 0, 0, 0, 0, Ids.NONE, Ids.NONE, true, false, false);

  /** Returns this state as that of a server that neither leads nor follows. */
  public ServerState withoutGroup() {
    return new ServerState(
        ready,
        established,
        catchUp,
        freePermille,
        offeredKibibytes,
        syncDelayMillis,
        publishRate,
        Ids.NONE,
        Ids.NONE,
        true,
        leaving,
        ejected);
  }

  public boolean hasStalledDisk() {
    return syncDelayMillis >= STALLED_SYNC_MILLIS;
  }
}
