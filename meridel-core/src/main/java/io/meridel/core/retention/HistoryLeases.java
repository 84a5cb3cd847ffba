package io.meridel.core.retention;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.journal.Journal;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.retention.DeliveryTimeline.Sample;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.RetentionFrame;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps backlog from pushing a subscriber of this site out of the history that is always kept.
 *
 * <p>Each server tells its site peers the cursor of its slowest subscriber, since that subscriber
 * fails over to them. Backlog waits while any such cursor, or the server's own, lags by a quarter
 * of the unpinned budget. It waits at most {@link #LEASE_MICROS} for one to catch up.
 *
 * <p>A batch that a peer's cursor covers never waits for peers, so servers that deliver concurrent
 * streams in different orders do not wait for each other.
 */
public final class HistoryLeases {
  /** The time that a subscriber has to fail over, or to catch up. */
  private static final long LEASE_MICROS = 30 * SECOND;

  /** Bounds the leases that a server sends in each renewal interval, on average. */
  private static final int MAX_RENEWALS_PER_INTERVAL = 10;

  /** The timeline has about this many samples in the history that is always kept. */
  private static final int SAMPLE_COUNT = 64;

  /** The slowest subscriber of one server. */
  private static final class Lease {
    Frontier cursor = Frontier.EMPTY;
    @Nullable Frontier expandedCursor;
    long renewedAt;

    /** Since when the lag has exceeded an eighth of the unpinned budget, or 0. */
    long laggingSince;
  }

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final Links links;
  private final Budget budget;
  private final Watermarks watermarks;
  private final SpaceLedger ledger;
  private final HistoryReaders readers;
  private final Lease ownLease = new Lease();
  private final Map<Long, Lease> leasesByPeer = new LinkedHashMap<>();
  private final Set<Peer> queryingPeers = new LinkedHashSet<>();
  private DeliveryTimeline timeline = new DeliveryTimeline(new Sample(0, Frontier.EMPTY, 0, 0));
  private boolean evaluatedInTick;
  private long evaluatedAt;
  private boolean waitsForOwnReader;
  private boolean waitsForPeer;
  private long awaitedIndex = Long.MAX_VALUE;

  /** The same without the subscribers of live peers, which may be waiting for this server's. */
  private long firmIndex = Long.MAX_VALUE;

  private long followedPeerAt;

  /** The result of {@link #findProtectedIndex} in this tick, or -1. */
  private long protectedIndex = -1;

  public HistoryLeases(
      Context context,
      Journal journal,
      StreamTable streams,
      Links links,
      Budget budget,
      SpaceLedger ledger,
      HistoryReaders readers) {
    this.context = context;
    this.journal = journal;
    this.streams = streams;
    this.links = links;
    this.budget = budget;
    this.watermarks = new Watermarks(budget);
    this.ledger = ledger;
    this.readers = readers;
  }

  /** Counts the recovered history, which begins after {@code floor}, as delivered just now. */
  public void completeRecovery(Frontier floor) {
    timeline =
        new DeliveryTimeline(
            new Sample(
                journal.getFirstIndex(), floor, ledger.getDeliveredBytes(), context.getNow()));
  }

  /** Returns whether any backlog waits for a subscriber. */
  public boolean isPausingBacklog() {
    return (waitsForOwnReader || waitsForPeer) && isEvaluated();
  }

  /**
   * Returns the journal index of the slowest subscriber while the leases are evaluated, or the
   * maximum.
   */
  long getAwaitedIndex() {
    if (!isEvaluated()) {
      return Long.MAX_VALUE;
    }
    boolean blocksPeer =
        context.getAge(followedPeerAt) < Timing.REFRESH_INTERVAL_MICROS
            && !watermarks.hasBacklogSpace(budget.getMaxBatchBytes());
    return blocksPeer ? firmIndex : awaitedIndex;
  }

  /** Returns whether the backlog of {@code stream} at {@code sequence} waits for a subscriber. */
  public boolean mustBacklogWait(StreamState stream, long sequence) {
    if (!evaluatedInTick) {
      evaluate();
    }
    if (waitsForOwnReader || !waitsForPeer) {
      return waitsForOwnReader;
    }
    for (Lease lease : leasesByPeer.values()) {
      if (lease.expandedCursor != null && lease.expandedCursor.get(stream.getId()) >= sequence) {
        followedPeerAt = context.getNow();
        return false;
      }
    }
    return true;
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
      case RetentionFrame.HistoryLeaseQuery _ -> queryingPeers.add(sender);
      case RetentionFrame.HistoryLease renewal when renewal.active() -> {
        Lease lease = leasesByPeer.computeIfAbsent(sender.getId(), _ -> new Lease());
        lease.cursor = renewal.cursor();
        lease.expandedCursor = null;
        lease.renewedAt = context.getNow();
      }
      case RetentionFrame.HistoryLease _ -> leasesByPeer.remove(sender.getId());
    }
  }

  public void tick() {
    evaluatedInTick = false;
    protectedIndex = -1;
    Sample last = timeline.getLast();
    if (journal.getDurableEnd() > last.index()
        && (computeLagBytes(last) > watermarks.getMinHistoryBytes() / SAMPLE_COUNT
            || context.getAge(last.sampledAtMicros()) > Timing.REFRESH_INTERVAL_MICROS)) {
      timeline.add(sampleHead());
    }
    timeline.removeBefore(context.getNow() - 2 * LEASE_MICROS, journal.getFirstIndex());
    // Beyond the limit, the minimum history alone is less than half of the unpinned budget.
    if (!budget.hasFreeSpace()) {
      evaluate();
    }
    long intervalMicros =
        Timing.REFRESH_INTERVAL_MICROS
            * Math.max(1, links.getLiveSitePeers().size() / MAX_RENEWALS_PER_INTERVAL);
    if (context.getAge(ownLease.renewedAt) >= intervalMicros) {
      ownLease.renewedAt = context.getNow();
      leasesByPeer
          .values()
          .removeIf(lease -> context.getAge(lease.renewedAt) > LEASE_MICROS + intervalMicros);
      // A peer that a stale lease delays asks for a new one, so no subscriber means no frame.
      if (findOwnReader() != null) {
        queryingPeers.addAll(links.getLiveSitePeers());
      }
    }
    if (!queryingPeers.isEmpty()) {
      Sample reader = findOwnReader();
      RetentionFrame frame =
          new RetentionFrame.HistoryLease(
              reader != null, reader == null ? Frontier.EMPTY : reader.delivered());
      queryingPeers.forEach(peer -> peer.send(frame));
      queryingPeers.clear();
    }
  }

  private boolean isEvaluated() {
    return context.getAge(evaluatedAt) < Timing.REFRESH_INTERVAL_MICROS;
  }

  /** Runs at most once in a tick, and only while there is backlog or the log is full. */
  private void evaluate() {
    if (context.getAge(evaluatedAt) > LEASE_MICROS) {
      ownLease.laggingSince = 0;
      leasesByPeer.values().forEach(lease -> lease.laggingSince = 0);
    }
    evaluatedInTick = true;
    awaitedIndex = Long.MAX_VALUE;
    evaluatedAt = context.getNow();
    waitsForOwnReader = updateLag(ownLease, findOwnReader());
    waitsForPeer = false;
    updatePeerLags(false);
    firmIndex = awaitedIndex;
    updatePeerLags(true);
  }

  private void updatePeerLags(boolean livePeers) {
    leasesByPeer.forEach(
        (server, lease) -> {
          Peer peer = links.find(server);
          if ((peer != null && peer.isLive()) == livePeers) {
            waitsForPeer |= updateLag(lease, findPeerReader(lease));
            if (lease.laggingSince != 0 && peer != null && livePeers) {
              peer.send(new RetentionFrame.HistoryLeaseQuery());
            }
          }
        });
  }

  /**
   * Returns whether backlog waits for {@code reader}, which is null if it is out of the history.
   */
  private boolean updateLag(Lease lease, @Nullable Sample reader) {
    long lagBytes = reader == null ? 0 : computeReaderLagBytes(reader);
    long maxLagBytes = Math.max(budget.getUnitBytes(), budget.getUnpinnedBytes() / 4);
    if (lagBytes <= maxLagBytes / 2) {
      // The end of a ReaderPin frees space, which must not restart the lease of a stalled reader.
      boolean atFloor =
          reader != null
              && reader.index() <= journal.getFirstIndex()
              && reader.index() < journal.getDurableEnd();
      lease.laggingSince = atFloor ? lease.laggingSince : 0;
    } else if (lease.laggingSince == 0) {
      lease.laggingSince = context.getNow();
    }
    if (reader == null
        || (lease.laggingSince != 0 && context.getAge(lease.laggingSince) >= LEASE_MICROS)) {
      return false;
    }
    awaitedIndex = Math.min(awaitedIndex, reader.index());
    return lagBytes > maxLagBytes;
  }

  private @Nullable Sample findOwnReader() {
    long index =
        readers.findLowestIndexFrom(Math.max(journal.getFirstIndex(), timeline.getFirst().index()));
    if (index == Long.MAX_VALUE) {
      return null;
    }
    return index >= journal.getDurableEnd() ? sampleHead() : timeline.findByIndex(index);
  }

  /** A cursor has no position here until the opening frontiers of its streams have arrived. */
  private @Nullable Sample findPeerReader(Lease lease) {
    if (lease.expandedCursor == null) {
      Frontier expanded = streams.expand(lease.cursor, this::isKnownAtFirstSample);
      if (!streams.covers(stream -> stream.getOpening() == null ? 0 : Long.MAX_VALUE, expanded)) {
        return null;
      }
      lease.expandedCursor = expanded;
    }
    return timeline.findByCursor(lease.expandedCursor);
  }

  /** No sample names what the opening frontier of such a stream implies. */
  private boolean isKnownAtFirstSample(StreamState stream) {
    return stream.getFirstJournalIndex() < timeline.getFirst().index();
  }

  /**
   * The timeline leaves out recovered history, and so can understate a lag. A reader for which the
   * floor leaves no space to backlog lags by any measure, so that its lease runs out.
   */
  private long computeReaderLagBytes(Sample reader) {
    return reader.index() <= journal.getFirstIndex()
            && reader.index() < journal.getDurableEnd()
            && !(budget.hasFreeSpace() && watermarks.hasBacklogSpace(budget.getMaxBatchBytes()))
        ? Long.MAX_VALUE
        : computeLagBytes(reader);
  }

  private long computeLagBytes(Sample sample) {
    return ledger.getDeliveredBytes() - sample.deliveredBytes();
  }

  private Sample sampleHead() {
    return new Sample(
        journal.getDurableEnd(),
        journal.getDurableHead().delivered(),
        ledger.getDeliveredBytes(),
        context.getNow());
  }
}
