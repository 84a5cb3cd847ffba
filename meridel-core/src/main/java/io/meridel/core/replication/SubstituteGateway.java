package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.peer.ReplicationFrame;
import org.jspecify.annotations.Nullable;

/**
 * Offers this server's wide-area link to the gateway of a stalled stream. When only a part of
 * another site is reachable, few servers have a link to it. The gateway accepts one offer, so each
 * batch still enters the site once.
 */
final class SubstituteGateway {
  private static final long OFFER_INTERVAL = 100 * MILLISECOND;

  private static final long OFFER_VALIDITY = 1000 * MILLISECOND;

  private final Context context;
  private final Links links;
  private final StreamState stream;
  private final MissingRange missing;
  private @Nullable Peer offeredTo;
  private @Nullable Peer offeredLink;
  private long offeredAt;

  SubstituteGateway(Context context, Links links, StreamState stream, MissingRange missing) {
    this.context = context;
    this.links = links;
    this.stream = stream;
    this.missing = missing;
  }

  /** Sends an offer to {@code gateway}, if one is due and a link to a likely holder works. */
  void offerLink(@Nullable Peer gateway) {
    if (gateway == null || context.getAge(offeredAt) < OFFER_INTERVAL) {
      return;
    }
    Peer holder = missing.findHolder();
    Peer link = holder == null ? links.findSiteLink(stream.getSite()) : holder;
    if (link != null && link.hasRecentFrame()) {
      offeredTo = gateway;
      offeredLink = link;
      offeredAt = context.getNow();
      gateway.send(
          new ReplicationFrame.RelayOffer(
              stream.getId(), stream.getSequencer(), stream.getSite(), stream.getKnown()));
    }
  }

  /**
   * Returns the link to fetch from if a request of {@code child} accepts an offer, or else null.
   */
  @Nullable Peer takeOfferedLink(Peer child) {
    if (!child.equals(offeredTo) || context.getAge(offeredAt) > OFFER_VALIDITY) {
      return null;
    }
    offeredTo = null;
    return offeredLink;
  }
}
