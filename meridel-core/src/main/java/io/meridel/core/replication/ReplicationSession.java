package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Peer;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.DelayController;
import io.meridel.core.stream.StreamState;
import io.meridel.core.view.CurrentView;
import io.meridel.wire.Batch;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.ReplicationFrame.Route;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves one stream to one child, from memory or disk, within the child's credit. */
final class ReplicationSession {
  /** Ends a session whose cancellation was lost. */
  static final long CREDIT_TIMEOUT_MICROS =
      StreamFetch.IDLE_TIMEOUT_MICROS + FetchRequest.KEEPALIVE_MICROS;

  /** What a session has sent cannot be recalled if the child moves on, so it starts small. */
  private static final int INITIAL_WINDOW_BYTES = 256 << 10;

  private static final int MAX_UNPACED_BYTES = 2 << 20;

  private static final int MAX_PARALLEL_READS = 256;
  private static final int MAX_READ_BYTES = 8 << 20;

  private record InFlight(BatchLocation location, long sentAt) {}

  private final Context context;
  private final CurrentView view;
  private final Peer child;
  private final long childEpoch;
  private final StreamState stream;
  private final long requestId;
  private final long requester;
  private final BacklogWindow backlogWindow;
  private final ReadLatency readLatency;
  private final Consumer<ReplicationSession> readListener;
  private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();

  /** The batches in flight that take a part of the link's backlog window. */
  private final ArrayDeque<InFlight> pacedInFlight = new ArrayDeque<>();

  /** Set from the first old batch until the session has caught up. */
  private boolean backlog;

  private boolean closed;
  private boolean loadingIndex;
  private long nextSequence;
  private long prefetchedSequence;
  private long unreadableSequence = Long.MAX_VALUE;
  private long inFlightBytes;
  private long creditedBytes;
  private int readCount;
  private long readBytes;
  private long unpacedBytes;
  private int windowBytes;
  private int leadMillis;
  private long creditedAt;
  private long offeredAt;
  private long offeredAcknowledged;

