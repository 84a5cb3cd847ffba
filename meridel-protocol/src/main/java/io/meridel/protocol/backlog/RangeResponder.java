package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncDelay;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Batches;
import io.meridel.wire.peer.RangeFrame;
import io.meridel.wire.peer.RangeFrame.Outcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The answering side of the range fetch: holder, owner and forwarder. */
final class RangeResponder {
  /** One answer covers a piece. Much of a receiver's work is for each answer. */
  private static final int MAX_ANSWER_BYTES = 3000 << 10;

  private static final int MIN_READ_COUNT = 4;
  private static final int MAX_READ_COUNT = 16;
  private static final long PENDING_INTERVAL_MICROS = SECOND / 2;

  /**
   * An owner gives up a range after it has had no path or memory for this long, and two round
   * trips.
   */
  private static final long UNREACHABLE_TIMEOUT_MICROS = SECOND / 2;

  private final FetchServices services;
  private final Context context;
  private final SyncDelay syncDelay;
  private final HolderDirectory directory;
  private final LongFunction<@Nullable StreamBacklog> backlogs;
  private final Map<Long, ServedRange> rangesById = new LinkedHashMap<>();

  /** The delegated requests that wait for batches. */
  private final Map<StreamState, Set<ServedRange>> demandsByStream = new HashMap<>();

  /** The streams with demands whose buffer or log has new batches. */
  private final Set<StreamState> changedStreams = new LinkedHashSet<>();

  /** The requests that may be able to advance, oldest first. */
  private final SequencedSet<ServedRange> dueRanges = new LinkedHashSet<>();

  private final SendBudget budget = new SendBudget();

  /** The requests that wait for their turn to read the log, oldest first. */
  private final SequencedSet<ServedRange> unreadRanges = new LinkedHashSet<>();

  /** The requests that are forwarded once the {@link LinkLimit} allows it, oldest first. */
  private final Set<ServedRange> limitedRanges = new LinkedHashSet<>();

  private int readCount;
  private long pendingSentAt;

  /** {@code backlogs} finds this server's own fetch of a stream. */
  RangeResponder(
      FetchServices services,
      SyncDelay syncDelay,
      HolderDirectory directory,
      LongFunction<@Nullable StreamBacklog> backlogs) {
    this.services = services;
    this.context = services.context();
    this.syncDelay = syncDelay;
    this.directory = directory;
    this.backlogs = backlogs;
  }

  boolean isSending() {
    return !rangesById.isEmpty();
  }

  /** Returns the delegated requests of {@code stream} that this server has to fetch. */
  Collection<ServedRange> listDemands(StreamState stream) {
    return demandsByStream.getOrDefault(stream, Set.of());
  }

  /** Returns the new request if this server has to fetch a part of it. Otherwise returns null. */
  @Nullable ServedRange open(Peer peer, RangeFrame.Request request, StreamState stream) {
    ServedRange range = new ServedRange(peer, request, stream, context.getNow());
    if (rangesById.putIfAbsent(request.requestId(), range) != null) {
      return null;
    }
    peer.requireFastPings();
    if (!request.hops().isEmpty()) {
      forward(range);
      return null;
    }
    dueRanges.add(range);
    if (!request.isDelegated() || range.getLastSequence() <= stream.getReceived()) {
      return null;
    }
    demandsByStream.computeIfAbsent(stream, _ -> new LinkedHashSet<>()).add(range);
    return range;
  }

  /** Returns whether the request {@code id} is forwarded, and is backlog for its requester. */
  boolean forwardsBacklog(Peer sender, long id) {
    ServedRange range = findForwarded(sender, id);
    return range != null && !range.getRequest().urgent();
  }

  /** Takes an answer to a request that this server has forwarded. Returns false for any other. */
  boolean onUpstreamAnswer(Peer sender, RangeFrame.Answer answer) {
    ServedRange range = findForwarded(sender, answer.requestId());
    if (range != null) {
      long delayMicros = answer.delayMicros() + (sender.isLocal() ? 0 : sender.getQueueingDelay());
      range.sendAnswer(answer.fromSequence(), delayMicros, answer.batches());
      closeIfAnswered(range);
    }
    return range != null;
  }

  void onUpstreamEnd(Peer sender, RangeFrame.End end) {
    ServedRange range = findForwarded(sender, end.requestId());
    if (range != null) {
      range.forwardEnd(end);
      closeIfAnswered(range);
    }
  }

  /** Returns whether the request {@code id} is one that this server has forwarded. */
  boolean onUpstreamPending(Peer sender, long id) {
    return findForwarded(sender, id) != null;
  }

  void onCancel(Peer peer, RangeFrame.Cancel cancel) {
    ServedRange range = rangesById.get(cancel.requestId());
    if (range != null && range.getPeer().equals(peer)) {
      close(range);
    }
  }

