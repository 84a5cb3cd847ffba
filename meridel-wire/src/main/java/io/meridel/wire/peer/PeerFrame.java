package io.meridel.wire.peer;

import io.meridel.wire.Batch;
import io.meridel.wire.Codec;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two servers. The protocol tolerates the loss of any frame. */
public sealed interface PeerFrame {
  Codec<PeerFrame> CODEC = Codec.derive(PeerFrame.class);

  /** Returns the bytes that follow the encoded fields, which a queue must retain, or null. */
  default @Nullable SharedBuffer getAttachment() {
    return null;
  }

  /** Returns a key. Only frames of one lane with equal keys must share a connection. */
  default long getOrderingKey() {
    return 0;
  }

  /** One batch of a stream, in answer to a {@link Fetch}. */
  @Tag(1)
  record Transfer(long requestId, boolean backlog, Batch batch) implements PeerFrame {
    @Override
    public SharedBuffer getAttachment() {
      return batch.bytes();
    }

    @Override
    public long getOrderingKey() {
      return batch.header().stream();
    }
  }

  /**
   * A heartbeat.
   *
   * @param echoMicros the receiver's last {@code sentMicros} plus the time since it arrived, or 0
   * @param required whether the sender needs this link, so that the receiver must keep answering
   * @param hearing whether the sender gets the receiver's pings
   * @param listed whether the sender's roster has or has had the receiver
   */
  @Tag(2)
  record Ping(
      long sentMicros,
      long echoMicros,
      int intervalMillis,
      boolean required,
      boolean hearing,
      boolean listed,
      ServerState state)
      implements PeerFrame {}

  /** Asks for a stream from {@code firstSequence} on, replacing any earlier request for it. */
  @Tag(3)
  record Fetch(long stream, long requestId, long firstSequence, int windowBytes)
      implements PeerFrame {}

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
      implements PeerFrame {}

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
      implements PeerFrame {}

  /** The child ends a request. */
  @Tag(6)
  record Cancel(long stream, long requestId) implements PeerFrame {}

  /** The parent ends a request, because it lacks the next batch or no longer knows the request. */
  @Tag(7)
  record FeedEnded(long stream, long requestId, boolean missing) implements PeerFrame {}

  /** Asks who has {@code sequence}. With {@code relay} the receiver also asks its site. */
  @Tag(8)
  record Locate(long stream, long sequence, long requester, boolean relay) implements PeerFrame {}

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
      implements PeerFrame {}

  /**
   * Tells a stream's gateway that the sender has a working link to a holder of the prefix {@code
   * known}. A gateway without one fetches from the sender.
   */
  @Tag(25)
  record RelayOffer(long stream, long sequencer, String site, long known) implements PeerFrame {}

  /** A custodian that batch headers name tells the sequencer what it has synced. */
  @Tag(10)
  record Synced(long stream, long durable, long kept) implements PeerFrame {}

  /**
   * Asks the receiver to keep a range until it is stable. Only a sequencer's is {@code
   * withdrawable}.
   */
  @Tag(11)
  record CustodyRequest(long stream, long firstSequence, long lastSequence, boolean withdrawable)
      implements PeerFrame {}

  /** The sender has synced the range and a custody record for it. */
  @Tag(12)
  record CustodyGrant(long stream, long firstSequence, long lastSequence) implements PeerFrame {}

  /**
   * One run from an accepting server to a sequencer. Indexes are consecutive from 0 in an epoch.
   *
   * @param routerIndex which of the sender's routes this is; a new epoch replaces only that one
   * @param dependencies those of this run and the epoch's later runs; empty if unchanged
   */
  @Tag(13)
  record Forward(
      int routerIndex,
      long epoch,
      long index,
      Frontier dependencies,
      ProducerRun run,
      List<ControlRecord> controlRecords,
      SharedBuffer block)
      implements PeerFrame {
    @Override
    public SharedBuffer getAttachment() {
      return block;
    }
  }

  /** The runs from {@code firstIndex} on are on two disks, at the given stream sequence numbers. */
  @Tag(14)
  record ForwardStored(
      long epoch,
      long firstIndex,
      long stream,
      Frontier dependencies,
      List<String> storedOn,
      List<Long> streamSequences)
      implements PeerFrame {}

  /** The sequencer appends no more runs of this epoch. */
  @Tag(15)
  record ForwardRejected(long epoch) implements PeerFrame {}

  /**
   * A server's progress, for the leaders of its site and for neighbours that are catching up.
   *
   * @param level whether the sender is level with the receiver
   * @param pending the entries above {@code delivered} that are durable at the sender
   * @param grant the entries above {@code delivered} that the sender allows to be delivered
   */
  @Tag(16)
  record Summary(
      boolean level,
      long viewId,
      long viewDigest,
      long rosterDigest,
      Frontier delivered,
      Frontier pending,
      Frontier grant)
      implements PeerFrame {}

  /**
   * A leader's knowledge, for the servers of its site.
   *
   * @param available the entries above the summary's that some reachable server holds durably
   * @param grant the entries above the summary's that every member of the view allows
   */
  @Tag(17)
  record Briefing(Summary summary, Frontier available, Frontier grant) implements PeerFrame {}

