package io.meridel.protocol.membership;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.delivery.DeliveryRule;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.progress.DeliveryLagMeter;
import io.meridel.protocol.progress.PeerReports;
import io.meridel.protocol.progress.ProgressAggregator;
import io.meridel.protocol.progress.ProgressTable;
import io.meridel.protocol.progress.ReportSender;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.LoadSignals;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.LoadReport;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.ProgressDelta;
import io.meridel.wire.peer.ProgressRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Spreads progress and load in two levels. Members send summaries to their site's leaders, leaders
 * announce their group's aggregate to each other, and each leader reports the result to its site.
 */
public final class ProgressExchange {
  /** Sources with less lag are below every target of admission, and share one entry of a report. */
  private static final long SLOW_SOURCE_LAG_MICROS = 150 * MILLISECOND;

  private static final int MAX_LAG_PER_LINK_QUEUE = 8;

  /**
   * In report intervals. It bounds the wait of a starting server for a neighbour's first report.
   */
  private static final int MAX_REPORT_PERIOD = 12;

  private final Context context;
  private final Links links;
  private final StreamTable streams;
  private final Journal journal;
  private final CurrentView view;
  private final ProgressAggregator aggregator;
  private final PeerReports reports;
  private final ReportSender sender;
  private final LeaderOverlay overlay;
  private final Election election;
  private final Ejection ejection;
  private final LeaderReporter leaderReporter;
  private final DeliveryLagMeter lagMeter;
  private final long startedAt;

  /** The aggregate of all connected groups. Losing a leader keeps the last one. */
  private ProgressTable componentTable = new ProgressTable();

  private MembershipFrame.Reachability reachability =
      new MembershipFrame.Reachability(List.of(), List.of());
  private Frontier sampledPending = Frontier.EMPTY;
  private long latestLagMicros;
  private long sampledViewId;
  private long unsettledAt;
  private long reportedAt;
  private long reportCount;
  private long reportedToLeaderAt;
  private long refreshedAt;

  public ProgressExchange(
      Context context,
      Links links,
      StreamTable streams,
      Journal journal,
      CurrentView view,
      ProgressAggregator aggregator,
      PeerReports reports,
      ReportSender sender,
      LeaderOverlay overlay,
      Election election,
      Ejection ejection) {
    this.context = context;
    this.startedAt = context.getNow();
    this.links = links;
    this.streams = streams;
    this.journal = journal;
    this.view = view;
    this.aggregator = aggregator;
    this.reports = reports;
    this.sender = sender;
    this.overlay = overlay;
    this.election = election;
    this.ejection = ejection;
    this.leaderReporter =
        new LeaderReporter(
            context, links, view, aggregator, reports, sender, overlay, election, ejection);
    this.lagMeter =
        new DeliveryLagMeter(
            streams, stream -> !stream.isSideStream() && view.contains(stream.getSequencer()));
  }

  /** Returns whether this server reaches {@code site}, directly or through other sites. */
  public boolean isReachable(String site) {
    return site.equals(context.getSelf().site())
        || links.findSiteLink(site) != null
        || reachability.sites().contains(site);
  }

  /** Returns the literal frontier that connected servers report as delivered or pending. */
  public Frontier getAvailable() {
    return componentTable.collect(ProgressRow::getAvailable);
  }

  /** Returns the compact frontier that this server's neighbours report as delivered. */
  public Frontier getDelivered() {
    return reports.listReplicas().stream()
        .map(replica -> replica.getTable().collect(ProgressRow::delivered))
        .reduce(Frontier.EMPTY, Frontier::join);
  }

  /** Returns what this leader and its present followers have delivered. */
  public List<ProgressAggregator.Minimum> computeMinimums() {
    updateTables();
    return aggregator.listMinimums();
  }

  /** Returns the time until the load of the view shows a change of its merge's rate. */
  public long computeFeedbackMicros() {
    boolean singleSite =
        view.getMembers().stream()
            .map(links.getRoster()::find)
            .allMatch(member -> member != null && member.site().equals(context.getSelf().site()));
    return singleSite
        ? 2 * reports.getIntervalMicros() + 3 * Links.TICK_INTERVAL / 2
        : reports.computePropagationDelayMicros();
  }

  /** Returns the lag of live traffic here, or that behind the leader during a catch-up. */
  long getLagMicros() {
    return latestLagMicros;
  }

