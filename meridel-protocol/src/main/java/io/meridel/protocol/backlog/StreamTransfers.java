package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.backlog.HolderMap.Holder;
import io.meridel.protocol.backlog.PathSelector.Choice;
import io.meridel.protocol.backlog.PathSelector.Role;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Batches;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.RangeFrame;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The open requests of one stream, which are disjoint. Whatever is neither received, buffered nor
 * requested is a <b>gap</b>. So a request that fails or is late is just removed, and its remainder
 * goes to the next holder like any other gap.
 */
final class StreamTransfers {
  private final FetchServices services;
  private final Context context;
  private final StreamState stream;
  private final RangeBuffer buffer;
  private final HolderMap holders;
  private final StreamMeter meter;
  private final NavigableMap<Long, OpenRequest> requests = new TreeMap<>();

  /** The site from which the last requested batches enter this one. */
  private String entrySite = "";

  private long pathDelayMicros;
  private long answeredAt;

  /** Whether delivery waits for the next batch, or is about to. */
  private boolean starving;

  /** When the stream last was not {@link #starving} for {@link #blockingSequence}. */
  private long unblockedAt;

  private long blockingSequence;

  /** The requests that were late, lost or refused since {@link #blockingSequence} was reached. */
  private int failureCount;

  private int missCount;
  private boolean requestCompleted;

  /** Whether a request has timed out, and no holder has answered since. */
  private boolean timedOut;

  StreamTransfers(
      FetchServices services,
      StreamState stream,
      RangeBuffer buffer,
      HolderMap holders,
      StreamMeter meter) {
    this.services = services;
    this.context = services.context();
    this.stream = stream;
    this.buffer = buffer;
    this.holders = holders;
    this.meter = meter;
  }

  String getEntrySite() {
    return entrySite;
  }

  /** Returns the queueing delay that the last answer from another site has met. */
  long getPathDelayMicros() {
    return pathDelayMicros;
  }

