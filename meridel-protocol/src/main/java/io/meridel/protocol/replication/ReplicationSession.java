package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.view.CurrentView;
import io.meridel.storage.BatchLocation;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.ReplicationFrame.Route;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the live batches of one stream to one child, within the child's credit. */
final class ReplicationSession {
  /** Ends a session whose cancellation was lost. */
  static final long CREDIT_TIMEOUT_MICROS =
      StreamFetch.IDLE_TIMEOUT_MICROS + FetchRequest.KEEPALIVE_MICROS;

  /** What a session has sent cannot be recalled if the child moves on, so it starts small. */
  private static final int INITIAL_WINDOW_BYTES = 256 << 10;

  private static final int MAX_PARALLEL_READS = 256;
  private static final int MAX_READ_BYTES = 8 << 20;

  private record InFlight(BatchLocation location, long sentAt) {}

  private final Context context;
  private final CurrentView view;
  private final RecentSyncs recentSyncs;
  private final Peer child;
  private final long childEpoch;
  private final StreamState stream;
  private final long requestId;
  private final long requester;
  private final Consumer<ReplicationSession> readListener;
  private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();

  private boolean closed;
  private boolean loadingIndex;
  private long nextSequence;
  private long prefetchedSequence;
  private long unreadableSequence = Long.MAX_VALUE;
  private long inFlightBytes;
  private long creditedBytes;
  private int readCount;
  private long readBytes;
  private int windowBytes;
  private long creditedAt;
  private long offeredAt;
  private long offeredAcknowledged;

  /** {@code readListener} gets the session when the end of a read may let it send more. */
  ReplicationSession(
      Context context,
      CurrentView view,
      RecentSyncs recentSyncs,
      Peer child,
      StreamState stream,
      ReplicationFrame.Fetch fetch,
      Consumer<ReplicationSession> readListener) {
    this.context = context;
    this.view = view;
    this.recentSyncs = recentSyncs;
    this.child = child;
    this.childEpoch = child.getEpoch();
    this.stream = stream;
    this.requestId = fetch.requestId();
    this.requester = fetch.requester();
    this.readListener = readListener;
    this.nextSequence = fetch.firstSequence();
    this.windowBytes = fetch.windowBytes();
    this.creditedAt = context.getNow();
  }

  StreamState getStream() {
    return stream;
  }