  /** Notes new batches of {@code stream} in the log or the buffer. */
  void onBatches(StreamState stream) {
    if (demandsByStream.containsKey(stream)) {
      changedStreams.add(stream);
    }
  }

  /** Ends the requests whose frames from or to {@code peer} may be lost. */
  void onConnectionLost(Peer peer) {
    for (ServedRange range : List.copyOf(rangesById.values())) {
      range.connectionLost |= peer.equals(range.upstream);
      if ((range.connectionLost && !range.isLinkBusy()) || peer.equals(range.getPeer())) {
        end(range, Outcome.FAILED);
      }
    }
  }

  void tick() {
    List.copyOf(rangesById.values()).forEach(this::checkProgress);
    if (context.getAge(pendingSentAt) >= PENDING_INTERVAL_MICROS) {
      pendingSentAt = context.getNow();
      Map<Peer, List<Long>> idsByPeer = new LinkedHashMap<>();
      rangesById.forEach(
          (id, range) -> {
            // The requester of a forwarded range does not see the link that its answers wait for.
            if (range.upstreamBytes == Long.MAX_VALUE
                || context.getAge(range.advancedAt) < PENDING_INTERVAL_MICROS) {
              idsByPeer.computeIfAbsent(range.getPeer(), _ -> new ArrayList<>()).add(id);
            }
          });
      idsByPeer.forEach((peer, ids) -> peer.send(new RangeFrame.Pending(ids)));
    }
  }

  /** Returns whether the last cycle has left answers to the next. */
  boolean hasDeferredAnswers() {
    return budget.isExhausted();
  }

  /** Answers the requests whose batches have arrived, and starts the next reads. */
  void runCycle() {
    budget.startCycle(context.getNow());
    List.copyOf(limitedRanges).forEach(this::forward);
    changedStreams.forEach(stream -> dueRanges.addAll(listDemands(stream)));
    changedStreams.clear();
    // The syncs of live traffic wait behind these reads.
    int maxReadCount =
        rangesById.isEmpty() || syncDelay.computeExcess() > 0 ? MIN_READ_COUNT : MAX_READ_COUNT;
    while (!budget.isExhausted()) {
      if (readCount < maxReadCount && !unreadRanges.isEmpty()) {
        startRead(unreadRanges.removeFirst());
      } else if (!dueRanges.isEmpty()) {
        advance(dueRanges.removeFirst());
      } else {
        return;
      }
    }
    context.wakeAt(context.getNow());
  }

  /**
   * Sends what the buffer has. Then it ends the request, queues a read, or waits for an arrival.
   */
  private void advance(ServedRange range) {
    if (range.reading) {
      return;
    }
    StreamBacklog backlog = backlogs.apply(range.getStream().getId());
    while (backlog != null && !range.isAnswered() && sendBuffered(range, backlog)) {
      range.advancedAt = context.getNow();
    }
    if (range.isAnswered()) {
      end(range, Outcome.SENT);
    } else if (range.getNextSequence() <= range.getStream().getReceived()) {
      range.reading = true;
      if (range.getNextSequence() > range.getRequest().extent().firstSequence()) {
        unreadRanges.addFirst(range);
      } else {
        unreadRanges.addLast(range);
      }
    } else if (!range.getRequest().isDelegated()) {
      end(range, Outcome.MISSING);
    }
  }

  /** Returns false if the buffer does not cover the next sequence number of {@code range}. */
  private boolean sendBuffered(ServedRange range, StreamBacklog backlog) {
    long next = range.getNextSequence();
    long last = Math.min(backlog.getBuffer().findUncovered(next) - 1, range.getLastSequence());
    if (last < next) {
      return false;
    }
    Batches batches = backlog.getBuffer().findBatches(next, last, computeAnswerBytes(range));
    if (batches == null) {
      range.skipTo(last + 1);
    } else {
      long delayMicros = range.isFromSitePeer() ? backlog.getTransfers().getPathDelayMicros() : 0;
      budget.recordSend(range.sendBatches(batches, delayMicros));
    }
    return true;
  }

  private void startRead(ServedRange range) {
    StreamState stream = range.getStream();
    long next = range.getNextSequence();
    long last = Math.max(next, Math.min(range.getLastSequence(), stream.getReceived()));
    StreamRange unread = new StreamRange(stream.getId(), next, last);
    readCount++;
    syncDelay.markBacklog();
    Batches cached = context.getLog().findCachedBacklog(unread);
    if (cached != null) {
      finishRead(range, cached.limitBytes(computeAnswerBytes(range)));
    } else {
      context
          .getLog()
          .readBatches(
              unread,
              computeAnswerBytes(range),
              batches -> finishRead(range, batches.isEmpty() ? null : new Batches(batches)));
    }
  }

