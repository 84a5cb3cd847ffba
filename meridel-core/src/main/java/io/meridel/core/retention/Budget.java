package io.meridel.core.retention;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Peer;
import io.meridel.core.log.Log;
import io.meridel.core.runtime.Context;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.RefusalReason;
import java.util.List;

/**
 * Divides the log's free space. From the top, in 32nds of the budget: new sends stop at 4, new
 * custody at 3, an operator's records at 2.5, and replication at 1, which is left for journal
 * records and compaction.
 *
 * <p>Invariant: a batch is pinned for other servers only at a moment when {@link #canPin} holds.
 * Whatever is appended below that limit can be freed once it is delivered, with no help from any
 * other server. So a backlog of any size can pass through a full log.
 *
 * <p>A send that finds no room waits while space is being freed. It is refused once the log is
 * <em>full</em>: there is no room, and nothing can be freed or most of the log stays pinned.
 */
public final class Budget {
  private static final int SHARE_COUNT = 32;
  private static final int SEND_SHARES = 4;
  private static final int PIN_SHARES = 3;
  private static final double OPERATOR_SHARES = 2.5;
  private static final int REPLICATION_SHARES = 1;
  private static final long MAX_JOURNAL_RESERVE_BYTES = 2 << 20;

  /** What undeliverable batches may take of a log that is more than half pinned. */
  private static final int HELD_SHARES = 4;

  /** Other servers admit sends into the same room at the same time. */
  private static final int ADMISSION_DIVISOR = 4;

  /**
   * Freed segments that the log keeps for reuse count as appendable, but a copy cannot use them.
   */
  private static final int REUSED_SHARES = 2;

  private static final long MAX_WAIT_FOR_ROOM = 3 * SECOND;
  private static final long MAX_WAIT_FOR_CONTENDED_ROOM = 2 * SECOND / 5;
  private static final long RATE_INTERVAL = SECOND / 10;
  private static final double HEADROOM_SECONDS = 0.3;

  private static final long RESUME_DELAY = 2 * SECOND;

  /** A log that turns over within this time needs faster stability rounds. */
  private static final double FAST_TURNOVER_SECONDS = 10;

  private final Context context;
  private final Log log;
  private final BacklogThrottle throttle;
  private long submittedBytes;
  private long copiedBytes;
  private long pinnedBytes;
  private long heldBytes;
  private long peerRoomBytes = Long.MAX_VALUE;
  private long roomAt;
  private long noRoomAt;
  private long backlogAdmittedAt;
  private long spareCopyAdmittedAt;
  private long sampledAt;
  private long sampledPosition = -1;
  private double appendRate;
  private boolean freeing;
  private boolean full;
  private boolean leaving;

  public Budget(Context context) {
    this.context = context;
    this.log = context.getLog();
    this.roomAt = context.getNow();
    this.throttle = new BacklogThrottle(context, this);
  }

  /** Returns whether there is room outside the reserve. */
  public boolean hasRoom() {
    return !log.isDiskFull() && getRoomBytes() > 0;
  }

  /**
   * Returns whether the log may take a batch that cannot be delivered yet. The fetch windows bound
   * each stream's held bytes, but many streams together can take the room that custody needs.
   */
  public boolean canHoldBatch() {
    return isHeldWithin(HELD_SHARES);
  }

  /** Returns whether backlog must wait, since it would take the space of sends. */
  public boolean isBacklogPaused() {
    return throttle.isPaused(freeing, roomAt);
  }

  /** Returns whether {@link #canHoldBatch} is false, or a little more backlog can make it so. */
  public boolean isNearHeldLimit() {
    return isFull() || !isHeldWithin(HELD_SHARES / 2);
  }

  /** Notes that the log has taken a batch of backlog. */
  public void recordBacklog() {
    backlogAdmittedAt = context.getNow();
  }

  /** Notes that the log has taken a batch that names other servers as its custodians. */
  public void recordSpareCopy() {
    spareCopyAdmittedAt = context.getNow();
  }

  /** Returns whether sends are refused. */
  public boolean isFull() {
    return full || log.isDiskFull();
  }

