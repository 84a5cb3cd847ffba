package io.meridel.protocol.progress;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.ServerState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The latest reports of this server's neighbours, each valid for one epoch of its link. A leader
 * and each server of its site report to each other, and all neighbours report to a server that is
 * not ready.
 */
public final class PeerReports {
  private static final long INTERVAL_PER_SERVER_MICROS = 400;

  /** The period of stability rounds, and of a member's reports while nothing waits for them. */
  public static final long QUIET_INTERVAL_MICROS = 400 * MILLISECOND;

  private static final class Entry {
    final long epoch;
    final ReplicationLagProbe probe;
    ProgressReplica replica;
    MembershipFrame.Report report;
    long receivedAt;

    Entry(
        long epoch,
        ReplicationLagProbe probe,
        ProgressReplica replica,
        MembershipFrame.Report report) {
      this.epoch = epoch;
      this.probe = probe;
      this.replica = replica;
      this.report = report;
    }
  }

  private final Context context;
  private final Links links;
  private final StreamTable streams;
  private final ProgressAggregator aggregator;
  private final Map<Peer, Entry> entries = new LinkedHashMap<>();

  public PeerReports(
      Context context, Links links, StreamTable streams, ProgressAggregator aggregator) {
    this.context = context;
    this.links = links;
    this.streams = streams;
    this.aggregator = aggregator;
  }

  /** Returns the period of reports. It grows with the roster to bound a leader's traffic. */
  public long getIntervalMicros() {
    return Math.max(
        2 * Links.TICK_INTERVAL,
        links.getRoster().getMembers().size() * INTERVAL_PER_SERVER_MICROS);
  }

  /** Returns the longest time between a change at a member and its report to the leader. */
  public long getQuietIntervalMicros() {
    long intervalMicros = getIntervalMicros();
    return intervalMicros == 2 * Links.TICK_INTERVAL
        ? intervalMicros
        : Math.max(QUIET_INTERVAL_MICROS, intervalMicros);
  }

  /** Returns how long a member's report takes to reach all other members, at most. */
  public long computePropagationDelayMicros() {
    return 3 * (getIntervalMicros() + Links.TICK_INTERVAL) + links.getMaxRoundTrip();
  }

  /**
   * Applies {@code report}, or asks for a full state and returns false if it follows a lost one.
   */
  public boolean onReport(Peer sender, MembershipFrame.Report report) {
    Entry entry = entries.get(sender);
    if (entry == null || entry.epoch != sender.getEpoch()) {
      entry =
          new Entry(
              sender.getEpoch(),
              new ReplicationLagProbe(streams),
              aggregator.createReplica(),
              report);
    }
    // The two kinds of report come from different tables, whose versions are unrelated.
    ProgressReplica replica =
        entry.report.getClass() == report.getClass() ? entry.replica : aggregator.createReplica();
    if (!replica.apply(report.progress())) {
      sender.send(new MembershipFrame.FullStateRequest(Ids.NONE));
      return false;
    }
    entry.replica = replica;
    entry.report = report;
    entry.receivedAt = context.getNow();
    entry.probe.update(replica, context.getNow());
    entries.put(sender, entry);
    return true;
  }

  public void tick() {
    entries.entrySet().removeIf(entry -> isObsolete(entry.getKey(), entry.getValue()));
    entries.values().forEach(entry -> entry.probe.update(entry.replica, context.getNow()));
  }

  public MembershipFrame.@Nullable Report find(Peer peer) {
    Entry entry = entries.get(peer);
    return entry == null ? null : entry.report;
  }

  /** Returns the report of a neighbour whose latest one is a summary. */
  public MembershipFrame.Summary getSummary(Peer peer) {
    return (MembershipFrame.Summary) Objects.requireNonNull(find(peer));
  }

  /** Returns the table of a neighbour that has a report. */
  public ProgressTable getTable(Peer peer) {
    return Objects.requireNonNull(entries.get(peer)).replica.getTable();
  }

  public List<ProgressReplica> listReplicas() {
    return entries.values().stream().map(entry -> entry.replica).toList();
  }

  /** Returns how far this server is behind {@code peer}, or 0 without a report. */
  public long getLagMicros(Peer peer) {
    Entry entry = entries.get(peer);
    return entry == null ? 0 : entry.probe.getLagMicros();
  }

  /** Returns whether this server keeps up with {@code peer}. */
  public boolean isInSyncWith(Peer peer) {
    Entry entry = entries.get(peer);
    return entry != null && entry.probe.isInSync();
  }

  /** Returns whether each of the two servers keeps up with the other. */
  public boolean isMutuallyInSync(Peer peer) {
    Entry entry = entries.get(peer);
    return entry != null && entry.probe.isInSync() && entry.report.inSync();
  }

  private boolean isObsolete(Peer peer, Entry entry) {
    ServerState own = links.getState(context.getSelfId());
    boolean reporting =
        !own.ready()
            || (peer.isLocal() && (peer.isLeader() || own.leader() == context.getSelfId()));
    return entry.epoch != peer.getEpoch()
        || (!reporting && context.getAge(entry.receivedAt) > Timing.REFRESH_INTERVAL_MICROS);
  }
}