  Peer getChild() {
    return child;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isServing(Peer peer, long id) {
    return !closed && id == requestId && peer.equals(child);
  }

  /** Returns whether the requester is in this site, and has been sent all received batches. */
  boolean isCaughtUpInSite() {
    return isInSite() && nextSequence > stream.getReceived();
  }

  void onCredit(ReplicationFrame.Credit credit) {
    creditedAt = context.getNow();
    windowBytes = credit.windowBytes();
    nextSequence = Math.max(nextSequence, credit.durable() + 1);
    while (!inFlight.isEmpty()
        && inFlight.element().location().lastSequence() <= credit.durable()) {
      int length = inFlight.remove().location().length();
      inFlightBytes -= length;
      creditedBytes += length;
    }
  }

  void onResend(ReplicationFrame.Resend resend) {
    for (InFlight batch : inFlight) {
      long sequence = batch.location().firstSequence();
      if (sequence >= resend.firstSequence() && sequence <= resend.lastSequence()) {
        readAndSend(batch.location());
      }
    }
  }

  void sendOffer(Route route) {
    if (!closed) {
      offeredAt = context.getNow();
      offeredAcknowledged = stream.getAcknowledged();
      child.send(
          new ReplicationFrame.Offer(
              stream.getId(),
              requestId,
              stream.getReceived(),
              stream.getDurable(),
              offeredAcknowledged,
              route));
    }
  }

  /** Sends what the credit allows. The child must fetch those up to {@code backlogSequence}. */
  void sendBatches(long backlogSequence) {
    if (!closed && nextSequence <= backlogSequence && !isAwaitedByView()) {
      reportMissing(nextSequence);
    }
    while (!closed
        && nextSequence <= Math.min(stream.getReceived(), unreadableSequence - 1)
        && inFlightBytes < Math.min(windowBytes, computePathWindow())
        && readCount < MAX_PARALLEL_READS
        && readBytes < MAX_READ_BYTES
        && !isLoadingIndex()) {
      BatchLocation location = context.getLog().findBatch(stream.getId(), nextSequence);
      if (location == null) {
        reportMissing(nextSequence);
      } else {
        startRead(location);
      }
    }
  }

  /** Runs the timers. Returns false once the session is closed. */
  boolean runTimers(Route route) {
    if (context.getAge(creditedAt) > CREDIT_TIMEOUT_MICROS + child.getPathAllowance()
        || !child.isUsable()
        || child.getEpoch() != childEpoch) {
      end();
    }
    if (closed) {
      return false;
    }
    long offerInterval =
        stream.getAcknowledged() > offeredAcknowledged ? SECOND / 2 : FetchRequest.KEEPALIVE_MICROS;
    if (context.getAge(offeredAt) >= offerInterval) {
      sendOffer(route);
    }
    child.requireFastPings();
    return true;
  }

  /** Makes the child repeat its request. */
  void end() {
    if (!closed) {
      child.send(new ReplicationFrame.SessionEnded(stream.getId(), requestId, 0));
      close();
    }
  }

  void close() {
    closed = true;
    inFlight.clear();
  }

  /**
   * Returns whether the requester shares a view with the stream's sequencer. All live traffic of
   * that view then waits for the stream, so its batches are never backlog, however late they are.
   */
  private boolean isAwaitedByView() {
    return view.contains(requester) && view.contains(stream.getSequencer());
  }

  private boolean isInSite() {
    return child.isLocal() && requester == child.getId();
  }

  /** Grows with each credit, until the path to another site holds a second of batches. */
  private long computePathWindow() {
    boolean congested =
        !child.isLocal()
            && !inFlight.isEmpty()
            && context.getAge(inFlight.element().sentAt()) > SECOND + child.getPathAllowance();
    return INITIAL_WINDOW_BYTES + (congested ? INITIAL_WINDOW_BYTES : 3 * creditedBytes);
  }

  /** Loads the next batch's location in the background, only once, so that a failure ends. */
  private boolean isLoadingIndex() {
    if (!loadingIndex && prefetchedSequence != nextSequence) {
      prefetchedSequence = nextSequence;
      loadingIndex =
          context
              .getLog()
              .prefetchLocation(
                  stream.getId(),
                  nextSequence,
                  () -> {
                    loadingIndex = false;
                    readListener.accept(this);
                  });
    }
    return loadingIndex;
  }

  /** The child cancels the request when it has the batches before {@code sequence}. */
  private void reportMissing(long sequence) {
    if (sequence < unreadableSequence) {
      unreadableSequence = sequence;
      child.send(new ReplicationFrame.SessionEnded(stream.getId(), requestId, sequence));
    }
  }

  private void startRead(BatchLocation location) {
    nextSequence = location.lastSequence() + 1;
    inFlight.add(new InFlight(location, context.getNow()));
    inFlightBytes += location.length();
    readAndSend(location);
  }

  private void readAndSend(BatchLocation location) {
    readCount++;
    readBytes += location.length();
    context.getLog().readBatch(location, batch -> finishRead(location, batch));
  }

  private void finishRead(BatchLocation location, @Nullable Batch batch) {
    if (readCount >= MAX_PARALLEL_READS || readBytes >= MAX_READ_BYTES) {
      readListener.accept(this);
    }
    readCount--;
    readBytes -= location.length();
    if (closed) {
      return;
    }
    if (batch == null) {
      reportMissing(location.firstSequence());
    } else {
      Frontier durable = isInSite() ? recentSyncs.getDurable() : Frontier.EMPTY;
      ReplicationFrame.Transfer transfer = new ReplicationFrame.Transfer(requestId, batch);
      child.send(
          Lane.LIVE,
          durable.isEmpty()
              ? transfer
              : new ReplicationFrame.TransferWithProgress(durable, transfer));
    }
  }
}
