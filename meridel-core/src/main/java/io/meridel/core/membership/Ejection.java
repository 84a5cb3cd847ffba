package io.meridel.core.membership;

import static io.meridel.core.runtime.Context.MILLISECOND;

import io.meridel.core.Rule;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.progress.PeerReports;
import io.meridel.core.progress.ProgressTable;
import io.meridel.core.runtime.Context;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.ServerState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides which servers are too slow to relay, sequence or store for others. A leader gives each
 * member one delay and ejects the outliers. A member repeats the decision in its pings.
 */
public final class Ejection {
  /** A delivery waits for about this many syncs or cycles in a row. */
  private static final int STEPS_PER_DELIVERY = 4;

  private final Context context;
  private final Links links;
  private final PeerReports reports;
  private final Election election;
  private final ProgressTable ownTable;
  private final OutlierDetector detector = new OutlierDetector();
  private final StorageRates storageRates = new StorageRates();
  private boolean ejected;

  public Ejection(
      Context context,
      Links links,
      PeerReports reports,
      Election election,
      ProgressTable ownTable) {
    this.context = context;
    this.links = links;
    this.reports = reports;
    this.election = election;
    this.ownTable = ownTable;
  }

  /** Returns whether this server is ejected. Losing a leader keeps this. */
  public boolean isEjected() {
    return ejected;
  }

  /** Returns whether this leader has ejected {@code member}. */
  boolean hasEjected(long member) {
    return detector.isEjected(member);
  }

  /** Returns whether {@code member} is ejected and cannot log a flush record in time. */
  boolean isStalled(long member) {
    return hasEjected(member) && links.getState(member).hasStalledDisk();
  }

  /** An ejected straggler does not pace its view, so it falls behind and leaves it. */
  boolean isPacing(long member, ProgressTable table) {
    return !hasEjected(member) || !storageRates.isStraggler(table);
  }

  /** Takes this server's delivery lag. */
  void tick(long ownLagMicros) {
    if (!election.isLeader()) {
      MembershipFrame.SiteProgress report = election.findLeaderReport();
      ejected = report == null ? ejected : report.ejected();
      return;
    }
    long self = context.getSelfId();
    if (context.isEnabled(Rule.STRAGGLER_LEAVES_VIEW)) {
      storageRates.update(
          Stream.concat(
                  Stream.of(ownTable),
                  election.getInSyncFollowers().stream().map(reports::getTable))
              .toList(),
          context.getNow());
    }
    long lagMicros = election.isIsolatedByLag() ? computeLagBehindFollowers() : ownLagMicros;
    // Members are in sync with their leader, so a leader that falls behind dissolves their view.
    boolean failing =
        lagMicros >= OutlierDetector.MIN_OUTLIER_DELAY_MICROS
            || links.getState(self).hasStalledDisk();
    List<OutlierDetector.Sample> samples = new ArrayList<>();
    samples.add(
        createSample(
            self,
            ownTable,
            lagMicros,
            context.getLoad().getRecentQueueDelayMicros(),
            failing ? OutlierDetector.Priority.FAILED : OutlierDetector.Priority.IN_SYNC));
    for (Peer follower : election.getFollowers()) {
      MembershipFrame.Summary summary = reports.getSummary(follower);
      samples.add(
          createSample(
              follower.getId(),
              reports.getTable(follower),
              summary.load().lagMillis() * MILLISECOND,
              summary.queueDelayMillis() * MILLISECOND,
              reports.isMutuallyInSync(follower)
                  ? OutlierDetector.Priority.IN_SYNC
                  : OutlierDetector.Priority.CATCHING_UP));
    }
    detector.update(samples, context.getNow());
    ejected = detector.isEjected(self);
    if ((ejected && failing && !detector.isOverloaded()) || links.isLeaving(self)) {
      election.requestHandover();
    }
  }

  private OutlierDetector.Sample createSample(
      long server,
      ProgressTable table,
      long lagMicros,
      long queueDelayMicros,
      OutlierDetector.Priority priority) {
    ServerState state = links.getState(server);
    long stepMicros = Math.max(queueDelayMicros, state.syncDelayMillis() * MILLISECOND);
    return new OutlierDetector.Sample(
        server,
        storageRates.isStraggler(table)
            ? Integer.MAX_VALUE
            : Math.max(lagMicros, STEPS_PER_DELIVERY * stepMicros),
        state.hasStalledDisk() ? OutlierDetector.Priority.FAILED : priority,
        state.ejected());
  }

  private long computeLagBehindFollowers() {
    long[] lags =
        election.getFollowers().stream().mapToLong(reports::getLagMicros).sorted().toArray();
    return lags.length == 0 ? 0 : lags[lags.length / 2];
  }
}