  private void finishRead(ServedRange range, @Nullable Batches batches) {
    readCount--;
    range.reading = false;
    range.advancedAt = context.getNow();
    if (range.closed) {
      return;
    }
    if (batches == null) {
      directory.invalidate(range.getStream().getId(), range.getNextSequence());
      end(range, Outcome.MISSING);
    } else {
      budget.recordSend(range.sendBatches(batches, 0));
      advance(range);
    }
  }

  private static int computeAnswerBytes(ServedRange range) {
    return (int) Math.min(range.getRemainingBytes(), MAX_ANSWER_BYTES);
  }

  private void forward(ServedRange range) {
    RangeFrame.Request request = range.getRequest();
    HolderPath route = services.concentrators().findNextRoute(range);
    if (route == null) {
      end(range, Outcome.UNREACHABLE);
      return;
    }
    Peer upstream = route.peer();
    // A requester in a third site does not know the limit of this site's link.
    if (!range.getPeer().isLocal() && !request.urgent()) {
      LinkLimit limit = services.limits().getLimit(upstream.getInfo().site());
      if (!limit.isOpen()) {
        limitedRanges.add(range);
        return;
      }
      limit.onRequest(request.maxBytes() / StreamBacklog.MAX_BYTES_TO_ESTIMATE);
    }
    limitedRanges.remove(range);
    range.advancedAt = context.getNow();
    range.upstream = upstream;
    range.upstreamEpoch = upstream.getEpoch();
    upstream.requireFastPings();
    upstream.send(
        new RangeFrame.Request(
            request.requestId(),
            request.stream(),
            request.extent(),
            request.maxBytes(),
            request.urgent(),
            "",
            route.hops(),
            RangeFrame.Position.UNKNOWN));
  }

  /** Ends a request that waits for a server that will not answer. */
  private void checkProgress(ServedRange range) {
    Peer upstream = range.upstream;
    long waitMicros =
        context.getAge(range.advancedAt)
            - 2 * services.links().getMaxRoundTrip()
            - services.links().getTransferAllowance(range.getStream().getSite());
    if (range.hasLostPeer()) {
      close(range);
    } else if (range.isLinkBusy()) {
      range.advancedAt = context.getNow();
    } else if (upstream != null) {
      // Once the end is passed on, the requester times the answers that are in transit.
      long timeoutMicros =
          range.upstreamBytes == Long.MAX_VALUE
              ? Timing.TRANSFER_TIMEOUT_MICROS
              : 6 * Timing.LEASE_DURATION_MICROS;
      if (range.connectionLost
          || upstream.getEpoch() != range.upstreamEpoch
          || waitMicros > timeoutMicros) {
        end(range, Outcome.FAILED);
      }
    } else if (!range.reading && !limitedRanges.contains(range)) {
      StreamBacklog backlog = backlogs.apply(range.getStream().getId());
      long received = range.getStream().getReceived();
      // A child site's request may lie beyond this server's window, which advances towards it.
      long awaited = range.isFromSitePeer() ? range.getNextSequence() : received + 1;
      if (backlog == null
          ? received > range.checkedReceived
          : backlog.getTransfers().isArriving(awaited)) {
        range.advancedAt = context.getNow();
      }
      boolean stalled =
          context.getAge(range.advancedAt) > 0 && waitMicros > UNREACHABLE_TIMEOUT_MICROS;
      range.checkedReceived = received;
      // An adopted baseline moves the received prefix with no arrival.
      boolean due = !dueRanges.add(range) || range.getNextSequence() <= received;
      if (stalled && !due) {
        end(range, Outcome.UNREACHABLE);
      }
    }
  }

  private @Nullable ServedRange findForwarded(Peer sender, long id) {
    ServedRange range = rangesById.get(id);
    if (range == null || !sender.equals(range.upstream)) {
      return null;
    }
    range.advancedAt = context.getNow();
    return range;
  }

  private void closeIfAnswered(ServedRange range) {
    if (range.isAnswered()) {
      close(range);
    }
  }

  private void end(ServedRange range, Outcome outcome) {
    range.sendEnd(outcome);
    close(range);
  }

  private void close(ServedRange range) {
    if (range.upstream != null && !range.isAnswered()) {
      range.upstream.send(new RangeFrame.Cancel(range.getRequest().requestId()));
    }
    range.closed = true;
    rangesById.remove(range.getRequest().requestId());
    dueRanges.remove(range);
    unreadRanges.remove(range);
    limitedRanges.remove(range);
    demandsByStream.computeIfPresent(
        range.getStream(), (_, ranges) -> ranges.remove(range) && ranges.isEmpty() ? null : ranges);
  }
}
