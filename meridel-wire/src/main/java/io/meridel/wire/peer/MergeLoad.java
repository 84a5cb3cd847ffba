package io.meridel.wire.peer;

/**
 * The signals that set the rate of a merge, of a server, a site or a view.
 *
 * @param lagMillis the lag of the live subscribers behind their server, above its level before the
 *     merge
 * @param congestionPercent the mean delay of live traffic, where admission throttles at 100
 */
public record MergeLoad(int lagMillis, int congestionPercent) {
  public static final MergeLoad IDLE = new MergeLoad(0, 0);
}
