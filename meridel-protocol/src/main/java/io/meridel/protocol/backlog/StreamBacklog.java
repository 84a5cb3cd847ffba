package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.backlog.HolderMap.Holder;
import io.meridel.protocol.backlog.PathSelector.Choice;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.Ids;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The range fetch of one stream. It decides which gap is requested next, how long, and from whom.
 */
final class StreamBacklog {
  /** Messages can be larger than the latest ones, and the holder then stops early. */
  static final int MAX_BYTES_TO_ESTIMATE = 2;

  static final long MIN_WINDOW_BYTES = 128 << 10;
  private static final int REQUESTS_PER_WINDOW = 4;
  private static final int LOOKAHEAD_WINDOWS = 4;
  private static final double GRANT_LEAD_SECONDS = 0.3;

  private final FetchServices services;
  private final Context context;
  private final StreamState stream;
  private final RangeBuffer buffer;
  private final HolderMap holders;
  private final HolderDiscovery discovery;
  private final StreamMeter meter;
  private final StreamTransfers transfers;

  /** The bytes beyond the received prefix that this stream's share of the window allows. */
  private long windowBytes = MIN_WINDOW_BYTES;

  /** Its share of the bytes that may be requested and not delivered. */
  private long maxLeadBytes = Long.MAX_VALUE;

  /** The stream's part of the rate of delivery. */
  private double share = 1;

  /** The first sequence number that the last plan found no holder for, or 0. */
  private long unlocatedSequence;

  /** The last sequence number to fetch, once the rest is recent enough to arrive live. */
  private long finalSequence = Long.MAX_VALUE;

  /** The window that has stopped the last request. Until the next tick no other link is tried. */
  private @Nullable LinkWindow closedWindow;

  /** The value of {@link #closedWindow} before the last tick, for the log. */
  private @Nullable LinkWindow lastClosedWindow;

  private long sampledSequence = Long.MAX_VALUE;
  private long sampledAt;
  private long pausedUntil;

  StreamBacklog(FetchServices services, StreamState stream) {
    this.services = services;
    this.context = services.context();
    this.stream = stream;
    this.buffer = new RangeBuffer(stream.getId());
    this.holders = new HolderMap(stream);
    this.discovery = new HolderDiscovery(context, services.links(), stream);
    this.meter = new StreamMeter(stream);
    this.transfers = new StreamTransfers(services, stream, buffer, holders, meter);
  }

  StreamState getStream() {
    return stream;
  }

  RangeBuffer getBuffer() {
    return buffer;
  }

  HolderMap getHolders() {
    return holders;
  }

  StreamTransfers getTransfers() {
    return transfers;
  }

  StreamMeter getMeter() {
    return meter;
  }

  /** Returns whether the stream uses a share of the window. */
  boolean isTransferring() {
    return !transfers.isEmpty() || buffer.getByteCount() > 0;
  }

