package io.meridel.protocol.backlog;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.RangeFrame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A stream is divided into aligned <b>pieces</b>, and rendezvous hashing gives each piece an
 * <b>owner</b> in each site. The other servers of the site delegate their requests for the piece to
 * it, so the piece enters the site once, and every server sends about as much as it receives.
 *
 * <p>Servers that disagree about an owner fetch its pieces twice. So a server that avoids an owner
 * has the whole site <b>suspend</b> it, and the suspended server delegates its own pieces too.
 */
final class PieceOwners {
  private static final long MAX_PIECE_BYTES = 3 << 20;

  /** An owner sends a piece to its whole site in one burst, behind which live traffic waits. */
  private static final long MAX_LARGE_SITE_PIECE_BYTES = 1 << 20;

  private static final int SMALL_SITE_SIZE = 3;

  /** The classes of piece lengths are wide, so that the servers of a site compute the same. */
  private static final int PIECE_BITS_STEP = 2;

  private final Context context;
  private final Links links;
  private final CurrentView view;
  private final Predicate<Peer> penalized;
  private final Map<Long, Long> suspendedUntilByServer = new HashMap<>();

  /** {@code penalized} tells whether this server's own requests to a peer have failed lately. */
  PieceOwners(Context context, Links links, CurrentView view, Predicate<Peer> penalized) {
    this.context = context;
    this.links = links;
    this.view = view;
    this.penalized = penalized;
  }

  /** Returns the messages of one piece, which then has over a quarter of the maximum size. */
  long computePieceLength(double messageBytes) {
    int siteSize = links.getRoster().getSiteMembers(context.getSelf().site()).size();
    long maxBytes = siteSize > SMALL_SITE_SIZE ? MAX_LARGE_SITE_PIECE_BYTES : MAX_PIECE_BYTES;
    long maxLength = (long) Math.max(1, maxBytes / Math.max(1, messageBytes));
    int bits = Long.SIZE - 1 - Long.numberOfLeadingZeros(maxLength);
    return 1L << (bits - bits % PIECE_BITS_STEP);
  }

  /** Returns the owner of the piece with {@code pieceKey}, or null if that is this server. */
  @Nullable Peer findOwner(long pieceKey) {
    List<Long> relays = links.listRelays();
    // If most owners are late, the cause is not theirs, and the rest could not take their load.
    boolean suspending = 2 * suspendedUntilByServer.size() <= relays.size();
    Peer owner = null;
    long ownerWeight = Long.MIN_VALUE;
    for (long server : relays) {
      long weight = Ids.mix(pieceKey, server);
      if (weight > ownerWeight && !(suspending && suspendedUntilByServer.containsKey(server))) {
        Peer peer = links.find(server);
        if (server == context.getSelfId()
            || (peer != null && peer.isResponsive() && !penalized.test(peer))) {
          owner = peer;
          ownerWeight = weight;
        }
      }
    }
    return owner;
  }

  /** Returns whether {@code peer} comes before this server in the order of a piece's owners. */
  boolean outranksSelf(Peer peer, long pieceKey) {
    return Ids.mix(pieceKey, peer.getId()) > Ids.mix(pieceKey, context.getSelfId());
  }

  /** Suspends {@code owner} in the whole site, unless most of {@code durationMicros} is covered. */
  void suspendOwner(Peer owner, long durationMicros) {
    if (suspendedUntilByServer.getOrDefault(owner.getId(), 0L)
        < context.getNow() + durationMicros * 3 / 4) {
      RangeFrame.OwnerSuspension frame =
          new RangeFrame.OwnerSuspension(owner.getId(), durationMicros);
      recordSuspension(frame);
      links.getLiveSitePeers().forEach(peer -> peer.send(frame));
    }
  }

  /** A server that is ejected or in another view needs other ranges, or is slow itself. */
  void onSuspension(Peer sender, RangeFrame.OwnerSuspension frame) {
    if (view.contains(sender.getId()) && !sender.getState().ejected()) {
      recordSuspension(frame);
    }
  }

  void tick() {
    suspendedUntilByServer.values().removeIf(until -> until <= context.getNow());
  }

  private void recordSuspension(RangeFrame.OwnerSuspension frame) {
    suspendedUntilByServer.merge(
        frame.server(), context.getNow() + frame.durationMicros(), Math::max);
  }
}
