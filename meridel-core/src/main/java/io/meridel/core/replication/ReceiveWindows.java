package io.meridel.core.replication;

import io.meridel.core.delivery.Deliverer;
import io.meridel.core.log.Log;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.SyncDelay;
import io.meridel.core.stream.StreamState;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sizes the credit of each fetch, by what the disk and the log can take. */
final class ReceiveWindows {
  private static final int MAX_WINDOW_BYTES = 32 << 20;
  private static final int MAX_SITE_WINDOW_BYTES = 16 << 20;
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;
  private static final double EQUAL_SHARE_WEIGHT = 0.25;

  /** A stream with this lead gets half the share of one that delivery waits for. */
  private static final double HALF_SHARE_LEAD_MILLIS = 500;

  private static final long MIN_HELD_BYTES = 1 << 20;
  private static final long MAX_HELD_BYTES = 4L << 30;

  private final Context context;

  private final Deliverer deliverer;
  private final ReserveGate gate;

  private final BacklogCreditPool creditPool;
  private int fetchCount;
  private int receivingCount;
  private double equalWeight = 1;
  private double totalWeight;
  private long tickedAt;

  ReceiveWindows(Context context, SyncDelay syncDelay, Deliverer deliverer, ReserveGate gate) {

    this.context = context;

    this.deliverer = deliverer;
    this.gate = gate;

    this.creditPool = new BacklogCreditPool(syncDelay);
  }

  /** {@code backlogFetches} are those of the {@code openCount} fetches that lack backlog. */
  void tick(Collection<StreamFetch> backlogFetches, int openCount) {
    List<StreamFetch> receiving =
        backlogFetches.stream().filter(StreamFetch::isReceivingBacklog).toList();
    creditPool.tick(
        context.getNow(),
        !receiving.isEmpty(),
        context.getLog().getAppendedPosition(),
        receiving.stream()
            .mapToLong(fetch -> fetch.getRequest().getParentRoundTrip())
            .max()
            .orElse(0));
    long horizonMillis =
        backlogFetches.stream()
            .filter(fetch -> fetch.isReceivingBacklog() || isStarved(fetch.getRequest()))
            .mapToLong(fetch -> fetch.getRequest().getLeadEstimator().getTimestampMillis())
            .min()
            .orElse(Long.MAX_VALUE);
    Map<Long, BacklogCreditPool.Progress> backlogProgress = new HashMap<>();
    for (StreamFetch fetch : backlogFetches) {
      StreamState stream = fetch.getStream();
      fetch
          .getRequest()
          .getLeadEstimator()
          .update(horizonMillis, deliverer.getHeldBytes(stream), context.getAge(tickedAt));
      if (fetch.isReceivingBacklog()) {
        backlogProgress.put(
            stream.getId(),
            new BacklogCreditPool.Progress(stream.getKnown(), stream.getReceived()));
      }
    }
    fetchCount = openCount;
    receivingCount = receiving.size();
    equalWeight =
        1
            + EQUAL_SHARE_WEIGHT
                * receiving.stream()
                    .mapToDouble(
                        fetch -> fetch.getRequest().getLeadEstimator().getRecentAppendedBytes())
                    .average()
                    .orElse(0);
    totalWeight = receiving.stream().mapToDouble(this::computeWeight).sum();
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

  /** Such a stream must hold back the horizon, so that the others yield the link to it. */
  private static boolean isStarved(FetchRequest request) {
    return request.isParentAhead() && request.getWindowBytes() > 0;
  }

  /** Streams differ in rate, so a share follows recent use, and shrinks as the lead grows. */
  private double computeWeight(StreamFetch fetch) {
    TransferLeadEstimator leadEstimator = fetch.getRequest().getLeadEstimator();
    return (equalWeight + leadEstimator.getRecentAppendedBytes())
        / (1 + getLeadMillis(fetch) / HALF_SHARE_LEAD_MILLIS);
  }

  /** While delivery is blocked any held batch is a long lead, which must not stop the stream. */
  private int getLeadMillis(StreamFetch fetch) {
    return deliverer.getHeldBytes(fetch.getStream()) > MIN_HELD_BYTES
        ? fetch.getRequest().getLeadEstimator().getLeadMillis()
        : 0;
  }

  /** Held backlog cannot be freed, so it must leave most of the log's space to live traffic. */
  private long computeBacklogBytes(StreamFetch fetch) {

    if (creditPool.isCongested()
        && getLeadMillis(fetch) > TransferLeadEstimator.LONG_LEAD_MILLIS
        && !fetch.getStream().isSideStream()) {
      // Any credit admits a whole batch, which is an equal share of a small window.
      return 0;
    }
    double weight = computeWeight(fetch);
    double share = weight / Math.max(weight, totalWeight);
    if (!creditPool.isCongested()) {
      // A stream with a long lead may have a link of its own, which would stay idle.
      share = Math.max(share, 1.0 / Math.max(1, receivingCount));
    }
    long diskBytes =
        (long) (share * creditPool.computeBytes(fetch.getRequest().getParentRoundTrip()));
    return Math.min(diskBytes, gate.computeBacklogCreditBytes(fetch.getStream()));
  }
}
