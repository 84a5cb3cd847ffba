package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.ReplicationFrame.Route;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The request for one stream at its current parent: the credit, and what the parent has said. */
final class FetchRequest {
  /** Repeats a credit or an offer that may have been lost. */
  static final long KEEPALIVE_MICROS = 4 * SECOND;

  /** A request whose batches do not arrive is repeated after this long, at first. */
  private static final long RETRY_TIMEOUT_MICROS = 3 * SECOND / 2;

  /** Half of the window that a parent keeps on a congested path to another site. */
  private static final int MAX_UNCREDITED_BYTES = 256 << 10;

  private static final int MAX_UNCREDITED_SITE_BYTES = 2 << 20;

  private final Context context;
  private final StreamState stream;
  private final ReorderBuffer reorderBuffer = new ReorderBuffer();
  private @Nullable Session session;

  /**
   * Keeps sending live batches until the first batch of {@link #session} arrives. If that crosses a
   * wide-area link, it continues for one retry timeout, in which TCP opens its window.
   */
  private @Nullable Session previousSession;

  private long cancelledRequestId;
  private long cancelledAt;
  private long appendedBytes;
  private int windowBytes;
  private int maxWindowBytes;
  private long windowClosedAt;
  private long staleTransferAt;
  private long cancelRepeatedAt;
  private long resentAt;
  private int resendCount;
  private long appendedAt;
  private long receivingAt;
  private int retryCount;

  /** The state of one request id. */
  private static final class Session {
    final Source source;
    final long epoch;
    final long requestId;
    final long startedAt;
    @Nullable Route parentRoute;
    long forwardedRoundTrip;
    long offered;

    /**
     * Since when the parent is known to be ahead. An offer can overtake its batch, or follow it by
     * a timer.
     */
    long aheadSince;

    long creditedDurable;
    long startBytes;
    long creditedBytes;
    long creditSentAt;

    /** The batch that was found missing at {@code gapSince} while later ones had arrived. */
    long gapSequence;

    long gapSince;

    /** The first batch that the parent cannot serve. */
    long missingSequence = Long.MAX_VALUE;

    Session(Source source, long requestId, long now) {
      this.source = source;
      this.epoch = source.peer().getEpoch();
      this.requestId = requestId;
      this.startedAt = now;
      this.creditSentAt = now;
    }
  }

  /** The sessions that the present parent has ended since the last batch arrived. */
  private int lostSessionCount;

  FetchRequest(Context context, StreamState stream, int windowBytes) {
    this.context = context;
    this.stream = stream;
    setWindow(windowBytes);
  }

  @Nullable Source getSource() {
    return session == null ? null : session.source;
  }

  boolean hasParent(@Nullable Peer peer) {
    return session != null && session.source.peer().equals(peer);
  }

  boolean hasLocalParent() {
    return session != null && !session.source.isRemote();
  }

  boolean hasRemoteParent() {
    return session != null && session.source.isRemote();
  }

  long getParentRoundTrip() {
    return session == null
        ? 0
        : Math.max(session.forwardedRoundTrip, session.source.peer().getRoundTrip());
  }

  long getParentAllowance() {
    return session == null ? 0 : session.source.peer().getPathAllowance();
  }

  /** Returns whether the next batch, or one that it waits behind, is arriving at this site. */
  boolean isReceiving() {
    return session != null
        && (session.parentRoute == Route.RECEIVING
            || (isParentAhead() && session.source.peer().isReceiving(Lane.LIVE)));
  }

  /** Returns null until the parent has answered the request. */
  @Nullable Route getParentRoute() {
    return session == null ? null : session.parentRoute;
  }

  boolean isParentUnrouted() {
    return getParentRoute() == Route.NONE || getParentRoute() == Route.RANGES;
  }

  /** Returns the prefix that the parent is known to have. */
  long getOffered() {
    return session == null ? 0 : session.offered;
  }

  boolean isParentAhead() {
    return getOffered() > stream.getReceived();
  }

  /** Returns the credit that the parent has, beyond the durable prefix. */
  int getWindowBytes() {
    return windowBytes;
  }

  long getStartedAt() {
    return session == null ? 0 : session.startedAt;
  }

  /**
   * Returns for how long the parent has had the request and credit, with no earlier one draining.
   */
  long getOpenDuration() {
    return windowBytes == 0
        ? 0
        : context.getAge(Math.max(getStartedAt(), Math.max(windowClosedAt, staleTransferAt)));
  }

  /** Returns the time since the stream's last append. */
  long getIdleDuration() {
    return context.getAge(appendedAt);
  }

  ReorderBuffer getReorderBuffer() {
    return reorderBuffer;
  }

