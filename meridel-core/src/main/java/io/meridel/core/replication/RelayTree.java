package io.meridel.core.replication;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This server's position in the tree that spreads one stream through its site.
 *
 * <p>The serving servers are ordered by a hash with the stream's id, so each stream has other
 * interior servers. The root is the sequencer, or else the gateway that fetches from another site.
 *
 * @param parent the preferred parent, or null if there is none now
 * @param gateway whether this server fetches the stream for its site
 * @param index the position in breadth-first order
 */
record RelayTree(@Nullable Peer parent, boolean gateway, int index) {
  static RelayTree compute(Context context, Links links, StreamState stream) {
    long self = context.getSelfId();
    List<Long> order = new ArrayList<>(links.getServingSiteMembers());
    if (stream.getSequencer() == self) {
      return new RelayTree(null, false, 0);
    }
    order.sort(Comparator.comparingLong(server -> Ids.mix(stream.getId(), server)));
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
}
