package io.meridel.protocol.progress;

import io.meridel.protocol.Rule;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamChanges;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.GrantBasis;
import io.meridel.wire.peer.ProgressRow;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Maintains the tables that this server sends, by recomputing only the streams that have changed.
 *
 * <p>A server <em>tracks</em> the streams of its compact delivered frontier and those with pending
 * batches. Leaders spread the union, and each server reports its literal positions in all of it. So
 * tables are comparable row by row, and a stream that every connected server has passed leaves them
 * whether or not it is stable. A missing row only understates a position.
 */
public final class ProgressAggregator {
  /** The parts of this server that replicate and deliver. All frontiers are literal. */
  public interface DataPlane {
    /** Notes what other servers have delivered, and what they hold durably. */
    void onRemoteProgress(Frontier delivered, Frontier available);

    /**
     * Sets the prefix that all sites of the view have, and the one that another member has
     * delivered. Each is 0 if it is delivered here.
     */
    void setViewGrant(long stream, long granted, long delivered);
  }

  /** The table of the server or group {@code id}, and whether its grants count. */
  public record Source(long id, ProgressTable table, boolean granting, int serverCount) {}

  /** What all of {@code servers} have delivered. A row is tracked if one of them tracks it. */
  public record Minimum(List<Long> servers, ProgressTable table) {}

  private final Context context;
  private final StreamTable streams;
  private final StreamChanges changes;
  private final DataPlane dataPlane;
  private final GrantHold grantHold;
  private final ToLongFunction<StreamState> reportedPrefix;
  private final ProgressTable ownTable = new ProgressTable();
  private final ProgressTable groupTable = new ProgressTable();
  private final ProgressTable componentTable = new ProgressTable();
  private final ProgressTable grantingMinimum = new ProgressTable();
  private final ProgressTable laggingMinimum = new ProgressTable();
  private final Set<Long> changedStreams = new LinkedHashSet<>();
  private final Set<Long> rewoundStreams = new LinkedHashSet<>();
  private final Map<Long, Long> recentlyPending = new HashMap<>();

  private ProgressTable trackingTable = componentTable;
  private boolean wasJoining;
  private boolean wasReady;
  private Frontier compactDelivered = Frontier.EMPTY;
  private Set<Long> leaderTrackedStreams = Set.of();
  private List<Source> members = List.of();
  private List<Source> groups = List.of();

  /** {@code reportedPrefix} gives the prefix that this server reports as delivered. */
  public ProgressAggregator(
      Context context,
      StreamTable streams,
      DataPlane dataPlane,
      ToLongFunction<StreamState> reportedPrefix) {
    this.context = context;
    this.grantHold = new GrantHold(context);
    this.streams = streams;
    this.changes = streams.openChangeFeed();
    this.dataPlane = dataPlane;
    this.reportedPrefix = reportedPrefix;
  }

  /** Creates an empty replica, whose changes reach this aggregator and the data plane. */
  public ProgressReplica createReplica() {
    return new ProgressReplica(streams, this::onRemoteRows);
  }

  public ProgressTable getOwnTable() {
    return ownTable;
  }

  /** Returns a leader's aggregate of its own membership group. */
  public ProgressTable getGroupTable() {
    return groupTable;
  }

  /** Returns a leader's aggregate of all connected groups. */
  public ProgressTable getComponentTable() {
    return componentTable;
  }

  /** Returns the minimums of the members whose grants count and of the others, as last updated. */
  public List<Minimum> listMinimums() {
    return List.of(
        new Minimum(listMembers(true), grantingMinimum),
        new Minimum(listMembers(false), laggingMinimum));
  }

  /** Takes the compact frontier of what this server has durably delivered. */
  public void setDelivered(Frontier compact) {
    markMissing(compactDelivered, compact);
    markMissing(compact, compactDelivered);
    compactDelivered = compact;
  }

  /** Sets the streams that this server tracks as a leader, besides those of its members. */
  public void setLeaderTrackedStreams(Set<Long> tracked) {
    if (!tracked.equals(leaderTrackedStreams)) {
      changedStreams.addAll(leaderTrackedStreams);
      changedStreams.addAll(tracked);
      leaderTrackedStreams = tracked;
    }
  }

  /** Returns the streams that have lost durable batches since the previous call. */
  public List<Long> takeRewoundStreams() {
    List<Long> rewound = List.copyOf(rewoundStreams);
    rewoundStreams.clear();
    return rewound;
  }

