package io.meridel.wire.peer;

import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The load of a server, a site or a view.
 *
 * @param lagMillis the delivery lag of live traffic; aggregated by the lower median
 * @param slowestSource the hash of the site whose messages have {@code lagMillis}, or 0 for all
 * @param otherLagMillis the delivery lag of the other sites' messages
 * @param busyLagMillis the lag that a busy CPU or sequencer explains, and a narrow link does not. A
 *     site has that of its highest tenth, and a view the one that half of its sites reach.
 * @param siteLagMillis of a site only, the busy lag that delays half of it
 * @param queueLagMillis the delivery lag that a busy CPU explains. A site has that of its highest
 *     tenth, and a view the one that just under half of its sites reach, and at least one.
 * @param subscriberLagMillis the lag of the slowest live subscriber behind its server. A site has
 *     the one that half of its servers reach, and a view the one that half of its sites reach.
 * @param producerRate kibibytes a second of the heaviest producers; aggregated by the maximum
 */
public record LoadReport(
    int lagMillis,
    long slowestSource,
    int otherLagMillis,
    int busyLagMillis,
    int siteLagMillis,
    int queueLagMillis,
    int subscriberLagMillis,
    int producerRate) {
  public static final LoadReport IDLE = new LoadReport(0, 0, 0, 0, 0, 0, 0, 0);

  public static LoadReport aggregateServers(List<LoadReport> servers) {
    int lagMillis = selectMedian(servers, LoadReport::lagMillis);
    long source =
        servers.stream()
            .filter(server -> server.lagMillis == lagMillis)
            .mapToLong(LoadReport::slowestSource)
            .findFirst()
            .orElse(0);
    // One busy gateway delays all of its site.
    int gatewayLagMillis =
        Math.min(lagMillis, selectHighest(servers, LoadReport::busyLagMillis, 1));
    return new LoadReport(
        lagMillis,
        source,
        selectMedian(
            servers,
            server -> server.slowestSource == source ? server.otherLagMillis : server.lagMillis),
        selectHighest(servers, LoadReport::busyLagMillis, 1 + servers.size() / 10),
        Math.max(gatewayLagMillis, selectCommon(servers, LoadReport::busyLagMillis)),
        Math.max(
            gatewayLagMillis,
            selectHighest(servers, LoadReport::queueLagMillis, 1 + servers.size() / 10)),
        selectCommon(servers, LoadReport::subscriberLagMillis),
        selectHighest(servers, LoadReport::producerRate, 1));
  }

  /**
   * Returns the load of a view, for the servers of {@code ownSite}, whose hash is {@code
   * ownSource}. Throttling them cannot shorten the lag of one other site's messages, so that is
   * left out.
   */
  public static LoadReport aggregateSites(
      List<LoadReport> sites, LoadReport ownSite, long ownSource) {
    return new LoadReport(
        selectMedian(
            sites,
            site ->
                site.slowestSource == 0 || site.slowestSource == ownSource
                    ? site.lagMillis
                    : site.otherLagMillis),
        0,
        0,
        Math.max(selectCommon(sites, LoadReport::busyLagMillis), ownSite.siteLagMillis),
        0,
        selectHighest(sites, LoadReport::queueLagMillis, Math.max(1, sites.size() / 2 - 1)),
        selectHighest(sites, LoadReport::subscriberLagMillis, Math.max(1, (sites.size() + 1) / 2)),
        selectHighest(sites, LoadReport::producerRate, 1));
  }

  private static int selectMedian(List<LoadReport> reports, ToIntFunction<LoadReport> value) {
    return selectHighest(reports, value, reports.size() / 2 + 1);
  }

  /** Returns the value that half of {@code reports} reach, and at least two. */
  private static int selectCommon(List<LoadReport> reports, ToIntFunction<LoadReport> value) {
    return selectHighest(reports, value, Math.max(2, (reports.size() + 1) / 2));
  }

  /** Returns the value at {@code rank}, where 1 is the highest, or 0 if there are fewer. */
  private static int selectHighest(
      List<LoadReport> reports, ToIntFunction<LoadReport> value, int rank) {
    return rank > reports.size()
        ? 0
        : reports.stream().mapToInt(value).sorted().toArray()[reports.size() - rank];
  }
}