  void bufferEarlyBatch(ReserveGate.Arrival arrival) {
    reorderBuffer.add(arrival, maxWindowBytes);
  }

  boolean isCurrent(Peer sender, long requestId) {
    return session != null && session.requestId == requestId && hasParent(sender);
  }

  /** Returns whether {@code requestId} is cancelled, and an idle link would carry no more of it. */
  boolean isOverdueAfterCancel(Peer sender, long requestId) {
    if (requestId == 0
        || isCurrent(sender, requestId)
        || (previousSession != null && previousSession.requestId == requestId)) {
      return false;
    }
    return requestId != cancelledRequestId
        || context.getAge(cancelledAt)
            > sender.getRoundTrip() + ParentSelector.LIVE_LEAD_MICROS + computeLocalDelay();
  }

  /**
   * Ends a request whose {@code Cancel} was lost, or that an earlier process sent. Each of its
   * batches postpones {@link #retryIfStalled}. While the stream advances, such batches are usually
   * just queued on a full link.
   */
  void repeatCancel(Peer sender, long requestId) {
    if (getIdleDuration() > RETRY_TIMEOUT_MICROS
        && context.getAge(cancelRepeatedAt) >= Timing.RETRY_INTERVAL_MICROS) {
      cancelRepeatedAt = context.getNow();
      sender.send(new ReplicationFrame.Cancel(stream.getId(), requestId));
    }
  }

  void onTransfer(Peer sender, ReplicationFrame.Transfer transfer) {
    if (session != null && isCurrent(sender, transfer.requestId())) {
      long lastSequence = transfer.batch().header().computeLastSequence();
      setOffered(session, Math.max(session.offered, lastSequence));
      if (!session.source.isRemote()) {
        cancelPreviousSession();
      }
      return;
    }
    if (transfer.requestId() != 0) {
      staleTransferAt = context.getNow();
    }
  }

  void onOffer(ReplicationFrame.Offer offer) {
    Session current = Objects.requireNonNull(session);
    if (current.parentRoute == null && current.source.isForwarded()) {
      current.forwardedRoundTrip = context.getAge(current.startedAt);
    }
    setOffered(current, offer.received());
    current.parentRoute = offer.route();
  }

  void recordMissing(long sequence) {
    Objects.requireNonNull(session).missingSequence = sequence;
  }

  /** Returns whether all that the parent can serve has arrived. */
  boolean isExhausted() {
    return session != null && stream.getReceived() + 1 >= session.missingSequence;
  }

  /** Notes appended batches, from any sender. */
  void recordAppend(int byteCount) {
    appendedBytes += byteCount;
    appendedAt = context.getNow();
    lostSessionCount = 0;
    retryCount = 0;
  }

  /** Switches to {@code source}, which has the prefix {@code knownPrefix} at least. */
  void start(Source source, long knownPrefix) {
    if (session != null) {
      context.logDebug(
          "stream "
              + Ids.format(stream.getId())
              + " moves from parent "
              + session.source.peer().getInfo().name()
              + " to "
              + source.peer().getInfo().name());
    }
    lostSessionCount = source.equals(getSource()) ? lostSessionCount : 0;
    if (session != null && !session.source.equals(source)) {
      cancelPreviousSession();
      previousSession = session;
    }
    session = new Session(source, 1 + (context.generateId() >>> Integer.SIZE), context.getNow());
    session.offered = knownPrefix;
    session.startBytes = appendedBytes;
    session.creditedBytes = session.startBytes;
    source.peer().requireFastPings();
    source
        .peer()
        .send(
            new ReplicationFrame.Fetch(
                stream.getId(),
                session.requestId,
                stream.getReceived() + 1,
                windowBytes,
                context.getSelfId(),
                source.upstream()));
  }

  /** Repeats a request whose batches the parent has lost with a connection. */
  void restartAfterLoss() {
    lostSessionCount++;
    restart();
  }

  /** Returns whether the parent answers on its control connection and cannot send any batch. */
  boolean isParentFailing() {
    return lostSessionCount > 1;
  }

  /** Repeats the request, since frames of the current one may be lost. */
  void restart() {
    if (session != null) {
      start(session.source, 0);
    }
  }

  /**
   * Repeats a request that should have brought a batch, with exponential backoff. It replaces the
   * connections too if they have carried no batch of any stream.
   */
  void retryIfStalled() {
    if (session == null || !(isParentAhead() || session.parentRoute == null)) {
      return;
    }
    if (isReceiving()) {
      receivingAt = context.getNow();
      return;
    }
    requestOvertakenBatches(session);
    Peer parent = session.source.peer();
    long baseTimeout = RETRY_TIMEOUT_MICROS + 2 * parent.getPathAllowance();
    boolean silent = context.getAge(parent.getBatchReceivedAt()) > baseTimeout;
    // While other streams arrive, this one most likely waits for its turn.
    boolean queued = !silent && reorderBuffer.isEmpty();
    long timeout = (queued ? 3 : 1) * (baseTimeout << Math.min(retryCount, 3));
    if (Math.min(getOpenDuration(), getIdleDuration()) > timeout + computeLocalDelay()
        && context.getAge(Math.max(session.aheadSince, receivingAt)) > timeout / 2) {
      retryCount++;
      if (silent && session.parentRoute != null) {
        parent.reconnect();
      }
      restart();
    }
  }

