package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.Rule;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.WorkCounter;
import io.meridel.wire.peer.RangeFrame;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The requesting side of the range fetch. The streams share the {@link BacklogCredit} in the
 * proportions in which they are delivered, so the requests follow the order of delivery.
 */
final class BacklogFetcher {
  /** The part of the credit that is divided equally, since a stream that starts has no rate. */
  private static final double EQUAL_SHARE = 0.5;

  private static final long MIN_STREAM_LEAD_BYTES = 1 << 20;
  private static final long DISTANT_STREAM_LEAD_BYTES = 128 << 10;
  private static final long STALL_LOG_INTERVAL_MICROS = 2 * SECOND;

  /** An append of up to {@link #BATCHES_PER_TURN} batches counts once. All take about 1 ms. */
  private static final int MAX_APPENDS_PER_CYCLE = 256;

  private static final int BATCHES_PER_TURN = 16;
  private static final int MAX_QUERIES_PER_TICK = 2;

  private record Turn(double lead, long ticket, StreamBacklog backlog) {}

  private final FetchServices services;
  private final Context context;
  private final BatchSink sink;
  private final Function<StreamState, Collection<ServedRange>> demands;
  private final Map<Long, StreamBacklog> backlogs = new LinkedHashMap<>();

  /**
   * The fetches that ended last. The servers of a site return to the relay tree from its root down,
   * and one that returns before its parent fetches ranges again.
   */
  private final Map<StreamState, StreamBacklog> finishedBacklogs = new LinkedHashMap<>();

  /** The streams whose gaps are examined in this cycle. */
  private final SequencedSet<StreamBacklog> changedBacklogs = new LinkedHashSet<>();

  /** The streams whose next batch may be in their buffers. */
  private final SequencedSet<StreamBacklog> appendableBacklogs = new LinkedHashSet<>();

  /** The streams whose next request waits for the window of a link. */
  private final Map<LinkWindow, Set<StreamBacklog>> waitingBacklogs = new LinkedHashMap<>();

  private int remainingQueryCount;
  private boolean appendsDeferred;
  private long nextTicket;
  private long tickedAt;
  private long growthSampledAt;
  private long deliveredAt;
  private long stallLoggedAt;

  /** {@code demands} lists the requests of a stream that site peers have delegated. */
  BacklogFetcher(FetchServices services, Function<StreamState, Collection<ServedRange>> demands) {
    this.services = services;
    this.context = services.context();
    this.sink = services.sink();
    this.demands = demands;
  }

  @Nullable StreamBacklog find(long stream) {
    return backlogs.get(stream);
  }

  boolean hasDeferredAppends() {
    return appendsDeferred;
  }

  void start(StreamState stream) {
    deliveredAt = backlogs.isEmpty() ? context.getNow() : deliveredAt;
    StreamBacklog finished = finishedBacklogs.remove(stream);
    StreamBacklog backlog = finished == null ? new StreamBacklog(services, stream) : finished;
    backlogs.put(stream.getId(), backlog);
    markChanged(backlog);
  }

  void markChanged(StreamBacklog backlog) {
    changedBacklogs.add(backlog);
    appendableBacklogs.add(backlog);
  }

  void onAnswer(Peer sender, RangeFrame.Answer answer) {
    StreamBacklog backlog = find(answer.getStream());
    OpenRequest request = services.requests().find(sender, answer.requestId());
    if (backlog != null
        && (request != null
            || services.requests().getUsedBytes() < services.credit().getMemoryBytes())) {
      backlog.getTransfers().onAnswer(sender, answer, request);
      markChanged(backlog);
    }
  }

  void onEnd(Peer sender, RangeFrame.End end) {
    OpenRequest request = services.requests().find(sender, end.requestId());
    if (request != null) {
      StreamBacklog backlog = getBacklog(request);
      sink.recordSecondCopy(sender, backlog.getStream().getId(), end.position().durable());
      sink.onAvailable(backlog.getStream(), end.position().received());
      backlog.getHolders().recordPosition(request.path, end.position());
      backlog.getTransfers().onEnd(request, end);
      markChanged(backlog);
    }
  }

  void onPending(Peer sender, long requestId) {
    OpenRequest request = services.requests().find(sender, requestId);
    if (request == null) {
      sender.send(new RangeFrame.Cancel(requestId));
    } else {
      request.heardAt = context.getNow();
    }
  }

  /**
   * Repeats the requests whose frames from or to {@code peer} may be lost. While an answer is
   * arriving, that waits for the first tick after it.
   */
  void restartAll(Peer peer) {
    for (OpenRequest request : services.requests().listRequests()) {
      if (request.route.peer().equals(peer)) {
        request.connectionLost = true;
        if (!request.isLinkBusy()) {
          getBacklog(request).getTransfers().cancel(request);
        }
      }
    }
  }

