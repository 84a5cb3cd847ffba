package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Peer;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.membership.CurrentView;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.Batch;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Serves one stream to one child, from memory or disk, within the child's credit. */
final class Feed {
  private static final long CREDIT_TIMEOUT = 4 * SECOND;
  private static final long OFFER_INTERVAL = SECOND;

  /** A new feed starts small, since the frames of one that it replaces may still be queued. */
  private static final int INITIAL_WINDOW_BYTES = 2 << 20;

  private static final int MAX_PARALLEL_READS = 32;
  private static final int MAX_READ_BYTES = 8 << 20;

  private record InFlight(BatchLocation location, long sentAt) {}

  /** A read in progress. Reads may finish in any order, and batches must leave in stream order. */
  private static final class Read {
    final int length;
    final Mode mode;
    boolean finished;
    @Nullable Batch batch;

    Read(int length, Mode mode) {
      this.mode = mode;
      this.length = length;
    }
  }

  /** The lanes are separate connections, so a feed changes lanes only at a credited position. */
  private enum Mode {
    LIVE,
    BACKLOG,
    /** Live batches follow the backlog on its lane, until that is credited. */
    CAUGHT_UP,
    CLOSED
  }

  private final Context context;
  private final CurrentView view;
  private final Peer child;
  private final StreamState stream;
  private final long requestId;
  private final BacklogWindow backlogWindow;
  private final ReadLatency readLatency;
  private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();

  /** The batches in flight that take a part of the link's backlog window. */
  private final ArrayDeque<InFlight> pacedInFlight = new ArrayDeque<>();

  private final ArrayDeque<Read> reads = new ArrayDeque<>();
  private Mode mode = Mode.LIVE;
  private long nextSequence;
  private long lastBacklogSequence;
  private long inFlightBytes;
  private long creditedBytes;
  private long readBytes;
  private long unpacedBytes;
  private int windowBytes;
  private int leadMillis;
  private long creditedAt;
  private long offeredAt;
  private boolean offeredRooted;

  Feed(
      Context context,
      CurrentView view,
      Peer child,
      StreamState stream,
      ReplicationFrame.Fetch fetch,
      BacklogWindow backlogWindow,
      ReadLatency readLatency) {
    this.readLatency = readLatency;
    this.context = context;
    this.view = view;
    this.child = child;
    this.stream = stream;
    this.requestId = fetch.requestId();
    this.backlogWindow = backlogWindow;
    this.nextSequence = fetch.firstSequence();
    this.windowBytes = fetch.windowBytes();
    this.creditedAt = context.getNow();
  }

  long getStreamId() {
    return stream.getId();
  }

  long getNextSequence() {
    return nextSequence;
  }

  int getLeadMillis() {
    return leadMillis;
  }

  boolean isServing(long id) {
    return mode != Mode.CLOSED && id == requestId;
  }

  boolean isPaced() {
    return mode == Mode.BACKLOG;
  }

  /**
   * Lets a paced feed send a little more than its stream grows, whatever the link's delay. Delay
   * from busy processors would otherwise keep a feed that once fell behind from catching up. A
   * stream that is far ahead of the others needs no such minimum. Backlog that enters the site has
   * been paced once, and counts as growth inside it.
   */
  void onAppended(boolean backlog) {
    boolean exempt =
        isPaced() && (!backlog || child.isLocal()) && leadMillis < ReadAhead.LONG_LEAD_MILLIS / 2;
    BatchLocation location =
        exempt ? context.getLog().findBatch(stream.getId(), stream.getReceived()) : null;
    if (location != null) {
      unpacedBytes = Math.min(unpacedBytes + location.length() * 9L / 8, INITIAL_WINDOW_BYTES);
    }
  }

  void onCredit(ReplicationFrame.Credit credit) {
    creditedAt = context.getNow();
    windowBytes = credit.windowBytes();
    leadMillis = credit.leadMillis();
    nextSequence = Math.max(nextSequence, credit.durable() + 1);
    while (!inFlight.isEmpty()
        && inFlight.element().location().lastSequence() <= credit.durable()) {
      InFlight batch = inFlight.remove();
      int length = batch.location().length();
      inFlightBytes -= length;
      creditedBytes += length;
    }
    // A batch that waits for the child's log must not keep its own dependencies off the link.
    long arrivedSequence = Math.max(credit.durable(), credit.waiting());
    while (!pacedInFlight.isEmpty()
        && pacedInFlight.element().location().lastSequence() <= arrivedSequence) {
      InFlight batch = pacedInFlight.remove();
      backlogWindow.onAcknowledged(
          batch.location().length(), context.getAge(batch.sentAt()), leadMillis);
    }
    if (mode == Mode.CAUGHT_UP && credit.durable() >= lastBacklogSequence) {
      switchToLiveLane();
    }
  }

