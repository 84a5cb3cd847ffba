package io.meridel.protocol.backlog;

import io.meridel.protocol.backlog.HolderMap.Holder;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Spreads a range that few servers have over the sites of this view, which all need it at the same
 * time. Each server that has it supplies one site. Every other site asks its <b>parent site</b> in
 * a tree for each stream, which answers once it has fetched the range for itself.
 *
 * <p>The order of two sites depends only on the stream and the roster, and a parent precedes its
 * children. So requests form no cycle, whatever the views are. See journal/site-trees.md.
 */
final class SiteTree {
  private static final int FANOUT = 2;

  private final Context context;
  private final Links links;
  private final CurrentView view;
  private Set<String> viewSites = Set.of();
  private long viewId = Ids.NONE;

  SiteTree(Context context, Links links, CurrentView view) {
    this.context = context;
    this.links = links;
    this.view = view;
  }

  /**
   * Replaces those of {@code holders} that are outside the view's sites by the nearest ancestor
   * whose link is {@code usable}. Returns {@code holders} if this site is to ask them itself.
   *
   * @param released whether only the range's custodians are presumed to have it
   */
  List<Holder> substituteParent(
      StreamState stream, List<Holder> holders, boolean released, Predicate<Peer> usable) {
    updateViewSites();
    if (viewSites.size() <= FANOUT) {
      return holders;
    }
    List<Holder> localHolders = new ArrayList<>();
    Set<String> supplyingSites = new HashSet<>();
    for (Holder holder : holders) {
      String site = findHolderSite(holder.path());
      if (!viewSites.contains(site)) {
        supplyingSites.add(site);
      } else if (!holder.path().isRemote()) {
        localHolders.add(holder);
      }
    }
    int directCount = Math.max(FANOUT, released ? 0 : countServers(supplyingSites));
    if (supplyingSites.isEmpty() || directCount >= viewSites.size()) {
      return holders;
    }
    List<String> order = sortSites(stream);
    for (int index = order.indexOf(context.getSelf().site()); index >= directCount; ) {
      index = index / FANOUT - 1;
      Peer link = links.findSiteLink(order.get(index));
      if (link != null && isPacingView(link) && usable.test(link)) {
        localHolders.add(new Holder(HolderPath.createDirect(link), Long.MAX_VALUE, true));
        return localHolders;
      }
    }
    return holders;
  }

  /** The view does not wait for an ejected server, whose fetch can therefore trail it. */
  private boolean isPacingView(Peer link) {
    return link.isResponsive() && view.contains(link.getId()) && !link.getState().ejected();
  }

  private int countServers(Set<String> sites) {
    return sites.stream().mapToInt(site -> links.getRoster().getSiteMembers(site).size()).sum();
  }

  /** Small sites come last, since one of their servers would send all of a parent's copies. */
  private List<String> sortSites(StreamState stream) {
    return viewSites.stream()
        .sorted(
            Comparator.comparing(
                    (String site) -> links.getRoster().getSiteMembers(site).size() <= FANOUT)
                .thenComparingLong(site -> Ids.mix(stream.getId(), Ids.hashName(site))))
        .toList();
  }

  private String findHolderSite(HolderPath path) {
    ServerInfo holder =
        path.hops().isEmpty() ? null : links.getRoster().find(path.hops().getLast());
    return (holder == null ? path.peer().getInfo() : holder).site();
  }

  private void updateViewSites() {
    if (viewId != view.getId()) {
      viewId = view.getId();
      viewSites =
          view.getMembers().stream()
              .map(links.getRoster()::find)
              .filter(Objects::nonNull)
              .map(ServerInfo::site)
              .collect(Collectors.toSet());
    }
  }
}