  void tick() {
    long elapsedMicros = Math.min(context.getAge(tickedAt), SECOND);
    tickedAt = context.getNow();
    remainingQueryCount = MAX_QUERIES_PER_TICK;
    services.selector().tick();
    finishedBacklogs.values().removeIf(backlog -> backlog.getTransfers().isStale());
    long roundTripMicros = backlogs.isEmpty() ? 0 : services.links().getMaxRoundTrip();
    boolean growthDue = context.getAge(growthSampledAt) >= SECOND;
    growthSampledAt = growthDue ? context.getNow() : growthSampledAt;
    double growthBytesPerSecond = 0;
    Map<String, Double> growthBySite = new HashMap<>();
    Set<String> sourceSites = new HashSet<>();
    WorkCounter.addVisits(backlogs.size());
    for (StreamBacklog backlog : backlogs.values()) {
      StreamMeter meter = backlog.getMeter();
      long deliveredBytes = meter.sampleDelivery(elapsedMicros);
      services.credit().recordDelivery(deliveredBytes);
      deliveredAt = deliveredBytes > 0 ? context.getNow() : deliveredAt;
      if (growthDue) {
        meter.sampleGrowth();
      }
      growthBytesPerSecond += meter.getGrowthBytesPerSecond();
      growthBySite.merge(
          backlog.getTransfers().getEntrySite(), meter.getGrowthBytesPerSecond(), Double::sum);
      if (!backlog.getTransfers().isStale()) {
        sourceSites.add(backlog.getStream().getSite());
      }
      backlog.tick(roundTripMicros);
      logStall(backlog);
      markChanged(backlog);
    }
    services
        .credit()
        .tick(
            elapsedMicros,
            !services.requests().isEmpty(),
            roundTripMicros,
            growthBytesPerSecond,
            context.getLoad().getMergeBytesPerSecond());
    services.selector().setGrowth(growthBySite);
    services.detours().setSourceSites(sourceSites);
    waitingBacklogs.clear();
    divideCredit();
  }

  /** Passes the batches that are next in their streams to the sink, the streams in turn. */
  void appendBatches() {
    appendsDeferred = false;
    if (appendableBacklogs.isEmpty()) {
      return;
    }
    long maxUnsyncedBytes = services.credit().computeUnsyncedBytes();
    int count = 0;
    while (!appendableBacklogs.isEmpty() && sink.getUnsyncedBytes() < maxUnsyncedBytes) {
      if (count >= MAX_APPENDS_PER_CYCLE) {
        appendsDeferred = true;
        context.wakeAt(context.getNow());
        return;
      }
      StreamBacklog backlog = appendableBacklogs.removeFirst();
      int turnCount = 0;
      while (turnCount < BATCHES_PER_TURN && sink.getUnsyncedBytes() < maxUnsyncedBytes) {
        int batchCount = appendNext(backlog, maxUnsyncedBytes - sink.getUnsyncedBytes());
        if (batchCount == 0) {
          break;
        }
        turnCount += batchCount;
        count += Math.ceilDiv(batchCount, BATCHES_PER_TURN);
      }

      if (turnCount > 0) {
        appendableBacklogs.add(backlog);
      }
    }
  }

  /** Requests the gaps of the streams that changed, and ends those that have caught up. */
  void requestRanges() {
    waitingBacklogs.entrySet().removeIf(this::wakeIfOpen);
    if (changedBacklogs.isEmpty()) {
      return;
    }
    WorkCounter.addVisits(changedBacklogs.size());
    List<StreamBacklog> changed = List.copyOf(changedBacklogs);
    changedBacklogs.clear();
    PriorityQueue<Turn> turns =
        new PriorityQueue<>(Comparator.comparingDouble(Turn::lead).thenComparingLong(Turn::ticket));
    for (StreamBacklog backlog : changed) {
      if (backlog.isFinished()) {
        finish(backlog);
      } else {
        backlog.serveDemands(demands.apply(backlog.getStream()));
        turns.add(createTurn(backlog));
      }
    }
    while (!turns.isEmpty()) {
      StreamBacklog backlog = turns.remove().backlog();
      if (backlog.requestNextRange(
          window ->
              waitingBacklogs.computeIfAbsent(window, _ -> new LinkedHashSet<>()).add(backlog))) {
        turns.add(createTurn(backlog));
      } else if (backlog.isTransferring()) {
        backlog.locateGap();
      } else if (remainingQueryCount > 0 && backlog.locateGap()) {
        // Any number of streams can wait behind a cut.
        remainingQueryCount--;
      }
    }
  }