  /** {@code readListener} gets the session when the end of a read may let it send more. */
  ReplicationSession(
      Context context,
      CurrentView view,
      Peer child,
      StreamState stream,
      ReplicationFrame.Fetch fetch,
      BacklogWindow backlogWindow,
      ReadLatency readLatency,
      Consumer<ReplicationSession> readListener) {
    this.context = context;
    this.view = view;
    this.child = child;
    this.childEpoch = child.getEpoch();
    this.stream = stream;
    this.requestId = fetch.requestId();
    this.requester = fetch.requester();
    this.backlogWindow = backlogWindow;
    this.readLatency = readLatency;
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

  long getNextSequence() {
    return nextSequence;
  }

  int getLeadMillis() {
    return leadMillis;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isServing(Peer peer, long id) {
    return !closed && id == requestId && peer.equals(child);
  }

  /**
   * Lets a paced session send more than its stream grows, whatever the link's delay. Delay from
   * busy processors would otherwise keep a session that once fell behind from catching up. A stream
   * that is far ahead of the others needs no such minimum. Backlog that enters the site has been
   * paced once, and counts as growth inside it.
   */
  void onAppended(int length, boolean appendedBacklog) {
    if (backlog
        && (!appendedBacklog || child.isLocal())
        && leadMillis < TransferLeadEstimator.LONG_LEAD_MILLIS / 2) {
      unpacedBytes =
          Math.min(
              unpacedBytes + (long) (length * DelayController.MIN_RATE_TO_GROWTH),
              MAX_UNPACED_BYTES);
    }
  }

  void onCredit(ReplicationFrame.Credit credit) {
    creditedAt = context.getNow();
    windowBytes = credit.windowBytes();
    leadMillis = credit.leadMillis();
    nextSequence = Math.max(nextSequence, credit.durable() + 1);
    while (!inFlight.isEmpty()
        && inFlight.element().location().lastSequence() <= credit.durable()) {
      int length = inFlight.remove().location().length();
      inFlightBytes -= length;
      creditedBytes += length;
    }
    // A batch that waits for the child's log must not keep its own dependencies off the link.
    long arrivedSequence = Math.max(credit.durable(), credit.waiting());
    while (!pacedInFlight.isEmpty()
        && pacedInFlight.element().location().lastSequence() <= arrivedSequence) {
      InFlight batch = pacedInFlight.remove();
      backlogWindow.onAcknowledged(
          new LinkController.Acknowledgement(
              batch.location().length(), context.getAge(batch.sentAt()), leadMillis));
    }
  }

  void onResend(ReplicationFrame.Resend resend) {
    for (InFlight batch : inFlight) {
      long sequence = batch.location().firstSequence();
      if (sequence >= resend.firstSequence() && sequence <= resend.lastSequence()) {
        readAndSend(batch.location(), false);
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
              route,
              readLatency.isSlow()));
    }
  }

  /**
   * Sends what the credit allows. Batches up to {@code backlogSequence} are backlog, which takes
   * the link's window only with {@code hasTurn}. Returns whether the session waits for that window.
   */
  boolean sendBatches(long backlogSequence, boolean hasTurn) {
    while (!closed
        && nextSequence <= Math.min(stream.getReceived(), unreadableSequence - 1)
        && inFlightBytes < Math.min(windowBytes, computePathWindow())
        && readCount < MAX_PARALLEL_READS
        && readBytes < MAX_READ_BYTES) {
      backlog = !isAwaitedByView() && (backlog || nextSequence <= backlogSequence);
      if (needsLinkWindow() && !(hasTurn && backlogWindow.isOpen())) {
        return true;
      }
      if (isLoadingIndex()) {
        return false;
      }
      BatchLocation location = context.getLog().findBatch(stream.getId(), nextSequence);
      if (location == null) {
        reportMissing(nextSequence);
      } else {
        startRead(location);
      }
    }
    backlog &= nextSequence <= stream.getReceived();
    return false;
  }

  /** Runs the timers. Returns false once the session is closed. */
  boolean runTimers(Route route) {
    if (context.getAge(creditedAt) > CREDIT_TIMEOUT_MICROS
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
    backlogWindow.retain();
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
    pacedInFlight.forEach(batch -> backlogWindow.onDiscarded(batch.location().length()));
    pacedInFlight.clear();
    inFlight.clear();
  }

  /**
   * Returns whether the requester shares a view with the stream's sequencer. All live traffic of
   * that view then waits for the stream, so its batches are never backlog, however late they are.
   */
  private boolean isAwaitedByView() {
    return view.contains(requester) && view.contains(stream.getSequencer());
  }

  /**
   * A site peer in this server's view gets backlog that was paced as it entered the site, so only
   * its credit limits it. One that is catching up reads stored history, which could fill the
   * network.
   */
  private boolean needsLinkWindow() {
    return backlog
        && unpacedBytes <= 0
        && !(child.isLocal() && child.getId() == requester && view.contains(requester));
  }

  /** Grows with each credit, until the path to another site holds a second of batches. */
  private long computePathWindow() {
    boolean congested =
        !child.isLocal()
            && !backlog
            && !inFlight.isEmpty()
            && context.getAge(inFlight.element().sentAt()) > SECOND;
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

    boolean paced = needsLinkWindow();
    inFlight.add(new InFlight(location, context.getNow()));
    inFlightBytes += location.length();
    unpacedBytes -= unpacedBytes > 0 ? location.length() : 0;
    if (paced) {
      pacedInFlight.add(inFlight.getLast());
      backlogWindow.onSent(location.length());
    }
    readAndSend(location, backlog);
  }

  private void readAndSend(BatchLocation location, boolean sentAsBacklog) {
    readCount++;
    readBytes += location.length();
    long startedAt = context.getNow();
    context
        .getLog()
        .readBatch(
            location,
            batch -> {
              readLatency.recordRead(startedAt);
              finishRead(location, sentAsBacklog, batch);
            });
  }

  private void finishRead(BatchLocation location, boolean sentAsBacklog, @Nullable Batch batch) {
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
      child.send(
          sentAsBacklog ? Lane.BACKLOG : Lane.LIVE,
          new ReplicationFrame.Transfer(requestId, sentAsBacklog, batch));
    }
  }
}