  void setShare(double share, long windowBytes, long maxLeadBytes) {
    this.share = share;
    this.windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes);
    this.maxLeadBytes = maxLeadBytes;
  }

  /** A side stream is acknowledged while it is held, so its copies must not wait for delivery. */
  boolean mayHoldMore() {
    return stream.isSideStream() || services.sink().getHeldBytes(stream) < maxLeadBytes;
  }

  /** Returns how much backlog of all streams is delivered before this stream's first gap. */
  double computeLead() {
    long requestedCount = transfers.findGap(stream.getReceived() + 1) - stream.getReceived() - 1;
    return (services.sink().getHeldBytes(stream) + requestedCount * meter.getMessageBytes())
        / share;
  }

  /** Returns whether {@code sequence} has arrived, or a responsive server is known to have it. */
  boolean hasHolder(long sequence) {
    return buffer.findUncovered(sequence) > sequence || !holders.listHolders(sequence).isEmpty();
  }

  /** Returns whether a batch that a reachable server has is urgently needed and does not arrive. */
  boolean isStalled() {
    return transfers.measureStallMicros()
            > SECOND + services.links().getTransferAllowance(stream.getSite())
        && hasHolder(stream.getReceived() + 1);
  }

  /** Returns whether all of the stream's batches here are delivered, and no holder has the next. */
  boolean isUnreachable() {
    return stream.getDeliveryAppended() == stream.getReceived()
        && !hasHolder(stream.getReceived() + 1);
  }

  String describeStall() {
    long next = stream.getReceived() + 1;
    OpenRequest request = transfers.findRequest(next);
    String state;
    if (request != null) {
      state =
          "was requested %d ms ago from %s %s"
              .formatted(
                  context.getAge(request.sentAt) / Context.MILLISECOND,
                  switch (request.choice.role()) {
                    case HOLDER -> "a holder at";
                    case OWNER -> "the owner";
                    case PARENT_SITE -> "the parent site at";
                  },
                  request.route.peer().getInfo().name());
    } else if (buffer.find(next) != null) {
      state =
          "waits for the log, with %d unsynced KiB"
              .formatted(services.sink().getUnsyncedBytes() >> 10);
    } else {
      state =
          "is not requested, with %d KiB of credit and %s"
              .formatted(
                  Math.min(services.sink().computeCreditBytes(stream), computeUnheldLeadBytes())
                      >> 10,
                  lastClosedWindow == null ? "no closed window" : lastClosedWindow.describeUse());
    }
    return "backlog has waited %d ms for batch %s:%d of %s, which %s; it has %d known holders, and %s"
        .formatted(
            transfers.measureStallMicros() / Context.MILLISECOND,
            Ids.format(stream.getId()),
            next,
            stream.getSite(),
            state,
            holders.listHolders(next).size(),
            transfers.describeFailures());
  }

  boolean isFinished() {
    return stream.getReceived() >= computeEnd();
  }

  /** Releases what the log has by now, and requests the gaps of {@code demands}. */
  void serveDemands(Iterable<ServedRange> demands) {
    transfers.dropPrefix(stream.getReceived());
    unlocatedSequence = 0;
    // An owner that trails its site keeps a part of its memory for its own window.
    long maxUsedBytes = services.credit().getMemoryBytes() * 7 / 8;
    OpenRequest first = transfers.findRequest(stream.getReceived() + 1);
    for (ServedRange demand : demands) {
      if (first != null && demand.getNextSequence() <= first.lastSequence) {
        first.demanded = true;
      }
      if (!demand.isFromSitePeer()) {
        continue;
      }
      // The answers end at the demand's maxBytes, and no window has admitted more.
      long lastAnswered =
          demand.getNextSequence() + countMessages(demand.getRequest().maxBytes()) - 1;
      long last = Math.min(Math.min(demand.getLastSequence(), lastAnswered), stream.getKnown());
      for (long sequence =
              transfers.findGap(Math.max(stream.getReceived() + 1, demand.getNextSequence()));
          sequence <= last && mayRequest(sequence, maxUsedBytes);
          sequence = transfers.findGap(sequence)) {
        Choice choice =
            services
                .selector()
                .selectForPeer(stream, locate(sequence), demand.getRequest().delegatedSite());
        if (choice == null) {
          break;
        }
        transfers.sendRequest(choice, sequence, last, demand.getRequest().maxBytes());
      }
    }
    if (holders.isScattered()) {
      discovery.queryAhead(countLookaheadMessages());
      discovery.queryDetours(
          services.detours().listDetourLinks(stream.getSite()), countLookaheadMessages());
    }
  }

  /**
   * Requests the first gap if the credit allows it. Returns whether it did. {@code onClosedWindow}
   * gets the window of the link if only that prevents it.
   */
  boolean requestNextRange(Consumer<LinkWindow> onClosedWindow) {
    long next = stream.getReceived() + 1;
    long sequence = transfers.findGap(next);
    long allowedBytes =
        Math.min(
            Math.max(windowBytes, (long) (4 * meter.getBatchBytes())),
            Math.min(services.sink().computeCreditBytes(stream), computeUnheldLeadBytes()));
    if (sequence > computeEnd() || !mayRequest(sequence, services.credit().getMemoryBytes())) {
      return false;
    }
    if (allowedBytes <= 0 || sequence >= next + countMessages(allowedBytes)) {
      if (sequence == next && isStarving()) {
        locate(sequence);
      }
      return false;
    }
    if (closedWindow != null && !closedWindow.isOpen()) {
      onClosedWindow.accept(closedWindow);
      return false;
    }
    closedWindow = null;
    List<Holder> candidates = locate(sequence);
    Choice choice =
        services.selector().selectForSelf(stream, candidates, findOwner(sequence, candidates));
    if (choice == null) {
      return false;
    }
    LinkWindow window = choice.window();
    if (window != null && !window.isOpen() && !mayExceedWindow(sequence, candidates, window)) {
      closedWindow = window;
      onClosedWindow.accept(window);
      return false;
    }
    long length = computeRequestLength(window);
    long maxBytes = (long) (MAX_BYTES_TO_ESTIMATE * length * meter.getMessageBytes());
    transfers.sendRequest(
        choice,
        sequence,
        Math.min(sequence | (length - 1), computeEnd()),
        Math.clamp(maxBytes, 1, 2 * BacklogCredit.MAX_REQUEST_BYTES));
    return true;
  }

  /** Asks who has the first gap without a known holder, if that is due. Returns whether it did. */
  boolean locateGap() {
    return unlocatedSequence > 0
        && discovery.queryMissing(unlocatedSequence, countLookaheadMessages());
  }

  /**
   * Cancels the delegated requests that could wait for {@code demand} in a cycle. Those that remain
   * lead only to higher ranks.
   */
  void onDemand(ServedRange demand) {
    for (OpenRequest request :
        transfers.listRequests(demand.getNextSequence(), demand.getLastSequence())) {
      Peer owner = request.path.peer();
      if (request.choice.isDelegated()
          && (owner.equals(demand.getPeer())
              || !services.owners().outranksSelf(owner, computePieceKey(request.firstSequence)))) {
        transfers.cancel(request);
      }
    }
  }

  /** Returns the batch that starts at {@code sequence}, which must follow the end of another. */
  RangeBuffer.@Nullable Entry findNextBatch(long sequence) {
    RangeBuffer.Entry entry = buffer.find(sequence);
    if (entry == null
        && sequence == stream.getReceived() + 1
        && buffer.findUncovered(sequence) > sequence) {
      // The holder's batch that contains this sequence number starts before it.
      transfers.dropPrefix(
          Math.min(buffer.findUncovered(sequence), buffer.findNextStart(sequence)) - 1);
      pausedUntil = context.getNow() + Timing.REFRESH_INTERVAL_MICROS;
    }
    return entry;
  }

  /** Times the requests, and ends the fetch once it has all that was known a moment ago. */
  void tick(long roundTripMicros) {
    lastClosedWindow = closedWindow;
    closedWindow = null;
    transfers.tick(roundTripMicros, isStarving());
    if (context.getAge(sampledAt) >= SECOND / 4 + 3 * roundTripMicros / 2) {
      if (stream.getReceived() >= sampledSequence) {
        finalSequence = Math.min(finalSequence, stream.getKnown());
      }
      sampledSequence = stream.getKnown();
      sampledAt = context.getNow();
      holders.prune();
    }
  }

  /** Ends the fetch. What it has learned stays valid for another one. */
  void close() {
    transfers.cancelAll();
    transfers.dropPrefix(Long.MAX_VALUE - 1);
    finalSequence = Long.MAX_VALUE;
    sampledSequence = Long.MAX_VALUE;
    sampledAt = 0;
  }

  /**
   * Returns a power of two that covers a batch. The servers of a site align their requests to it,
   * so that those of the owner are not fragmented.
   */
  private long computeRequestLength(@Nullable LinkWindow window) {
    long requestBytes =
        Math.min(
            Math.min(services.credit().computeRequestBytes(), windowBytes / REQUESTS_PER_WINDOW),
            window == null ? Long.MAX_VALUE : window.computeRequestBytes());
    long batchLength = countMessages((long) meter.getBatchBytes());
    return Math.min(
        services.owners().computePieceLength(meter.getMeanMessageBytes()),
        Long.highestOneBit(Math.max(countMessages(requestBytes), 2 * batchLength - 1)));
  }

  /**
   * Requests that wait at a parent site can fill the window of its link. The parent fetches no more
   * until its view delivers, which may need the next batch of this stream.
   */
  private boolean mayExceedWindow(long sequence, List<Holder> candidates, LinkWindow window) {
    return sequence == stream.getReceived() + 1
        && isStarving()
        && window.isIdle()
        && candidates.stream().anyMatch(Holder::parentSite);
  }

  /** Returns whether the held batches are too few for a grant, which runs ahead of delivery. */
  private boolean isStarving() {
    return stream.getDeliveryAppended() == stream.getReceived()
        || (!stream.isDistant()
            && services.sink().getHeldBytes(stream)
                < meter.getDeliveredBytesPerSecond() * GRANT_LEAD_SECONDS);
  }

  private long computeUnheldLeadBytes() {
    return stream.isSideStream()
        ? Long.MAX_VALUE
        : maxLeadBytes - services.sink().getHeldBytes(stream);
  }

  private long computeEnd() {
    return Math.min(finalSequence, stream.getKnown());
  }

  /** Returns the holders of {@code sequence}, and notes the first gap that has none. */
  private List<Holder> locate(long sequence) {
    List<Holder> candidates = holders.listHolders(sequence);
    if (candidates.isEmpty() && (unlocatedSequence == 0 || sequence < unlocatedSequence)) {
      unlocatedSequence = sequence;
    }
    return services
        .siteTree()
        .substituteParent(
            stream,
            candidates,
            holders.isReleased(sequence),
            link -> services.selector().isUsable(link) && !holders.hasReleased(link, sequence));
  }

  /** Returns the site peer to which the request for {@code sequence} is delegated, or null. */
  private @Nullable Peer findOwner(long sequence, List<Holder> candidates) {
    // The known prefixes of the holders trail a stream that grows.
    if (candidates.isEmpty() && transfers.isStale()) {
      return null;
    }
    Peer owner = services.owners().findOwner(computePieceKey(sequence));
    return owner == null || holders.hasReleased(owner, sequence) ? null : owner;
  }

  /** The next batch needs no free memory, and only one request precedes the first sizes. */
  private boolean mayRequest(long sequence, long maxUsedBytes) {
    return context.getNow() >= pausedUntil
        && (sequence == stream.getReceived() + 1
            || (!transfers.isAwaitingSizes() && services.requests().getUsedBytes() < maxUsedBytes));
  }

  private long computePieceKey(long sequence) {
    return Ids.mix(
        stream.getId(),
        sequence / services.owners().computePieceLength(meter.getMeanMessageBytes()));
  }

  private long countLookaheadMessages() {
    return countMessages(LOOKAHEAD_WINDOWS * windowBytes);
  }

  private long countMessages(long byteCount) {
    return (long) Math.max(1, byteCount / meter.getMessageBytes());
  }
}