  /** Returns the pending prefixes of the own rows that have changed since the previous call. */
  public Frontier takeRecentlyPending() {
    Frontier pending = Frontier.copyOf(recentlyPending);
    recentlyPending.clear();
    return pending;
  }

  /**
   * Updates the own table. The grant is that of {@code leader} if it is granting, else the own. A
   * server that is {@code joining} the leader's view does not pass the leader while that has
   * backlog, since the view would have to deliver its lead at once.
   */
  public void updateAsFollower(Source leader, boolean joining, boolean ready) {
    if (joining != wasJoining || ready != wasReady) {
      wasJoining = joining;
      wasReady = ready;
      markAll(ownTable);
    }
    if (trackingTable.equals(componentTable)) {
      markAll(componentTable);
      List.of(groupTable, componentTable, grantingMinimum, laggingMinimum)
          .forEach(ProgressTable::clear);
    }
    trackingTable = leader.table();
    for (long stream : takeChangedStreams(List.of(), List.of(leader))) {
      ProgressRow component = leader.table().get(stream);
      ProgressRow own = describeOwn(stream);
      putOwn(own, component.tracked());
      if (ready && leader.granting()) {
        applyGrant(
            own,
            grantHold.limitGrant(own, component, component.getGranted()).getGranted(),
            component.delivered());
      } else if (joining && component.delivered() < component.getAvailable()) {
        applyGrant(own, Math.min(component.delivered(), own.getAvailable()), 0);
      } else {
        applyGrant(own, own.getAvailable(), 0);
      }
    }
  }

  /**
   * Updates all tables. {@code newMembers} includes the own table; {@code newGroups} are the
   * others.
   */
  public void updateAsLeader(List<Source> newMembers, List<Source> newGroups) {
    trackingTable = componentTable;
    for (long stream : takeChangedStreams(newMembers, newGroups)) {
      ProgressRow own = describeOwn(stream);
      Aggregate aggregate = new Aggregate();
      Aggregate granting = new Aggregate();
      Aggregate lagging = new Aggregate();
      PacingQuantile servers = new PacingQuantile();
      long viewDelivered = 0;
      for (Source member : members) {
        ProgressRow row = member.table().equals(ownTable) ? own : member.table().get(stream);
        aggregate.add(row);
        addGrant(servers, row, member.granting(), 1);
        viewDelivered = Math.max(viewDelivered, member.granting() ? row.delivered() : 0);
        (member.granting() ? granting : lagging).add(row);
      }
      aggregate.tracked |= leaderTrackedStreams.contains(stream);
      ProgressRow group =
          aggregate.toRow(
              own,
              context.isEnabled(Rule.STRAGGLER_LEAVES_VIEW)
                  ? servers.selectLowerThirdLimit()
                  : servers.selectLowestLimit());
      PacingQuantile sites = new PacingQuantile();
      addGrant(sites, group, true, members.size());
      PacingQuantile connectedSites = new PacingQuantile();
      for (Source other : groups) {
        ProgressRow row = other.table().get(stream);
        aggregate.add(row);
        addGrant(sites, row, other.granting(), other.serverCount());
        addGrant(
            connectedSites,
            row,
            other.granting() || grantHold.isNewGroup(other.table()),
            other.serverCount());
        viewDelivered = Math.max(viewDelivered, other.granting() ? row.delivered() : 0);
      }
      ProgressRow component =
          grantHold.limitGrant(
              own, aggregate.toRow(own, sites.selectViewLimit()), connectedSites.selectViewLimit());
      ProgressRow empty = ProgressRow.createEmpty(stream);
      putOwn(own, aggregate.tracked);
      grantingMinimum.put(aggregate.tracked ? granting.toMinimum(stream) : empty);
      laggingMinimum.put(aggregate.tracked ? lagging.toMinimum(stream) : empty);
      groupTable.put(aggregate.tracked ? group : empty);
      componentTable.put(aggregate.tracked ? component : empty);
      applyGrant(own, component.getGranted(), viewDelivered);
    }
  }

  private List<Long> listMembers(boolean granting) {
    return members.stream()
        .filter(member -> member.granting() == granting)
        .map(Source::id)
        .toList();
  }

  private void onRemoteRows(Collection<ProgressRow> rows) {
    if (!rows.isEmpty()) {
      rows.forEach(row -> changedStreams.add(row.stream()));
      dataPlane.onRemoteProgress(
          ProgressTable.collect(rows, ProgressRow::delivered),
          ProgressTable.collect(rows, ProgressRow::getAvailable));
    }
  }

