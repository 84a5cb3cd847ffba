package io.meridel.wire.peer;

import io.meridel.wire.Batch;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;

/** A frame that locates a stream or moves its batches from a parent to a child. */
public sealed interface ReplicationFrame extends PeerFrame {
  /** One batch of a stream, in answer to a {@link Fetch}. */
  @Tag(1)
  record Transfer(long requestId, boolean backlog, Batch batch) implements ReplicationFrame {
    @Override
    public SharedBuffer getAttachment() {
      return batch.bytes();
    }

    @Override
    public long getOrderingKey() {
      return batch.header().stream();
    }
  }

  /** Asks for a stream from {@code firstSequence} on, replacing any earlier request for it. */
  @Tag(3)
  record Fetch(long stream, long requestId, long firstSequence, int windowBytes)
      implements ReplicationFrame {}

  /**
   * The child's progress. The parent may send {@code windowBytes} beyond {@code durable}.
   *
   * @param kept the part of {@code durable} in which the child accepts the custody that headers
   *     assign
   * @param waiting the last sequence number that waits in memory for the child's log, or 0
   * @param leadMillis how far the stream's backlog is ahead of the child's slowest stream
   */
  @Tag(4)
  record Credit(
      long stream,
      long requestId,
      long durable,
      long kept,
      long waiting,
      int windowBytes,
      int leadMillis)
      implements ReplicationFrame {}

  /**
   * The parent's progress.
   *
   * @param acknowledged the prefix that two custodians each have confirmed, as far as it knows
   * @param slow whether its disk has lately been slow to read batches for children
   * @param rooted whether its chain of preferred parents reaches the sequencer or another site
   */
  @Tag(5)
  record Offer(
      long stream,
      long requestId,
      long received,
      long durable,
      long acknowledged,
      boolean rooted,
      boolean slow)
      implements ReplicationFrame {}

  /** The child ends a request. */
  @Tag(6)
  record Cancel(long stream, long requestId) implements ReplicationFrame {}

  /** The parent ends a request, because it lacks the next batch or no longer knows the request. */
  @Tag(7)
  record FeedEnded(long stream, long requestId, boolean missing) implements ReplicationFrame {}

  /** Asks who has {@code sequence}. With {@code relay} the receiver also asks its site. */
  @Tag(8)
  record Locate(long stream, long sequence, long requester, boolean relay)
      implements ReplicationFrame {}

  /**
   * Answers a {@link Locate}, or with {@code sequence} 0 announces a stream that became active.
   *
   * @param available whether the sender can serve from {@code sequence}, now or when that arrives
   * @param kept as in {@link Credit}
   */
  @Tag(9)
  record Holding(
      long stream,
      long sequencer,
      String site,
      long sequence,
      boolean available,
      long received,
      long durable,
      long kept,
      boolean rooted,
      boolean slow)
      implements ReplicationFrame {}

  /**
   * Tells a stream's gateway that the sender has a working link to a holder of the prefix {@code
   * known}. A gateway without one fetches from the sender.
   */
  @Tag(25)
  record RelayOffer(long stream, long sequencer, String site, long known)
      implements ReplicationFrame {}

  /** A custodian that batch headers name tells the sequencer what it has synced. */
  @Tag(10)
  record Synced(long stream, long durable, long kept) implements ReplicationFrame {}
}
