package io.meridel.services.admin;

import io.meridel.protocol.delivery.ComponentBarrier;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.membership.Readiness;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.peer.ServerState;
import java.util.List;

/**
 * Decides when a server has delivered what its view acknowledged during a pause of this process or
 * a stall of its disk. The other members did not wait for it, and it stays ready although it lacks
 * their records.
 */
public final class PauseCatchUp {
  /** The ticks in which the links that a pause has failed return, unless they are cut. */
  private static final long DISCOVERY_TICK_COUNT =
      2 * Timing.DISCOVERY_TIMEOUT_MICROS / Links.TICK_INTERVAL;

  private final Context context;
  private final Links links;
  private final CurrentView view;
  private final Readiness readiness;
  private final ComponentBarrier barrier;

  /** The last view with other servers before the pause. An earlier pause leaves a view of one. */
  private List<Long> previousMembers = List.of();

  /** The ticks in which this server has accepted requests since it last shared a view. */
  private long aloneTickCount;

  private long tickCount;
  private long resumedAtTick;
  private boolean pending;
  private boolean barrierRunning;

  public PauseCatchUp(
      Context context,
      Links links,
      CurrentView view,
      Readiness readiness,
      ComponentBarrier barrier) {
    this.context = context;
    this.links = links;
    this.view = view;
    this.readiness = readiness;
    this.barrier = barrier;
  }

  /** Also true for a request that precedes the first tick after the pause. */
  boolean isPending() {
    return pending || (isInterrupted() && !previousMembers.isEmpty());
  }

  /** A leader omits an ejected member with a stalled disk from the view. */
  private boolean isInterrupted() {
    ServerState ownState = links.getState(context.getSelfId());
    return links.hasRecentProcessPause() || (ownState.ejected() && ownState.hasStalledDisk());
  }

  void tick() {
    tickCount++;
    pending = isPending();
    if (!pending) {
      if (readiness.isReady() && view.getMembers().size() > 1) {
        previousMembers = view.getMembers();
        aloneTickCount = 0;
      } else {
        aloneTickCount++;
      }
    } else if (isInterrupted()) {
      resumedAtTick = tickCount;
    } else if (!barrierRunning && canOmitUnreachableServers(tickCount)) {
      startBarrier();
    }
  }

  /** A server that was a side of a split before the pause does not wait for the merge. */
  private void startBarrier() {
    long startTick = tickCount;
    barrierRunning = true;
    barrier.addForView(
        aloneTickCount > DISCOVERY_TICK_COUNT ? List.of() : previousMembers,
        passed -> {
          barrierRunning = false;
          pending = !(passed && startTick > resumedAtTick && canOmitUnreachableServers(startTick));
        });
  }

  /** A barrier asks only reachable servers, so it counts once the links have had time to return. */
  private boolean canOmitUnreachableServers(long startTick) {
    return startTick - resumedAtTick > DISCOVERY_TICK_COUNT
        || previousMembers.stream().allMatch(view::contains);
  }
}