  private List<Long> takeChangedStreams(List<Source> newMembers, List<Source> newGroups) {
    changes.drain(this::markOwnChange);
    changedStreams.addAll(grantHold.takeHeldStreams());
    if (!newMembers.equals(members) || !newGroups.equals(groups)) {
      if (!listGrantingTables(newGroups).containsAll(listGrantingTables(groups))) {
        grantHold.start();
      }
      grantHold.setGroups(newGroups.stream().map(Source::table).toList());
      changedStreams.addAll(leaderTrackedStreams);
      markAll(ownTable);
      markAll(componentTable);
      markReplaced(members, newMembers);
      markReplaced(groups, newGroups);
      members = newMembers;
      groups = newGroups;
    }
    List<Long> changed = List.copyOf(changedStreams);
    changedStreams.clear();
    return changed;
  }

  private static List<ProgressTable> listGrantingTables(List<Source> sources) {
    return sources.stream().filter(Source::granting).map(Source::table).toList();
  }

  /** A stream without a row and without pending batches gets a row only when somebody tracks it. */
  private void markOwnChange(StreamState stream) {
    if (stream.getDurable() > stream.getDelivered() || isListed(stream.getId())) {
      changedStreams.add(stream.getId());
    }
  }

  private boolean isListed(long stream) {
    return !ownTable.get(stream).isEmpty() || trackingTable.get(stream).tracked();
  }

  private void markReplaced(List<Source> previous, List<Source> next) {
    Stream.concat(previous.stream(), next.stream())
        .filter(source -> previous.contains(source) != next.contains(source))
        .forEach(source -> markAll(source.table()));
  }

  private void markAll(ProgressTable table) {
    table.listRows().forEach(row -> changedStreams.add(row.stream()));
  }

  private void markMissing(Frontier source, Frontier other) {
    source.forEach(
        (stream, _) -> {
          if (other.get(stream) == 0) {
            changedStreams.add(stream);
          }
        });
  }

  private ProgressRow describeOwn(long id) {
    StreamState stream = streams.find(id);
    return stream == null
        ? ProgressRow.createEmpty(id)
        : ProgressRow.of(
            id,
            reportedPrefix.applyAsLong(stream),
            stream.getDurable(),
            stream.getDurable(),
            stream.getDurable() > stream.getDelivered() || compactDelivered.get(id) > 0);
  }

  private void putOwn(ProgressRow own, boolean trackedElsewhere) {
    if (own.getAvailable() < ownTable.get(own.stream()).getAvailable()) {
      rewoundStreams.add(own.stream());
    }
    if (ownTable.put(
            own.tracked() || trackedElsewhere ? own : ProgressRow.createEmpty(own.stream()))
        && own.pendingCount() > 0) {
      recentlyPending.put(own.stream(), own.getAvailable());
    }
  }

  private void applyGrant(ProgressRow own, long granted, long delivered) {
    dataPlane.setViewGrant(
        own.stream(),
        granted > own.delivered() ? granted : 0,
        delivered > own.delivered() ? delivered : 0);
  }

  /**
   * A skipped site still bounds the grant to what has crossed its links, unless that is too slow.
   */
  private void addGrant(PacingQuantile grants, ProgressRow row, boolean granting, int serverCount) {
    long skippedLimit =
        context.getLoad().isSkippingSlowSites() && context.isEnabled(Rule.STRAGGLER_LEAVES_VIEW)
            ? Frontier.MAX_SEQUENCE
            : row.getAvailable();
    grants.addSource(
        row.getGranted(), skippedLimit, granting, GrantBasis.NO_SUBSCRIBER, serverCount);
  }

  /** The combination of one stream's rows. */
  private static final class Aggregate {
    long minDelivered = Frontier.MAX_SEQUENCE;
    long maxAvailable;
    boolean tracked;

    void add(ProgressRow row) {
      minDelivered = Math.min(minDelivered, row.delivered());
      maxAvailable = Math.max(maxAvailable, row.getAvailable());
      tracked |= row.tracked();
    }

    ProgressRow toMinimum(long stream) {
      long delivered = Math.min(minDelivered, maxAvailable);
      return new ProgressRow(stream, delivered, 0, 0, tracked && delivered > 0);
    }

    ProgressRow toRow(ProgressRow own, long granted) {
      return ProgressRow.of(
          own.stream(), own.delivered(), maxAvailable, Math.min(granted, maxAvailable), tracked);
    }
  }
}