  /** Returns how backlog is paced while this server is not ready. */
  public DeliveryRule.StartPhase findStartPhase() {
    if (election.findLeaderReport() != null) {
      return DeliveryRule.StartPhase.FOLLOWING;
    }
    List<Peer> sitePeers = links.getLiveSitePeers();
    boolean mayFindLeader =
        sitePeers.size() + 1 < links.getRoster().getSiteMembers(context.getSelf().site()).size()
            || sitePeers.stream().anyMatch(peer -> peer.getState().ready());
    return mayFindLeader && context.getAge(startedAt) < Timing.DISCOVERY_TIMEOUT_MICROS
        ? DeliveryRule.StartPhase.AWAITING_LEADER
        : DeliveryRule.StartPhase.ALONE;
  }

  public void onReport(Peer peer, MembershipFrame.Report report) {
    if (reports.onReport(peer, report) && election.isLedBy(peer)) {
      updateTables();
      if (report instanceof MembershipFrame.SiteProgress progress) {
        recordViewLoad(progress.load());
      }
    }
  }

  public void onReachability(Peer peer, MembershipFrame.Reachability reachability) {
    if (election.isLedBy(peer)) {
      election.setReachableGroups(reachability.groups());
      this.reachability = reachability;
    }
  }

  public void tick() {
    long lagMicros = measureLagMicros();
    latestLagMicros = lagMicros;
    ejection.tick(lagMicros);
    if (election.isLeader()) {
      overlay.tick();
      leaderReporter.announceTopology();
    }
    if (context.getAge(reportedAt) >= reports.getIntervalMicros()) {
      reportedAt = context.getNow();
      sendReports(lagMicros);
    }
    if (context.getAge(refreshedAt) >= Timing.REFRESH_INTERVAL_MICROS) {
      refreshedAt = context.getNow();
      List<Long> rewoundStreams = aggregator.takeRewoundStreams();
      Stream.concat(reports.listReplicas().stream(), overlay.listConnectedReplicas().stream())
          .forEach(replica -> replica.repeatRowsAhead(rewoundStreams));
      sender.removeIdleChannels();
    }
  }

  /** A follower that is catching up has no live streams, and reports its lag behind the leader. */
  private long measureLagMicros() {
    long lagMicros =
        lagMeter.measureLagMicros(
            componentTable, context.getLoad().getPropagationDelayMicros(), context.getNow());
    context.getLoad().setDeliveryLagMicros(lagMicros);
    Peer leader = election.getLeader();
    return leader != null && isLagBehindLeader() ? reports.getLagMicros(leader) : lagMicros;
  }

  private boolean isLagBehindLeader() {
    return election.getLeader() != null && election.isSingleton();
  }

  private LoadReport createLoadReport(long lagMicros) {
    List<LoadReport.SlowSource> slowSources = new ArrayList<>();
    long otherLagMicros = lagMicros;
    if (!isLagBehindLeader()) {
      otherLagMicros = 0;
      for (Map.Entry<String, Long> source : lagMeter.getLagMicrosBySite().entrySet()) {
        if (source.getValue() > SLOW_SOURCE_LAG_MICROS) {
          slowSources.add(
              new LoadReport.SlowSource(
                  Ids.hashName(source.getKey()),
                  computeLags(
                      source.getValue(),
                      lagMicros,
                      computeLinkLagMicros(source.getKey(), source.getValue()))));
        } else {
          otherLagMicros = Math.max(otherLagMicros, source.getValue());
        }
      }
    }
    return new LoadReport(
        computeLags(otherLagMicros, lagMicros, 0),
        slowSources,
        toCoarseMillis(context.getLoad().getSubscriberLagMicros()),
        context.getLoad().getOwnProducerRate(),
        context.getLoad().getGrantBasis(),
        context.getLoad().getOwnMergeLoad());
  }

  /**
   * A full link that drops packets delivers in bursts, between which the standing lag is 0. Its
   * queue then shows that the link causes the lag, of which a short buffer holds only a part.
   */
  private long computeLinkLagMicros(String site, long lagMicros) {
    Peer link = links.findSiteLink(site);
    return Math.max(
        lagMeter.getStandingLagMicros(site) - context.getLoad().computeOwnDelayMicros(),
        link == null ? 0 : Math.min(lagMicros, MAX_LAG_PER_LINK_QUEUE * link.getQueueingDelay()));
  }

