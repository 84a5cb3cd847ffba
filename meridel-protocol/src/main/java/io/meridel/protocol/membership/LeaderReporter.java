package io.meridel.protocol.membership;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.progress.MergeLoadSelector;
import io.meridel.protocol.progress.PacingQuantile;
import io.meridel.protocol.progress.PeerReports;
import io.meridel.protocol.progress.ProgressAggregator;
import io.meridel.protocol.progress.ProgressTable;
import io.meridel.protocol.progress.ReportSender;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Announcement;
import io.meridel.wire.peer.GrantBasis;
import io.meridel.wire.peer.LoadReport;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.MergeLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * A leader's reports: its group's topology and aggregate to the overlay, and the result to its
 * site.
 */
final class LeaderReporter {
  private final Context context;
  private final Links links;
  private final Roster roster;
  private final CurrentView view;
  private final ProgressAggregator aggregator;
  private final PeerReports reports;
  private final ReportSender sender;
  private final LeaderOverlay overlay;
  private final Election election;
  private final Ejection ejection;

  LeaderReporter(
      Context context,
      Links links,
      CurrentView view,
      ProgressAggregator aggregator,
      PeerReports reports,
      ReportSender sender,
      LeaderOverlay overlay,
      Election election,
      Ejection ejection) {
    this.context = context;
    this.links = links;
    this.roster = links.getRoster();
    this.view = view;
    this.aggregator = aggregator;
    this.reports = reports;
    this.sender = sender;
    this.overlay = overlay;
    this.election = election;
    this.ejection = ejection;
  }

  /** Announces the members that belong in the view: those that are in sync and can flush. */
  void announceTopology() {
    List<Long> members = new ArrayList<>();
    long viewId = view.getId();
    long viewDigest = view.getDigest();
    long lowestViewId = Long.MAX_VALUE;
    if (isEligibleForView(context.getSelfId())) {
      members.add(context.getSelfId());
      lowestViewId = viewId;
    }
    for (Peer follower : election.getInSyncFollowers()) {
      MembershipFrame.Summary summary = reports.getSummary(follower);
      if (summary.viewId() > viewId) {
        viewId = summary.viewId();
        viewDigest = summary.viewDigest();
      }
      if (isEligibleForView(follower.getId())) {
        members.add(follower.getId());
        lowestViewId = Math.min(lowestViewId, summary.viewId());
      }
    }
    members.sort(null);
    overlay.announceTopology(members, viewId, lowestViewId == viewId ? viewDigest : Ids.NONE);
  }

  /** Brings the aggregates up to date with the present followers and connected groups. */
  void aggregateProgress() {
    ProgressTable own = aggregator.getOwnTable();
    List<ProgressAggregator.Source> members = new ArrayList<>();
    members.add(
        new ProgressAggregator.Source(
            context.getSelfId(),
            own,
            isPacing(context.getSelfId(), context.getLoad().getGrantBasis()),
            1));
    Set<Peer> inSync = Set.copyOf(election.getInSyncFollowers());
    for (Peer follower : election.getFollowers()) {
      ProgressTable table = reports.getTable(follower);
      members.add(
          new ProgressAggregator.Source(
              follower.getId(),
              table,
              inSync.contains(follower)
                  && isPacing(follower.getId(), reports.getSummary(follower).load().grantBasis()),
              1));
    }
    List<ProgressAggregator.Source> groups = new ArrayList<>();
    for (long group : overlay.getConnectedGroups()) {
      Announcement.Progress progress = overlay.find(group, Announcement.Progress.class);
      if (progress != null && group != overlay.getOwnGroup()) {
        groups.add(
            new ProgressAggregator.Source(
                group,
                overlay.getReplica(group).getTable(),
                overlay.getInSyncGroups().contains(group)
                    && progress.load().grantBasis() != GrantBasis.BLOCKED,
                countMembers(group)));
      }
    }
    aggregator.updateAsLeader(members, groups);
  }

  /** Sends the aggregates, and returns the load of the view. */
  LoadReport sendProgress(LoadReport ownLoad) {
    List<LoadReport> loads = new ArrayList<>(List.of(ownLoad));
    election
        .getInSyncFollowers()
        .forEach(follower -> loads.add(reports.getSummary(follower).load()));
    LoadReport siteLoad = LoadReport.aggregateServers(loads, selectSiteLoad(ownLoad));
    overlay.announceProgress(siteLoad);
    LoadReport viewLoad =
        LoadReport.aggregateSites(
            overlay.findAll(overlay.getInSyncGroups(), Announcement.Progress.class).stream()
                .map(Announcement.Progress::load)
                .toList(),
            siteLoad,
            Ids.hashName(context.getSelf().site()),
            selectViewLoad());
    for (Peer peer : links.getLiveSitePeers()) {
      sender.sendReport(
          peer,
          aggregator.getComponentTable(),
          delta ->
              new MembershipFrame.SiteProgress(
                  reports.isInSyncWith(peer),
                  ejection.hasEjected(peer.getId()),
                  election.getSuccessor() == peer.getId(),
                  viewLoad,
                  delta));
    }
    return viewLoad;
  }

  /** Tells the followers which groups and sites are connected, unless they know. */
  MembershipFrame.Reachability sendReachability() {
    List<String> sites =
        overlay.findAll(overlay.getConnectedGroups(), Announcement.Topology.class).stream()
            .map(topology -> roster.find(topology.leader()))
            .filter(Objects::nonNull)
            .map(ServerInfo::site)
            .distinct()
            .sorted()
            .toList();
    MembershipFrame.Reachability frame =
        new MembershipFrame.Reachability(List.copyOf(overlay.getConnectedGroups()), sites);
    int digest = frame.computeDigest();
    election.getFollowers().stream()
        .filter(follower -> reports.getSummary(follower).reachabilityDigest() != digest)
        .forEach(follower -> sender.sendState(follower, frame));
    return frame;
  }

  private MergeLoad selectSiteLoad(LoadReport ownLoad) {
    MergeLoadSelector servers = new MergeLoadSelector();
    servers.addSource(ownLoad, isPacing(context.getSelfId(), ownLoad.grantBasis()), 1);
    Set<Peer> inSync = Set.copyOf(election.getInSyncFollowers());
    for (Peer follower : election.getFollowers()) {
      LoadReport load = reports.getSummary(follower).load();
      servers.addSource(
          load, inSync.contains(follower) && isPacing(follower.getId(), load.grantBasis()), 1);
    }
    return servers.selectLoad(PacingQuantile::selectSiteLimit);
  }

  private MergeLoad selectViewLoad() {
    MergeLoadSelector sites = new MergeLoadSelector();
    for (long group : overlay.getInSyncGroups()) {
      Announcement.Progress progress = overlay.find(group, Announcement.Progress.class);
      if (progress != null) {
        sites.addSource(progress.load(), true, countMembers(group));
      }
    }
    return sites.selectLoad(PacingQuantile::selectViewLimit);
  }

  private boolean isPacing(long server, GrantBasis basis) {
    return basis != GrantBasis.BLOCKED && ejection.isPacing(server);
  }

  private int countMembers(long group) {
    Announcement.Topology topology = overlay.find(group, Announcement.Topology.class);
    return topology == null ? 1 : topology.members().size();
  }

  private boolean isEligibleForView(long server) {
    return roster.contains(server) && !ejection.isStalled(server);
  }
}
