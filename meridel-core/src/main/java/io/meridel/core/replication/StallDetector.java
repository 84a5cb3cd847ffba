package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.peer.Lane;

/** Times the wait for a stream's known batches, and decides when its parent has stalled. */
final class StallDetector {
  static final long GATEWAY_STALL_TIMEOUT = 150 * MILLISECOND;
  private static final long SITE_STALL_TIMEOUT = 250 * MILLISECOND;
  private static final long TRANSFER_TIMEOUT = 3 * SECOND / 2;

  /** The state of a fetch that lacks known batches. */
  enum Diagnosis {
    /** The delay has a cause that another parent would not remove. */
    EXPECTED_DELAY,
    /** The parent has the batches and answers pings, so its data connection must be replaced. */
    SILENT_CONNECTION,
    /** The parent lacks the batches, and its timeout has not expired. */
    LATE,
    STALLED
  }

  private final Context context;
  private final StreamState stream;
  private final FetchRequest request;
  private final MissingRange missing;
  private final BacklogRoute backlogRoute;
  private long waitingSince;
  private int timeoutCount;

  StallDetector(
      Context context,
      StreamState stream,
      FetchRequest request,
      MissingRange missing,
      BacklogRoute backlogRoute) {
    this.context = context;
    this.stream = stream;
    this.request = request;
    this.missing = missing;
    this.backlogRoute = backlogRoute;
    this.waitingSince = context.getNow();
  }

  /** Returns the length of the wait, which is negative until a new parent can have answered. */
  long getWaitDuration() {
    return context.getAge(waitingSince);
  }

  /** Starts the wait again, {@code delay} from now. */
  void restartTimer(long delay) {
    waitingSince = context.getNow() + delay;
  }

  /** Notes a new request. A hedged one yields at once to a known holder. */
  void recordRequest() {
    restartTimer(request.isHedged() ? 0 : request.getParentRoundTrip());
  }

  void recordProgress() {
    restartTimer(0);
    timeoutCount = 0;
  }

  /** Must be called in each tick in which known batches are missing. */
  Diagnosis diagnoseWait(RelayTree tree) {
    Peer parent = request.getParent();
    if (parent == null || isSuspected(parent)) {
      return Diagnosis.STALLED;
    }
    if (request.isParentAhead()) {
      return diagnoseTransfer(parent);
    }
    if (isAheadOfOtherStreams()) {
      restartTimer(0);
      return Diagnosis.EXPECTED_DELAY;
    }
    if (backlogRoute.isDetour() && getWaitDuration() < BacklogRoute.STALL_TIMEOUT) {
      return Diagnosis.EXPECTED_DELAY;
    }
    long timeout =
        request.isCrossingSites(tree)
            ? GATEWAY_STALL_TIMEOUT
            : SITE_STALL_TIMEOUT + tree.computeDepthDelay();
    return getWaitDuration() < timeout ? Diagnosis.LATE : Diagnosis.STALLED;
  }

  /**
   * While batches of other streams arrive, the connection is most likely slow, and a new request
   * would only add to its queue.
   */
  private Diagnosis diagnoseTransfer(Peer parent) {
    Lane lane = request.isBacklog() ? Lane.BACKLOG : Lane.LIVE;
    boolean busy = context.getAge(parent.getBatchReceivedAt(lane)) < TRANSFER_TIMEOUT;
    long timeout =
        (request.isBacklog() ? 2L : 1L)
            * (busy ? 3 : 1)
            * (TRANSFER_TIMEOUT << Math.min(timeoutCount, 3));
    if (busy && request.isYielding()) {
      restartTimer(0);
    } else if (getWaitDuration() > timeout) {
      timeoutCount++;
      return Diagnosis.SILENT_CONNECTION;
    }
    return Diagnosis.EXPECTED_DELAY;
  }

  /** Such a stream of a backlog yields the gateway's link, which is no stall. */
  private boolean isAheadOfOtherStreams() {
    return request.isBacklog()
        && request.isParentRooted()
        && (request.hasLocalParent() || backlogRoute.isDetour())
        && !stream.isSideStream()
        && stream.getReceived() > stream.getLogged();
  }

  /**
   * Weak signs suffice if a batch of a third site already depends on the missing one: one missed
   * ping, or a data connection that is silent while pings arrive.
   */
  private boolean isSuspected(Peer parent) {
    if (!parent.isLive() || !parent.isResponsive()) {
      return parent.isLive();
    }
    long dataSilence = context.getAge(Math.max(waitingSince, parent.getBatchReceivedAt(Lane.LIVE)));
    return !parent.isLocal()
        && !request.isBacklog()
        && getWaitDuration() > 0
        && (parent.hasMissedPing() || request.isHedged() || dataSilence > GATEWAY_STALL_TIMEOUT)
        && missing.findHolder() != null;
  }
}