  private boolean wakeIfOpen(Map.Entry<LinkWindow, Set<StreamBacklog>> waiting) {
    boolean open = waiting.getKey().isOpen();
    if (open) {
      changedBacklogs.addAll(waiting.getValue());
    }
    return open;
  }

  private Turn createTurn(StreamBacklog backlog) {
    boolean ordered = context.isEnabled(Rule.STREAMS_ADVANCE_TOGETHER);
    return new Turn(
        ordered ? backlog.computeLead() : context.getRandom().nextDouble(), nextTicket++, backlog);
  }

  private void finish(StreamBacklog backlog) {
    backlog.close();
    backlogs.remove(backlog.getStream().getId());
    appendableBacklogs.remove(backlog);
    finishedBacklogs.put(backlog.getStream(), backlog);
    waitingBacklogs.values().forEach(waiting -> waiting.remove(backlog));
    sink.onCaughtUp(backlog.getStream());
  }

  /** Returns the number of batches that the sink has taken. */
  private int appendNext(StreamBacklog backlog, long maxBytes) {
    StreamState stream = backlog.getStream();
    RangeBuffer.Entry entry = backlog.findNextBatch(sink.getNextSequence(stream));
    if (entry == null || !(entry.urgent() || backlog.mayHoldMore())) {
      return 0;
    }
    int batchCount = sink.offer(stream, entry.batches().limitBytes(maxBytes), entry.urgent());
    if (batchCount > 0) {
      services.credit().recordAppend(entry.batches().slice(0, batchCount).sumBytes());
    }
    return batchCount;
  }

  private void logStall(StreamBacklog backlog) {
    if (context.getAge(stallLoggedAt) > STALL_LOG_INTERVAL_MICROS && backlog.isStalled()) {
      stallLoggedAt = context.getNow();
      context.logInfo(backlog.describeStall());
    }
  }

  private void divideCredit() {
    // Streams that depend on each other may be reachable only at different times.
    boolean bounded =
        context.isEnabled(Rule.STREAMS_ADVANCE_TOGETHER)
            && context.isEnabled(Rule.BACKLOG_YIELDS_SCARCE_ROOM)
            && (context.getAge(deliveredAt) < Timing.TRANSFER_TIMEOUT_MICROS
                || backlogs.values().stream().noneMatch(StreamBacklog::isUnreachable));
    List<StreamBacklog> near =
        backlogs.values().stream().filter(backlog -> !backlog.getStream().isDistant()).toList();
    List<StreamBacklog> transferring =
        (bounded ? near : backlogs.values())
            .stream().filter(StreamBacklog::isTransferring).toList();
    double totalRate = sumDeliveryRates(near);
    double transferringRate = sumDeliveryRates(transferring);
    long windowBytes = services.credit().computeWindowBytes(services.selector().sumWindowBytes());
    long leadBytes = services.credit().computeLeadBytes(context.getLog().getBacklogCacheBytes());
    for (StreamBacklog backlog : backlogs.values()) {
      if (bounded && backlog.getStream().isDistant()) {
        backlog.setShare(
            (double) DISTANT_STREAM_LEAD_BYTES / leadBytes, 0, DISTANT_STREAM_LEAD_BYTES);
      } else {
        double share = computeShare(backlog, totalRate, near.size());
        backlog.setShare(
            share,
            (long) (computeShare(backlog, transferringRate, transferring.size()) * windowBytes),
            bounded ? Math.max(MIN_STREAM_LEAD_BYTES, (long) (share * leadBytes)) : Long.MAX_VALUE);
      }
    }
  }

  private static double sumDeliveryRates(Collection<StreamBacklog> backlogs) {
    return backlogs.stream()
        .mapToDouble(backlog -> backlog.getMeter().getDeliveredBytesPerSecond())
        .sum();
  }

  private double computeShare(StreamBacklog backlog, double totalRate, int streamCount) {
    double equalShare = 1.0 / Math.max(1, streamCount);
    if (totalRate < 1 || !context.isEnabled(Rule.STREAMS_ADVANCE_TOGETHER)) {
      return equalShare;
    }
    double rateShare = Math.min(1, backlog.getMeter().getDeliveredBytesPerSecond() / totalRate);
    return EQUAL_SHARE * equalShare + (1 - EQUAL_SHARE) * rateShare;
  }

  private StreamBacklog getBacklog(OpenRequest request) {
    return Objects.requireNonNull(find(request.stream.getId()));
  }
}
