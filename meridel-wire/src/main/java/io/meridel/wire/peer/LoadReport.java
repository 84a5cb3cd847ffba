package io.meridel.wire.peer;

import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The load of a server, a site or a view.
 *
 * @param lags those of the messages of all sites that {@code slowSources} does not list
 * @param subscriberLagMillis the lag of the slowest live subscriber behind its server. A site has
 *     the one that half of its servers reach, and a view the one that half of its sites reach.
 * @param producerRate kibibytes a second of the heaviest producers; aggregated by the maximum
 * @param grantBasis of a server or a site, what the lag of its {@code mergeLoad} follows
 */
public record LoadReport(
    Lags lags,
    List<SlowSource> slowSources,
    int subscriberLagMillis,
    int producerRate,
    GrantBasis grantBasis,
    MergeLoad mergeLoad) {
  public static final LoadReport IDLE =
      new LoadReport(
          new Lags(0, 0, 0, 0, 0), List.of(), 0, 0, GrantBasis.NO_SUBSCRIBER, MergeLoad.IDLE);

  /**
   * The delays of the live messages from a set of sites.
   *
   * @param lagMillis their delivery lag; aggregated by the lower median
   * @param busyLagMillis the lag that a busy CPU or sequencer explains, and a narrow link does not.
   *     A site has that of its highest tenth, and a view the one that half of its sites reach.
   * @param siteLagMillis of a site only, the busy lag that delays half of it
   * @param queueLagMillis the delivery lag that a busy CPU explains. A site has that of its highest
   *     tenth, and a view the one that just under half of its sites reach, and at least one.
   * @param linkLagMillis the lag of a standing queue that neither the CPU nor the disk explains. A
   *     site has the lowest of its servers, since a slow relay delays only the others.
   */
  public record Lags(
      int lagMillis, int busyLagMillis, int siteLagMillis, int queueLagMillis, int linkLagMillis) {}

  /** The lags of the messages from the site whose name has the hash {@code site}. */
  public record SlowSource(long site, Lags lags) {}

  public static LoadReport aggregateServers(List<LoadReport> servers, MergeLoad mergeLoad) {
    return new LoadReport(
        aggregateServerLags(servers.stream().map(LoadReport::lags).toList()),
        servers.stream()
            .flatMap(server -> server.slowSources.stream().map(SlowSource::site))
            .distinct()
            .map(source -> new SlowSource(source, aggregateServerLags(listLags(servers, source))))
            .toList(),
        selectCommon(servers, LoadReport::subscriberLagMillis),
        selectHighest(servers, LoadReport::producerRate, 1),
        GrantBasis.aggregate(servers.stream().map(LoadReport::grantBasis).toList()),
        mergeLoad);
  }

  /**
   * Returns the load of a view, for the servers of {@code ownSite}, whose hash is {@code
   * ownSource}. It has the lags of their messages. Those share every queue that throttling them can
   * shorten, and another site's uplink is no such queue. The lower median of two sites is the own
   * one, so there the lag of the link between them counts too.
   */
  public static LoadReport aggregateSites(
      List<LoadReport> sites, LoadReport ownSite, long ownSource, MergeLoad mergeLoad) {
    List<Lags> lags = listLags(sites, ownSource);
    return new LoadReport(
        new Lags(
            Math.max(
                selectMedian(lags, Lags::lagMillis),
                sites.size() == 2 ? selectHighest(lags, Lags::linkLagMillis, 1) : 0),
            Math.max(
                selectCommon(lags, Lags::busyLagMillis), ownSite.getLags(ownSource).siteLagMillis),
            0,
            selectHighest(lags, Lags::queueLagMillis, Math.max(1, sites.size() / 2 - 1)),
            0),
        List.of(),
        selectHighest(sites, LoadReport::subscriberLagMillis, Math.max(1, (sites.size() + 1) / 2)),
        selectHighest(sites, LoadReport::producerRate, 1),
        GrantBasis.NO_SUBSCRIBER,
        mergeLoad);
  }

  /** Returns the delivery lag of the slowest source. */
  public int computeMaxLagMillis() {
    return slowSources.stream()
        .mapToInt(slow -> slow.lags.lagMillis)
        .reduce(lags.lagMillis, Math::max);
  }

  private Lags getLags(long source) {
    return slowSources.stream()
        .filter(slow -> slow.site == source)
        .map(SlowSource::lags)
        .findFirst()
        .orElse(lags);
  }

  private static List<Lags> listLags(List<LoadReport> reports, long source) {
    return reports.stream().map(report -> report.getLags(source)).toList();
  }

  private static Lags aggregateServerLags(List<Lags> servers) {
    int lagMillis = selectMedian(servers, Lags::lagMillis);
    // One busy gateway delays all of its site.
    int gatewayLagMillis = Math.min(lagMillis, selectHighest(servers, Lags::busyLagMillis, 1));
    return new Lags(
        lagMillis,
        selectHighest(servers, Lags::busyLagMillis, 1 + servers.size() / 10),
        Math.max(gatewayLagMillis, selectCommon(servers, Lags::busyLagMillis)),
        Math.max(
            gatewayLagMillis,
            selectHighest(servers, Lags::queueLagMillis, 1 + servers.size() / 10)),
        selectHighest(servers, Lags::linkLagMillis, servers.size()));
  }

  private static <T> int selectMedian(List<T> reports, ToIntFunction<T> value) {
    return selectHighest(reports, value, reports.size() / 2 + 1);
  }

  /** Returns the value that half of {@code reports} reach, and at least two. */
  private static <T> int selectCommon(List<T> reports, ToIntFunction<T> value) {
    return selectHighest(reports, value, Math.max(2, (reports.size() + 1) / 2));
  }

  /** Returns the value at {@code rank}, where 1 is the highest, or 0 if there are fewer. */
  private static <T> int selectHighest(List<T> reports, ToIntFunction<T> value, int rank) {
    return rank > reports.size()
        ? 0
        : reports.stream().mapToInt(value).sorted().toArray()[reports.size() - rank];
  }
}
