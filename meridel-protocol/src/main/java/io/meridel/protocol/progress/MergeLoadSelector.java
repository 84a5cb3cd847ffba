package io.meridel.protocol.progress;

import io.meridel.wire.peer.GrantBasis;
import io.meridel.wire.peer.LoadReport;
import io.meridel.wire.peer.MergeLoad;
import java.util.function.ToLongFunction;

/** Selects the {@link MergeLoad} that a site or a view follows. A limit is the negated load. */
public final class MergeLoadSelector {
  private final PacingQuantile lags = new PacingQuantile();
  private final PacingQuantile congestions = new PacingQuantile();

  /** Adds a server, or a site of {@code serverCount} servers. */
  public void addSource(LoadReport report, boolean pacing, int serverCount) {
    MergeLoad load = report.mergeLoad();
    lags.addSource(-load.lagMillis(), 0, pacing, report.grantBasis(), serverCount);
    congestions.addSource(
        -load.congestionPercent(), 0, pacing, GrantBasis.NO_SUBSCRIBER, serverCount);
  }

  public MergeLoad selectLoad(ToLongFunction<PacingQuantile> selector) {
    return new MergeLoad(
        Math.clamp(-selector.applyAsLong(lags), 0, Integer.MAX_VALUE),
        Math.clamp(-selector.applyAsLong(congestions), 0, Integer.MAX_VALUE));
  }
}
