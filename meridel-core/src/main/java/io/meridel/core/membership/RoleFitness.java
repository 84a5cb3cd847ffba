package io.meridel.core.membership;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.SyncQueue;
import java.util.stream.LongStream;

/**
 * Decides whether this server is too slow to relay, sequence or store for others. Each server
 * judges itself, so that its whole site computes the same relay trees. A change moves children in
 * many of them, so a server that degrades again stays without roles for longer. See
 * journal/hot-site-failover.md.
 */
public final class RoleFitness {
  private static final long SLOW_SYNC = 250 * MILLISECOND;
  private static final long STALLED_SYNC = 750 * MILLISECOND;
  private static final int SLOW_SYNC_FACTOR = 3;

  /** Longer than a failover, so that the children of a failed parent keep their roles. */
  private static final long DEGRADING_LAG = SECOND;

  private static final long RECOVERED_LAG = 250 * MILLISECOND;
  private static final long MIN_HOLD_DOWN = SECOND;
  private static final long HOLD_DOWN_PER_PEER = SECOND / 3;
  private static final long MAX_HOLD_DOWN = 32 * SECOND;

  private final Context context;
  private final Links links;
  private final SyncQueue syncQueue;
  private final Summaries summaries;
  private boolean degraded;
  private long degradedAt;
  private long slowAt;
  private long recoveredAt;
  private long holdDown;

  public RoleFitness(Context context, Links links, SyncQueue syncQueue, Summaries summaries) {
    this.context = context;
    this.links = links;
    this.syncQueue = syncQueue;
    this.summaries = summaries;
  }

  public boolean isDegraded() {
    return degraded;
  }

  public void tick() {
    if (isSyncSlow()
        || links.wasPausedLately()
        || summaries.computeSiteLag() > (degraded ? RECOVERED_LAG : DEGRADING_LAG)) {
      if (!degraded) {
        degradedAt = context.getNow();
        holdDown =
            context.getAge(recoveredAt) < MAX_HOLD_DOWN
                ? Math.min(4 * holdDown, MAX_HOLD_DOWN)
                : Math.clamp(
                    links.getLiveSitePeers().size() * HOLD_DOWN_PER_PEER,
                    MIN_HOLD_DOWN,
                    MAX_HOLD_DOWN);
      }
      degraded = true;
      slowAt = context.getNow();
      // After a long lag, this server's subscribers still have to catch up.
      holdDown = Math.clamp(context.getAge(degradedAt) / 2, holdDown, MAX_HOLD_DOWN);
    } else if (degraded
        && context.getAge(slowAt) > (isSiteShortOfServers() ? MIN_HOLD_DOWN : holdDown)) {
      degraded = false;
      recoveredAt = context.getNow();
    }
  }

  /** A disk is slow only relative to the others, so that a busy site keeps its roles. */
  private boolean isSyncSlow() {
    long ownDelay = syncQueue.getRecentDelay();
    if (ownDelay < (!degraded && isSiteShortOfServers() ? STALLED_SYNC : SLOW_SYNC)) {
      return false;
    }
    LongStream peerDelays =
        links.getLiveSitePeers().stream()
            .map(Peer::getState)
            .filter(state -> state.ready() && state.freePermille() > 0)
            .mapToLong(state -> state.syncDelayMillis() * MILLISECOND);
    long[] delays = LongStream.concat(peerDelays, LongStream.of(ownDelay)).sorted().toArray();
    return ownDelay >= SLOW_SYNC_FACTOR * delays[(delays.length - 1) / 2];
  }

  /** Each degraded server adds to the load of the rest, which must not make them follow. */
  private boolean isSiteShortOfServers() {
    return 3 * links.getServingSiteMembers().size() < 2 * (links.getLiveSitePeers().size() + 1);
  }
}