  void sendOffer(boolean rooted) {
    if (mode != Mode.CLOSED) {
      offeredAt = context.getNow();
      offeredRooted = rooted;
      child.send(
          new ReplicationFrame.Offer(
              stream.getId(),
              requestId,
              stream.getReceived(),
              stream.getDurable(),
              stream.getAcknowledged(),
              rooted,
              readLatency.isSlow()));
    }
  }

  /**
   * Sends what the credit allows. Batches up to {@code backlogSequence} are backlog. Returns
   * whether the call must be repeated without a new batch or credit.
   */
  boolean sendBatches(long backlogSequence) {
    while (mode != Mode.CLOSED
        && nextSequence <= stream.getReceived()
        && inFlightBytes < Math.min(windowBytes, INITIAL_WINDOW_BYTES + 3 * creditedBytes)) {
      if (!isAwaitedByView() && (nextSequence <= backlogSequence || mode == Mode.BACKLOG)) {
        if (mode == Mode.LIVE && !(inFlight.isEmpty() && reads.isEmpty())) {
          return !reads.isEmpty();
        }
        mode = Mode.BACKLOG;
      } else if (mode == Mode.BACKLOG) {
        mode = Mode.CAUGHT_UP;
        // The switch resends what is in flight, so it waits until the old batches have passed.
        lastBacklogSequence = stream.getReceived();
      }
      if (reads.size() >= MAX_PARALLEL_READS
          || readBytes >= MAX_READ_BYTES
          || (isPaced() && unpacedBytes <= 0 && !backlogWindow.isOpen())) {
        return true;
      }
      BatchLocation location = context.getLog().findBatch(stream.getId(), nextSequence);
      if (location == null) {
        // The child must get the batches in flight before it looks for another parent.
        if (inFlight.isEmpty()) {
          end(true);
        }
        return false;
      }
      startRead(location);
    }
    if (mode == Mode.BACKLOG && nextSequence > stream.getReceived()) {
      mode = Mode.CAUGHT_UP;
      lastBacklogSequence = stream.getReceived();
    }
    return false;
  }

  /** Runs the timers. Returns false once the feed is closed. */
  boolean tick(boolean rooted) {
    if (context.getAge(creditedAt) > CREDIT_TIMEOUT || !child.isUsable()) {
      end(false);
    }
    if (rooted != offeredRooted || context.getAge(offeredAt) > OFFER_INTERVAL) {
      sendOffer(rooted);
    }
    if (mode == Mode.CLOSED) {
      return false;
    }
    child.requireFastPings();
    backlogWindow.retain();
    return true;
  }

  void end(boolean missing) {
    if (mode != Mode.CLOSED) {
      child.send(new ReplicationFrame.FeedEnded(stream.getId(), requestId, missing));
      close();
    }
  }

  void close() {
    mode = Mode.CLOSED;
    pacedInFlight.forEach(batch -> backlogWindow.onDiscarded(batch.location().length()));
    pacedInFlight.clear();
    inFlight.clear();
    for (Read read : reads) {
      if (read.batch != null) {
        read.batch.bytes().release();
      }
    }
    reads.clear();
  }

  /**
   * Returns whether the child shares a view with the stream's sequencer. All live traffic of that
   * view then waits for the stream, so its batches are never backlog, however late they are.
   */
  private boolean isAwaitedByView() {
    return view.contains(child.getId()) && view.contains(stream.getSequencer());
  }

  /** Resends the live batches in flight, since waiting for their credit would stall the stream. */
  private void switchToLiveLane() {
    mode = Mode.LIVE;
    if (!inFlight.isEmpty()) {
      nextSequence = inFlight.element().location().firstSequence();
    }
    inFlight.clear();
    inFlightBytes = 0;
  }

  private void startRead(BatchLocation location) {
    nextSequence = location.lastSequence() + 1;
    boolean paced = isPaced() && unpacedBytes <= 0;
    inFlight.add(new InFlight(location, context.getNow()));
    inFlightBytes += location.length();
    unpacedBytes -= unpacedBytes > 0 ? location.length() : 0;
    if (paced) {
      pacedInFlight.add(inFlight.getLast());
      backlogWindow.onSent(location.length());
    }
    Read read = new Read(location.length(), mode);
    reads.add(read);
    readBytes += read.length;
    long startedAt = context.getNow();
    context
        .getLog()
        .readBatch(
            location,
            batch -> {
              readLatency.record(startedAt);
              finishRead(read, batch);
            });
  }

  private void finishRead(Read read, @Nullable Batch batch) {
    if (mode == Mode.CLOSED) {
      return;
    }
    read.finished = true;
    read.batch = batch;
    if (batch != null) {
      batch.bytes().retain();
    }
    while (!reads.isEmpty() && reads.element().finished) {
      Read next = reads.remove();
      readBytes -= next.length;
      if (next.batch == null) {
        end(true);
        return;
      }
      child.send(
          next.mode == Mode.LIVE ? Lane.LIVE : Lane.BACKLOG,
          new ReplicationFrame.Transfer(requestId, next.mode == Mode.BACKLOG, next.batch));
      next.batch.bytes().release();
    }
  }
}
