package io.meridel.protocol.backlog;

import io.meridel.protocol.Rule;
import io.meridel.protocol.backlog.HolderMap.Holder;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.ServerInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses whom to ask for a range. */
final class PathSelector {
  /** The role of the server that gets a request. */
  enum Role {
    /** It has the range, or forwards the request to one that has. */
    HOLDER,
    /** It fetches the range on behalf of this site. */
    OWNER,
    /** It answers once it has fetched the range for itself. */
    PARENT_SITE
  }

  /**
   * Where a request goes.
   *
   * @param site the site from which the batches enter this one, or this site
   * @param window the window of the link from {@code site}, or null if the request needs none
   */
  record Choice(
      HolderPath path, long lastSequence, String site, @Nullable LinkWindow window, Role role) {
    boolean isDelegated() {
      return role == Role.OWNER;
    }
  }

  private record Candidate(
      Holder holder,
      boolean penalized,
      int remoteHopCount,
      boolean ejected,
      boolean avoidedLink,
      boolean preferred,
      double delayMicros) {}

  /** A site peer whose answers take longer than this is overloaded. */
  private static final long MAX_SITE_PEER_DELAY_MICROS = 300 * Context.MILLISECOND;

  private static final Comparator<Candidate> PREFERENCE =
      Comparator.comparing(Candidate::penalized)
          .thenComparingInt(Candidate::remoteHopCount)
          .thenComparing(Candidate::ejected)
          .thenComparing(Candidate::avoidedLink)
          .thenComparing(candidate -> !candidate.preferred())
          .thenComparingDouble(Candidate::delayMicros);

  private final Context context;
  private final Links links;
  private final CurrentView view;
  private final LinkLimits limits;
  private final LinkMeter meter;
  private final Detours detours;
  private final Map<String, LatenessDetector> detectorsBySite = new HashMap<>();
  private final Map<String, LinkWindow> windowsBySite = new HashMap<>();
  private final Map<HolderPath, PathStatistics> statisticsByPath = new HashMap<>();

  PathSelector(
      Context context,
      Links links,
      CurrentView view,
      LinkLimits limits,
      LinkMeter meter,
      Detours detours) {
    this.meter = meter;
    this.detours = detours;
    this.limits = limits;
    this.view = view;
    this.context = context;
    this.links = links;
  }

  PathStatistics getStatistics(HolderPath path) {
    return statisticsByPath.computeIfAbsent(path, _ -> new PathStatistics(context));
  }

  LatenessDetector getDetector(Choice choice) {
    return detectorsBySite.computeIfAbsent(choice.site(), _ -> new LatenessDetector());
  }

  /**
   * Chooses among {@code holders} for this server's own window. The request is delegated to {@code
   * owner}, if there is one, and still takes the window of the link that the owner is asked to use.
   */
  @Nullable Choice selectForSelf(StreamState stream, List<Holder> holders, @Nullable Peer owner) {
    Holder holder = selectHolder(stream, holders, path -> isOpen(findWindow(stream, path)));
    Holder bypass =
        holder != null && (owner == null || owner.equals(holder.path().peer()))
            ? selectBypass(stream, holders, holder.path())
            : null;
    if (bypass != null) {
      return createChoice(bypass, findWindow(stream, bypass.path()));
    }
    if (holder != null && holder.path().isRemote() && !isOpen(findWindow(stream, holder.path()))) {
      Holder detour = selectDetour(stream, holders);
      holder = detour == null ? holder : detour;
    }
    if (owner == null) {
      return holder == null ? null : createChoice(holder, findWindow(stream, holder.path()));
    }
    HolderPath path = HolderPath.createDirect(owner);
    if (holder == null) {
      String site = stream.getSite().isEmpty() ? context.getSelf().site() : stream.getSite();
      return new Choice(
          path, Long.MAX_VALUE, site, isUrgent(stream, owner) ? null : getWindow(site), Role.OWNER);
    }
    return new Choice(
        path,
        holder.lastSequence(),
        findSite(holder.path()),
        findWindow(stream, holder.path()),
        Role.OWNER);
  }

