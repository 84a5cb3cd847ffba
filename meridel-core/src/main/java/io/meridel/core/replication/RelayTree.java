package io.meridel.core.replication;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.Stripes;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This server's position in the tree that spreads one stream through its site.
 *
 * <p>Each stream rotates the order of the site's servers by another offset. The offsets are evenly
 * spaced, so each server is interior in half of the trees, and the gateways of different sites
 * fetch from different servers. The root is the sequencer, or else the gateway.
 *
 * @param parent the preferred parent, or null if there is none now
 * @param gateway whether this server fetches the stream for its site
 * @param index the position in breadth-first order
 */
record RelayTree(@Nullable Peer parent, boolean gateway, int index) {
  /** Any number of consecutive multiples of this, modulo 1, are spread almost evenly. */
  private static final double GOLDEN_RATIO = 0.6180339887;

  static RelayTree compute(Context context, Links links, StreamState stream) {
    long self = context.getSelfId();
    List<Long> order = new ArrayList<>(links.getServingSiteMembers());
    if (stream.getSequencer() == self) {
      return new RelayTree(null, false, 0);
    }
    long first = selectFirstServer(links.getRoster(), context.getSelf().site(), stream, order);
    order.sort(Comparator.comparing(server -> server < first));
    Peer sequencer = links.find(stream.getSequencer());
    if (sequencer != null && sequencer.isLocal() && sequencer.isResponsive()) {
      order.remove(Long.valueOf(stream.getSequencer()));
      order.addFirst(stream.getSequencer());
    }
    if (order.isEmpty() || order.getFirst() == self) {
      return new RelayTree(links.findSiteLink(stream.getSite()), true, 0);
    }
    int index = order.indexOf(self);
    // A server that is not serving attaches to a leaf, so that nobody waits behind it.
    int parentIndex =
        index < 0 ? order.size() - 1 : (index - 1) / context.getConfig().relayFanout();
    return new RelayTree(
        links.find(order.get(parentIndex)), false, index < 0 ? order.size() : index);
  }

  private static long selectFirstServer(
      Roster roster, String site, StreamState stream, List<Long> serving) {
    List<Long> members = roster.getSiteMembers(site);
    List<String> sites = List.copyOf(roster.getSites());
    if (members.isEmpty()) {
      return Ids.NONE;
    }
    long priority = Roster.computeSequencerOrder(stream.getSequencer());
    long sequencerIndex =
        roster.getSiteMembers(stream.getSite()).stream()
            .filter(server -> Roster.computeSequencerOrder(server) < priority)
            .count();
    double offset =
        sequencerIndex * GOLDEN_RATIO
            + (double) Stripes.decodeIndex(stream.getId()) / Stripes.MAX_COUNT
            + (sites.indexOf(site) + sites.indexOf(stream.getSite()) + 1.0) / sites.size();
    double position = offset * members.size();
    long first = members.get((int) position % members.size());
    // The fraction spreads the streams of an unfit server over the others, and moves no other root.
    return serving.isEmpty() || serving.contains(first)
        ? first
        : serving.get((int) (position % 1 * serving.size()));
  }
}
