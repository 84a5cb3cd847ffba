package io.meridel.core.replication;

import io.meridel.core.delivery.Deliverer;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.log.Log;
import io.meridel.core.retention.Budget;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.SyncDelay;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The receiving side of replication: the streams being fetched, and their flow control. */
final class Fetcher {
  private static final int MAX_WINDOW_BYTES = 32 << 20;
  private static final int MAX_SITE_WINDOW_BYTES = 16 << 20;
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;
  private static final long MIN_HELD_BYTES = 1 << 20;
  private static final long MAX_HELD_BYTES = 4L << 30;

  private final Context context;
  private final StreamTable streams;
  private final Links links;

  private final Deliverer deliverer;
  private final ReserveGate gate;
  private final Map<Long, StreamFetch> fetches = new LinkedHashMap<>();
  private final Budget budget;
  private final DiskWindow diskWindow;
  private final LinkRates linkRates;
  private int backlogFetchCount;

  private long tickedAt;

  Fetcher(
      Context context,
      StreamTable streams,
      Links links,
      SyncDelay syncDelay,
      Deliverer deliverer,
      ReserveGate gate,
      Budget budget) {
    this.budget = budget;
    this.context = context;
    this.streams = streams;
    this.links = links;
    this.diskWindow = new DiskWindow(syncDelay);
    this.linkRates = new LinkRates(context);
    this.deliverer = deliverer;
    this.gate = gate;
  }

  StreamFetch activate(StreamState stream) {
    return fetches.computeIfAbsent(
        stream.getId(),
        id -> new StreamFetch(context, links, stream, linkRates, computeWindow(stream)));
  }

  /** Asks for a prefix that a reachable server has, in {@code holderSite} if that is not empty. */
  void request(StreamState stream, long sequence, String holderSite) {
    if (sequence > stream.getReceived()) {
      activate(stream).markOffered(sequence, holderSite);
      streams.advanceKnown(stream, sequence);
    }
  }

  /** Asks for a prefix that may be unreachable. */
  void requestQuietly(StreamState stream, long sequence) {
    if (sequence > stream.getKnown()) {
      request(stream, sequence, "");
    }
    if (sequence > stream.getReceived()) {
      activate(stream).getMissingRange().markRequired();
    }
  }

  /** Searches for a prefix that only a client's token names, and that may not exist. */
  void requestUnconfirmed(StreamState stream, long sequence) {
    if (sequence > stream.getReceived()) {
      activate(stream).markUnconfirmed(sequence);
    }
  }

  void findSecondCopy(StreamState stream) {
    activate(stream).findSecondCopy();
  }

  /** Returns whether the transfer's batch is the next of its stream. */
  boolean acceptTransfer(StreamState stream, Peer sender, ReplicationFrame.Transfer transfer) {
    long nextSequence = gate.getNextSequence(stream);
    activate(stream).onTransfer(sender, transfer, nextSequence);
    return transfer.batch().header().firstSequence() == nextSequence;
  }

  /** Stops fetching until the log can admit {@code rejected}. */
  void suspend(StreamState stream, Batch rejected) {
    BatchHeader header = rejected.header();
    int length = rejected.bytes().size();

    activate(stream)
        .suspend(
            () ->
                stream.getReceived() >= header.firstSequence()
                    || gate.isAdmissible(stream, header, length));
  }

  void onOffer(Peer parent, ReplicationFrame.Offer offer) {
    StreamFetch fetch = fetches.get(offer.stream());
    if (fetch != null) {
      fetch.getRequest().onOffer(parent, offer);
      request(fetch.getStream(), offer.received(), "");
    }
  }

  void onFeedEnded(Peer parent, ReplicationFrame.FeedEnded ended) {
    StreamFetch fetch = fetches.get(ended.stream());
    if (fetch != null) {
      fetch.onFeedEnded(parent, ended);
    }
  }

  void onHolding(StreamState stream, Peer holder, ReplicationFrame.Holding holding) {
    if (holding.available() || holding.sequence() == 0) {
      request(stream, holding.received(), holder.getInfo().site());
    }
    StreamFetch fetch = fetches.get(stream.getId());
    if (fetch != null) {
      fetch.followTree();
      fetch.onHolding(
          holder,
          holding,
          fetch.isMissingBacklog() && isIdleLink(holder, fetch.isLimitingDelivery()));
    }
  }

  void restartAll(Peer parent) {
    fetches.values().stream()
        .filter(fetch -> fetch.getRequest().hasParent(parent))
        .forEach(StreamFetch::restart);
  }

  boolean isParent(StreamState stream, Peer peer) {
    StreamFetch fetch = fetches.get(stream.getId());
    return fetch != null && fetch.getRequest().hasParent(peer);
  }

  boolean isRooted(StreamState stream) {
    StreamFetch fetch = fetches.get(stream.getId());
    return fetch != null && fetch.isRooted();
  }

