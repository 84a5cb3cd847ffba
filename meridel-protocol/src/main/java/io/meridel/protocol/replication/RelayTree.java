package io.meridel.protocol.replication;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.Stripes;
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
 * spaced, so each server is interior in half of the trees. The root is the sequencer, or else the
 * gateway. The other sites fetch from different leaves of the tree in the stream's site. A gateway
 * opens a link to its leaf, unless they are counterparts, as they mostly are in sites of equal
 * size.
 *
 * <p>Positions follow from the roster. An interior server that is not serving swaps with a leaf, so
 * it moves only a few children, and nobody gets more while half of the site serves. See
 * journal/large-sites.md.
 *
 * @param parent the preferred parent, or none
 * @param originSite the stream's site if this server is the gateway, and otherwise empty
 * @param index the position in breadth-first order, or 0 if no server above this one is serving
 * @param depth the number of positions above this one
 */
record RelayTree(long parent, String originSite, long root, int index, int depth) {
  static final RelayTree NONE = new RelayTree(Ids.NONE, "", Ids.NONE, 0, 0);

  static RelayTree compute(Context context, Links links, StreamState stream) {
    long self = context.getSelfId();
    if (stream.getSequencer() == self) {
      return NONE;
    }
    Roster roster = links.getRoster();
    String site = context.getSelf().site();
    int fanout = context.getConfig().relayFanout();
    List<Long> order = new ArrayList<>(roster.getSiteMembers(site));
    Set<Long> relays = new HashSet<>(links.listRelays());
    if (!order.contains(self)) {
      order.add(self);
    }
    double offset = computeOffset(roster, stream);
    int rotation = (int) (offset * order.size());
    List<String> sites = List.copyOf(roster.getSites());
    long source = Ids.NONE;
    if (!site.equals(stream.getSite()) && sites.contains(stream.getSite())) {
      // The stream's site needs no slot, so the last site takes that one.
      int slot = sites.indexOf(site);
      boolean hasOwnSlot = slot >= 0 && slot < sites.size() - 1;
      source =
          selectSource(roster, stream, hasOwnSlot ? slot : sites.indexOf(stream.getSite()), fanout);
      // The same shift for all streams keeps their rotations evenly spaced.
      rotation += computeSlotIndex(hasOwnSlot ? slot : 0, order.size(), fanout);
    }
    Collections.rotate(order, -rotation);
    Peer sequencer = links.find(stream.getSequencer());
    if (sequencer != null && sequencer.isLocal() && sequencer.isResponsive()) {
      if (!order.contains(sequencer.getId())) {
        order.add(sequencer.getId());
      }
      Collections.swap(order, 0, order.indexOf(sequencer.getId()));
      relays.add(sequencer.getId());
    }
    moveRelaysToInterior(
        order, relays, Math.ceilDiv(order.size() - 1, fanout), offset * order.size() % 1);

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
        ? new RelayTree(source, stream.getSite(), self, 0, 0)
        : new RelayTree(parent, "", order.getFirst(), index, depth);
  }

  /**
   * Returns the preferred parent. A gateway keeps a link to its source open, and takes any link to
   * that site while the source is unfit.
   */
  @Nullable Peer findParent(Links links) {
    Peer peer = originSite.isEmpty() ? links.find(parent) : links.require(parent);
    return originSite.isEmpty() || (peer != null && Links.isHealthy(peer))
        ? peer
        : links.findSiteLink(originSite);
  }

  /** Returns the server of the stream's site that supplies the site with {@code slot}. */
  private static long selectSource(Roster roster, StreamState stream, int slot, int fanout) {
    List<Long> order = new ArrayList<>(roster.getSiteMembers(stream.getSite()));
    Collections.rotate(order, -(int) (computeOffset(roster, stream) * order.size()));
    Collections.swap(order, 0, Math.max(0, order.indexOf(stream.getSequencer())));
    return order.get(computeSlotIndex(slot, order.size(), fanout));
  }

  /** Returns the index of the parent of {@code slot} in a tree of {@code serverCount} servers. */
  private static int computeSlotIndex(int slot, int serverCount, int fanout) {
    int interiorCount = Math.ceilDiv(serverCount - 1, fanout);
    int leafCount = serverCount - interiorCount;
    // Once each leaf has as many children as an interior server, all servers take turns.
    return slot < fanout * leafCount
        ? interiorCount + slot % leafCount
        : serverCount - 1 - (slot - fanout * leafCount + 1) % serverCount;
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

  /** Returns the rotation of the tree in the stream's site, as a fraction of that site's size. */
  private static double computeOffset(Roster roster, StreamState stream) {
    List<String> sites = List.copyOf(roster.getSites());
    long priority = Roster.computeSequencerOrder(stream.getSequencer());
    long sequencerIndex =
        roster.getSiteMembers(stream.getSite()).stream()
            .filter(server -> Roster.computeSequencerOrder(server) < priority)
            .count();
    // The van der Corput sequence 0, 1/2, 1/4, 3/4, ... gives each pair of sequencers trees whose
    // interior servers are disjoint.
    return ((Long.reverse(sequencerIndex) >>> 1) / 0x1p63
            + (double) Stripes.decodeIndex(stream.getId()) / Stripes.MAX_COUNT
            + (sites.indexOf(stream.getSite()) + 1.0) / Math.max(1, sites.size()))
        % 1;
  }
}
