package io.meridel.protocol.retention;

import io.meridel.protocol.stream.StreamChanges;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import java.util.HashSet;
import java.util.Set;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToLongFunction;

/**
 * Decides when backlog enters the log. It must leave free space to live traffic, keep each stream's
 * held bytes within its share, and wait for the {@link HistoryLeases}.
 *
 * <p>Each stream has its own share, so the member of a view that is slowest in a stream can always
 * advance it.
 */
public final class BacklogAdmission {
  private static final long MIN_CREDIT_BYTES = 1 << 20;

  private final Budget budget;
  private final Watermarks watermarks;
  private final HistoryLeases leases;
  private final ToLongFunction<StreamState> heldBytes;
  private final ToDoubleBiFunction<StreamState, Integer> heldShare;
  private final StreamChanges streamChanges;

  /** The streams that have held backlog, and so a share. */
  private final Set<StreamState> sharingStreams = new HashSet<>();

  public BacklogAdmission(
      StreamTable streams,
      Budget budget,
      HistoryLeases leases,
      ToLongFunction<StreamState> heldBytes,
      ToDoubleBiFunction<StreamState, Integer> heldShare) {
    this.heldShare = heldShare;
    this.budget = budget;
    this.watermarks = new Watermarks(budget);
    this.leases = leases;
    this.heldBytes = heldBytes;
    this.streamChanges = streams.openChangeFeed();
  }

  /**
   * Returns whether the next {@code byteCount} bytes of {@code stream} fit the space for backlog.
   */
  public boolean hasSpace(StreamState stream, int byteCount, boolean sideStream) {
    return watermarks.hasBacklogSpace(byteCount)
        && ((sideStream && budget.canHoldBatch())
            || heldBytes.applyAsLong(stream) < computeShareBytes(stream));
  }

  /**
   * Returns the bytes of backlog to request for {@code stream}. What exceeds its share waits in
   * memory, so that a delivery is followed by the next append without a round trip.
   */
  public long computeCreditBytes(StreamState stream) {
    return isWaitingForSubscriber(stream)
        ? 0
        : Math.max(
            MIN_CREDIT_BYTES,
            computeShareBytes(stream)
                - (stream.isSideStream() ? 0 : heldBytes.applyAsLong(stream)));
  }

  public void recordAdmission(StreamState stream) {
    sharingStreams.add(stream);
  }

  public void runCycle() {
    streamChanges.drain(
        stream -> {
          if (stream.getDeliveryAppended() >= stream.getReceived() || stream.isSideStream()) {
            sharingStreams.remove(stream);
          }
        });
    budget.setHeldBacklogBytes(
        budget.isFull() ? sharingStreams.stream().mapToLong(heldBytes).sum() : 0);
  }

  private long computeShareBytes(StreamState stream) {
    return (long)
        (budget.getHeldBacklogLimitBytes()
            * heldShare.applyAsDouble(stream, sharingStreams.size()));
  }

  public boolean isWaitingForSubscriber(StreamState stream) {
    return leases.mustBacklogWait();
  }
}