  /** Chooses for a site peer, whose window of the link from {@code site} has admitted the range. */
  @Nullable Choice selectForPeer(StreamState stream, List<Holder> holders, String site) {
    Holder holder = selectHolder(stream, holders, path -> findSite(path).equals(site));
    if (holder != null && holder.path().isRemote() && !findSite(holder.path()).equals(site)) {
      Holder detour = selectThrough(stream, holders, site);
      holder = detour == null ? holder : detour;
    }
    return holder == null || exceedsOtherLimit(stream, holder.path(), site)
        ? null
        : createChoice(holder, null);
  }

  /**
   * Returns whether this server shares a view with {@code peer} and the stream's sequencer. All
   * live traffic of that view then waits for the stream, however old its batches are.
   */
  boolean isUrgent(StreamState stream, Peer peer) {
    return view.contains(stream.getSequencer()) && view.contains(peer.getId());
  }

  /** Returns the round trip to the holder of a request with {@code choice}. */
  long estimateRoundTrip(Choice choice) {
    Peer peer = choice.path().peer();
    Peer link =
        choice.site().equals(peer.getInfo().site()) ? peer : links.findSiteLink(choice.site());
    return link == null ? links.getMaxRoundTrip() : link.getRoundTrip();
  }

  /** Returns the bytes that the windows of all links allow in flight. */
  long sumWindowBytes() {
    return (long) windowsBySite.values().stream().mapToDouble(LinkWindow::computeWindowBytes).sum();
  }

  /** Sets the rates at which the streams grow whose backlog comes from each site. */
  void setGrowth(Map<String, Double> bytesPerSecondBySite) {
    windowsBySite.forEach(
        (site, window) -> window.setGrowth(bytesPerSecondBySite.getOrDefault(site, 0.0)));
  }

  /** A failure from before a link healed says nothing about its path. */
  boolean isPenalized(HolderPath path) {
    PathStatistics statistics = statisticsByPath.get(path);
    return statistics != null && isPenalized(path, statistics);
  }

  /** Returns whether {@code link} has neither failed lately nor proved narrow. */
  boolean isUsable(Peer link) {
    return !isPenalized(HolderPath.createDirect(link)) && !meter.isNarrow(link.getInfo().site());
  }

  void tick() {
    statisticsByPath.values().removeIf(PathStatistics::isExpired);
    windowsBySite.values().removeIf(LinkWindow::isExpired);
  }

  /**
   * Returns the holder that has not failed lately, then the nearest, then a {@code preferred} one,
   * and then the one that is expected to answer first.
   */
  private @Nullable Holder selectHolder(
      StreamState stream, List<Holder> holders, Predicate<HolderPath> preferred) {
    Candidate best = null;
    for (Holder holder : holders) {
      HolderPath path = holder.path();
      if (best != null && !best.penalized() && path.countRemoteHops() > best.remoteHopCount()) {
        continue;
      }
      PathStatistics statistics = getStatistics(path);
      if (context.getAge(statistics.getFailedAt()) >= Timing.RETRY_INTERVAL_MICROS) {
        Candidate candidate =
            new Candidate(
                holder,
                isPenalized(path, statistics),
                path.countRemoteHops(),
                path.peer().getState().ejected(),
                isAvoidedLink(stream, path),
                preferred.test(path),
                statistics.estimateDelayMicros());
        best = best == null || PREFERENCE.compare(candidate, best) < 0 ? candidate : best;
      }
    }
    return best == null ? null : best.holder();
  }

  private Choice createChoice(Holder holder, @Nullable LinkWindow window) {
    return new Choice(
        holder.path(),
        holder.lastSequence(),
        findSite(holder.path()),
        window,
        holder.parentSite() ? Role.PARENT_SITE : Role.HOLDER);
  }

