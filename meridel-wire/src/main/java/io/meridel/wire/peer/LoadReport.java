package io.meridel.wire.peer;

import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The load of a server, a site or a view.
 *
 * @param lagMillis the delivery lag of live traffic; aggregated by the lower median
 * @param busyLagMillis the lag that a busy CPU or sequencer explains, and a narrow link does not. A
 *     site has that of its highest tenth, and a view the one that half of its sites reach.
 * @param siteLagMillis of a site, the busy lag that delays half of it; of a view, the higher of
 *     these two lags that just under half of its sites reach, and at least one
 * @param producerRate kibibytes a second of the heaviest producers; aggregated by the maximum
 */
public record LoadReport(int lagMillis, int busyLagMillis, int siteLagMillis, int producerRate) {
  public static final LoadReport IDLE = new LoadReport(0, 0, 0);

  /** Creates the report of one server. */
  public LoadReport(int lagMillis, int busyLagMillis, int producerRate) {
    this(lagMillis, busyLagMillis, 0, producerRate);
  }

  public static LoadReport aggregateServers(List<LoadReport> servers) {
    int lagMillis = selectMedianLag(servers);
    // One busy gateway delays all of its site.
    int gatewayLagMillis =
        Math.min(lagMillis, selectHighest(servers, LoadReport::busyLagMillis, 1));
    return new LoadReport(
        lagMillis,
        selectHighest(servers, LoadReport::busyLagMillis, 1 + servers.size() / 10),
        Math.max(gatewayLagMillis, selectCommonBusyLag(servers)),
        selectHighest(servers, LoadReport::producerRate, 1));
  }

  /** Returns the load of a view, for the servers of {@code ownSite}. */
  public static LoadReport aggregateSites(List<LoadReport> sites, LoadReport ownSite) {
    return new LoadReport(
        selectMedianLag(sites),
        Math.max(selectCommonBusyLag(sites), ownSite.siteLagMillis),
        selectHighest(
            sites,
            site -> Math.max(site.siteLagMillis, site.busyLagMillis),
            Math.max(1, sites.size() / 2 - 1)),
        selectHighest(sites, LoadReport::producerRate, 1));
  }

  private static int selectMedianLag(List<LoadReport> reports) {
    return selectHighest(reports, LoadReport::lagMillis, reports.size() / 2 + 1);
  }

  /** Returns the busy lag that half of {@code reports} reach, and at least two. */
  private static int selectCommonBusyLag(List<LoadReport> reports) {
    return selectHighest(reports, LoadReport::busyLagMillis, Math.max(2, (reports.size() + 1) / 2));
  }

  /** Returns the value at {@code rank}, where 1 is the highest, or 0 if there are fewer. */
  private static int selectHighest(
      List<LoadReport> reports, ToIntFunction<LoadReport> value, int rank) {
    return rank > reports.size()
        ? 0
        : reports.stream().mapToInt(value).sorted().toArray()[reports.size() - rank];
  }
}
