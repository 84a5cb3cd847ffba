package io.meridel.protocol.membership;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.Rule;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.progress.PeerReports;
import io.meridel.protocol.progress.ProgressTable;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.peer.GrantBasis;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.ServerState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides which servers are too slow to relay, sequence or store for others, or to pace a merge. A
 * leader compares its members and ejects the outliers. A member repeats the decision in its pings.
 */
public final class Ejection {
  /** Reported waits are multiples of this, so that the noise of an idle server changes none. */
  private static final int WAIT_RESOLUTION_MILLIS = 5;

  /** The lag of a member that cannot keep up, whatever the others wait for. */
  private static final long UNBOUNDED_LAG_MICROS = Integer.MAX_VALUE;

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

  /** Returns whether the view waits for the grant of {@code member} in a merge. */
  boolean isPacing(long member) {
    return !(detector.isEjected(member) || detector.isOutlier(member))
        || !context.isEnabled(Rule.STRAGGLER_LEAVES_VIEW);
  }

  /** Returns this server's mean wait as it is reported. */
  int computeMeanWaitMillis() {
    int millis = (int) (context.getLoad().getMeanWaitMicros() / MILLISECOND);
    return millis - millis % WAIT_RESOLUTION_MILLIS;
  }

  /** Takes this server's delivery lag. */
  void tick(long ownLagMicros) {
    if (!election.isLeader()) {
      MembershipFrame.SiteProgress report = election.findLeaderReport();
      ejected = report == null ? ejected : report.ejected();
      return;
    }
    long self = context.getSelfId();
    storageRates.update(
        Stream.concat(
                Stream.of(ownTable), election.getInSyncFollowers().stream().map(reports::getTable))
            .toList(),
        context.getNow(),
        links.getMaxPathAllowance());
    long lagMicros = election.isIsolatedByLag() ? computeLagBehindFollowers() : ownLagMicros;
    if (context.getLoad().getGrantBasis() == GrantBasis.BLOCKED) {
      lagMicros = UNBOUNDED_LAG_MICROS;
    }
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
            computeMeanWaitMillis(),
            failing ? OutlierDetector.Priority.FAILED : OutlierDetector.Priority.IN_SYNC));
    for (Peer follower : election.getFollowers()) {
      MembershipFrame.Summary summary = reports.getSummary(follower);
      samples.add(
          createSample(
              follower.getId(),
              reports.getTable(follower),
              summary.load().grantBasis() == GrantBasis.BLOCKED
                  ? UNBOUNDED_LAG_MICROS
                  : summary.load().computeMaxLagMillis() * MILLISECOND,
              summary.meanWaitMillis(),
              reports.isMutuallyInSync(follower)
                  ? OutlierDetector.Priority.IN_SYNC
                  : OutlierDetector.Priority.CATCHING_UP));
    }
    List<OutlierDetector.Sample> unejected =
        samples.stream().filter(sample -> !detector.isEjected(sample.server())).toList();
    detector.update(samples, context.getNow());
    unejected.stream()
        .filter(sample -> detector.isEjected(sample.server()))
        .forEach(this::logEjection);
    ejected = detector.isEjected(self);
    if ((ejected && detector.isOutlier(self) && !detector.isOverloaded())
        || links.isLeaving(self)) {
      election.requestHandover();
    }
  }

  private void logEjection(OutlierDetector.Sample sample) {
    context.logInfo(
        "ejecting %s, which %s and has a mean wait of %d ms"
            .formatted(
                links.getName(sample.server()),
                sample.lagMicros() == UNBOUNDED_LAG_MICROS
                    ? "stores backlog too slowly"
                    : "lags by " + sample.lagMicros() / MILLISECOND + " ms",
                sample.waitMicros() / MILLISECOND));
  }

  private OutlierDetector.Sample createSample(
      long server,
      ProgressTable table,
      long lagMicros,
      int meanWaitMillis,
      OutlierDetector.Priority priority) {
    ServerState state = links.getState(server);
    return new OutlierDetector.Sample(
        server,
        storageRates.isStraggler(table) ? UNBOUNDED_LAG_MICROS : lagMicros,
        meanWaitMillis * MILLISECOND,
        state.hasStalledDisk() ? OutlierDetector.Priority.FAILED : priority,
        state.ejected());
  }

  private long computeLagBehindFollowers() {
    long[] lags =
        election.getFollowers().stream().mapToLong(reports::getLagMicros).sorted().toArray();
    return lags.length == 0 ? 0 : lags[lags.length / 2];
  }
}
