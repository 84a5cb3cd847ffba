package io.meridel.protocol.membership;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.progress.ProgressAggregator;
import io.meridel.protocol.progress.ProgressReplica;
import io.meridel.protocol.progress.ProgressTable;
import io.meridel.protocol.progress.ReplicationLagProbe;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.Announcement;
import io.meridel.wire.peer.LoadReport;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.ProgressDelta;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The network of group leaders. Each leader floods announcements to all others, over direct links
 * or through leaders in between, and computes from their topologies who is connected.
 */
public final class LeaderOverlay {
  /** The period in which an unchanged announcement is repeated, in case it was lost. */
  public static final long REFRESH_INTERVAL_MICROS = 2 * SECOND;

  private static final long EXPIRY_MICROS = 20 * SECOND;
  private static final long PROGRESS_VALIDITY_MICROS = SECOND / 4;

  /** Receives each new announcement, those of this group included. */
  public interface Listener {
    void onAnnouncement(MembershipFrame.Flood flood);

    /**
     * {@code leader} became adjacent. Unless it was connected by relay, it missed announcements.
     */
    default void onAdjacent(Peer leader, boolean connectedBefore) {}
  }

  /** The latest announcement of each kind from one group. */
  private final class GroupRecord {
    final ProgressReplica replica = aggregator.createReplica();
    final Map<Class<?>, MembershipFrame.Flood> floods = new LinkedHashMap<>();
    long updatedAt;
    long progressAt;

    /** When a report first failed to apply since the last one that did, or 0. */
    long gapFoundAt;

    long nextRequestAt;
  }

  private record Adjacency(Peer leader, long epoch, long since, ReplicationLagProbe probe) {}

  private final Context context;
  private final Links links;
  private final StreamTable streams;
  private final ProgressAggregator aggregator;
  private final List<Listener> listeners = new ArrayList<>();
  private final Map<Long, GroupRecord> groups = new TreeMap<>();
  private final Map<Long, Adjacency> adjacent = new TreeMap<>();
  private final Map<String, Long> lastLeaderBySite = new TreeMap<>();
  private final Map<Class<?>, Long> announcedAt = new HashMap<>();
  private long ownGroup;
  private long version;
  private @Nullable Set<Long> connectedGroups;
  private @Nullable Set<Long> inSyncGroups;