  /** Returns whether no answer has arrived for a second. */
  boolean isStale() {
    return context.getAge(answeredAt) > SECOND;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  /** Returns whether {@code sequence} has arrived, or is requested while answers arrive. */
  boolean isArriving(long sequence) {
    return buffer.findUncovered(sequence) > sequence
        || (!timedOut && (findRequest(sequence) != null || isAwaitingSizes()));
  }

  /** Returns whether the first request is open, and the size of a further one would be a guess. */
  boolean isAwaitingSizes() {
    return !requests.isEmpty() && !(requestCompleted ? meter.hasSizes() : meter.hasTypicalSizes());
  }

  long measureStallMicros() {
    return context.getAge(unblockedAt);
  }

  String describeFailures() {
    return "meanwhile %d requests have failed and %d holders lacked a range"
        .formatted(failureCount, missCount);
  }

  /** Returns the open request for {@code sequence}, or null. */
  @Nullable OpenRequest findRequest(long sequence) {
    Map.Entry<Long, OpenRequest> entry = requests.floorEntry(sequence);
    return entry != null && entry.getValue().lastSequence >= sequence ? entry.getValue() : null;
  }

  /** Requests the gap at {@code first}, up to {@code maxSequence} at most. */
  void sendRequest(Choice choice, long first, long maxSequence, int maxBytes) {
    HolderPath path = choice.path();
    boolean urgent = services.selector().isUrgent(stream, path.peer());
    HolderPath route =
        urgent || choice.role() != Role.HOLDER ? path : services.concentrators().selectRoute(path);
    Long nextRequest = requests.higherKey(first);
    long gapEnd =
        Math.min(buffer.findNextStart(first), nextRequest == null ? Long.MAX_VALUE : nextRequest)
            - 1;
    OpenRequest request =
        new OpenRequest(
            context.generateId(),
            stream,
            choice,
            route,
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
    route.peer().requireFastPings();
    route
        .peer()
        .send(
            new RangeFrame.Request(
                request.id,
                stream.getId(),
                new RangeFrame.Extent(first, request.lastSequence),
                maxBytes,
                urgent,
                choice.role() == Role.HOLDER ? "" : choice.site(),
                route.hops(),
                ServedRange.describePosition(stream)));
  }

  /**
   * Notes that a live batch of the site of {@code link} waits for the prefix {@code sequence}. Its
   * messages are as late as this server is behind that site, so the prefix comes from there.
   */
  void onDependentHeld(Peer link, long sequence) {
    HolderPath path = HolderPath.createDirect(link);
    if (!link.isResponsive()
        || services.selector().isPenalized(path)
        || !holders.recordDependent(path, sequence)) {
      return;
    }
    for (OpenRequest request : listRequests(0, sequence)) {
      String site = request.choice.site();
      if (!site.equals(link.getInfo().site())
          && !site.equals(context.getSelf().site())
          && context.getAge(request.sentAt) > link.getRoundTrip()
          && holders.listHolders(findFirstAwaited(request)).stream()
              .anyMatch(holder -> holder.path().equals(path))) {
        cancel(request);
      }
    }
  }

  /** Buffers the batches of an answer. {@code request} is null if that is no longer open. */
  void onAnswer(Peer sender, RangeFrame.Answer answer, @Nullable OpenRequest request) {
    Batches batches = answer.batches();
    long byteCount = batches.sumBytes();
    long last = batches.getLastSequence();
    meter.recordAnswer(byteCount, last - batches.getFirstSequence() + 1, batches.size());

    long bufferedBytes = buffer.getByteCount();
    buffer.add(
        answer.fromSequence(),
        batches,
        stream.getReceived(),
        services.selector().isUrgent(stream, sender));
    services.requests().addBufferedBytes(buffer.getByteCount() - bufferedBytes);
    services.credit().recordArrival(buffer.getByteCount() - bufferedBytes);
    answeredAt = context.getNow();
    timedOut &= request != null && request.choice.isDelegated();
    long delayMicros = answer.delayMicros() + sender.getQueueingDelay();
    if (request != null && !request.choice.isDelegated()) {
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
    services.requests().recordEnd(request, end.byteCount());
    meter.recordEnd(
        end.byteCount(),
        next - request.firstSequence,
        services.links().isLongPath(request.choice.site()));
    missCount += end.outcome() == RangeFrame.Outcome.MISSING ? 1 : 0;
    if (request.isConcentrated()
        && (end.outcome() == RangeFrame.Outcome.FAILED
            || end.outcome() == RangeFrame.Outcome.UNREACHABLE)) {
      services.concentrators().suspend(request.choice.site());
      cancel(request);
      return;
    }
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
        if (request.choice.role() == Role.HOLDER) {
          holders.removeIf(request.path::equals);
        } else if (request.choice.role() == Role.PARENT_SITE) {
          // While delivery pauses, a parent whose lead is shorter than this server's fetches
          // nothing.
          if (starving) {
            penalizePath(request, false);
          }
        } else if (hasOwnPath(next, request.sentAt)) {
          penalizePath(request, false);
        } else {
          // The owner knows these too. Only a request of this server would show that one is stale.
          holders.removeIf(HolderPath::isThroughSitePeer);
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

  /** Ends the requests that are lost, and those that are late while another path exists. */
  void tick(long roundTripMicros, boolean starving) {
    this.starving = starving;
    long localDelayMicros = 2 * context.getLoad().getRecentQueueDelayMicros();
    if (blockingSequence != stream.getReceived() + 1 || !starving) {
      blockingSequence = stream.getReceived() + 1;
      unblockedAt = context.getNow();
      failureCount = 0;
      missCount = 0;
    }
    for (OpenRequest request : List.copyOf(requests.values())) {
      Peer peer = request.route.peer();
      peer.requireFastPings();
      // Its pings show this server whether the link is full.
      request.path.peer().requireFastPings();
      long slackMicros =
          roundTripMicros
              + localDelayMicros
              + (request.choice.isDelegated() ? 2 : 1)
                  * services.links().getTransferAllowance(request.choice.site());
      boolean linkBusy = request.isLinkBusy();
      request.heardAt = linkBusy ? context.getNow() : request.heardAt;
      if (hasArrived(request)
          || (!linkBusy
              && (request.connectionLost || !peer.isLive() || peer.getEpoch() != request.epoch))) {
        cancel(request);
      } else if (request.hasLostPeerToEjection()
          && !(request.isConcentrated() && services.links().isLongPath(request.choice.site()))
          && hasAlternative(request)) {
        cancel(request);
      } else if (context.getAge(request.heardAt)
          > Timing.TRANSFER_TIMEOUT_MICROS
              + roundTripMicros
              + slackMicros
              + request.statistics.computeTransitMicros(request.inTransitBytes)) {
        if (request.isConcentrated()) {
          services.concentrators().suspend(request.choice.site());
        } else if (request.inTransitBytes > 0 && request.statistics.isSilent()) {
          peer.reconnect();
        }
        timedOut |= !request.choice.isDelegated();
        fail(request, false);
      } else if (!(linkBusy && request.inTransitBytes > 0)
          && isLate(request, slackMicros)
          && hasAlternative(request)) {
        context.logDebug(
            "range "
                + Ids.format(stream.getId())
                + ":"
                + request.firstSequence
                + " from "
                + peer.getInfo().name()
                + " is late");
        LatenessDetector detector = services.selector().getDetector(request.choice);
        fail(
            request, detector.isPathSlow(request, slackMicros) || isSiteSlow(request, slackMicros));
      } else if (request.choice.isDelegated()
          && services
              .selector()
              .getDetector(request.choice)
              .isOvertaken(request, roundTripMicros)) {
        // It waits at a slow owner and not on the link, which the other owners can use meanwhile.
        services.requests().releaseWindow(request);
      }
    }
  }

  void cancel(OpenRequest request) {
    request.route.peer().send(new RangeFrame.Cancel(request.id));
    remove(request);
  }

  void cancelAll() {
    blockingSequence = 0;
    List.copyOf(requests.values()).forEach(this::cancel);
  }

  long findGap(long from) {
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
                !path.isThroughSitePeer()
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
    requestCompleted = true;
    if (services
        .selector()
        .getDetector(request.choice)
        .recordCompletion(request, context.getNow())) {
      request.statistics.recordSuccess();
    }
  }

  /**
   * A late request matters only while delivery waits for it. When its path has failed since it was
   * sent, it suffices that delivery waits for its stream. Any other is likely to arrive in time.
   */
  private boolean isLate(OpenRequest request, long slackMicros) {
    boolean pathFailed = starving && request.sentAt < request.statistics.getFailedAt();
    boolean blocking = starving && findFirstAwaited(request) == blockingSequence;
    LatenessDetector detector = services.selector().getDetector(request.choice);
    return (pathFailed && request.statistics.hasFailedRepeatedly())
        || (blocking && (mayWaitInCycle(request, slackMicros) || isSiteSlow(request, slackMicros)))
        || ((pathFailed || blocking) && detector.isLate(request, context.getNow(), slackMicros))
        || (blocking
            && detector.isStalled(
                request, context.getAge(Math.max(unblockedAt, request.sentAt)), slackMicros));
  }

  /**
   * Servers that disagree about owners or parent sites can wait for each other in a cycle. Each
   * then reports its request as pending, and no other request overtakes it.
   */
  private boolean mayWaitInCycle(OpenRequest request, long slackMicros) {
    return request.choice.role() != Role.HOLDER
        && request.demanded
        && context.getAge(Math.max(unblockedAt, request.sentAt))
            > Timing.REQUEST_TIMEOUT_MICROS + slackMicros;
  }

  /**
   * Returns whether a holder has timed out, and another site has the range. A request is overtaken
   * only by those to the same site, which may all wait for one server.
   */
  private boolean isSiteSlow(OpenRequest request, long slackMicros) {
    return request.choice.role() == Role.HOLDER
        && context.getAge(request.sentAt) > Timing.REQUEST_TIMEOUT_MICROS + slackMicros
        && holders.listHolders(findFirstAwaited(request)).stream()
            .anyMatch(
                holder ->
                    !services.selector().findSite(holder.path()).equals(request.choice.site()));
  }

  private void fail(OpenRequest request, boolean slowPath) {
    failureCount++;
    penalizePath(request, slowPath);
    cancel(request);
  }

  private void penalizePath(OpenRequest request, boolean slowPath) {
    request.statistics.recordFailure(request.sentAt, slowPath);
    if (request.choice.isDelegated()) {
      services
          .owners()
          .suspendOwner(request.path.peer(), request.statistics.computeRemainingPenaltyMicros());
    }
  }

  private void remove(OpenRequest request) {
    requests.remove(request.firstSequence);
    services.requests().remove(request);
  }

  List<OpenRequest> listRequests(long first, long last) {
    OpenRequest head = findRequest(first);
    long from = head == null ? first : head.firstSequence;
    return from > last ? List.of() : List.copyOf(requests.subMap(from, true, last, true).values());
  }

  void dropPrefix(long sequence) {
    long bufferedBytes = buffer.getByteCount();
    buffer.dropPrefix(sequence);
    services.requests().addBufferedBytes(buffer.getByteCount() - bufferedBytes);
  }
}
