package io.meridel.wire.peer;

import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;
import java.util.List;

/** A frame that locates a stream or moves its live batches from a parent to a child. */
public sealed interface ReplicationFrame extends PeerFrame {
  /** How a server receives a stream. */
  enum Route {
    /** Its chain of parents is broken. */
    NONE,
    /** Its chain of parents leaves the relay tree, and so may pass through any server. */
    DETOUR,
    /** It lacks nothing, or its chain of parents follows the relay tree to the root. */
    TREE,
    /** Its chain of parents follows the relay tree, and the next batch is arriving at its site. */
    RECEIVING,
    /** It has no parent, because it fetches the stream's backlog as ranges. */
    RANGES
  }

  /** A frame that belongs to one request for one stream. */
  interface RequestFrame {
    long stream();

    long requestId();
  }

  /**
   * One batch of a stream. The batches of a request may arrive in any order.
   *
   * @param requestId that of a {@link Fetch}, or 0 if a sequencer sends the batch to a custodian
   */
  @Tag(1)
  record Transfer(long requestId, Batch batch)
      implements ReplicationFrame, RequestFrame, Unordered {
    @Override
    public long stream() {
      return batch.header().stream();
    }

    @Override
    public SharedBuffer getAttachment() {
      return batch.bytes();
    }

    @Override
    public Batch getLiveBatch() {
      return batch;
    }

    @Override
    public long getOrderingKey() {
      return stream() + Ids.mix(0, batch.header().firstSequence());
    }
  }

  /**
   * A transfer inside a site that replaces the {@link Offer}s of many streams. It is never
   * forwarded.
   *
   * @param durable the prefixes that the sender has synced
   */
  @Tag(75)
  record TransferWithProgress(Frontier durable, Transfer transfer)
      implements ReplicationFrame, Unordered {
    @Override
    public SharedBuffer getAttachment() {
      return transfer.getAttachment();
    }

    @Override
    public Batch getLiveBatch() {
      return transfer.batch();
    }

    @Override
    public long getOrderingKey() {
      return transfer.getOrderingKey();
    }
  }

  /**
   * Asks for a stream from {@code firstSequence} on, replacing any earlier request of {@code
   * requester} for it.
   *
   * @param upstream the server to which the receiver must forward the request, or none
   */
  @Tag(3)
  record Fetch(
      long stream,
      long requestId,
      long firstSequence,
      int windowBytes,
      long requester,
      long upstream)
      implements ReplicationFrame {}

  /**
   * The child's progress. The parent may send {@code windowBytes} beyond {@code durable}.
   *
   * @param custodySequence the part of {@code durable} in which the child accepts the custody that
   *     headers assign
   * @param forwarded whether the progress is not the sender's own, and so proves no copy there
   */
  @Tag(4)
  record Credit(
      long stream,
      long requestId,
      long durable,
      long custodySequence,
      int windowBytes,
      boolean forwarded)
      implements ReplicationFrame, RequestFrame {}

  /**
   * The parent's progress.
   *
   * @param acknowledged the prefix that two custodians each have confirmed, as far as it knows
   */
  @Tag(5)
  record Offer(
      long stream, long requestId, long received, long durable, long acknowledged, Route route)
      implements ReplicationFrame, RequestFrame {}

  /** Asks again for batches of a request that later ones have overtaken. */
  @Tag(74)
  record Resend(long stream, long requestId, long firstSequence, long lastSequence)
      implements ReplicationFrame, RequestFrame {}

  /** The child ends a request. */
  @Tag(6)
  record Cancel(long stream, long requestId) implements ReplicationFrame, RequestFrame {}

  /**
   * The parent ends a request.
   *
   * @param missingSequence the first batch that is backlog or that it cannot read, or 0 if it no
   *     longer knows the request. Earlier batches may still be in flight.
   */
  @Tag(7)
  record SessionEnded(long stream, long requestId, long missingSequence)
      implements ReplicationFrame, RequestFrame {}

  /** Asks who has {@code sequence}. With {@code relay} the receiver also asks its site. */
  @Tag(8)
  record Locate(long stream, long sequence, long requester, boolean relay)
      implements ReplicationFrame {}

  /**
   * Answers a {@link Locate} of the receiver.
   *
   * @param available whether the sender can serve from {@code sequence}, now or when that arrives
   * @param custodySequence as in {@link Credit}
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
      long custodySequence,
      Route route)
      implements ReplicationFrame {}

  /** Returns to {@code requester} over the path of its relayed {@link Locate}. */
  @Tag(70)
  record Referral(long stream, long sequence, long requester, long holder)
      implements ReplicationFrame {}

  /** A custodian that batch headers name tells the sequencer what it has synced. */
  @Tag(10)
  record Synced(long stream, long durable, long custodySequence) implements ReplicationFrame {}

  /**
   * The sender's position in one stream.
   *
   * @param sequencer none if the receiver watches the stream, or an earlier inventory named it
   * @param upstream a server of another site to which the sender can forward a request, or none
   * @param upstreamReceived the prefix that {@code upstream} has
   */
  record StreamProgress(
      long stream,
      long sequencer,
      long received,
      long durable,
      long upstream,
      long upstreamReceived) {}

  /**
   * The unstable streams that changed after {@code fromVersion} of the sender's inventory, up to
   * {@code toVersion}. Both are 0 if it lists only watched streams.
   *
   * @param inventoryId differs for each process
   */
  @Tag(71)
  record Inventory(long inventoryId, long fromVersion, long toVersion, List<StreamProgress> streams)
      implements ReplicationFrame {}

  /** Asks again for the changes after {@code version}, because an {@link Inventory} was lost. */
  @Tag(72)
  record InventoryGap(long inventoryId, long version) implements ReplicationFrame {}

  /**
   * Names the streams whose changes the sender needs promptly, replacing its earlier list.
   *
   * @param unrouted those of {@code streams} for which the sender has no route
   */
  @Tag(73)
  record Watch(List<Long> streams, List<Long> unrouted) implements ReplicationFrame {}
}
