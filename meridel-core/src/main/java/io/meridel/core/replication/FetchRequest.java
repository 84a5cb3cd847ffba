package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.Rule;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.Batch;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ReplicationFrame;
import org.jspecify.annotations.Nullable;

/** The request for one stream at its current parent: the credit, and what the parent has said. */
final class FetchRequest {
  private static final long KEEPALIVE_INTERVAL = SECOND;

  private final Context context;
  private final StreamState stream;
  private final ReadAhead readAhead = new ReadAhead();
  private @Nullable Peer parent;
  private long parentEpoch;
  private long requestId;
  private long startedAt;
  private @Nullable Runnable cancelPrevious;
  private long offered;
  private boolean parentRooted;
  private boolean parentSlow;
  private boolean backlog;
  private boolean hedged;
  private int windowBytes;
  private long windowClosedUntil;
  private long creditedDurable;
  private long creditedWaiting;
  private long creditSentAt;
  private int creditedLeadMillis;

  FetchRequest(Context context, StreamState stream, int windowBytes) {
    this.context = context;
    this.stream = stream;
    this.windowBytes = windowBytes;
  }

  @Nullable Peer getParent() {
    return parent;
  }

  boolean hasParent(@Nullable Peer peer) {
    return parent != null && parent.equals(peer);
  }

  boolean hasLocalParent() {
    return parent != null && parent.isLocal();
  }

  boolean hasRemoteParent() {
    return parent != null && !parent.isLocal();
  }

  /** Returns whether this server brings the stream into its site. */
  boolean isCrossingSites(RelayTree tree) {
    return tree.gateway() || hasRemoteParent();
  }

  /** Returns whether the parent is only a guess, and no batch has arrived since the request. */
  boolean isHedged() {
    return hedged;
  }

  long getParentRoundTrip() {
    return parent == null ? 0 : parent.getRoundTrip();
  }

  /** Returns the prefix that the parent is known to have. */
  long getOffered() {
    return offered;
  }

  boolean isParentAhead() {
    return offered > stream.getReceived();
  }

  boolean isParentRooted() {
    return parent != null && parentRooted;
  }

  boolean isParentSlow() {
    return parent != null && parentSlow;
  }

  boolean isBacklog() {
    return backlog;
  }

  boolean isWindowOpen() {
    return windowBytes > 0;
  }

  /** Returns whether the parent was told to serve other streams first. */
  boolean isYielding() {
    return creditedLeadMillis > ReadAhead.LONG_LEAD_MILLIS;
  }

  long getStartedAt() {
    return startedAt;
  }

  ReadAhead getReadAhead() {
    return readAhead;
  }

  boolean isCurrent(Peer sender, long frameRequestId) {
    return sender.equals(parent) && frameRequestId == requestId;
  }

  /** Notes a batch of the current request. */
  void onTransfer(ReplicationFrame.Transfer transfer) {
    backlog = transfer.backlog();
    cancelPreviousParent();
  }

  /** Notes an appended batch, from any parent. */
  void recordAppend(Batch batch) {
    readAhead.recordAppend(batch.bytes().size(), batch.header().timestampMillis());
    hedged = false;
  }

  void onOffer(Peer sender, ReplicationFrame.Offer offer) {
    if (isCurrent(sender, offer.requestId())) {
      offered = offer.received();
      parentRooted = offer.rooted();
      parentSlow = offer.slow();
    }
  }

  /**
   * Switches to {@code peer}, which has the prefix {@code knownPrefix} at least. The previous
   * parent keeps sending live batches until the new one's first batch arrives.
   */
  void start(Peer peer, long knownPrefix, boolean hedged) {
    cancelPreviousParent();
    Peer previous = parent;
    if (previous != null && !previous.equals(peer)) {
      PeerFrame cancel = new ReplicationFrame.Cancel(stream.getId(), requestId);
      cancelPrevious = () -> previous.send(cancel);
      if (backlog) {
        cancelPreviousParent();
      }
    }
    parent = peer;
    parentEpoch = peer.getEpoch();
    startedAt = context.getNow();
    requestId = context.generateId() >>> Integer.SIZE;
    offered = knownPrefix;
    this.hedged = hedged;
    parentRooted = false;
    parentSlow = false;
    creditedDurable = 0;
    creditedWaiting = 0;
    creditSentAt = context.getNow();
    peer.requireFastPings();
    peer.send(
        new ReplicationFrame.Fetch(
            stream.getId(), requestId, stream.getReceived() + 1, windowBytes));
  }

  /** Gives the next request, and the credits of the next {@code duration}, no window. */
  void closeWindowFor(long duration) {
    windowBytes = 0;
    windowClosedUntil = context.getNow() + duration;
  }

  /**
   * Tells the parent of a new durable or waiting prefix, a much larger window or a much shorter
   * lead.
   */
  void sendCredit(int availableBytes, long waiting) {
    int newWindowBytes = context.getNow() < windowClosedUntil ? 0 : availableBytes;
    int leadMillis =
        backlog && hasRemoteParent() && context.isEnabled(Rule.STREAMS_ADVANCE_TOGETHER)
            ? readAhead.getLeadMillis()
            : 0;
    boolean due =
        stream.getDurable() > creditedDurable
            || (backlog && waiting > creditedWaiting)
            || newWindowBytes > 2L * windowBytes
            || leadMillis < creditedLeadMillis * 0.8 - 50
            || context.getAge(creditSentAt) > KEEPALIVE_INTERVAL;
    if (parent == null) {
      windowBytes = newWindowBytes;
    } else if (due) {
      windowBytes = newWindowBytes;
      creditedDurable = stream.getDurable();
      creditSentAt = context.getNow();
      creditedWaiting = waiting;
      creditedLeadMillis = leadMillis;
      parent.send(
          new ReplicationFrame.Credit(
              stream.getId(),
              requestId,
              creditedDurable,
              stream.getKept(),
              waiting,
              windowBytes,
              leadMillis));
    }
  }

  /** Drops a parent whose link has failed since the request. */
  void cancelIfParentFailed() {
    if (parent != null && (!parent.isUsable() || parent.getEpoch() != parentEpoch)) {
      cancel();
    }
  }

  void cancel() {
    cancelPreviousParent();
    if (parent != null) {
      parent.send(new ReplicationFrame.Cancel(stream.getId(), requestId));
      parent = null;
    }
  }

  void cancelPreviousParent() {
    if (cancelPrevious != null) {
      cancelPrevious.run();
      cancelPrevious = null;
    }
  }
}
