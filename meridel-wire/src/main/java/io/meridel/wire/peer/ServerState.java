package io.meridel.wire.peer;

import io.meridel.wire.Ids;

/**
 * What a server tells its neighbours in each ping.
 *
 * @param established whether its log belongs to a founded cluster
 * @param freePermille the unpinned share of its log budget, or 0 if it has no room for new sends
 * @param roomKibibytes the space that it has for new sends now, which may be 0 while it frees more
 * @param syncDelayMillis the longest recent wait for its disk
 * @param publishRate kibibytes a second from its own clients
 * @param leader the leader of its cell, or none
 * @param cell the id of that cell, or none
 * @param solitary whether it leads a cell with no other member
 * @param leaving whether it is draining or retired, and so takes no role
 * @param degraded whether it has lately been too slow or too far behind for roles
 */
public record ServerState(
    boolean ready,
    boolean established,
    int freePermille,
    int roomKibibytes,
    int syncDelayMillis,
    int publishRate,
    long leader,
    long cell,
    boolean solitary,
    boolean leaving,
    boolean degraded) {
  private static final int STALLED_SYNC_MILLIS = 1000;

  public static final ServerState UNKNOWN =
      new ServerState(false, false, 0, 0, 0, 0, Ids.NONE, Ids.NONE, true, false, false);

  /** Returns this state as that of a server that neither leads nor follows. */
  public ServerState withoutCell() {
    return new ServerState(
        ready,
        established,
        freePermille,
        roomKibibytes,
        syncDelayMillis,
        publishRate,
        Ids.NONE,
        Ids.NONE,
        true,
        leaving,
        degraded);
  }

  public boolean hasStalledDisk() {
    return syncDelayMillis >= STALLED_SYNC_MILLIS;
  }
}
