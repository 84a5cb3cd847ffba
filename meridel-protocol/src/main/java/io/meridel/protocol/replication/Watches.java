package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.ReplicationFrame.Route;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Chooses the standbys of the live streams among the existing links. Each server watches its two
 * neighbours in the order of its site, and a gateway also three other sites. A gateway without a
 * route watches all its links, and those servers watch the stream's site for it.
 */
final class Watches {
  static final ReplicationFrame.Watch EMPTY = new ReplicationFrame.Watch(List.of(), List.of());

  private static final int REMOTE_STANDBY_COUNT = 3;

  private record SentWatch(ReplicationFrame.Watch watch, long epoch, long sentAt) {}

  private final Context context;
  private final Links links;
  private final StreamTable streams;
  private final Map<Peer, SentWatch> sentWatches = new HashMap<>();
  private long inputs;
  private long updatedAt;

  Watches(Context context, Links links, StreamTable streams) {
    this.context = context;
    this.links = links;
    this.streams = streams;
  }

  /** Sends the watches that changed. Some neighbour has no route for {@code unroutedStreams}. */
  void update(Collection<StreamFetch> liveFetches, Set<Long> unroutedStreams) {
    long newInputs = unroutedStreams.hashCode();
    for (StreamFetch fetch : liveFetches) {
      newInputs =
          31 * newInputs
              + fetch.getStream().getId()
              + (fetch.isGateway() ? 1 : 0)
              + (isUnrouted(fetch) ? 2 : 0);
    }
    for (Peer peer : links.getLivePeers()) {
      newInputs = 31 * newInputs + peer.getId() + peer.getEpoch();
    }
    if (newInputs == inputs && context.getAge(updatedAt) < SECOND) {
      return;
    }
    inputs = newInputs;
    updatedAt = context.getNow();
    Map<Peer, Set<Long>> streamsByPeer = new HashMap<>();
    List<Long> unrouted = new ArrayList<>();
    List<Peer> siteStandbys = selectSiteStandbys();
    for (StreamFetch fetch : liveFetches) {
      StreamState stream = fetch.getStream();
      if (isUnrouted(fetch)) {
        unrouted.add(stream.getId());
        addWatch(streamsByPeer, links.getLivePeers(), stream);
      } else if (stream.getSequencer() != context.getSelfId()) {
        addWatch(streamsByPeer, siteStandbys, stream);
        addWatch(
            streamsByPeer, fetch.isGateway() ? selectRemoteStandbys(stream) : List.of(), stream);
      }
    }
    for (long id : unroutedStreams) {
      StreamState stream = streams.find(id);
      Peer link = stream == null ? null : links.findSiteLink(stream.getSite());
      if (stream != null && link != null) {
        addWatch(streamsByPeer, List.of(link), stream);
      }
    }
    sentWatches.keySet().removeIf(peer -> !peer.equals(links.find(peer.getId())));
    for (Peer peer : links.getLivePeers()) {
      sendIfChanged(
          peer,
          new ReplicationFrame.Watch(
              List.copyOf(streamsByPeer.getOrDefault(peer, Set.of())), unrouted));
    }
  }

  private static boolean isUnrouted(StreamFetch fetch) {
    return fetch.getRoute() == Route.NONE
        && (fetch.isGateway()
            || !fetch.getRequest().hasLocalParent()
            || fetch.getRequest().isParentAhead());
  }

  private static void addWatch(
      Map<Peer, Set<Long>> streamsByPeer, List<Peer> peers, StreamState stream) {
    peers.forEach(
        peer -> streamsByPeer.computeIfAbsent(peer, _ -> new TreeSet<>()).add(stream.getId()));
  }

  private void sendIfChanged(Peer peer, ReplicationFrame.Watch watch) {
    SentWatch sent = sentWatches.getOrDefault(peer, new SentWatch(EMPTY, 0, 0));
    boolean expired =
        sent.epoch() != peer.getEpoch()
            || context.getAge(sent.sentAt()) > FetchRequest.KEEPALIVE_MICROS;
    if (!watch.equals(sent.watch()) || (expired && !watch.equals(EMPTY))) {
      sentWatches.put(peer, new SentWatch(watch, peer.getEpoch(), context.getNow()));
      peer.send(watch);
    }
  }

  /** In each relay tree, at least one of the two has another parent than this server. */
  private List<Peer> selectSiteStandbys() {
    List<Peer> ring = new ArrayList<>(links.getLiveSitePeers());
    ring.removeIf(peer -> !links.getServingSiteMembers().contains(peer.getId()));
    if (ring.size() < 2) {
      ring = new ArrayList<>(links.getLiveSitePeers());
    }
    ring.sort(
        Comparator.comparing((Peer peer) -> peer.getId() < context.getSelfId())
            .thenComparingLong(Peer::getId));
    return ring.size() <= 2 ? ring : List.of(ring.getFirst(), ring.getLast());
  }

  /** Each site takes its successors, so that relay routes spread over all sites. */
  private List<Peer> selectRemoteStandbys(StreamState stream) {
    String site = context.getSelf().site();
    return links.getSiteLinks().stream()
        .filter(link -> !link.getInfo().site().equals(stream.getSite()))
        .sorted(
            Comparator.comparing((Peer link) -> !Links.isFit(link))
                .thenComparing(link -> link.getInfo().site().compareTo(site) < 0)
                .thenComparing(link -> link.getInfo().site()))
        .limit(REMOTE_STANDBY_COUNT)
        .toList();
  }
}