  /** Returns whether a run of {@code byteCount} may enter a stream now. */
  public boolean canSubmit(int byteCount) {
    long roomBytes = Math.min(getOfferedRoomBytes(), peerRoomBytes);
    return !log.isDiskFull()
        && roomBytes > 0
        && (submittedBytes == 0 || submittedBytes + byteCount <= roomBytes / ADMISSION_DIVISOR);
  }

  /** Changes the bytes that this server has submitted to streams and that have no outcome. */
  public void addSubmittedBytes(long byteCount) {
    submittedBytes += byteCount;
  }

  /**
   * Returns whether a batch with {@code controlRecords} may be kept until it is stable. An
   * operator's records have more space, since a retirement may be the only way to stability.
   */
  public boolean canPin(long batchBytes, List<ControlRecord> controlRecords) {
    long remainingBytes = getAppendableBytes() - batchBytes;
    return remainingBytes > PIN_SHARES * getShareBytes()
        || (remainingBytes > OPERATOR_SHARES * getShareBytes()
            && controlRecords.stream().anyMatch(Budget::isOperatorRecord));
  }

  /**
   * Returns whether groups and cursors may be published. An operator's record would queue behind
   * one that does not fit.
   */
  public boolean canPublishState() {
    return canPin(getShareBytes() / 4, List.of());
  }

  /** Returns whether a batch fits into the reserve and leaves room for journal records. */
  public boolean hasReserve(int batchBytes) {
    // A full file system leaves only the allocated segments, which no compaction can use.
    long keptBytes =
        log.isDiskFull() && getRoomBytes() > 0
            ? Math.min(MAX_JOURNAL_RESERVE_BYTES, getShareBytes() / 2)
            : REPLICATION_SHARES * getShareBytes();
    return getAppendableBytes() > batchBytes + keptBytes;
  }

  /** Returns the reason for refusing sends while the log is full. */
  public RefusalReason getRefusalReason() {
    return log.isDiskFull() ? RefusalReason.DISK_FULL : RefusalReason.BUDGET_FULL;
  }

  /** Returns the bytes that cannot be freed. */
  public long getPinnedBytes() {
    return pinnedBytes;
  }

  /** Returns the pinned bytes at which the log is full. */
  public long getLimitBytes() {
    return log.getBudgetBytes() - SEND_SHARES * getShareBytes();
  }

  /** Returns the unpinned share of the budget in thousandths, or 0 to be given no custody. */
  public int getFreePermille() {
    return isFull() || leaving
        ? 0
        : Math.clamp(1000 - 1000 * pinnedBytes / log.getBudgetBytes(), 1, 1000);
  }

  /** Returns the room that this server offers as a custodian. */
  public int getOfferedRoomKibibytes() {
    return getFreePermille() == 0
        ? 0
        : Math.clamp(getOfferedRoomBytes() >> 10, 0, Integer.MAX_VALUE);
  }

  /**
   * Notes the neighbours' room. A send needs a second custodian, so the largest bounds admission.
   */
  public void setPeers(List<Peer> peers) {
    peerRoomBytes =
        peers.stream()
            .mapToLong(peer -> (long) peer.getState().roomKibibytes() << 10)
            .max()
            .orElse(Long.MAX_VALUE);
  }

  /** Returns whether the log holds only a few seconds of the current traffic. */
  public boolean isTurningOverFast() {
    return appendRate * FAST_TURNOVER_SECONDS > log.getBudgetBytes();
  }

  /** Returns a 32nd of the budget, which is at least two segments. */
  public long getShareBytes() {
    return log.getBudgetBytes() / SHARE_COUNT;
  }

  /** Returns the free bytes outside the reserve, or a negative number if the reserve is in use. */
  long getRoomBytes() {
    // A file system that another program has filled is no reason to trim history.
    long freeBytes =
        log.isDiskFull() ? log.getBudgetBytes() - log.getUsedBytes() : getAppendableBytes();
    return freeBytes - SEND_SHARES * getShareBytes();
  }

  /** Returns the free bytes that replicated batches may take, those of the reserve included. */
  long getReplicationRoomBytes() {
    return getAppendableBytes() - REPLICATION_SHARES * getShareBytes();
  }

  boolean isMostlyPinned() {
    return pinnedBytes > getLimitBytes() / 4 * 3;
  }

