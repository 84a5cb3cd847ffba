package io.meridel.core.membership;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.Rule;
import io.meridel.core.delivery.GrantPolicy;
import io.meridel.core.journal.Journal;
import io.meridel.core.link.Peer;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.MembershipFrame;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The latest progress of the neighbours that report to this server, and its own summary. */
public final class Summaries {
  private static final long REPORT_INTERVAL_PER_SERVER = 400;
  private static final long MIN_REPORT_INTERVAL = 40 * MILLISECOND;
  private static final long QUIET_REPORT_INTERVAL = 400 * MILLISECOND;

  /** One neighbour's summary, valid for one epoch of its link. */
  private static final class Report {
    final long epoch;
    final LevelProbe probe;
    MembershipFrame.Summary summary;
    long receivedAt;
    @Nullable Frontier expanded;

    Report(long epoch, LevelProbe probe, MembershipFrame.Summary summary) {
      this.epoch = epoch;
      this.probe = probe;
      this.summary = summary;
    }
  }

  private final Context context;
  private final Roster roster;
  private final StreamTable streams;
  private final Journal journal;
  private final CurrentView view;
  private final GrantPolicy grantPolicy;
  private final Map<Peer, Report> reports = new LinkedHashMap<>();
  private Frontier sampledPending = Frontier.EMPTY;
  private long sampledViewId;
  private long unsettledAt;
  private long reportedToLeaderAt;

  public Summaries(
      Context context,
      Roster roster,
      StreamTable streams,
      Journal journal,
      CurrentView view,
      GrantPolicy grantPolicy) {
    this.context = context;
    this.roster = roster;
    this.streams = streams;
    this.journal = journal;
    this.view = view;
    this.grantPolicy = grantPolicy;
  }

  /**
   * Returns the period of progress reports. It grows with the roster to bound a leader's traffic.
   */
  public long getReportInterval() {
    return Math.max(MIN_REPORT_INTERVAL, roster.getMembers().size() * REPORT_INTERVAL_PER_SERVER);
  }

  /** Returns the longest time between a member's reports to its leader. */
  public long getQuietReportInterval() {
    return getReportInterval() == MIN_REPORT_INTERVAL
        ? MIN_REPORT_INTERVAL
        : Math.max(QUIET_REPORT_INTERVAL, getReportInterval());
  }

  /**
   * Called once in each report interval. In a large cluster a member reports that often only while
   * batches are held or its view changes, and otherwise as often as stability needs it.
   */
  boolean isReportToLeaderDue() {
    if (!streams.covers(StreamState::getDelivered, sampledPending)
        || sampledViewId != view.getId()) {
      unsettledAt = context.getNow();
    }
    sampledPending = collectPending();
    sampledViewId = view.getId();
    boolean due =
        context.getAge(unsettledAt) < SECOND
            || context.getAge(reportedToLeaderAt) >= getQuietReportInterval();
    reportedToLeaderAt = due ? context.getNow() : reportedToLeaderAt;
    return due;
  }

  private Frontier collectPending() {
    return streams.collect(
        stream -> stream.getDurable() > stream.getDelivered() ? stream.getDurable() : 0);
  }

  /** Describes this server to {@code receiver}, or to itself if that is null. */
  public MembershipFrame.Summary createOwn(@Nullable Peer receiver) {
    Frontier delivered = journal.getDurableHead().delivered();
    Frontier pending = collectPending();
    if (!context.isEnabled(Rule.EXPAND_ONLY_CLOSED_FRONTIERS)) {
      delivered = streams.compact(delivered.join(pending));
    }
    return new MembershipFrame.Summary(
        receiver == null || isLevelWith(receiver),
        view.getId(),
        view.getDigest(),
        roster.getSiteDigest(),
        delivered,
        pending,
        grantPolicy.getGrant());
  }

  public void onSummary(Peer sender, MembershipFrame.Summary summary) {
    Report report = reports.get(sender);
    if (report == null || report.epoch != sender.getEpoch()) {
      report = new Report(sender.getEpoch(), new LevelProbe(context, streams), summary);
      reports.put(sender, report);
    }
    report.summary = summary;
    report.receivedAt = context.getNow();
    report.expanded = null;
    report.probe.update(summary.delivered());
  }

  public void tick() {
    reports
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().epoch != entry.getKey().getEpoch()
                    || context.getAge(entry.getValue().receivedAt) > 3 * SECOND);
    reports.values().forEach(report -> report.probe.update(report.summary.delivered()));
  }

  public MembershipFrame.@Nullable Summary find(Peer peer) {
    Report report = reports.get(peer);
    return report == null ? null : report.summary;
  }

  /** Returns the expanded delivered frontier of a neighbour that has a summary. */
  public Frontier getExpandedDelivered(Peer peer) {
    Report report = Objects.requireNonNull(reports.get(peer));
    if (report.expanded == null) {
      report.expanded = streams.expand(report.summary.delivered());
    }
    return report.expanded;
  }

  /** Returns how far this server is behind the median of the site's servers that report to it. */
  long computeSiteLag() {
    long[] lags =
        reports.entrySet().stream()
            .filter(entry -> entry.getKey().isLocal())
            .mapToLong(entry -> entry.getValue().probe.getLag())
            .sorted()
            .toArray();
    return lags.length == 0 ? 0 : lags[lags.length / 2];
  }

  /** Returns whether this server keeps up with {@code peer}. */
  boolean isLevelWith(Peer peer) {
    Report report = reports.get(peer);
    return report != null && report.probe.isLevel();
  }

  /** Returns whether each of the two servers keeps up with the other. */
  boolean isMutuallyLevel(Peer peer) {
    Report report = reports.get(peer);
    return report != null && report.probe.isLevel() && report.summary.level();
  }
}