  boolean isOffered(StreamState stream) {
    StreamFetch fetch = fetches.get(stream.getId());
    return fetch != null && fetch.getMissingRange().isOffered();
  }

  boolean isGateway() {
    return fetches.values().stream().anyMatch(fetch -> fetch.getRequest().hasRemoteParent());
  }

  void tick() {
    fetches.values().removeIf(fetch -> !fetch.tick());
    diskWindow.tick(backlogFetchCount > 0, context.getLog().getAppendedPosition());
    long horizonMillis =
        fetches.values().stream()
            .filter(StreamFetch::isReceivingBacklog)
            .mapToLong(fetch -> fetch.getRequest().getReadAhead().getTimestampMillis())
            .min()
            .orElse(Long.MAX_VALUE);
    Map<Long, DiskWindow.Progress> backlogProgress = new HashMap<>();

    for (StreamFetch fetch : fetches.values()) {
      long heldBytes = deliverer.getHeldBytes(fetch.getStream());
      fetch.getRequest().getReadAhead().update(horizonMillis, heldBytes, context.getAge(tickedAt));
      if (fetch.isReceivingBacklog()) {
        StreamState stream = fetch.getStream();
        backlogProgress.put(
            stream.getId(), new DiskWindow.Progress(stream.getKnown(), stream.getReceived()));
      }
    }
    backlogFetchCount = backlogProgress.size();
    diskWindow.sampleProgress(context.getNow(), backlogProgress);
    tickedAt = context.getNow();
  }

  /** Forgets unacknowledged batches that vanished with a power loss or a disk. */
  void forgetUnclaimed() {
    fetches.values().stream()
        .filter(StreamFetch::isUnclaimed)
        .forEach(fetch -> streams.resetKnown(fetch.getStream()));
  }

  void sendCredits() {
    for (StreamFetch fetch : fetches.values()) {
      int windowBytes =
          Math.min(
              fetch.getRequest().hasLocalParent() ? MAX_SITE_WINDOW_BYTES : MAX_WINDOW_BYTES,
              computeWindow(fetch.getStream()));
      fetch
          .getRequest()
          .sendCredit(
              fetch.getRequest().isBacklog()
                  ? Math.clamp(computeBacklogWindow(fetch), 0, windowBytes)
                  : windowBytes,
              gate.getWaitingSequence(fetch.getStream()));
    }
  }

  /** Held backlog cannot be freed, so it must leave most of the log's room to live traffic. */
  private long computeBacklogWindow(StreamFetch fetch) {
    if (budget.isBacklogPaused() && links.getState(context.getSelfId()).ready()) {
      return 0;
    }
    if (diskWindow.isCongested()
        && fetch.getRequest().getReadAhead().getLeadMillis() > ReadAhead.LONG_LEAD_MILLIS
        && !fetch.getStream().isSideStream()) {
      // Any credit admits a whole batch, which is an equal share of a small window.
      return 0;
    }
    int fetchCount = Math.max(1, backlogFetchCount);
    long diskBytes = diskWindow.computeBytes(fetch.getRequest().getParentRoundTrip()) / fetchCount;
    long roomBytes = budget.hasRoom() ? budget.getLimitBytes() - budget.getPinnedBytes() : 0;
    long heldLimit = Math.max(MIN_HELD_BYTES, roomBytes / 4 / fetchCount);
    StreamState stream = fetch.getStream();
    return stream.isSideStream()
        ? diskBytes
        : Math.min(diskBytes, heldLimit - deliverer.getHeldBytes(stream));
  }

  /** A stream that is {@code limitingDelivery} may take the link from those that are not. */
  private boolean isIdleLink(Peer link, boolean limitingDelivery) {
    return fetches.values().stream()
        .filter(limitingDelivery ? StreamFetch::isLimitingDelivery : StreamFetch::isMissingBacklog)
        .noneMatch(fetch -> fetch.getStream().getSite().equals(link.getInfo().site()));
  }

  /** Bounds how far the transfer of a stream runs ahead of its delivery, and of the disk. */
  private int computeWindow(StreamState stream) {
    long allHeldBytes = Math.min(context.getLog().getBudgetBytes() / 4, MAX_HELD_BYTES);
    long heldLimit =
        Math.max(
            Math.min(MIN_HELD_BYTES, allHeldBytes / 16),
            allHeldBytes / Math.max(1, fetches.size()));
    // A side stream is acknowledged while it is held, so its copies must not wait for delivery.
    long room = stream.isSideStream() ? heldLimit : heldLimit - deliverer.getHeldBytes(stream);

    Log log = context.getLog();
    boolean diskBehind = log.getAppendedPosition() - log.getDurablePosition() > MAX_UNSYNCED_BYTES;
    return diskBehind || gate.hasWaiting(stream) ? 0 : Math.clamp(room, 0, MAX_WINDOW_BYTES);
  }
}