  /**
   * Returns a holder of another site that answers sooner than {@code nearest}, if that is the only
   * one in this site and is overloaded. Unless both servers own pieces, all requests would take
   * that one path, and none would be late relative to another.
   */
  private @Nullable Holder selectBypass(
      StreamState stream, List<Holder> holders, HolderPath nearest) {
    List<Long> serving = links.getServingSiteMembers();
    if (nearest.isRemote()
        || (serving.contains(context.getSelfId()) && serving.contains(nearest.peer().getId()))) {
      return null;
    }
    double delayMicros = getStatistics(nearest).estimateDelayMicros();
    if (delayMicros < MAX_SITE_PEER_DELAY_MICROS + 2 * context.getLoad().getRecentQueueDelayMicros()
        || holders.stream().filter(holder -> !holder.path().isRemote()).count() > 1) {
      return null;
    }
    Holder remote =
        selectHolder(
            stream,
            holders.stream().filter(holder -> !holder.path().peer().isLocal()).toList(),
            path -> isOpen(findWindow(stream, path)));
    return remote != null
            && !isPenalized(remote.path())
            && getStatistics(remote.path()).estimateDelayMicros() < delayMicros
        ? remote
        : null;
  }

  /** Returns a holder behind a detour whose window is open, or null. */
  private @Nullable Holder selectDetour(StreamState stream, List<Holder> holders) {
    for (Peer link : detours.listDetourLinks(stream.getSite())) {
      Holder holder = selectThrough(stream, holders, link.getInfo().site());
      if (holder != null && isOpen(findWindow(stream, holder.path()))) {
        return holder;
      }
    }
    return null;
  }

  /** Returns a holder whose batches enter from {@code site} and whose path has not failed. */
  private @Nullable Holder selectThrough(StreamState stream, List<Holder> holders, String site) {
    return selectHolder(
        stream,
        holders.stream()
            .filter(holder -> findSite(holder.path()).equals(site) && !isPenalized(holder.path()))
            .toList(),
        _ -> true);
  }

  /** A site peer has checked only the limit of the link from {@code admittedSite}. */
  private boolean exceedsOtherLimit(StreamState stream, HolderPath path, String admittedSite) {
    String site = findSite(path);
    return !site.equals(admittedSite)
        && !isUrgent(stream, path.peer())
        && limits.getLimit(site).isExceeded();
  }

  private static boolean isPenalized(HolderPath path, PathStatistics statistics) {
    return statistics.isPenalized() && statistics.getFailedAt() >= path.peer().getLiveSince();
  }

  /**
   * Backlog from a site peer in this view was paced as it entered the site. A server that is
   * catching up reads stored history, which could fill the site's network.
   */
  private @Nullable LinkWindow findWindow(StreamState stream, HolderPath path) {
    Peer peer = path.peer();
    return isUrgent(stream, peer) || (path.countRemoteHops() == 0 && view.contains(peer.getId()))
        ? null
        : getWindow(findSite(path));
  }

  private static boolean isOpen(@Nullable LinkWindow window) {
    return window == null || window.isOpen();
  }

  private LinkWindow getWindow(String site) {
    return windowsBySite.computeIfAbsent(
        site, _ -> new LinkWindow(context, links, site, limits.getLimit(site)));
  }

  /** Returns the site from which the batches of {@code path} enter this one, or this site. */
  String findSite(HolderPath path) {
    ServerInfo upstream =
        path.isThroughSitePeer() ? links.getRoster().find(path.hops().getFirst()) : null;
    return (upstream == null ? path.peer().getInfo() : upstream).site();
  }

  private boolean isAvoidedLink(StreamState stream, HolderPath path) {
    return context.isEnabled(Rule.BACKLOG_AVOIDS_NARROW_LINK)
        ? meter.isNarrow(findSite(path))
        : !path.peer().getInfo().site().equals(stream.getSite());
  }
}
