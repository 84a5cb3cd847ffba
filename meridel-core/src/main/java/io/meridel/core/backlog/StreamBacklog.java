package io.meridel.core.backlog;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.backlog.HolderMap.Holder;
import io.meridel.core.backlog.PathSelector.Choice;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.core.stream.StreamRange;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.Batch;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.RangeFrame;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The range fetch of one stream. Its open requests are disjoint. Whatever is neither received,
 * buffered nor requested is a gap, which {@link #requestNextRange} fills. So a request that fails
 * or is late is just removed, and its remainder goes to the next holder.
 */
final class StreamBacklog {
  private static final long MIN_WINDOW_BYTES = 128 << 10;
  private static final int REQUESTS_PER_WINDOW = 4;
  private static final int LOOKAHEAD_WINDOWS = 4;

  private final FetchServices services;
  private final Context context;
  private final StreamState stream;
  private final RangeBuffer buffer;
  private final HolderMap holders;
  private final HolderDiscovery discovery;
  private final StreamMeter meter;
  private final NavigableMap<Long, OpenRequest> requests = new TreeMap<>();

  /** The bytes beyond the received prefix that this stream's share of the window allows. */
  private long windowBytes = MIN_WINDOW_BYTES;

  /** Its share of the bytes that may be received and not delivered. */
  private long maxHeldBytes = Long.MAX_VALUE;

  /** The stream's part of the rate of delivery. */
  private double share = 1;

  /** The site from which the last requested batches enter this one. */
  private String entrySite = "";

  private long pathDelayMicros;

  /** The first sequence number that the last plan found no holder for, or 0. */
  private long unlocatedSequence;

  /** The last sequence number to fetch, once the rest is recent enough to arrive live. */
  private long finalSequence = Long.MAX_VALUE;

  private long sampledSequence = Long.MAX_VALUE;
  private long sampledAt;
  private long answeredAt;

  /** Whether a request has timed out, and no holder has answered since. */
  private boolean timedOut;

  private long pausedUntil;

  StreamBacklog(FetchServices services, StreamState stream) {
    this.services = services;
    this.context = services.context();
    this.stream = stream;
    this.buffer = new RangeBuffer(stream.getId());
    this.holders = new HolderMap(stream);
    this.discovery = new HolderDiscovery(context, services.links(), stream);
    this.meter = new StreamMeter(stream);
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

  StreamMeter getMeter() {
    return meter;
  }

  /** Returns whether the stream uses a share of the window. */
  boolean isTransferring() {
    return !requests.isEmpty() || buffer.getByteCount() > 0;
  }

  void setShare(double share, long windowBytes, long maxHeldBytes) {
    this.share = share;
    this.windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes);
    this.maxHeldBytes = maxHeldBytes;
  }

  /** A side stream is acknowledged while it is held, so its copies must not wait for delivery. */
  boolean mayHoldMore() {
    return stream.isSideStream() || services.sink().getHeldBytes(stream) < maxHeldBytes;
  }

  String getEntrySite() {
    return entrySite;
  }

  /** Returns the queueing delay that the last answer from another site has met. */
  long getPathDelayMicros() {
    return pathDelayMicros;
  }

  /** Returns how much backlog of all streams is delivered before this stream's first gap. */
  double computeLead() {
    long requestedCount = findGap(stream.getReceived() + 1) - stream.getReceived() - 1;
    return (services.sink().getHeldBytes(stream) + requestedCount * meter.getMessageBytes())
        / share;
  }

  /** Returns whether {@code sequence} has arrived, or a responsive server is known to have it. */
  boolean hasHolder(long sequence) {
    return buffer.findUncovered(sequence) > sequence || !holders.listHolders(sequence).isEmpty();
  }

  /** Returns whether {@code sequence} has arrived, or is requested while answers arrive. */
  boolean isArriving(long sequence) {
    return buffer.findUncovered(sequence) > sequence
        || (!timedOut
            && (findRequest(sequence) != null || (!meter.hasSizes() && !requests.isEmpty())));
  }

  /** Returns the open request for {@code sequence}, or null. */
  @Nullable OpenRequest findRequest(long sequence) {
    Map.Entry<Long, OpenRequest> entry = requests.floorEntry(sequence);
    return entry != null && entry.getValue().lastSequence >= sequence ? entry.getValue() : null;
  }

  /** Returns whether no answer has arrived for a second. */
  boolean isStale() {
    return context.getAge(answeredAt) > SECOND;
  }

  boolean isFinished() {
    return stream.getReceived() >= computeEnd();
  }

  /** Releases what the log has by now, and requests the gaps of {@code demands}. */
  void serveDemands(Iterable<ServedRange> demands) {
    dropPrefix(stream.getReceived());
    unlocatedSequence = 0;
    // An owner that trails its site keeps a part of its memory for its own window.
    long maxUsedBytes = services.credit().getMemoryBytes() * 7 / 8;
    for (ServedRange demand : demands) {
      long last = Math.min(demand.getLastSequence(), stream.getKnown());
      for (long sequence = findGap(Math.max(stream.getReceived() + 1, demand.getNextSequence()));
          sequence <= last && mayRequest(sequence, maxUsedBytes);
          sequence = findGap(sequence)) {
        Choice choice =
            services
                .selector()
                .selectForPeer(stream, locate(sequence), demand.getRequest().delegatedSite());
        if (choice == null) {
          break;
        }
        sendRequest(choice, sequence, last, demand.getRequest().maxBytes());
      }
    }
    if (holders.isScattered()) {
      discovery.queryAhead(countLookaheadMessages());
    }
  }

  /**
   * Requests the first gap if the credit allows it. Returns whether it did. {@code onClosedWindow}
   * gets the window of the link if only that prevents it.
   */
  boolean requestNextRange(Consumer<LinkWindow> onClosedWindow) {
    long next = stream.getReceived() + 1;
    long sequence = findGap(next);
    long allowedBytes =
        Math.min(
            Math.max(windowBytes, (long) (4 * meter.getBatchBytes())),
            services.sink().computeCreditBytes(stream));
    if (sequence > computeEnd() || !mayRequest(sequence, services.credit().getMemoryBytes())) {
      return false;
    }
    if (allowedBytes <= 0 || sequence >= next + countMessages(allowedBytes)) {
      if (sequence == next) {
        locate(sequence);
      }
      return false;
    }
    List<Holder> candidates = locate(sequence);
    Choice choice =
        services.selector().selectForSelf(stream, candidates, findOwner(sequence, candidates));
    if (choice == null) {
      return false;
    }
    LinkWindow window = choice.window();
    if (window != null && !window.isOpen()) {
      onClosedWindow.accept(window);
      return false;
    }
    long requestBytes =
        Math.min(
            Math.min(services.credit().computeRequestBytes(), windowBytes / REQUESTS_PER_WINDOW),
            window == null ? Long.MAX_VALUE : window.computeRequestBytes());
    // The servers of a site align their requests, so that the owner's are not fragmented.
    long length =
        Math.min(
            PathSelector.computePieceLength(meter.getMeanMessageBytes()),
            Long.highestOneBit(
                Math.max(
                    countMessages(requestBytes),
                    2 * countMessages((long) meter.getBatchBytes()) - 1)));
    sendRequest(
        choice,
        sequence,
        Math.min(sequence | (length - 1), computeEnd()),
        (int)
            (2
                * Math.max(
                    requestBytes,
                    Math.min(
                        BacklogCredit.MAX_REQUEST_BYTES,
                        (long) (length * meter.getMessageBytes())))));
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
    for (OpenRequest request : listRequests(demand.getNextSequence(), demand.getLastSequence())) {
      Peer owner = request.path.peer();
      if (request.choice.delegated()
          && (owner.equals(demand.getPeer())
              || !services
                  .selector()
                  .outranksSelf(owner, computePieceKey(request.firstSequence)))) {
        cancel(request);
      }
    }
  }

  /**
   * Notes that a live batch of the site of {@code link} waits for the prefix {@code sequence}. Its
   * messages are as late as this server is behind that site, so the prefix comes from there.
   */
  void onDependentHeld(Peer link, long sequence) {
    HolderPath path = HolderPath.createDirect(link);
    if (services.selector().isPenalized(path)) {
      return;
    }
    holders.recordDependent(path, sequence);
    for (OpenRequest request : listRequests(0, sequence)) {
      String site = request.choice.site();
      if (!site.equals(link.getInfo().site())
          && !site.equals(context.getSelf().site())
          && context.getAge(request.sentAt) > link.getRoundTrip()
          && !holders.hasReleased(link, request.firstSequence)) {
        cancel(request);
      }
    }
  }

  /** Buffers the batches of an answer. {@code request} is null if that is no longer open. */
  void onAnswer(Peer sender, RangeFrame.Answer answer, @Nullable OpenRequest request) {
    List<Batch> batches = answer.batches().list();
    long byteCount = answer.batches().sumBytes();
    long last = batches.getLast().header().computeLastSequence();
    meter.recordAnswer(
        byteCount, last - batches.getFirst().header().firstSequence() + 1, batches.size());
    long bufferedBytes = buffer.getByteCount();
    buffer.add(
        answer.fromSequence(),
        batches,
        stream.getReceived(),
        services.selector().isUrgent(stream, sender));
    services.requests().addBufferedBytes(buffer.getByteCount() - bufferedBytes);
    services.counters().duplicateBytes += byteCount - (buffer.getByteCount() - bufferedBytes);
    services.credit().recordArrival(buffer.getByteCount() - bufferedBytes);
    answeredAt = context.getNow();
    timedOut &= request != null && request.choice.delegated();
    long delayMicros = answer.delayMicros() + sender.getQueueingDelay();
    if (request != null && !request.choice.delegated()) {
      pathDelayMicros = delayMicros;
    }
    if (request != null) {
      if (request.window != null) {
        request.window.onAnswer(
            new LinkController.Arrival((int) byteCount, context.getAge(request.sentAt)),
            delayMicros,
            sender.getTotalQueueingDelay());
      }
      request.heardAt = context.getNow();
      services.requests().recordArrival(request, byteCount);
      completeIfArrived(request);
    }
    for (OpenRequest other : listRequests(answer.fromSequence(), last)) {
      if (hasArrived(other)) {
        cancel(other);
      }
    }
  }

  void onEnd(OpenRequest request, RangeFrame.End end) {
    long next = end.nextSequence();
    request.heardAt = context.getNow();
    request.inTransitBytes += end.byteCount();
    switch (end.outcome()) {
      case SENT -> {}
      case MISSING ->
          holders.recordMissing(
              request.path,
              new StreamRange(stream.getId(), next, request.lastSequence),
              end.position());
      case FAILED -> {
        fail(request, false);
        return;
      }
      case UNREACHABLE -> {
        if (!request.choice.delegated()) {
          holders.remove(request.path);
        } else if (hasOwnPath(next, request.sentAt)) {
          request.statistics.recordFailure(request.sentAt, false);
        }
      }
    }
    if (end.byteCount() == 0) {
      buffer.cover(Math.max(request.firstSequence, stream.getReceived() + 1), next - 1);
    }
    request.lastSequence = Math.min(request.lastSequence, next - 1);
    if (end.outcome() == RangeFrame.Outcome.SENT) {
      completeIfArrived(request);
    } else if (hasArrived(request)) {
      remove(request);
    }
  }

  /** Returns the batch that starts at {@code sequence}, which must follow the end of another. */
  RangeBuffer.@Nullable Entry findNextBatch(long sequence) {
    RangeBuffer.Entry entry = buffer.find(sequence);
    if (entry == null
        && sequence == stream.getReceived() + 1
        && buffer.findUncovered(sequence) > sequence) {
      // The holder's batch that contains this sequence number starts before it.
      dropPrefix(Math.min(buffer.findUncovered(sequence), buffer.findNextStart(sequence)) - 1);
      pausedUntil = context.getNow() + Timing.REFRESH_INTERVAL_MICROS;
    }
    return entry;
  }

  /** Ends the requests that are lost, and those that are late while another path exists. */
  void tick(long roundTripMicros) {
    long localDelayMicros = 2 * context.getLoad().getRecentQueueDelayMicros();
    for (OpenRequest request : List.copyOf(requests.values())) {
      Peer peer = request.path.peer();
      peer.requireFastPings();
      if (hasArrived(request) || !peer.isLive() || peer.getEpoch() != request.epoch) {
        cancel(request);
      } else if (context.getAge(request.heardAt)
          > Timing.TRANSFER_TIMEOUT_MICROS
              + 2 * roundTripMicros
              + localDelayMicros
              + request.statistics.computeTransitMicros(request.inTransitBytes)) {
        if (request.inTransitBytes > 0 && request.statistics.isSilent()) {
          peer.reconnect();
        }
        timedOut |= !request.choice.delegated();
        fail(request, false);
      } else if (isLate(request, roundTripMicros + localDelayMicros) && hasAlternative(request)) {
        services.counters().hedgeCount++;
        LatenessDetector detector = services.selector().getDetector(request.choice);
        fail(request, detector.isPathSlow(request, roundTripMicros + localDelayMicros));
      }
    }
    if (context.getAge(sampledAt) >= SECOND / 4 + 3 * roundTripMicros / 2) {
      if (stream.getReceived() >= sampledSequence) {
        finalSequence = Math.min(finalSequence, stream.getKnown());
      }
      sampledSequence = stream.getKnown();
      sampledAt = context.getNow();
      holders.prune();
    }
  }

  void cancel(OpenRequest request) {
    request.path.peer().send(new RangeFrame.Cancel(request.id));
    remove(request);
  }

  /** Ends the fetch. What it has learned stays valid for another one. */
  void close() {
    List.copyOf(requests.values()).forEach(this::cancel);
    dropPrefix(Long.MAX_VALUE - 1);
    finalSequence = Long.MAX_VALUE;
    sampledSequence = Long.MAX_VALUE;
    sampledAt = 0;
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
    return candidates;
  }

  /** Returns the site peer to which the request for {@code sequence} is delegated, or null. */
  private @Nullable Peer findOwner(long sequence, List<Holder> candidates) {
    // The known prefixes of the holders trail a stream that grows.
    if (candidates.isEmpty() && isStale()) {
      return null;
    }
    Peer owner = services.selector().findOwner(computePieceKey(sequence));
    return owner == null || holders.hasReleased(owner, sequence) ? null : owner;
  }

  /** Requests the gap at {@code first}, up to {@code maxSequence} at most. */
  private void sendRequest(Choice choice, long first, long maxSequence, int maxBytes) {
    HolderPath path = choice.path();
    Long nextRequest = requests.higherKey(first);
    long gapEnd =
        Math.min(buffer.findNextStart(first), nextRequest == null ? Long.MAX_VALUE : nextRequest)
            - 1;
    OpenRequest request =
        new OpenRequest(
            context.generateId(),
            this,
            choice,
            services.selector().getStatistics(path),
            first,
            context.getNow());
    request.lastSequence = Math.min(Math.min(maxSequence, gapEnd), choice.lastSequence());
    long estimatedBytes = (long) ((request.lastSequence - first + 1) * meter.getMessageBytes());
    requests.put(first, request);
    services.requests().add(request, estimatedBytes);
    if (request.window != null) {
      request.window.onRequest(estimatedBytes, services.selector().estimateRoundTrip(choice));
      entrySite = choice.site();
    }
    path.peer().requireFastPings();
    path.peer()
        .send(
            new RangeFrame.Request(
                request.id,
                stream.getId(),
                new RangeFrame.Extent(first, request.lastSequence),
                maxBytes,
                services.selector().isUrgent(stream, path.peer()),
                choice.delegated() ? choice.site() : "",
                path.hops(),
                ServedRange.describePosition(stream)));
  }

  /** The next batch needs no free memory, and only one request precedes the first sizes. */
  private boolean mayRequest(long sequence, long maxUsedBytes) {
    return context.getNow() >= pausedUntil
        && (sequence == stream.getReceived() + 1
            || ((meter.hasSizes() || requests.isEmpty())
                && services.requests().getUsedBytes() < maxUsedBytes));
  }

  private long findGap(long from) {
    long sequence = buffer.findUncovered(from);
    for (OpenRequest request = findRequest(sequence);
        request != null;
        request = findRequest(sequence)) {
      sequence = buffer.findUncovered(request.lastSequence + 1);
    }
    return sequence;
  }

  /**
   * Returns whether a link of this server has led to {@code sequence} since {@code time}. While
   * none in the site does, an owner must stay the one that fetches its pieces after the heal.
   */
  private boolean hasOwnPath(long sequence, long time) {
    return holders.listHolders(sequence).stream()
        .map(Holder::path)
        .anyMatch(
            path ->
                (path.hops().isEmpty() || !path.peer().isLocal())
                    && path.peer().getLiveSince() < time
                    && !services.selector().isPenalized(path));
  }

  private boolean hasAlternative(OpenRequest request) {
    return holders.listHolders(findFirstAwaited(request)).stream()
        .map(Holder::path)
        .anyMatch(path -> !path.equals(request.path) && !services.selector().isPenalized(path));
  }

  private boolean hasArrived(OpenRequest request) {
    return findFirstAwaited(request) > request.lastSequence;
  }

  private long findFirstAwaited(OpenRequest request) {
    return buffer.findUncovered(Math.max(request.firstSequence, stream.getReceived() + 1));
  }

  private void completeIfArrived(OpenRequest request) {
    if (!hasArrived(request)) {
      return;
    }
    remove(request);
    if (services
        .selector()
        .getDetector(request.choice)
        .recordCompletion(request, context.getNow())) {
      request.statistics.recordSuccess();
    }
  }

  /**
   * A late request matters only while delivery waits for it, or for another of its path. When a
   * path fails repeatedly, all of its requests are late.
   */
  private boolean isLate(OpenRequest request, long slackMicros) {
    boolean pathFailed = request.sentAt < request.statistics.getFailedAt();
    boolean blocking =
        stream.getDeliveryAppended() == stream.getReceived()
            && findFirstAwaited(request) == stream.getReceived() + 1;
    return (pathFailed && request.statistics.hasFailedRepeatedly())
        || ((pathFailed || blocking)
            && services
                .selector()
                .getDetector(request.choice)
                .isLate(request, context.getNow(), slackMicros));
  }

  private void fail(OpenRequest request, boolean slowPath) {
    request.statistics.recordFailure(request.sentAt, slowPath);
    cancel(request);
  }

  private void remove(OpenRequest request) {
    requests.remove(request.firstSequence);
    services.requests().remove(request);
  }

  private List<OpenRequest> listRequests(long first, long last) {
    OpenRequest head = findRequest(first);
    long from = head == null ? first : head.firstSequence;
    return from > last ? List.of() : List.copyOf(requests.subMap(from, true, last, true).values());
  }

  private void dropPrefix(long sequence) {
    long bufferedBytes = buffer.getByteCount();
    buffer.dropPrefix(sequence);
    services.requests().addBufferedBytes(buffer.getByteCount() - bufferedBytes);
  }

  private long computePieceKey(long sequence) {
    return Ids.mix(
        stream.getId(), sequence / PathSelector.computePieceLength(meter.getMeanMessageBytes()));
  }

  private long countLookaheadMessages() {
    return countMessages(LOOKAHEAD_WINDOWS * windowBytes);
  }

  private long countMessages(long byteCount) {
    return (long) Math.max(1, byteCount / meter.getMessageBytes());
  }
}
