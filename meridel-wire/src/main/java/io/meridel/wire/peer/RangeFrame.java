package io.meridel.wire.peer;

import io.meridel.wire.Batches;
import io.meridel.wire.Ids;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;
import java.util.List;

/**
 * A frame that locates or transfers backlog. A range of sequence numbers selects the batches that
 * start in it, so adjacent ranges share no batch.
 */
public sealed interface RangeFrame extends PeerFrame {
  /** Why the answers to a request end. */
  enum Outcome {
    /** The range is sent, or the part of it that {@code maxBytes} allows. */
    SENT,
    /** The holder has released, cannot read or has not received the next batch. */
    MISSING,
    /** Answers may be lost with a connection. */
    FAILED,
    /** The server was to fetch or forward the range, and has no path to a holder or no memory. */
    UNREACHABLE
  }

  /** The prefixes of a stream that the sender of a frame has. */
  record Position(long received, long durable, long trimmed) {
    public static final Position UNKNOWN = new Position(0, 0, 0);
  }

  /** Consecutive messages of a stream, both ends included. */
  record Extent(long firstSequence, long lastSequence) {}

  /**
   * Asks for the batches that start in {@code extent}.
   *
   * @param maxBytes the size after which the holder starts no further batch
   * @param urgent whether live traffic waits for the stream, so that it takes the live lane
   * @param delegatedSite if not empty, the receiver answers what it lacks once that arrives. For a
   *     site peer it must fetch that, preferably from this site.
   * @param hops the servers through which the receiver must forward the request, the holder last
   */
  @Tag(200)
  record Request(
      long requestId,
      long stream,
      Extent extent,
      int maxBytes,
      boolean urgent,
      String delegatedSite,
      List<Long> hops,
      Position position)
      implements RangeFrame {
    public boolean isDelegated() {
      return !delegatedSite.isEmpty();
    }
  }

  /**
   * Consecutive batches. The answers to one request may arrive in any order.
   *
   * @param fromSequence no batch starts between this and the first of {@code batches}
   * @param delayMicros the queueing delay that backlog has met before the link to the receiver
   */
  @Tag(201)
  record Answer(long requestId, long fromSequence, long delayMicros, Batches batches)
      implements RangeFrame, Unordered {

    public long getStream() {
      return batches.getStream();
    }

    @Override
    public SharedBuffer getAttachment() {
      return batches.get(0).bytes();
    }

    @Override
    public long getOrderingKey() {
      return Ids.mix(requestId, fromSequence);
    }
  }

  /**
   * All answers to a request are sent, though some may still be in flight.
   *
   * @param nextSequence every batch that starts in the range before this is sent
   * @param byteCount the size of the batches in all answers
   * @param position that of the holder. A forwarder clears {@code durable}.
   */
  @Tag(202)
  record End(long requestId, long nextSequence, long byteCount, Outcome outcome, Position position)
      implements RangeFrame {}

  /** The sender still works on the requests. */
  @Tag(203)
  record Pending(List<Long> requestIds) implements RangeFrame {}

  /** The requester needs no further answers. */
  @Tag(204)
  record Cancel(long requestId) implements RangeFrame {}

  /**
   * Asks which parts of {@code extent} the receiver has.
   *
   * @param returnPath the servers before the sender that the query has passed, the requester first
   * @param relay whether the receiver also asks the servers of its site
   * @param askedSites if not empty, the receiver also asks each site that is not listed
   */
  @Tag(205)
  record HolderQuery(
      long stream, Extent extent, List<Long> returnPath, boolean relay, List<String> askedSites)
      implements RangeFrame {}

  /**
   * Answers a {@link HolderQuery}, over the path of the query.
   *
   * @param scannedSequence the end of the part of the query that {@code extents} describes
   * @param trimmed the prefix of which the holder retains only what it must keep
   * @param returnPath the servers that the answer has yet to pass, the requester first
   * @param hops the path from the sender to the holder, which is empty if they are the same
   */
  @Tag(206)
  record Holdings(
      long stream,
      long scannedSequence,
      long received,
      long trimmed,
      List<Extent> extents,
      List<Long> returnPath,
      List<Long> hops)
      implements RangeFrame {}

  /** Asks a third site to pass a {@link HolderQuery} on to {@code site}, if that link is idle. */
  @Tag(211)
  record DetourQuery(long stream, Extent extent, String site) implements RangeFrame {}

  /** Asks the sender's site to give {@code server} no piece to own for {@code durationMicros}. */
  @Tag(212)
  record OwnerSuspension(long server, long durationMicros) implements RangeFrame {}

  /** The sender has received {@code byteCount} more of backlog over the link from {@code site}. */
  @Tag(210)
  record LinkUsage(String site, long byteCount) implements RangeFrame {}
}
