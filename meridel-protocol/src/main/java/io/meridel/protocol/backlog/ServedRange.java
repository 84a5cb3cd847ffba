package io.meridel.protocol.backlog;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.Batches;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.RangeFrame;
import org.jspecify.annotations.Nullable;

/**
 * A request of another server. Its batches come from the log, from this server's own fetch, or from
 * the next hop, and are sent at once, since the requester paces the link.
 */
final class ServedRange {
  private final Peer peer;
  private final long epoch;
  private final RangeFrame.Request request;
  private final StreamState stream;
  private long nextSequence;

  /** The sequence numbers that the answers have covered. */
  private long answeredCount;

  private long sentBytes;

  /** The next hop if the request is forwarded. */
  @Nullable Peer upstream;

  long upstreamEpoch;

  /** The size of all answers of the next hop, once that has ended the request. */
  long upstreamBytes = Long.MAX_VALUE;

  /** The received prefix at the last check. Without a range fetch, the batches arrive live. */
  long checkedReceived;

  long advancedAt;

  /** Whether a connection to {@link #upstream} has closed, possibly with answers. */
  boolean connectionLost;

  boolean reading;
  boolean closed;

  ServedRange(Peer peer, RangeFrame.Request request, StreamState stream, long now) {
    this.peer = peer;
    this.epoch = peer.getEpoch();
    this.request = request;
    this.stream = stream;
    this.nextSequence = request.extent().firstSequence();
    this.advancedAt = now;
  }

  static RangeFrame.Position describePosition(StreamState stream) {
    return new RangeFrame.Position(stream.getReceived(), stream.getDurable(), stream.getTrimmed());
  }

  Peer getPeer() {
    return peer;
  }

  /** A request of another site waits for this server's own fetch, within the limits of that. */
  boolean isFromSitePeer() {
    return peer.isLocal();
  }

  boolean hasLostPeer() {
    return peer.getEpoch() != epoch || !peer.isUsable();
  }

  /** Returns whether an answer of the next hop is crossing a link, and others wait behind it. */
  boolean isLinkBusy() {
    return upstream != null && !upstream.isLocal() && upstream.isReceiving(Lane.BACKLOG);
  }

  RangeFrame.Request getRequest() {
    return request;
  }

  StreamState getStream() {
    return stream;
  }

  /** Returns the first sequence number that is not answered yet. */
  long getNextSequence() {
    return nextSequence;
  }

  long getLastSequence() {
    return request.extent().lastSequence();
  }

  long getRemainingBytes() {
    return request.maxBytes() - sentBytes;
  }

  /** Returns whether all answers are sent. */
  boolean isAnswered() {
    return upstream == null
        ? nextSequence > getLastSequence() || getRemainingBytes() <= 0
        : sentBytes >= upstreamBytes;
  }

  /**
   * Sends consecutive batches that reach {@link #getNextSequence}, except for a first one that
   * starts before it. Returns the bytes that it sent.
   */
  long sendBatches(Batches batches, long delayMicros) {
    long previousBytes = sentBytes;
    int firstIndex = batches.countStartingUpTo(nextSequence - 1);
    nextSequence = batches.getLastSequence() + 1;

    if (firstIndex < batches.size()) {
      long fromSequence = request.extent().firstSequence() + answeredCount;
      sendAnswer(fromSequence, delayMicros, batches.slice(firstIndex, batches.size()));
      answeredCount += nextSequence - fromSequence;
    }
    return sentBytes - previousBytes;
  }

  void sendAnswer(long fromSequence, long delayMicros, Batches batches) {
    sentBytes += batches.sumBytes();
    peer.send(
        request.urgent() ? Lane.LIVE : Lane.BACKLOG,
        new RangeFrame.Answer(request.requestId(), fromSequence, delayMicros, batches));
  }

  /** Notes that no further batch starts before {@code sequence}. */
  void skipTo(long sequence) {
    nextSequence = sequence;
  }

  void sendEnd(RangeFrame.Outcome outcome) {
    peer.send(
        new RangeFrame.End(
            request.requestId(),
            nextSequence,
            sentBytes,
            outcome,
            request.hops().isEmpty() ? describePosition(stream) : RangeFrame.Position.UNKNOWN));
  }

  /** Passes on the end from the next hop, whose copy the requester must not take for one here. */
  void forwardEnd(RangeFrame.End end) {
    upstreamBytes = end.byteCount();
    RangeFrame.Position position = end.position();
    peer.send(
        new RangeFrame.End(
            end.requestId(),
            end.nextSequence(),
            end.byteCount(),
            end.outcome(),
            new RangeFrame.Position(position.received(), 0, position.trimmed())));
  }
}
