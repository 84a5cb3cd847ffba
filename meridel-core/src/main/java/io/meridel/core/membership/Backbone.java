package io.meridel.core.membership;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Announcement;
import io.meridel.wire.peer.MembershipFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The network of cell leaders. Each leader floods announcements to all others, over direct links or
 * through leaders in between, and computes from their topologies who is connected.
 */
public final class Backbone {
  private static final long REFRESH_INTERVAL = 2 * SECOND;

  /**
   * Many leaders that announce each change at once overload servers, which creates more leaders.
   */
  private static final long DELAY_PER_EXCESS_CELL = SECOND / 50;

  private static final int FREE_EXCESS_CELLS = 4;
  private static final long EXPIRY = 20 * SECOND;
  private static final long PROGRESS_VALIDITY = SECOND / 4;

  /** Receives each new announcement, those of this cell included. */
  public interface Listener {
    void onAnnouncement(MembershipFrame.Flood flood);

    /**
     * {@code leader} became adjacent. Unless it was connected by relay, it missed announcements.
     */
    default void onAdjacent(Peer leader, boolean connectedBefore) {}
  }

  /** The latest announcement of each kind from one cell. */
  private static final class CellRecord {
    final Map<Class<?>, MembershipFrame.Flood> floods = new LinkedHashMap<>();
    long updatedAt;
    long progressAt;
  }

  private record Adjacency(Peer leader, long epoch, long since, LevelProbe probe) {}

  private final Context context;
  private final Links links;
  private final StreamTable streams;
  private final List<Listener> listeners = new ArrayList<>();
  private final Map<Long, CellRecord> cells = new TreeMap<>();
  private final Map<Long, Adjacency> adjacent = new TreeMap<>();
  private final Map<String, Long> lastLeaderBySite = new TreeMap<>();
  private final Map<Class<?>, Long> announcedAt = new HashMap<>();
  private long ownCell;
  private long version;
  private @Nullable Set<Long> connectedCells;
  private @Nullable Set<Long> levelCells;