  private LoadReport.Lags computeLags(long lagMicros, long maxLagMicros, long linkLagMicros) {
    LoadSignals load = context.getLoad();
    boolean ejected = links.getState(context.getSelfId()).ejected();
    long queueLagMicros = ejected ? 0 : load.computeOwnQueueLagMicros(lagMicros, maxLagMicros);
    return new LoadReport.Lags(
        toCoarseMillis(lagMicros),
        toCoarseMillis(ejected ? 0 : Math.max(queueLagMicros, load.getSequencingLagMicros())),
        0,
        toCoarseMillis(queueLagMicros),
        toCoarseMillis(linkLagMicros));
  }

  private void sendReports(long lagMicros) {
    reportCount++;
    LoadReport load = createLoadReport(lagMicros);
    updateTables();
    if (election.isLeader()) {
      recordViewLoad(leaderReporter.sendProgress(load));
      reachability = leaderReporter.sendReachability();
      election.setReachableGroups(reachability.groups());
    }
    boolean leaderReportDue = isReportToLeaderDue(lagMicros);
    for (Peer peer : links.getLivePeers()) {
      boolean due =
          (!peer.getState().ready() && isTurnToReport(peer))
              || (peer.isLocal()
                  && peer.isLeader()
                  && (leaderReportDue || !election.isLedBy(peer)));
      if (due && !(peer.isLocal() && election.isLeader())) {
        sender.sendReport(
            peer, aggregator.getOwnTable(), delta -> createSummary(peer, load, delta));
      }
    }
  }

  /**
   * A server of a small site is the counterpart of several in this one. They take turns, so that it
   * gets no more reports while it starts than a server of a large site.
   */
  private boolean isTurnToReport(Peer peer) {
    int ownSize = links.getRoster().getSiteMembers(context.getSelf().site()).size();
    int peerSize = links.getRoster().getSiteMembers(peer.getInfo().site()).size();
    long period = Math.clamp(ownSize / Math.max(1, peerSize), 1, MAX_REPORT_PERIOD);
    return (reportCount + links.getRank()) % period == 0;
  }

  private void updateTables() {
    aggregator.setDelivered(journal.getDurableHead().delivered());
    if (election.isLeader()) {
      componentTable = aggregator.getComponentTable();
      leaderReporter.aggregateProgress();
      return;
    }
    Peer leader = election.getLeader();
    if (leader != null && election.findLeaderReport() != null) {
      componentTable = reports.getTable(leader);
    }
    aggregator.updateAsFollower(
        new ProgressAggregator.Source(Ids.NONE, componentTable, view.getMembers().size() > 1, 1),
        election.findLeaderReport() != null,
        links.getState(context.getSelfId()).ready());
  }

  /**
   * In a large cluster a member reports in each interval only while deliveries wait or its view
   * changes, and otherwise as often as stability needs it.
   */
  private boolean isReportToLeaderDue(long lagMicros) {
    if (!streams.covers(StreamState::getDelivered, sampledPending)
        || sampledViewId != view.getId()
        || toCoarseMillis(lagMicros) * MILLISECOND > reports.getIntervalMicros()) {
      unsettledAt = context.getNow();
    }
    sampledPending = aggregator.takeRecentlyPending();
    sampledViewId = view.getId();
    boolean due =
        context.getAge(unsettledAt) < Timing.REFRESH_INTERVAL_MICROS
            || context.getAge(reportedToLeaderAt) >= reports.getQuietIntervalMicros();
    reportedToLeaderAt = due ? context.getNow() : reportedToLeaderAt;
    return due;
  }

  /**
   * Only a leader uses the load. Its changes would make each summary to a starting peer a new one,
   * and at a cold start all peers are starting.
   */
  private MembershipFrame.Summary createSummary(Peer peer, LoadReport load, ProgressDelta delta) {
    boolean omitsLoad = !peer.isLeader() && !peer.getState().ready();
    return new MembershipFrame.Summary(
        reports.isInSyncWith(peer),
        view.getId(),
        view.getDigest(),
        links.getRoster().getSiteDigest(),
        omitsLoad ? LoadReport.IDLE : load,
        omitsLoad ? 0 : ejection.computeMeanWaitMillis(),
        reachability.computeDigest(),
        delta);
  }

  private void recordViewLoad(LoadReport load) {
    context.getLoad().recordViewLoad(load, reports.computePropagationDelayMicros());
  }

  /** Rounds down to whole ticks, so that the noise of an idle server changes no report. */
  private static int toCoarseMillis(long micros) {
    return Math.clamp((micros - micros % Links.TICK_INTERVAL) / MILLISECOND, 0, Integer.MAX_VALUE);
  }
}
