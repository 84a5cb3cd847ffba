package io.meridel.protocol.replication;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Tracks the version of each neighbour's inventory, and asks again for what was lost. */
final class InventoryReceiver {
  private record Position(long inventoryId, long version) {}

  private final Links links;
  private final Consumer<Peer> resetListener;
  private final Map<Peer, Position> positions = new LinkedHashMap<>();

  /** {@code resetListener} gets each neighbour whose earlier reports no longer hold. */
  InventoryReceiver(Links links, Consumer<Peer> resetListener) {
    this.links = links;
    this.resetListener = resetListener;
  }

  void onInventory(Peer peer, ReplicationFrame.Inventory inventory) {
    Position position = positions.get(peer);
    long version = 0;
    if (position != null && position.inventoryId() == inventory.inventoryId()) {
      version = position.version();
    } else if (position != null) {
      resetListener.accept(peer);
    }
    if (inventory.fromVersion() > version) {
      peer.send(new ReplicationFrame.InventoryGap(inventory.inventoryId(), version));
    } else {
      version = Math.max(version, inventory.toVersion());
    }
    positions.put(peer, new Position(inventory.inventoryId(), version));
  }

  /** Forgets the neighbours whose links are closed. */
  void tick() {
    for (Iterator<Peer> iterator = positions.keySet().iterator(); iterator.hasNext(); ) {
      Peer peer = iterator.next();
      if (!peer.isLive() && !peer.equals(links.find(peer.getId()))) {
        iterator.remove();
        resetListener.accept(peer);
      }
    }
  }
}
