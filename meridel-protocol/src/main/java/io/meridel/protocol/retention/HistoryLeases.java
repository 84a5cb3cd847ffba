package io.meridel.protocol.retention;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.protocol.subscription.HistoryReaders;
import io.meridel.wire.peer.RetentionFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps the history of a failed site peer's live subscribers.
 *
 * <p>A <em>lease</em> begins when the link to that peer fails, and covers all that this server has
 * delivered since shortly before. It ends when each of the peer's {@link AttachedSubscribers} is
 * attached to some server of the site, or after a timeout. Backlog waits only while it would push a
 * lease out of the history that is always kept, and for a live peer only as {@link MoveLeases}
 * says.
 */
public final class HistoryLeases {
  /** The time in which a running client fails over. */
  private static final long LEASE_MICROS = 5 * SECOND;

  /** An app that has failed with its server may never return, so only two peers wait for it. */
  private static final long HOLDER_LEASE_MICROS = 30 * SECOND;

  /**
   * A restarted server keeps all history until the subscribers that had pinned it can reconnect.
   */
  private static final long RESTART_LEASE_MICROS = 2 * SECOND;

  /** The lag of a member behind its view, and of a live subscriber behind that member. */
  private static final long COVERED_LAG_MICROS = Timing.MAX_MEMBER_LAG_MICROS + 2 * SECOND;

  private static final long SAMPLE_INTERVAL_MICROS = SECOND / 4;

  /** The journal's durable end, and {@link SpaceLedger#getDeliveredBytes}, at one time. */
  private record Sample(long index, long deliveredBytes, long sampledAtMicros) {}

  /** The subscribers that a peer has listed in one epoch of its link. */
  private record PeerSubscribers(long epoch, RetentionFrame.SubscriberList list) {}

  private static final class Lease {
    final Peer peer;
    final Sample start;

    /** The journal's end at the failure. Once that is trimmed, nothing is left to protect. */
    final long endIndex;

    final Set<Long> detachedIds;
    long expiryMicros;

    Lease(Peer peer, Sample start, long endIndex, List<Long> ids) {
      this.peer = peer;
      this.start = start;
      this.endIndex = endIndex;
      this.detachedIds = new HashSet<>(ids);
    }
  }

  private final Context context;
  private final Journal journal;
  private final SegmentTable segments;
  private final MoveLeases moveLeases;
  private final Links links;
  private final Watermarks watermarks;
  private final SpaceLedger ledger;
  private final HistoryReaders readers;
  private final AttachedSubscribers ownSubscribers;
  private final Map<Peer, PeerSubscribers> subscribersByPeer = new LinkedHashMap<>();

  /** The oldest one comes first. */
  private final List<Lease> leases = new ArrayList<>();

  /** They span at least {@link #COVERED_LAG_MICROS}, or the time since the start. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private long queriedAtMicros;
  private long pausedUntilMicros;
  private long stallNoticeAtMicros;
  private boolean stalled;

  /** The maximum before the first tick, which follows the recovery. */
  private long restartLeaseExpiryMicros = Long.MAX_VALUE;

  /** The result of {@link #findProtectedIndex} in this tick, or -1. */
  private long protectedIndex = -1;

  public HistoryLeases(
      Context context,
      CursorLocator locator,
      SegmentTable segments,
      Links links,
      Budget budget,
      SpaceLedger ledger,
      HistoryReaders readers) {
    this.context = context;
    this.journal = locator.journal();
    this.segments = segments;
    this.moveLeases = new MoveLeases(context, locator);
    this.links = links;
    this.watermarks = new Watermarks(budget);
    this.ledger = ledger;
    this.readers = readers;
    this.ownSubscribers = new AttachedSubscribers(context, links, locator);
  }

  public AttachedSubscribers getOwnSubscribers() {
    return ownSubscribers;
  }

  public MoveLeases getMoveLeases() {
    return moveLeases;
  }

  /** Returns whether a slow subscriber has filled the log of this server, which has live ones. */
  public boolean isStalled() {
    return stalled;
  }

  /**
   * Tells the site peers of a stall while they still have the history of the live subscribers.
   *
   * @param blocked whether subscribers' history has filled the log
   * @param pinIndex the first journal index of that history
   */
  void updateStall(boolean blocked, long pinIndex) {
    stalled = blocked && readers.hasLiveReaderAfter(pinIndex);
    if (stalled && context.getAge(stallNoticeAtMicros) >= Timing.RETRY_INTERVAL_MICROS) {
      stallNoticeAtMicros = context.getNow();
      RetentionFrame notice = new RetentionFrame.StallNotice(journal.getDurableHead().delivered());
      links.getLiveSitePeers().forEach(peer -> peer.send(notice));
    }
  }