  public Backbone(Context context, Links links, StreamTable streams) {
    this.context = context;
    this.links = links;
    this.streams = streams;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  /** Returns the cell that this server leads, or none. */
  public long getOwnCell() {
    return ownCell;
  }

  /** Starts to lead {@code cell}, or stops leading if it is none. */
  void setOwnCell(long cell) {
    ownCell = cell;
    cells.clear();
    adjacent.clear();
    announcedAt.clear();
    invalidateComponents();
  }

  /** Floods an event or a new state. */
  public void announce(Announcement announcement) {
    announcedAt.put(announcement.getClass(), context.getNow());
    accept(null, new MembershipFrame.Flood(ownCell, ++version, announcement));
  }

  /** Floods a state if it changed, and otherwise now and then in case it was lost. */
  void announceState(Announcement state) {
    long age = context.getAge(announcedAt.getOrDefault(state.getClass(), 0L));
    int excessCellCount = adjacent.size() - links.getRoster().getSites().size() - FREE_EXCESS_CELLS;
    if (age > REFRESH_INTERVAL
        || (age >= excessCellCount * DELAY_PER_EXCESS_CELL
            && !state.equals(find(ownCell, state.getClass())))) {
      announce(state);
    }
  }

  public void onFlood(Peer sender, MembershipFrame.Flood flood) {
    if (ownCell != Ids.NONE && flood.cell() != ownCell) {
      accept(sender, flood);
    }
  }

  /** Returns the latest announcement of {@code kind} from {@code cell}, or null. */
  <T extends Announcement> @Nullable T find(long cell, Class<T> kind) {
    CellRecord record = cells.get(cell);
    MembershipFrame.Flood flood = record == null ? null : record.floods.get(kind);
    return flood == null ? null : kind.cast(flood.announcement());
  }

  /**
   * Returns the latest announcements of {@code kind} from those of {@code sources} that have one.
   */
  <T extends Announcement> List<T> findAll(Collection<Long> sources, Class<T> kind) {
    List<T> found = new ArrayList<>();
    for (long cell : sources) {
      T announcement = find(cell, kind);
      if (announcement != null) {
        found.add(announcement);
      }
    }
    return found;
  }

  /** Returns the cells that live links connect to this one, in ascending order. */
  Set<Long> getConnectedCells() {
    if (connectedCells == null) {
      connectedCells = findComponent(ownCell, Ids.NONE, false);
    }
    return connectedCells;
  }

  /** Returns the cells that links between level leaders connect to this one, in ascending order. */
  Set<Long> getLevelCells() {
    if (levelCells == null) {
      levelCells = findComponent(ownCell, Ids.NONE, true);
    }
    return levelCells;
  }

  /** Returns whether {@code cell} reaches all of this leader's neighbours without it. */
  boolean isReplaceableBy(long cell) {
    return findComponent(cell, ownCell, false).containsAll(adjacent.keySet());
  }

  List<Announcement.CellLink> listOwnLinks() {
    return adjacent.entrySet().stream()
        .map(
            entry ->
                new Announcement.CellLink(
                    entry.getKey(),
                    entry.getValue().probe().isLevel() && entry.getValue().leader().isSteady()))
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
    requireLargestCells();
    adjacent
        .entrySet()
        .removeIf(
            entry -> {
              Peer leader = entry.getValue().leader();
              return leader.getEpoch() != entry.getValue().epoch()
                  || !leader.isLeader()
                  || leader.getState().cell() != entry.getKey();
            });
    for (Peer peer : links.getLivePeers()) {
      if (peer.isLive() && peer.isLeader() && !adjacent.containsKey(peer.getState().cell())) {
        addAdjacency(peer);
      }
    }
    adjacent.forEach(
        (cell, adjacency) -> {
          // Progress from before a cut would make a cell look level that is hours ahead.
          CellRecord record = cells.get(cell);
          Announcement.Progress progress = find(cell, Announcement.Progress.class);
          if (record != null
              && progress != null
              && record.progressAt > adjacency.since() - PROGRESS_VALIDITY) {
            adjacency.probe().update(progress.delivered());
          }
        });
    if (cells.values().removeIf(record -> context.getAge(record.updatedAt) > EXPIRY)) {
      invalidateComponents();
    }
  }

  /**
   * Links to one leader of each site, so that a server's links do not grow with the number of
   * leaders.
   */
  private void requireLargestCells() {
    Map<String, Announcement.Topology> largestBySite = new TreeMap<>();
    for (Announcement.Topology topology :
        findAll(getConnectedCells(), Announcement.Topology.class)) {
      ServerInfo leader = links.getRoster().find(topology.leader());
      if (leader != null) {
        largestBySite.merge(
            leader.site(),
            topology,
            (first, second) -> second.members().size() > first.members().size() ? second : first);
      }
    }
    largestBySite.values().forEach(topology -> links.require(topology.leader()));
  }

  private void addAdjacency(Peer leader) {
    adjacent.put(
        leader.getState().cell(),
        new Adjacency(
            leader, leader.getEpoch(), context.getNow(), new LevelProbe(context, streams)));
    announcedAt.remove(Announcement.Progress.class);
    boolean connectedBefore = getConnectedCells().contains(leader.getState().cell());

    for (Class<?> kind : List.of(Announcement.Progress.class, Announcement.Topology.class)) {
      for (long cell : getConnectedCells()) {
        CellRecord record = cells.get(cell);
        MembershipFrame.Flood flood = record == null ? null : record.floods.get(kind);
        if (flood != null && (cell == ownCell || !connectedBefore)) {
          leader.send(flood);
        }
      }
    }
    listeners.forEach(listener -> listener.onAdjacent(leader, connectedBefore));
  }

  private void accept(@Nullable Peer sender, MembershipFrame.Flood flood) {
    CellRecord record = cells.computeIfAbsent(flood.cell(), cell -> new CellRecord());
    MembershipFrame.Flood previous = record.floods.get(flood.announcement().getClass());
    if (previous != null && previous.version() >= flood.version()) {
      return;
    }
    record.floods.put(flood.announcement().getClass(), flood);
    record.updatedAt = context.getNow();
    if (flood.announcement() instanceof Announcement.Topology) {
      invalidateComponents();
    } else if (flood.announcement() instanceof Announcement.Progress) {
      record.progressAt = context.getNow();
    }
    // The neighbours of the origin and of the sender have it already, so a full mesh relays
    // nothing.
    Set<Long> informed = new HashSet<>();
    if (sender != null) {
      for (long cell : new long[] {flood.cell(), sender.getState().cell()}) {
        informed.add(cell);
        listLinks(cell).forEach(link -> informed.add(link.cell()));
      }
    }
    adjacent.forEach(
        (cell, adjacency) -> {
          if (!informed.contains(cell)) {
            adjacency.leader().send(flood);
          }
        });
    listeners.forEach(listener -> listener.onAnnouncement(flood));
  }

  private List<Announcement.CellLink> listLinks(long cell) {
    Announcement.Topology topology = find(cell, Announcement.Topology.class);
    return topology == null ? List.of() : topology.links();
  }

  /** A link counts only if both of its ends announce it. */
  private Set<Long> findComponent(long start, long excluded, boolean levelOnly) {
    Set<Long> component = new TreeSet<>(List.of(start));
    ArrayDeque<Long> work = new ArrayDeque<>(component);
    while (!work.isEmpty()) {
      long cell = work.remove();
      for (Announcement.CellLink link : listLinks(cell)) {
        if (link.cell() != excluded
            && !component.contains(link.cell())
            && (link.level() || !levelOnly)
            && listLinks(link.cell()).stream()
                .anyMatch(back -> back.cell() == cell && (back.level() || !levelOnly))) {
          component.add(link.cell());
          work.add(link.cell());
        }
      }
    }
    return component;
  }

  private void invalidateComponents() {
    connectedCells = null;
    levelCells = null;
  }
}