  /**
   * Returns the part of a wait that this server may have caused itself: reports overtake the
   * batches in its queue, and its syncs delay its credit.
   */
  long computeLocalDelay() {
    return 2 * (context.getLoad().getRecentQueueDelayMicros() + context.getLoad().getSyncMicros());
  }

  /**
   * Sends a credit if a part of the window is used or the window is much larger. Each sync is
   * reported only with {@code parentNeedsCopy}.
   */
  void sendCredit(int newWindowBytes, boolean parentNeedsCopy) {
    if (session == null) {
      setWindow(newWindowBytes);
      return;
    }
    boolean keepaliveDue = context.getAge(session.creditSentAt) > KEEPALIVE_MICROS;
    int maxUncreditedBytes = hasLocalParent() ? MAX_UNCREDITED_SITE_BYTES : MAX_UNCREDITED_BYTES;
    boolean syncDue =
        parentNeedsCopy
            || keepaliveDue
            || appendedBytes - session.creditedBytes
                >= Math.min(
                    Math.min(maxUncreditedBytes, windowBytes / 4),
                    session.creditedBytes - session.startBytes);
    if ((syncDue && stream.getDurable() > session.creditedDurable)
        || (keepaliveDue && stream.getKnown() > stream.getReceived())
        || newWindowBytes > 2L * windowBytes) {
      setWindow(newWindowBytes);
      session.creditedDurable = stream.getDurable();
      session.creditSentAt = context.getNow();
      if (stream.getDurable() == stream.getReceived()) {
        session.creditedBytes = appendedBytes;
      }
      session
          .source
          .peer()
          .send(
              new ReplicationFrame.Credit(
                  stream.getId(),
                  session.requestId,
                  session.creditedDurable,
                  stream.getCustodySequence(),
                  windowBytes,
                  false));
    }
  }

  /** Drops a parent whose link has failed since the request, and a previous one in time. */
  void cancelIfParentFailed() {
    if (context.getAge(getStartedAt()) > RETRY_TIMEOUT_MICROS + getParentAllowance()) {
      cancelPreviousSession();
    }
    if (session != null
        && (!session.source.peer().isUsable()
            || session.source.peer().getEpoch() != session.epoch)) {
      cancel();
    }
  }

  void cancel() {
    cancelPreviousSession();
    previousSession = session;
    session = null;
    cancelPreviousSession();
  }

  /** Asks once for each live gap that has outlasted a retransmission by TCP, with backoff. */
  private void requestOvertakenBatches(Session current) {
    long next = stream.getReceived() + 1;
    if (reorderBuffer.isEmpty() || windowBytes == 0) {
      return;
    }
    if (current.gapSequence != next) {
      resendCount = context.getAge(resentAt) < ParentSelector.HOLD_DOWN_MICROS ? resendCount : 0;
      current.gapSequence = next;
      current.gapSince = context.getNow();
    } else if (context.getAge(Math.max(current.gapSince, receivingAt))
        > ((2 * getParentRoundTrip() + ParentSelector.LIVE_LEAD_MICROS) << resendCount)
            + computeLocalDelay()) {
      resendCount++;
      resentAt = context.getNow();
      current.gapSince = Long.MAX_VALUE;
      current
          .source
          .peer()
          .send(
              new ReplicationFrame.Resend(
                  stream.getId(), current.requestId, next, reorderBuffer.getFirstSequence() - 1));
    }
  }

  private void cancelPreviousSession() {
    if (previousSession != null) {
      previousSession
          .source
          .peer()
          .send(new ReplicationFrame.Cancel(stream.getId(), previousSession.requestId));
      cancelledRequestId = previousSession.requestId;
      cancelledAt = context.getNow();
      previousSession = null;
    }
  }

  private void setOffered(Session current, long sequence) {
    if (!isParentAhead()) {
      current.aheadSince = context.getNow();
    }
    current.offered = sequence;
  }

  private void setWindow(int newWindowBytes) {
    windowClosedAt = windowBytes == 0 ? context.getNow() : windowClosedAt;
    windowBytes = newWindowBytes;
    maxWindowBytes = Math.max(maxWindowBytes, windowBytes);
  }
}