  /** Returns the room at which trimming starts. It covers the appends during a slow sync. */
  long getHeadroomBytes() {
    long shareBytes = getShareBytes();
    return Math.clamp((long) (appendRate * HEADROOM_SECONDS), 3 * shareBytes, 8 * shareBytes);
  }

  /** Returns whether a compaction's output fits. The log keeps back the space for one. */
  boolean canCopy(long byteCount) {
    return log.getUsedBytes() + copiedBytes + byteCount + getShareBytes() / 8
            <= log.getBudgetBytes()
        && getAppendableBytes()
            > (copiedBytes == 0 ? 0 : byteCount + countSharesKeptFromCopies() * getShareBytes());
  }

  /** Changes the bytes that compactions in progress write. */
  void addCopiedBytes(long byteCount) {
    copiedBytes += byteCount;
  }

  void setHeldBytes(long heldBytes) {
    this.heldBytes = heldBytes;
  }

  void setLeaving(boolean leaving) {
    this.leaving = leaving;
  }

  /** Takes the result of a search for space. {@code freeing} is whether more is about to come. */
  void update(long pinnedBytes, boolean freeing, boolean baselineExpected) {
    this.pinnedBytes = pinnedBytes;
    long roomBytes = getRoomBytes();
    // A search that ran with enough room has not tried every way to free space.
    this.freeing = freeing || throttle.hasBacklogRoom();
    throttle.sampleRoom();

    if (roomBytes > 0) {
      roomAt = context.getNow();
      full &= roomBytes < getShareBytes() / 2 || isPassingBacklog();
    } else {
      noRoomAt = context.getNow();
      // A server that releases other servers' traffic as it arrives is always freeing something.
      boolean contended =
          !baselineExpected && context.getAge(spareCopyAdmittedAt) < MAX_WAIT_FOR_ROOM;
      long timeout = contended ? MAX_WAIT_FOR_CONTENDED_ROOM : MAX_WAIT_FOR_ROOM;
      full |= !freeing || (isMostlyPinned() && context.getAge(roomAt) > timeout);
    }
  }

  /** The rate rises at once and decays slowly, so that the headroom is there for the next burst. */
  void tick() {
    long elapsed = context.getAge(sampledAt);
    if (elapsed >= RATE_INTERVAL) {
      long position = log.getAppendedPosition();
      double rate =
          sampledPosition < 0 ? 0 : (double) (position - sampledPosition) * SECOND / elapsed;
      appendRate = Math.max(rate, 0.9 * appendRate + 0.1 * rate);
      sampledPosition = position;
      sampledAt = context.getNow();
    }
  }

  /** Parallel copies must not take the space that new or accepted sends still have. */
  private int countSharesKeptFromCopies() {
    if (hasRoom()) {
      return SEND_SHARES;
    }
    return !isFull() && canPin(0, List.of()) ? PIN_SHARES : REUSED_SHARES;
  }

  /**
   * Returns whether a merge keeps the log short of room. Sends that resume during it fill the
   * view's logs again, and the accepted ones then wait for space. See journal/full-log-merges.md.
   */
  boolean isPassingBacklog() {
    return context.getAge(backlogAdmittedAt) < RESUME_DELAY
        && (pinnedBytes > getLimitBytes() / 2 || context.getAge(noRoomAt) < RESUME_DELAY);
  }

  private boolean isHeldWithin(int shareCount) {
    return hasRoom()
        && (pinnedBytes <= log.getBudgetBytes() / 2 || heldBytes <= shareCount * getShareBytes());
  }

  private static boolean isOperatorRecord(ControlRecord record) {
    return record instanceof ControlRecord.AddServer
        || record instanceof ControlRecord.RetireServer
        || record instanceof ControlRecord.CustodyReplaced
        || record instanceof ControlRecord.LostStreamRange
        || record instanceof ControlRecord.LostProducerRange;
  }

  private long getAppendableBytes() {
    return log.getAppendableBytes() - copiedBytes;
  }

  /** Trimming keeps the room small, so a log with few pinned bytes offers more than it has. */
  private long getOfferedRoomBytes() {
    long roomBytes = getRoomBytes();
    return Math.max(
        roomBytes, Math.min(ADMISSION_DIVISOR * roomBytes, (getLimitBytes() - pinnedBytes) / 2));
  }
}
