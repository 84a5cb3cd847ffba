package io.meridel.core.replication;

import io.meridel.core.delivery.Deliverer;
import io.meridel.core.log.Log;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.SyncDelay;
import io.meridel.core.stream.StreamState;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Sizes the credit of each fetch, by what the disk and the log can take. */
final class ReceiveWindows {
  private static final int MAX_WINDOW_BYTES = 32 << 20;
  private static final int MAX_SITE_WINDOW_BYTES = 16 << 20;
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;
  private static final long MIN_HELD_BYTES = 1 << 20;
  private static final long MAX_HELD_BYTES = 4L << 30;

  private final Context context;

  private final Deliverer deliverer;
  private final ReserveGate gate;

  private final BacklogCreditPool creditPool;
  private int fetchCount;
  private int backlogFetchCount;
  private long tickedAt;

  ReceiveWindows(Context context, SyncDelay syncDelay, Deliverer deliverer, ReserveGate gate) {

    this.context = context;

    this.deliverer = deliverer;
    this.gate = gate;

    this.creditPool = new BacklogCreditPool(syncDelay);
  }

  /** {@code backlogFetches} are those of the {@code openCount} fetches that lack backlog. */
  void tick(Collection<StreamFetch> backlogFetches, int openCount) {
    creditPool.tick(backlogFetchCount > 0, context.getLog().getAppendedPosition());
    long horizonMillis =
        backlogFetches.stream()
            .filter(StreamFetch::isReceivingBacklog)
            .mapToLong(fetch -> fetch.getRequest().getReadAhead().getTimestampMillis())
            .min()
            .orElse(Long.MAX_VALUE);
    Map<Long, BacklogCreditPool.Progress> backlogProgress = new HashMap<>();
    for (StreamFetch fetch : backlogFetches) {
      StreamState stream = fetch.getStream();
      fetch
          .getRequest()
          .getReadAhead()
          .update(horizonMillis, deliverer.getHeldBytes(stream), context.getAge(tickedAt));
      if (fetch.isReceivingBacklog()) {
        backlogProgress.put(
            stream.getId(),
            new BacklogCreditPool.Progress(stream.getKnown(), stream.getReceived()));
      }
    }
    fetchCount = openCount;
    backlogFetchCount = backlogProgress.size();
    creditPool.sampleProgress(context.getNow(), backlogProgress);
    tickedAt = context.getNow();
  }

  int computeBytes(StreamFetch fetch) {
    FetchRequest request = fetch.getRequest();
    int windowBytes =
        Math.min(
            request.hasLocalParent() ? MAX_SITE_WINDOW_BYTES : MAX_WINDOW_BYTES,
            computeLiveBytes(fetch.getStream()));
    return request.isBacklog()
        ? Math.clamp(computeBacklogBytes(fetch), 0, windowBytes)
        : windowBytes;
  }

  /** Bounds how far the transfer of a stream runs ahead of its delivery, and of the disk. */
  int computeLiveBytes(StreamState stream) {
    long allHeldBytes = Math.min(context.getLog().getBudgetBytes() / 4, MAX_HELD_BYTES);
    long heldLimit =
        Math.max(
            Math.min(MIN_HELD_BYTES, allHeldBytes / 16), allHeldBytes / Math.max(1, fetchCount));
    // A side stream is acknowledged while it is held, so its copies must not wait for delivery.
    long freeBytes = stream.isSideStream() ? heldLimit : heldLimit - deliverer.getHeldBytes(stream);
    Log log = context.getLog();
    boolean diskBehind = log.getAppendedPosition() - log.getDurablePosition() > MAX_UNSYNCED_BYTES;
    return diskBehind || gate.hasWaiting(stream) ? 0 : Math.clamp(freeBytes, 0, MAX_WINDOW_BYTES);
  }

  /** Held backlog cannot be freed, so it must leave most of the log's space to live traffic. */
  private long computeBacklogBytes(StreamFetch fetch) {

    if (creditPool.isCongested()
        && fetch.getRequest().getReadAhead().getLeadMillis() > ReadAhead.LONG_LEAD_MILLIS
        && !fetch.getStream().isSideStream()) {
      // Any credit admits a whole batch, which is an equal share of a small window.
      return 0;
    }
    int count = Math.max(1, backlogFetchCount);
    long diskBytes = creditPool.computeBytes(fetch.getRequest().getParentRoundTrip()) / count;
    return Math.min(diskBytes, gate.computeBacklogCreditBytes(fetch.getStream()));
  }
}