  public LeaderOverlay(
      Context context, Links links, StreamTable streams, ProgressAggregator aggregator) {
    this.aggregator = aggregator;
    this.context = context;
    this.links = links;
    this.streams = streams;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  /** Returns the group that this server leads, or none. */
  public long getOwnGroup() {
    return ownGroup;
  }

  /** Starts to lead {@code group}, or stops leading if it is none. */
  void setOwnGroup(long group) {
    ownGroup = group;
    groups.clear();
    adjacent.clear();
    announcedAt.clear();
    invalidateComponents();
  }

  /** Floods an event or a new state. */
  public void announce(Announcement announcement) {
    announcedAt.put(announcement.getClass(), context.getNow());
    accept(null, new MembershipFrame.Flood(ownGroup, ++version, announcement));
  }

  /** Floods this group's topology if it has changed or needs a refresh. */
  void announceTopology(List<Long> members, long viewId, long viewDigest) {
    Announcement topology =
        new Announcement.Topology(context.getSelfId(), members, listOwnLinks(), viewId, viewDigest);
    if (isRefreshDue(Announcement.Topology.class)
        || !topology.equals(find(ownGroup, Announcement.Topology.class))) {
      announce(topology);
    }
  }

  /** Floods the changes of this group's table and its {@code load}, if any, or a refresh. */
  void announceProgress(LoadReport load) {
    ProgressTable table = aggregator.getGroupTable();
    Announcement.Progress previous = find(ownGroup, Announcement.Progress.class);
    if (previous == null) {
      announce(new Announcement.Progress(load, table.createDelta(ProgressDelta.FULL_STATE)));
    } else if (isRefreshDue(Announcement.Progress.class)
        || previous.delta().version() != table.getVersion()
        || !previous.load().equals(load)) {
      announce(new Announcement.Progress(load, table.createDelta(previous.delta().version())));
    }
  }

  /** Sends {@code peer} the latest progress of {@code group} as a full state, if there is any. */
  public void sendFullState(Peer peer, long group) {
    MembershipFrame.Flood flood = findFlood(group, Announcement.Progress.class);
    if (flood != null && flood.announcement() instanceof Announcement.Progress progress) {
      ProgressDelta fullState =
          group == ownGroup
              ? aggregator.getGroupTable().createDelta(ProgressDelta.FULL_STATE)
              : getReplica(group).createFullState();
      peer.send(
          new MembershipFrame.Flood(
              group, flood.version(), new Announcement.Progress(progress.load(), fullState)));
    }
  }

  /** Returns the progress of another group that has announced any. */
  ProgressReplica getReplica(long group) {
    return Objects.requireNonNull(groups.get(group)).replica;
  }

  List<ProgressReplica> listConnectedReplicas() {
    return getConnectedGroups().stream().filter(groups::containsKey).map(this::getReplica).toList();
  }

  public void onFlood(Peer sender, MembershipFrame.Flood flood) {
    if (ownGroup != Ids.NONE && flood.group() != ownGroup) {
      accept(sender, flood);
    }
  }

  /** Returns the latest announcement of {@code kind} from {@code group}, or null. */
  <T extends Announcement> @Nullable T find(long group, Class<T> kind) {
    MembershipFrame.Flood flood = findFlood(group, kind);
    return flood == null ? null : kind.cast(flood.announcement());
  }

  /**
   * Returns the latest announcements of {@code kind} from those of {@code sources} that have one.
   */
  <T extends Announcement> List<T> findAll(Collection<Long> sources, Class<T> kind) {
    List<T> found = new ArrayList<>();
    for (long group : sources) {
      T announcement = find(group, kind);
      if (announcement != null) {
        found.add(announcement);
      }
    }
    return found;
  }

  /** Returns the groups that live links connect to this one, in ascending order. */
  Set<Long> getConnectedGroups() {
    if (connectedGroups == null) {
      connectedGroups = findComponent(ownGroup, Ids.NONE, false);
    }
    return connectedGroups;
  }

  /**
   * Returns the groups that links between in-sync leaders connect to this one, in ascending order.
   */
  Set<Long> getInSyncGroups() {
    if (inSyncGroups == null) {
      inSyncGroups = findComponent(ownGroup, Ids.NONE, true);
    }
    return inSyncGroups;
  }

  /** Returns whether {@code group} reaches all of this leader's neighbours without it. */
  boolean isReplaceableBy(long group) {
    return findComponent(group, ownGroup, false).containsAll(adjacent.keySet());
  }

  /**
   * Returns the adjacent leader on a shortest path to the group that lists {@code server}, or else
   * to the nearest other group of {@code site}. Returns null if there is no path.
   */
  public @Nullable Peer findNextLeader(long server, String site) {
    Map<Long, Peer> firstHops = new HashMap<>();
    adjacent.forEach((group, adjacency) -> firstHops.put(group, adjacency.leader()));
    ArrayDeque<Long> work = new ArrayDeque<>(adjacent.keySet());
    Peer siteHop = null;
    while (!work.isEmpty()) {
      long group = work.remove();
      Peer firstHop = Objects.requireNonNull(firstHops.get(group));
      Announcement.Topology topology = find(group, Announcement.Topology.class);
      if (topology == null || !getConnectedGroups().contains(group)) {
        continue;
      }
      if (topology.members().contains(server)) {
        return firstHop;
      }
      if (siteHop == null && links.getRoster().getSiteMembers(site).contains(topology.leader())) {
        siteHop = firstHop;
      }
      for (Announcement.GroupLink link : topology.links()) {
        if (link.group() != ownGroup && firstHops.putIfAbsent(link.group(), firstHop) == null) {
          work.add(link.group());
        }
      }
    }
    return siteHop;
  }

  private List<Announcement.GroupLink> listOwnLinks() {
    return adjacent.entrySet().stream()
        .map(
            entry ->
                new Announcement.GroupLink(
                    entry.getKey(),
                    entry.getValue().probe().isInSync()
                        && entry.getValue().leader().isPastHoldDown()))
        .toList();
  }

  void tick() {
    for (Peer peer : links.getSiteLinks()) {
      if (peer.getState().leader() != Ids.NONE) {
        links.require(peer.getState().leader());
        lastLeaderBySite.put(peer.getInfo().site(), peer.getState().leader());
      }
    }
    lastLeaderBySite.values().forEach(links::require);
    adjacent
        .entrySet()
        .removeIf(
            entry -> {
              Peer leader = entry.getValue().leader();
              return leader.getEpoch() != entry.getValue().epoch()
                  || !leader.isLeader()
                  || leader.getState().group() != entry.getKey();
            });
    for (Peer peer : links.getLivePeers()) {
      if (peer.isLive() && peer.isLeader() && !adjacent.containsKey(peer.getState().group())) {
        addAdjacency(peer);
      }
    }
    adjacent.forEach(
        (group, adjacency) -> {
          // Progress from before a cut would make a group look in sync that is hours ahead.
          GroupRecord record = groups.get(group);
          if (record != null && record.progressAt > adjacency.since() - PROGRESS_VALIDITY_MICROS) {
            adjacency.probe().update(record.replica, context.getNow());
          }
        });
    if (groups.values().removeIf(record -> context.getAge(record.updatedAt) > EXPIRY_MICROS)) {
      invalidateComponents();
    }
  }

  private void addAdjacency(Peer leader) {
    adjacent.put(
        leader.getState().group(),
        new Adjacency(
            leader, leader.getEpoch(), context.getNow(), new ReplicationLagProbe(streams)));
    announcedAt.remove(Announcement.Progress.class);
    boolean connectedBefore = getConnectedGroups().contains(leader.getState().group());

    for (long group : connectedBefore ? Set.of(ownGroup) : getConnectedGroups()) {
      MembershipFrame.Flood progress = findFlood(group, Announcement.Progress.class);
      if (group == ownGroup) {
        sendFullState(leader, group);
      } else if (progress != null) {
        leader.send(omitRows(progress));
      }
      MembershipFrame.Flood topology = findFlood(group, Announcement.Topology.class);
      if (topology != null) {
        leader.send(topology);
      }
    }
    listeners.forEach(listener -> listener.onAdjacent(leader, connectedBefore));
  }

  private boolean isRefreshDue(Class<?> kind) {
    return context.getAge(announcedAt.getOrDefault(kind, 0L)) > REFRESH_INTERVAL_MICROS;
  }

  private MembershipFrame.@Nullable Flood findFlood(long group, Class<?> kind) {
    GroupRecord record = groups.get(group);
    return record == null ? null : record.floods.get(kind);
  }

  private void accept(@Nullable Peer sender, MembershipFrame.Flood flood) {
    GroupRecord record = groups.computeIfAbsent(flood.group(), group -> new GroupRecord());
    MembershipFrame.Flood previous = record.floods.get(flood.announcement().getClass());
    if (previous != null && previous.version() >= flood.version()) {
      // An older minimum can still be the latest for some of its servers.
      if (flood.announcement() instanceof Announcement.Minimum) {
        listeners.forEach(listener -> listener.onAnnouncement(flood));
      }
      return;
    }
    if (sender != null
        && flood.announcement() instanceof Announcement.Progress progress
        && !record.replica.apply(progress.delta())) {
      requestFullState(sender, flood.group(), record);
      return;
    }
    record.floods.put(flood.announcement().getClass(), flood);
    record.updatedAt = context.getNow();
    if (flood.announcement() instanceof Announcement.Topology) {
      invalidateComponents();
    } else if (flood.announcement() instanceof Announcement.Progress) {
      record.progressAt = context.getNow();
      record.gapFoundAt = 0;
    }
    // The neighbours of the origin and of the sender have it already, so a full mesh relays
    // nothing.
    Set<Long> informed = new HashSet<>();
    if (sender != null) {
      for (long group : new long[] {flood.group(), sender.getState().group()}) {
        informed.add(group);
        listLinks(group).forEach(link -> informed.add(link.group()));
      }
    }
    MembershipFrame.Flood sent = sender != null && isFullState(flood) ? omitRows(flood) : flood;
    adjacent.forEach(
        (group, adjacency) -> {
          if (!informed.contains(group)) {
            adjacency.leader().send(sent);
          }
        });
    listeners.forEach(listener -> listener.onAnnouncement(flood));
  }

  private static boolean isFullState(MembershipFrame.Flood flood) {
    return flood.announcement() instanceof Announcement.Progress progress
        && progress.delta().baseVersion() == ProgressDelta.FULL_STATE;
  }

  /**
   * Keeps only the version of another group's progress. While links come up, many leaders relay it,
   * and a receiver that lacks the rows asks one of them.
   */
  private static MembershipFrame.Flood omitRows(MembershipFrame.Flood flood) {
    Announcement.Progress progress = (Announcement.Progress) flood.announcement();
    long tableVersion = progress.delta().version();
    return new MembershipFrame.Flood(
        flood.group(),
        flood.version(),
        new Announcement.Progress(
            progress.load(), new ProgressDelta(tableVersion, tableVersion, List.of())));
  }

  /** Every report fails until the answer arrives, so the interval between requests doubles. */
  private void requestFullState(Peer sender, long group, GroupRecord record) {
    if (record.gapFoundAt == 0) {
      record.gapFoundAt = context.getNow();
    } else if (context.getNow() < record.nextRequestAt) {
      return;
    }
    record.nextRequestAt =
        context.getNow()
            + sender.getRoundTrip()
            + Math.clamp(
                context.getAge(record.gapFoundAt),
                Timing.RETRY_INTERVAL_MICROS,
                REFRESH_INTERVAL_MICROS);
    sender.send(new MembershipFrame.FullStateRequest(group));
  }

  private List<Announcement.GroupLink> listLinks(long group) {
    Announcement.Topology topology = find(group, Announcement.Topology.class);
    return topology == null ? List.of() : topology.links();
  }

  /** A link counts only if both of its ends announce it. */
  private Set<Long> findComponent(long start, long excluded, boolean inSyncOnly) {
    Set<Long> component = new TreeSet<>(List.of(start));
    ArrayDeque<Long> work = new ArrayDeque<>(component);
    while (!work.isEmpty()) {
      long group = work.remove();
      for (Announcement.GroupLink link : listLinks(group)) {
        if (link.group() != excluded
            && !component.contains(link.group())
            && (link.inSync() || !inSyncOnly)
            && listLinks(link.group()).stream()
                .anyMatch(back -> back.group() == group && (back.inSync() || !inSyncOnly))) {
          component.add(link.group());
          work.add(link.group());
        }
      }
    }
    return component;
  }

  private void invalidateComponents() {
    connectedGroups = null;
    inSyncGroups = null;
  }
}
