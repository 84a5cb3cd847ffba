package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.Stripes;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This server's position in the tree that spreads one stream through its site.
 *
 * <p>Each stream rotates the order of the site's servers by another offset. The offsets are evenly
 * spaced, so each server is interior in half of the trees, and the gateways of different sites
 * fetch from different servers. The root is the sequencer, or else the gateway.
 *
 * <p>Positions follow from the roster. An interior server that is not serving swaps with a leaf, so
 * it moves only a few children, and nobody gets more while half of the site serves. See
 * journal/large-sites.md.
 *
 * @param parent the preferred parent, or null if there is none now
 * @param root the server at the root, or null if that is this one
 * @param gateway whether this server fetches the stream for its site
 * @param index the position in breadth-first order
 * @param depth the number of positions above this one
 */
record RelayTree(
    @Nullable Peer parent, @Nullable Peer root, boolean gateway, int index, int depth) {
  static final RelayTree NONE = new RelayTree(null, null, false, 0, 0);

  private static final long DELAY_PER_LEVEL = 80 * MILLISECOND;

  /** Any number of consecutive multiples of this, modulo 1, are spread almost evenly. */
  private static final double GOLDEN_RATIO = 0.6180339887;

  static RelayTree compute(Context context, Links links, StreamState stream) {
    long self = context.getSelfId();
    if (stream.getSequencer() == self) {
      return NONE;
    }
    String site = context.getSelf().site();
    List<Long> order = new ArrayList<>(links.getRoster().getSiteMembers(site));
    Set<Long> relays = new HashSet<>(links.listRelays());
    if (!order.contains(self)) {
      order.add(self);
    }
    double position = computeOffset(links.getRoster(), site, stream) * order.size();
    Collections.rotate(order, -(int) position);
    Peer sequencer = links.find(stream.getSequencer());
    if (sequencer != null && sequencer.isLocal() && sequencer.isResponsive()) {
      if (!order.contains(sequencer.getId())) {
        order.add(sequencer.getId());
      }
      Collections.swap(order, 0, order.indexOf(sequencer.getId()));
      relays.add(sequencer.getId());
    }
    int fanout = context.getConfig().relayFanout();
    moveRelaysToInterior(order, relays, Math.ceilDiv(order.size() - 1, fanout), position % 1);

    int index = order.indexOf(self);
    int depth = 0;
    long parent = Ids.NONE;
    for (int ancestor = index; ancestor > 0; depth++) {
      ancestor = (ancestor - 1) / fanout;
      if (parent == Ids.NONE && relays.contains(order.get(ancestor))) {
        parent = order.get(ancestor);
      }
    }
    return parent == Ids.NONE
        ? createGateway(links, stream)
        : new RelayTree(links.find(parent), links.find(order.getFirst()), false, index, depth);
  }

  /** Returns the position of a gateway, whose parent is its present link to the stream's site. */
  static RelayTree createGateway(Links links, StreamState stream) {
    return new RelayTree(links.findSiteLink(stream.getSite()), null, true, 0, 0);
  }

  /** A delay reaches a whole subtree. Its top acts first, so that the rest keep their parents. */
  long computeDepthDelay() {
    return Math.clamp(depth - 1, 0, 4) * DELAY_PER_LEVEL;
  }

  /**
   * Each interior position prefers its own leaf. {@code leafOffset}, from 0 to 1, gives one
   * server's positions in different trees to different leaves.
   */
  private static void moveRelaysToInterior(
      List<Long> order, Set<Long> relays, int interiorCount, double leafOffset) {
    int leafCount = order.size() - interiorCount;
    for (int attempt = 0;
        attempt < leafCount && !relays.containsAll(order.subList(0, interiorCount));
        attempt++) {
      for (int index = 0; index < interiorCount; index++) {
        int leaf = interiorCount + (index + attempt + (int) (leafOffset * leafCount)) % leafCount;
        if (!relays.contains(order.get(index)) && relays.contains(order.get(leaf))) {
          Collections.swap(order, index, leaf);
        }
      }
    }
    // Without a root, each subtree would fetch the stream over the wide-area link.
    for (int index = order.size() - 1; index > 0 && !relays.contains(order.getFirst()); index--) {
      if (relays.contains(order.get(index))) {
        Collections.swap(order, 0, index);
      }
    }
  }

  /** Returns the rotation of the tree in {@code site}, as a multiple of the site's size. */
  private static double computeOffset(Roster roster, String site, StreamState stream) {
    List<String> sites = List.copyOf(roster.getSites());
    long priority = Roster.computeSequencerOrder(stream.getSequencer());
    long sequencerIndex =
        roster.getSiteMembers(stream.getSite()).stream()
            .filter(server -> Roster.computeSequencerOrder(server) < priority)
            .count();
    return sequencerIndex * GOLDEN_RATIO
        + (double) Stripes.decodeIndex(stream.getId()) / Stripes.MAX_COUNT
        + (sites.indexOf(site) + sites.indexOf(stream.getSite()) + 1.0) / sites.size();
  }
}
