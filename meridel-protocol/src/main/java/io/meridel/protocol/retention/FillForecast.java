package io.meridel.protocol.retention;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the first refusal as {@code budget_full}, which comes when this server's log is full or
 * those of all its neighbours are.
 */
public final class FillForecast {
  private static final int STEPS_PER_UNIT = 8;

  /** Batches that are held or unconfirmed for a moment move the pinned bytes by this much. */
  private static final int JITTER_STEPS = 32;

  private final Context context;
  private final Links links;
  private final Budget budget;
  private final FillTrend ownTrend = new FillTrend();
  private final FillTrend peerTrend = new FillTrend();
  private boolean rosterInView;
  private int peerCount;
  private int peerFreePermille;

  public FillForecast(Context context, Links links, Budget budget) {
    this.context = context;
    this.links = links;
    this.budget = budget;
  }

  public void tick() {
    if (rosterInView != budget.isRosterInView()) {
      rosterInView = !rosterInView;
      ownTrend.reset();
    }
    long stepBytes = budget.getUnitBytes() / STEPS_PER_UNIT;
    if (rosterInView) {
      ownTrend.update(budget.getSubscriptionBytes(), stepBytes, 0, context.getNow());
    } else {
      ownTrend.update(
          budget.getPinnedBytes(), stepBytes, JITTER_STEPS * stepBytes, context.getNow());
    }
    if (rosterInView || peerCount != links.getLivePeers().size()) {
      peerCount = links.getLivePeers().size();
      peerTrend.reset();
    }
    peerFreePermille = 0;
    for (Peer peer : links.getLivePeers()) {
      peerFreePermille = Math.max(peerFreePermille, peer.getState().freePermille());
    }
    peerTrend.update(1000 - peerFreePermille, 1, JITTER_STEPS, context.getNow());
  }

  /** Returns 0 while sends are refused for space, and null if no log is filling. */
  public @Nullable Double predictSeconds() {
    if (budget.isFull() || (peerCount > 0 && peerFreePermille == 0)) {
      return 0.0;
    }
    // Until its first acknowledgement, a healthy durable subscription looks like an abandoned one.
    if (rosterInView && ownTrend.mayBeFirstPeriod(budget.getLimitBytes() / 16)) {
      return null;
    }
    double seconds =
        Math.min(
            ownTrend.predictSeconds(budget.getLimitBytes() - budget.getLastingPinnedBytes()),
            peerTrend.predictSeconds(peerFreePermille));
    return Double.isFinite(seconds) ? seconds : null;
  }
}
