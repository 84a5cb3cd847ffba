package io.meridel.protocol.replication;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamChanges;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.ReplicationFrame.StreamProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells each neighbour which unstable streams have changed here: once a second, promptly for a
 * stream that it watches, and promptly when a stream starts. One frame covers all streams, so the
 * frame rate is bounded by the number of links. Each change gets a version, which lets a neighbour
 * detect a lost frame, and resume after a cut.
 */
final class InventorySender {
  private static final long PROMPT_INTERVAL_MICROS = 2 * Links.TICK_INTERVAL;
  private static final int MAX_STREAMS_PER_FRAME = 512;

  /** Nothing becomes stable while a server is absent. It searches for the streams beyond these. */
  private static final int MAX_IDLE_DELIVERED_STREAMS = 512;

  /** Finds a server of another site that is ahead of this one in a stream. */
  interface Upstreams {
    /** Returns null if there is none. */
    @Nullable Upstream findUpstream(StreamState stream);
  }

  record Upstream(long server, long received) {}

  private static final class Change {
    final StreamState stream;
    long version;

    /** The first version at which this server knew the stream's sequencer. */
    long originVersion = Long.MAX_VALUE;

    long received;
    long durable;

    /** The upstream server that the last report named. */
    @Nullable Upstream upstream;

    long describedAt;

    Change(StreamState stream) {
      this.stream = stream;
    }
  }

  /** What one neighbour has been sent, and what it watches. */
  private static final class Neighbour {
    long epoch = -1;
    long sentVersion;

    /** The neighbour has been sent each sequencer that was known at this version. */
    long introducedVersion;

    long sentAt;
    long watchedVersion;
    long promptSentAt;
    boolean behind;
    ReplicationFrame.Watch watch = Watches.EMPTY;
    long watchedAt;
  }

  private final Context context;
  private final Links links;
  private final Upstreams upstreams;
  private final StreamChanges streamChanges;
  private final long inventoryId;
  private final Map<Long, Change> changesByStream = new HashMap<>();
  private final NavigableMap<Long, Change> changesByVersion = new TreeMap<>();
  private final LinkedHashMap<Change, Long> deliveredAtByChange = new LinkedHashMap<>();
  private final Map<Peer, Neighbour> neighbours = new LinkedHashMap<>();
  private long version;
  private long localAnnouncedVersion;
  private long remoteAnnouncedVersion;

  private boolean announcementDue;

  InventorySender(Context context, Links links, StreamChanges streamChanges, Upstreams upstreams) {
    this.context = context;
    this.links = links;
    this.streamChanges = streamChanges;
    this.upstreams = upstreams;
    this.inventoryId = context.generateId();
  }

  /**
   * Notes that {@code upstream}, a server of another site, has {@code received} of {@code stream}.
   * Reports the stream again, unless the last report named an upstream server that is as good.
   */
  void onUpstreamProgress(StreamState stream, Peer upstream, long received) {
    Change change = changesByStream.get(stream.getId());
    if (change != null && change.describedAt == 0) {
      // No neighbour has been sent the current version.
      return;
    }
    Upstream reported = change == null ? null : change.upstream;
    Peer peer = reported == null ? null : links.find(reported.server());
    if (reported == null
        || peer == null
        || peer.hasMissedPing()
        || (received > reported.received()
            && (!upstream.getState().ejected() || peer.getState().ejected()))) {
      assignVersion(stream);
    }
  }

  /** Has the position in {@code stream} reported. */
  void assignVersion(StreamState stream) {
    Change change = changesByStream.computeIfAbsent(stream.getId(), _ -> new Change(stream));
    changesByVersion.remove(change.version);
    change.version = ++version;
    if (stream.getSequencer() != Ids.NONE) {
      change.originVersion = Math.min(change.originVersion, version);
    }
    change.describedAt = 0;
    deliveredAtByChange.remove(change);
    change.received = stream.getReceived();
    change.durable = stream.getDurable();
    changesByVersion.put(version, change);
  }

  /** Reports {@code stream} promptly to this site, to the other sites, or to both. */
  void announce(StreamState stream, boolean local, boolean remote) {
    assignVersion(stream);
    localAnnouncedVersion = local ? version : localAnnouncedVersion;
    remoteAnnouncedVersion = remote ? version : remoteAnnouncedVersion;
    announcementDue = true;
  }

  void onWatch(Peer peer, ReplicationFrame.Watch watch) {
    Neighbour neighbour = neighbours.computeIfAbsent(peer, _ -> new Neighbour());
    boolean urgent = !neighbour.watch.unrouted().containsAll(watch.unrouted());
    neighbour.watch = watch;
    neighbour.watchedAt = context.getNow();
    neighbour.watchedVersion = 0;
    if (urgent) {
      sendWatched(peer, neighbour);
    }
  }

  void onGap(Peer peer, ReplicationFrame.InventoryGap gap) {
    Neighbour neighbour = neighbours.get(peer);
    if (neighbour != null && gap.inventoryId() == inventoryId) {
      neighbour.sentVersion = Math.min(neighbour.sentVersion, gap.version());
      neighbour.introducedVersion = 0;
      neighbour.behind = true;
    }
  }

  /** Returns the streams for which some neighbour has no route. */
  Set<Long> listUnroutedStreams() {
    Set<Long> unrouted = new LinkedHashSet<>();
    neighbours.values().forEach(neighbour -> unrouted.addAll(neighbour.watch.unrouted()));
    return unrouted;
  }

  void runCycle() {
    if (announcementDue) {
      announcementDue = false;
      links.getLivePeers().forEach(this::sendDue);
    }
  }

