package io.meridel.protocol.retention;

import io.meridel.protocol.link.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The space that the neighbours have for this server's sends. An offer is a credit: the sends that
 * complete after its ping use it up, since it may not count them.
 */
public final class PeerOffers {
  /**
   * Sends may use half of an offer. The other half is for headers and journal records, and a
   * neighbour pings again at the latest when its offer has halved.
   */
  private static final int CHARGE_FACTOR = 2;

  /** For each neighbour, the value of {@code chargedBytes} at which its offer is used up. */
  private final Map<Long, Long> limitBytesByServer = new HashMap<>();

  private long chargedBytes;
  private long limitBytes = Long.MAX_VALUE;

  /** Notes the offer in the ping that has just come from {@code peer}. */
  public void recordOffer(Peer peer) {
    limitBytesByServer.put(
        peer.getId(), chargedBytes + ((long) peer.getState().offeredKibibytes() << 10));
  }

  /** A send needs one of {@code peers}, so the largest credit bounds admission. */
  public void setPeers(List<Peer> peers) {
    limitBytes =
        peers.stream()
            .mapToLong(peer -> limitBytesByServer.getOrDefault(peer.getId(), 0L))
            .max()
            .orElse(Long.MAX_VALUE);
  }

  void addCompletedBytes(long byteCount) {
    chargedBytes += CHARGE_FACTOR * byteCount;
  }

  long getAvailableBytes() {
    return limitBytes - chargedBytes;
  }
}
