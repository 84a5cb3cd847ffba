package io.meridel.protocol.retention;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.RetentionFrame;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The subscribers of this server, by ids that stay the same at any server. It lists them to its
 * site peers, whose {@link HistoryLeases} keep their history if it fails. Two of those, its
 * <em>holders</em>, keep it for longer.
 *
 * <p>A subscriber that waits for its cursor is not listed, since this server may never serve it. So
 * its lease at the peers continues.
 */
public final class AttachedSubscribers {
  private static final int HOLDER_COUNT = 2;

  /** Limits the lists of a server whose subscribers change all the time to about 1 MB/s. */
  private static final long MICROS_PER_LISTED_ID = 10;

  /** Bounds a frame to 150 KB. A subscriber beyond it does not extend a lease. */
  private static final int MAX_LISTED_COUNT = 16_384;

  /** A frame can be lost when the epoch of its link ends. */
  private record Recipient(Peer peer, long epoch, boolean holder) {}

  private final Context context;
  private final Links links;
  private final CursorLocator locator;

  /** A client's old connection can end after its new one has begun. */
  private final Map<Long, Integer> attachmentCountsById = new LinkedHashMap<>();

  private final Map<Long, Frontier> awaitedCursorsById = new HashMap<>();

  /**
   * Their cursors were delivered at the last check. One that a baseline passed ends by the next.
   */
  private final Set<Long> startingIds = new HashSet<>();

  private final Set<Peer> duePeers = new LinkedHashSet<>();
  private List<Recipient> recipients = List.of();
  private boolean changed;
  private long checkedAtMicros;
  private long sentAtMicros;

  public AttachedSubscribers(Context context, Links links, CursorLocator locator) {
    this.locator = locator;
    this.context = context;
    this.links = links;
  }

  /** Notes a subscriber whose {@code cursor} is not trimmed. */
  public void addSubscriber(long id, Frontier cursor) {
    attachmentCountsById.merge(id, 1, Integer::sum);
    clearWait(id);
    if (!locator.isDelivered(cursor)) {
      awaitedCursorsById.put(id, cursor);
    }
  }

  public void removeSubscriber(long id) {
    if (attachmentCountsById.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1)
        == null) {
      clearWait(id);
    }
  }

  boolean contains(long id) {
    return attachmentCountsById.containsKey(id) && !awaitedCursorsById.containsKey(id);
  }

  void onQuery(Peer sender) {
    duePeers.add(sender);
  }

  void tick() {
    long intervalMicros =
        Timing.RETRY_INTERVAL_MICROS
            + MICROS_PER_LISTED_ID * attachmentCountsById.size() * recipients.size();
    if (context.getAge(checkedAtMicros) >= intervalMicros) {
      checkedAtMicros = context.getNow();
      updateWaits();
      updateRecipients();
    }
    if (duePeers.isEmpty()) {
      return;
    }
    List<Long> ids =
        attachmentCountsById.keySet().stream()
            .filter(this::contains)
            .limit(MAX_LISTED_COUNT)
            .toList();
    for (Peer peer : duePeers) {
      boolean holder = recipients.contains(new Recipient(peer, peer.getEpoch(), true));
      peer.send(new RetentionFrame.SubscriberList(holder, ids));
    }
    duePeers.clear();
  }

  private void clearWait(long id) {
    awaitedCursorsById.remove(id);
    startingIds.remove(id);
    changed = true;
  }

  private void updateWaits() {
    List.copyOf(startingIds).forEach(this::clearWait);
    awaitedCursorsById.forEach(
        (id, cursor) -> {
          if (locator.isDelivered(cursor)) {
            startingIds.add(id);
          }
        });
  }

  private void updateRecipients() {
    List<Recipient> selected = attachmentCountsById.isEmpty() ? List.of() : selectRecipients();
    if (changed || context.getAge(sentAtMicros) >= Timing.LEASE_DURATION_MICROS) {
      changed = false;
      sentAtMicros = context.getNow();
      recipients.forEach(recipient -> duePeers.add(recipient.peer()));
    }
    selected.stream()
        .filter(recipient -> !recipients.contains(recipient))
        .forEach(recipient -> duePeers.add(recipient.peer()));
    recipients = selected;
  }

  /** The holders are the next peers in the ring of ids, of those that clients would move to. */
  private List<Recipient> selectRecipients() {
    List<Peer> peers =
        links.getLiveSitePeers().stream()
            .sorted(
                Comparator.comparing((Peer peer) -> !Links.isFit(peer))
                    .thenComparing(
                        peer -> peer.getId() - context.getSelfId(), Long::compareUnsigned))
            .toList();
    return peers.stream()
        .map(peer -> new Recipient(peer, peer.getEpoch(), peers.indexOf(peer) < HOLDER_COUNT))
        .toList();
  }
}