  /** Returns whether backlog, which the caller has, must wait for a lease. */
  boolean mustBacklogWait() {
    boolean waits =
        !leases.isEmpty()
            && ledger.getDeliveredBytes() - leases.getFirst().start.deliveredBytes()
                > watermarks.getMinHistoryBytes();
    pausedUntilMicros = waits ? context.getNow() + Timing.REFRESH_INTERVAL_MICROS / 2 : 0;
    long moveIndex = moveLeases.getLeasedIndex();
    return waits
        || (moveIndex != Long.MAX_VALUE
            && segments.findBoundary(moveIndex, watermarks.getMinHistoryBytes()) != Long.MAX_VALUE);
  }

  /** Returns whether any backlog waits for the subscribers of a failed peer. */
  public boolean isPausingBacklog() {
    return !leases.isEmpty() && context.getNow() < pausedUntilMicros;
  }

  /** Returns the first record that only live traffic may trim, or the maximum. */
  long getLeasedIndex() {
    return leases.isEmpty() ? Long.MAX_VALUE : leases.getFirst().start.index();
  }

  /** Returns the first record that nothing may trim now, or the maximum. */
  long findTrimLimitIndex() {
    return context.getNow() < restartLeaseExpiryMicros
        ? journal.getFirstIndex()
        : Math.min(findProtectedIndex(), moveLeases.getLeasedIndex());
  }

  /** Returns the first unread record that even live traffic must not trim, or the maximum. */
  long findProtectedIndex() {
    if (protectedIndex < 0) {
      protectedIndex = readers.findProtectedIndex();
    }
    return protectedIndex;
  }

  public void onFrame(Peer sender, RetentionFrame frame) {
    switch (frame) {
      case RetentionFrame.SubscriberQuery _ -> ownSubscribers.onQuery(sender);
      case RetentionFrame.StallNotice notice ->
          moveLeases.onStallNotice(sender.getId(), notice.delivered());
      case RetentionFrame.SubscriberList list -> {
        startLeases();
        for (Lease lease : leases) {
          list.subscribers().forEach(lease.detachedIds::remove);
          if (lease.peer.equals(sender)) {
            // The subscribers can return to their server, which has their history.
            lease.expiryMicros = Math.min(lease.expiryMicros, context.getNow() + LEASE_MICROS);
          }
        }
        subscribersByPeer.put(sender, new PeerSubscribers(sender.getEpoch(), list));
      }
    }
  }

  public void tick() {
    protectedIndex = -1;
    restartLeaseExpiryMicros =
        Math.min(restartLeaseExpiryMicros, context.getNow() + RESTART_LEASE_MICROS);
    ownSubscribers.tick();
    moveLeases.tick();
    sampleDeliveries();
    startLeases();
    leases.forEach(lease -> lease.detachedIds.removeIf(ownSubscribers::contains));
    leases.removeIf(
        lease ->
            lease.detachedIds.isEmpty()
                || journal.getFirstIndex() > lease.endIndex
                || context.getNow() >= lease.expiryMicros);
    long intervalMicros =
        isPausingBacklog() ? Timing.RETRY_INTERVAL_MICROS : Timing.REFRESH_INTERVAL_MICROS;
    if (!leases.isEmpty() && context.getAge(queriedAtMicros) >= intervalMicros) {
      queriedAtMicros = context.getNow();
      links.getLiveSitePeers().forEach(peer -> peer.send(new RetentionFrame.SubscriberQuery()));
    }
  }

  private void sampleDeliveries() {
    if (!samples.isEmpty()
        && context.getAge(samples.getLast().sampledAtMicros()) < SAMPLE_INTERVAL_MICROS) {
      return;
    }
    samples.add(new Sample(journal.getDurableEnd(), ledger.getDeliveredBytes(), context.getNow()));
    if (samples.size() > 1 + COVERED_LAG_MICROS / SAMPLE_INTERVAL_MICROS) {
      samples.remove();
    }
  }

  private void startLeases() {
    for (Peer peer : List.copyOf(subscribersByPeer.keySet())) {
      PeerSubscribers listed = Objects.requireNonNull(subscribersByPeer.get(peer));
      if (listed.epoch() != peer.getEpoch() && !samples.isEmpty()) {
        subscribersByPeer.remove(peer);
        Lease lease =
            new Lease(
                peer, samples.element(), journal.getDurableEnd(), listed.list().subscribers());
        lease.expiryMicros =
            context.getNow() + (listed.list().holder() ? HOLDER_LEASE_MICROS : LEASE_MICROS);
        leases.add(lease);
      }
    }
  }
}