  void tick() {
    neighbours.keySet().removeIf(peer -> !peer.isLive() && !peer.equals(links.find(peer.getId())));
    neighbours.forEach(
        (peer, neighbour) -> {
          if (context.getAge(neighbour.watchedAt) > ReplicationSession.CREDIT_TIMEOUT_MICROS) {
            neighbour.watch = Watches.EMPTY;
          }
        });
    streamChanges.drain(this::onStreamChanged);
    while (deliveredAtByChange.size() > MAX_IDLE_DELIVERED_STREAMS
        && context.getAge(deliveredAtByChange.firstEntry().getValue())
            > StreamFetch.IDLE_TIMEOUT_MICROS) {
      removeChange(deliveredAtByChange.firstEntry().getKey());
    }
    links.getLivePeers().forEach(this::sendDue);
  }

  private void sendDue(Peer peer) {
    Neighbour neighbour = neighbours.computeIfAbsent(peer, _ -> new Neighbour());
    long promptAge = context.getAge(neighbour.promptSentAt);
    boolean urgent =
        neighbour.behind
            || neighbour.epoch != peer.getEpoch()
            || neighbour.sentVersion
                < (peer.isLocal() ? localAnnouncedVersion : remoteAnnouncedVersion);
    // A site peer watches all streams, and its parents' failures also change the relay trees.
    boolean relaxed = peer.isLocal() && neighbour.watch.unrouted().isEmpty();
    if (urgent && promptAge >= PROMPT_INTERVAL_MICROS) {
      neighbour.promptSentAt = context.getNow();
      sendChanges(peer, neighbour);
    } else if (context.getAge(neighbour.sentAt)
        >= (neighbour.sentVersion < version
            ? computeFullInterval(peer)
            : 4 * computeFullInterval(peer))) {
      sendChanges(peer, neighbour);
    } else if (promptAge >= (relaxed ? 3 : 1) * PROMPT_INTERVAL_MICROS) {
      sendWatched(peer, neighbour);
    }
  }

  /**
   * In a large site, the reports to all peers together are a quarter as frequent as those of a
   * prompt link.
   */
  private long computeFullInterval(Peer peer) {
    return Math.max(
        Timing.REFRESH_INTERVAL_MICROS,
        peer.isLocal() ? links.getLiveSitePeers().size() * 4L * PROMPT_INTERVAL_MICROS : 0);
  }

  private void sendChanges(Peer peer, Neighbour neighbour) {
    List<StreamProgress> streams = new ArrayList<>();
    long toVersion = version;
    for (Change change : changesByVersion.tailMap(neighbour.sentVersion, false).values()) {
      if (streams.size() == MAX_STREAMS_PER_FRAME) {
        toVersion = change.version - 1;
        break;
      }
      boolean introduced = change.originVersion <= neighbour.introducedVersion;
      streams.add(describe(change, introduced ? Ids.NONE : change.stream.getSequencer()));
    }
    peer.send(
        new ReplicationFrame.Inventory(inventoryId, neighbour.sentVersion, toVersion, streams));
    neighbour.epoch = peer.getEpoch();
    neighbour.sentVersion = toVersion;
    neighbour.sentAt = context.getNow();
    neighbour.behind = toVersion < version;
    neighbour.introducedVersion = neighbour.behind ? neighbour.introducedVersion : version;
  }

  private void sendWatched(Peer peer, Neighbour neighbour) {
    if (neighbour.watch.streams().isEmpty()) {
      return;
    }
    List<StreamProgress> streams = new ArrayList<>();
    for (long stream : neighbour.watch.streams()) {
      Change change = changesByStream.get(stream);
      if (change != null
          && change.version > Math.max(neighbour.sentVersion, neighbour.watchedVersion)) {
        streams.add(describe(change, Ids.NONE));
      }
    }
    neighbour.watchedVersion = version;
    if (!streams.isEmpty()) {
      neighbour.promptSentAt = context.getNow();
      peer.send(new ReplicationFrame.Inventory(inventoryId, 0, 0, streams));
    }
  }

  private StreamProgress describe(Change change, long sequencer) {
    StreamState stream = change.stream;
    // One search serves the reports to all neighbours.
    if (change.describedAt != context.getNow()) {
      change.describedAt = context.getNow();
      change.upstream = upstreams.findUpstream(stream);
    }
    Upstream upstream = change.upstream;
    return new StreamProgress(
        stream.getId(),
        sequencer,
        stream.getReceived(),
        stream.getDurable(),
        upstream == null ? Ids.NONE : upstream.server(),
        upstream == null ? 0 : upstream.received());
  }

  private void onStreamChanged(StreamState stream) {
    Change change = changesByStream.get(stream.getId());
    if (change == null) {
      // After a restart, the unstable streams are delivered and have no change.
      if (stream.getReceived() > stream.getDelivered()
          || (stream.getReceived() > stream.getStable()
              && changesByStream.size() < MAX_IDLE_DELIVERED_STREAMS)) {
        assignVersion(stream);
      }
    } else if (stream.getKnown() <= stream.getStable()) {
      removeChange(change);
    } else {
      if (stream.getReceived() != change.received || stream.getDurable() != change.durable) {
        assignVersion(stream);
      }
      if (stream.getKnown() <= stream.getDelivered()) {
        deliveredAtByChange.putIfAbsent(change, context.getNow());
      }
    }
  }

  private void removeChange(Change change) {
    changesByVersion.remove(change.version);
    changesByStream.remove(change.stream.getId());
    deliveredAtByChange.remove(change);
  }
}
