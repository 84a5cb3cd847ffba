package io.meridel.protocol.backlog;

import io.meridel.protocol.Rule;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.RangeFrame;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Decides when backlog also takes a <b>detour</b>: a path through a third site that forwards it. A
 * detour crosses two links, so it is used only while the direct link is saturated and both others
 * carry no backlog of their own. See journal/backlog-limit.md.
 */
final class Detours {
  private static final int MAX_DETOUR_COUNT = 2;

  private final Context context;
  private final Links links;
  private final LinkMeter meter;

  /** The sites whose streams this server is fetching. */
  private Set<String> sourceSites = Set.of();

  Detours(Context context, Links links, LinkMeter meter) {
    this.context = context;
    this.links = links;
    this.meter = meter;
  }

  void setSourceSites(Set<String> sites) {
    sourceSites = sites;
  }

  /** Returns the links for detours to {@code site}, on which the servers of this site agree. */
  List<Peer> listDetourLinks(String site) {
    if (!context.isEnabled(Rule.BACKLOG_AVOIDS_NARROW_LINK)
        || !sourceSites.contains(site)
        || !meter.isSaturated(site)) {
      return List.of();
    }
    long pairKey = Ids.mix(Ids.hashName(site), Ids.hashName(context.getSelf().site()));
    return links.getSiteLinks().stream()
        .filter(
            link ->
                !sourceSites.contains(link.getInfo().site())
                    && !meter.isNarrow(link.getInfo().site()))
        .sorted(
            Comparator.comparingLong(link -> Ids.mix(pairKey, Ids.hashName(link.getInfo().site()))))
        .limit(MAX_DETOUR_COUNT)
        .toList();
  }

  /** Passes the query on, unless this site needs that link for its own backlog. */
  void onQuery(Peer sender, RangeFrame.DetourQuery query) {
    Peer link = links.findSiteLink(query.site());
    if (link != null && !sourceSites.contains(query.site())) {
      link.send(
          new RangeFrame.HolderQuery(
              query.stream(), query.extent(), List.of(sender.getId()), true, List.of()));
    }
  }
}