  /** A leader tells its site which cells and sites it can reach, directly or by relay. */
  @Tag(18)
  record Reachability(List<Long> cells, List<String> sites) implements PeerFrame {}

  /**
   * A leader tells its site the stable frontier, and the servers that hold it back, as a bitmap
   * over the members of the roster {@code rosterDigest}.
   */
  @Tag(19)
  record Stable(Frontier stable, long rosterDigest, List<Long> blockerBitmap)
      implements PeerFrame {}

  /** An announcement. A higher {@code version} of the same cell and kind supersedes it. */
  @Tag(20)
  record Flood(long cell, long version, Announcement announcement) implements PeerFrame {}

  /** A leader asks a member to flush. */
  @Tag(21)
  record FlushRequest(long viewId, long timeoutMicros) implements PeerFrame {}

  /** A member's flush record is durable. */
  @Tag(22)
  record FlushReply(FlushResult result) implements PeerFrame {}

  /** A leader passes on a round's decision. */
  @Tag(23)
  record FlushDecision(FlushResult result) implements PeerFrame {}

  /** Has no effect but to open the connection for {@code key} before it is needed. */
  @Tag(24)
  record Preconnect(long key) implements PeerFrame {
    @Override
    public long getOrderingKey() {
      return key;
    }
  }

  /** Asks for the first batches of a range that the sender has lost or released. */
  @Tag(30)
  record RangeRequest(long stream, long firstSequence, long lastSequence) implements PeerFrame {}

  /**
   * One batch in answer to a {@link RangeRequest}.
   *
   * @param hasNext whether the sender also has the range's next batch
   */
  @Tag(31)
  record RangeBatch(boolean endsReply, boolean hasNext, Batch batch) implements PeerFrame {
    @Override
    public SharedBuffer getAttachment() {
      return batch.bytes();
    }

    @Override
    public long getOrderingKey() {
      return batch.header().stream();
    }
  }

  /** Asks who has trimmed {@code sequence}. With {@code relay} the receiver also asks its site. */
  @Tag(32)
  record BaselineQuery(long stream, long sequence, long requester, boolean relay)
      implements PeerFrame {}

  /** The sender has trimmed {@code sequence}, and its baseline {@code checkpoint} covers it. */
  @Tag(33)
  record BaselineOffer(long stream, long sequence, long checkpoint) implements PeerFrame {}

  /**
   * Asks for the next page of a baseline: its state, then its archived streams, then its marks.
   *
   * @param afterStream the last archived stream of the earlier pages, or none
   * @param afterProducer the last producer of the previous page, or empty
   */
  @Tag(34)
  record BaselineRequest(
      long requestId,
      long checkpoint,
      int stateOffset,
      long afterStream,
      List<ProducerId> afterProducer)
      implements PeerFrame {}

  /**
   * A page with a part of the state, archived streams or marks. An empty page ends the baseline.
   */
  @Tag(35)
  @SuppressWarnings("ArrayRecordComponent")
  record BaselinePage(
      long requestId, byte[] statePart, List<byte[]> streams, List<BaselineMark> marks)
      implements PeerFrame {}

  /**
   * The sequencer withdraws its {@link CustodyRequest}. If two other servers have {@code
   * acknowledged} the range, the custody that the headers assign ends too.
   */
  @Tag(36)
  record CustodyWithdrawal(long stream, long firstSequence, long lastSequence, boolean acknowledged)
      implements PeerFrame {}

  /** The highest sequence number of a producer that a baseline covers. */
  record BaselineMark(ProducerId producer, long sequence) {}

  /** Asks for the progress of a durable subscription whose copy {@code id} pins a full log. */
  @Tag(58)
  record CursorQuery(String name, String owner, long id) implements PeerFrame {}

  /** The copy {@code id} is {@code deleted}, or some copy has the acknowledged {@code cursor}. */
  @Tag(59)
  record CursorAnswer(String name, long id, Frontier cursor, boolean deleted)
      implements PeerFrame {}

  /** Asks how the receiver's drain stands, and with {@code start} begins it. */
  @Tag(50)
  record DrainQuery(long queryId, List<Long> leavingServers, boolean start) implements PeerFrame {}

  /** {@code done}: no message depends on the copies of the query's leaving servers. */
  @Tag(51)
  record DrainProgress(
      long queryId, boolean done, long transferredBytes, long remainingBytes, String obstacle)
      implements PeerFrame {}

  /** Asks what the receiver has of {@code stream} or, if that is none, of {@code producer}. */
  @Tag(52)
  record LossQuery(long queryId, long stream, ProducerId producer, long firstSequence)
      implements PeerFrame {}

  /**
   * Answers a {@link LossQuery}.
   *
   * @param storedSequence the lowest queried sequence number that the sender can provide
   * @param writing whether the sender may still append to the stream
   * @param rosterChanges those that the sender has delivered, which may follow the lost messages
   */
  @Tag(53)
  record LossAnswer(
      long queryId,
      long storedSequence,
      long received,
      boolean writing,
      Frontier opening,
      List<ControlRecord> rosterChanges)
      implements PeerFrame {
    public static final long NOT_STORED = Long.MAX_VALUE;
  }
}
