package io.meridel.protocol.retention;

import io.meridel.protocol.retention.KeepRule.Need;
import io.meridel.storage.Log;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.RefusalReason;
import java.util.List;

/**
 * Decides what may enter the log, from exact byte counts and with no timer. Sends are refused once
 * the pinned bytes reach the <em>limit</em>, which is the budget less a reserve.
 *
 * <p>Invariant: a batch is pinned for other servers only at a moment when {@link #canPin} holds.
 * Whatever is appended beyond that can be freed once it is delivered, with no help from any other
 * server. So a backlog of any size can pass through a full log.
 */
public final class Budget {

  /** The units above the limit for the custody of sends that were accepted below it. */
  private static final int CUSTODY_UNITS = 2;

  /** The same for an operator's records, since a retirement may be the only way to stability. */
  private static final int OPERATOR_UNITS = 3;

  /** The units above the limit for backlog that waits for the grant of the view. */
  private static final int PACED_UNITS = 6;

  /** The units for spare files, one compaction, the journal and a step of the history floor. */
  private static final int WORKING_UNITS = 6;

  /** The free units that only journal records and checkpoints may take. */
  private static final double JOURNAL_UNITS = 1.5;

  private static final int MIN_BACKLOG_UNITS = 4;

  /** Other servers admit sends into the same free bytes at the same time. */
  private static final int ADMISSION_DIVISOR = 4;

  private static final long MAX_DISK_FULL_JOURNAL_BYTES = 2 << 20;
  private static final int DISK_FULL_CUSTODY_UNITS = 6;

  private final Log log;
  private final SegmentTable segments;
  private final PeerOffers peerOffers = new PeerOffers();
  private long submittedBytes;
  private long copiedBytes;
  private long encodingBytes;
  private long heldBacklogBytes;
  private long sessionReserveBytes;
  private boolean rosterInView;
  private boolean pinAdvancing;
  private boolean full;
  private boolean exhausted;
  private boolean leaving;

  public Budget(Log log, SegmentTable segments) {
    this.log = log;
    this.segments = segments;
  }

  /** Returns the bytes that cannot be freed. Queued backlog is held as soon as it is written. */
  public long getPinnedBytes() {
    return segments.getPinnedBytes()
        + log.getQueuedBacklogBytes()
        + log.getMetadataBytes()
        + log.getMergeSpaceBytes();
  }

  /**
   * Returns the pinned bytes that will not be released unaided. Custody becomes stable while the
   * whole roster is in the view.
   */
  public long getLastingPinnedBytes() {
    return getPinnedBytes()
        - (rosterInView ? segments.getBytes(Need.CUSTODY) : 0)
        - (pinAdvancing ? segments.getBytes(Need.SUBSCRIPTION) : 0);
  }

  /** Returns the pinned bytes at which the log is full. Half of the reserve is history. */
  public long getLimitBytes() {
    return log.getBudgetBytes() - 2 * getWorkingBytes() - sessionReserveBytes;
  }

  /** Returns the distance to the limit, if no bytes were reserved for persistent sessions. */
  public long getUnreservedBytes() {
    return getPinnableBytes() + sessionReserveBytes;
  }

  /** Lowers the limit by the unused part of the persistent sessions' quota. */
  public void setSessionReserveBytes(long byteCount) {
    sessionReserveBytes = byteCount;
  }

  /** Returns whether sends are refused. */
  public boolean isFull() {
    return isAtLimit() || exhausted || log.isDiskFull();
  }

  /** Returns the reason for refusing sends while the log is full. */
  public RefusalReason getRefusalReason() {
    return log.isDiskFull() ? RefusalReason.DISK_FULL : RefusalReason.BUDGET_FULL;
  }

  /** Returns whether the pinned bytes are below the limit. */
  public boolean hasFreeSpace() {
    return !log.isDiskFull() && getPinnableBytes() > 0;
  }

  /** Returns whether a run of {@code byteCount} may enter a stream now. */
  public boolean canSubmit(int byteCount) {
    long availableBytes = Math.min(getOfferedBytes(), peerOffers.getAvailableBytes());
    return !log.isDiskFull()
        && availableBytes > 0
        && (submittedBytes == 0
            || submittedBytes + byteCount <= availableBytes / ADMISSION_DIVISOR);
  }

  /**
   * Changes the bytes that this server has submitted to streams and that have no outcome. A
   * negative {@code byteCount} is a run that is stored, or may be.
   */
  public void addSubmittedBytes(long byteCount) {
    submittedBytes += byteCount;
    peerOffers.addCompletedBytes(Math.max(0, -byteCount));
  }

  /** Changes the bytes of the batches that this server has sealed and not yet appended. */
  public void addEncodingBytes(long byteCount) {
    encodingBytes += byteCount;
  }

  /** Returns whether a batch with {@code controlRecords} may be kept until it is stable. */
  public boolean canPin(long batchBytes, List<ControlRecord> controlRecords) {
    int unitCount =
        controlRecords.stream().anyMatch(Budget::isOperatorRecord) ? OPERATOR_UNITS : CUSTODY_UNITS;
    return batchBytes + encodingBytes < getPinnableBytes() + unitCount * getUnitBytes()
        && (log.isDiskFull()
            ? getAppendableBytes() > batchBytes + DISK_FULL_CUSTODY_UNITS * getUnitBytes()
            : getFreeBytes() > batchBytes);
  }

  /**
   * Returns whether sessions and cursors may be published. An operator's record would queue behind
   * one that does not fit.
   */
  public boolean canPublishState() {
    return canPin(getUnitBytes() / 2, List.of());
  }

  /** Returns whether a group join may be published. That leaves space for the leaves. */
  public boolean canAcceptJoin() {
    return canPin(getUnitBytes() * 3 / 4, List.of());
  }

  /** Returns whether the leave of a group member may be published. */
  public boolean canPublishGroupChange() {
    return canPin(getUnitBytes() / 4, List.of());
  }

  /** Returns whether a batch fits and leaves space for journal records. */
  public boolean hasReserve(int batchBytes) {
    // A full file system leaves only the allocated segments, which no compaction can use.
    return log.isDiskFull()
        ? getAppendableBytes() > batchBytes + Math.min(MAX_DISK_FULL_JOURNAL_BYTES, getUnitBytes())
        : getFreeBytes() > batchBytes;
  }

  /**
   * Returns whether the repair of a batch above the history floor fits. It may take a unit of the
   * journal's space, since a subscription that waits for it may pin all of the rest.
   */
  public boolean hasRepairReserve(int batchBytes) {
    return log.isDiskFull() ? hasReserve(batchBytes) : getFreeBytes() + getUnitBytes() > batchBytes;
  }

  /**
   * Returns whether the log may take a batch that cannot be delivered yet. Such batches leave as
   * much to custody as they take, and get none of the space that a full log needs to resume sends.
   */
  public boolean canHoldBatch() {
    return !full && !log.isDiskFull() && getHeldBytes() < getPinnableBytes();
  }

  /**
   * Returns whether {@link #canHoldBatch}, {@link #canPin} and {@link #hasFreeSpace} hold until
   * batches of {@code byteCount} in all are appended. A record header is smaller than any batch.
   */
  public boolean canHoldAndPin(long byteCount) {
    long recordBytes = 2 * byteCount;
    return canHoldBatch()
        && getHeldBytes() + 2 * recordBytes + encodingBytes < getPinnableBytes()
        && getFreeBytes() > recordBytes;
  }

  /** Returns the backlog that all streams together may store ahead of its delivery. */
  public long getHeldBacklogLimitBytes() {
    long spaceBytes = getPinnableBytes() + getHeldBytes();
    long minBytes = MIN_BACKLOG_UNITS * getUnitBytes();
    // A full log holds backlog in its reserve. Any other leaves half of its space to the sends.
    return Math.max(
        full ? minBytes : Math.clamp(spaceBytes / 2, getUnitBytes(), minBytes), spaceBytes / 4);
  }

  /** Returns whether deliverable backlog may stay held until the whole view has it. */
  public boolean canAwaitGrant() {
    return !log.isDiskFull() && getPinnableBytes() + PACED_UNITS * getUnitBytes() > 0;
  }

  /** Returns whether faster stability rounds would release a large part of the log. */
  public boolean needsFastStability() {
    return rosterInView && segments.getBytes(Need.CUSTODY) > getPinnableBytes() / 8;
  }

  /**
   * Returns the share of the budget left below the limit, in thousandths, or 0 to be given no
   * custody.
   */
  public int getFreePermille() {
    return isFull() || leaving
        ? 0
        : Math.clamp(1000 * getPinnableBytes() / log.getBudgetBytes(), 1, 1000);
  }

  /** Returns whether a checkpoint is due, since only a newer baseline releases stable custody. */
  public boolean needsBaseline(boolean allStable) {
    return isFull()
        || needsFastStability()
        || (allStable && segments.getBytes(Need.CUSTODY) > getUnitBytes() / 4);
  }

  /** Returns the space that this server offers as a custodian. */
  public int getOfferedKibibytes() {
    return getFreePermille() == 0 ? 0 : Math.clamp(getOfferedBytes() >> 10, 0, Integer.MAX_VALUE);
  }

  public PeerOffers getPeerOffers() {
    return peerOffers;
  }

  /** Returns a 32nd of the budget, which is at least two segments. */
  public long getMaxPendingBytes() {
    return log.getBudgetBytes() / 32;
  }

  boolean isRosterInView() {
    return rosterInView;
  }

  /** Returns the bytes of the messages that durable subscriptions pin. */
  long getSubscriptionBytes() {
    return segments.getBytes(Need.SUBSCRIPTION) + log.getSpillFiles().getTotalBytes();
  }

  boolean isCompacting(long segment) {
    return segments.isCompacting(segment);
  }

  long getThirdCopyBytes() {
    return segments.getThirdCopyBytes();
  }

  long getUnpinnedBytes() {
    return log.getBudgetBytes() - getPinnedBytes();
  }

  /** Returns the unit of the reserve, which is the size of a segment. */
  long getUnitBytes() {
    return log.getNominalSegmentBytes();
  }

  /** Returns the bytes that batches can take without any cleaning. */
  long getFreeBytes() {
    // A file system that another program has filled is no reason to trim history.
    long appendableBytes = log.getBudgetedAppendableBytes();
    // The log keeps back one segment for copies. A batch can leave its own size unused in a
    // segment.
    return appendableBytes
        - 2 * encodingBytes
        - Math.max(0, copiedBytes - getUnitBytes())
        - (long) (JOURNAL_UNITS * getUnitBytes());
  }

  /** Returns the size of a batch with the largest payload that the settings permit. */
  long getMaxBatchBytes() {
    return Math.min(log.getBudgetBytes() / 64, 2 * getUnitBytes());
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  /** Changes the bytes that compactions in progress write. */
  void addCopiedBytes(long byteCount) {
    copiedBytes += byteCount;
  }

  /**
   * Notes whether the pin of the durable subscriptions rises by itself, so that sends wait for it.
   */
  public void setPinAdvancing(boolean pinAdvancing) {
    this.pinAdvancing = pinAdvancing;
  }

  /** Notes whether appends wait and nothing can be freed, although the limit may not be reached. */
  void setExhausted(boolean exhausted) {
    this.exhausted = exhausted;
  }

  /** Notes the held backlog, which the pinned bytes include. */
  void setHeldBacklogBytes(long heldBacklogBytes) {
    this.heldBacklogBytes = heldBacklogBytes;
  }

  boolean isEncoding() {
    return encodingBytes > 0;
  }

  void setLeaving(boolean leaving) {
    this.leaving = leaving;
  }

  /** Ends a cycle. {@code rosterInView} is whether the view has every server of the roster. */
  public void update(boolean rosterInView) {
    this.rosterInView = rosterInView;
    log.limitMergeSpace(computeMergeSpaceLimitBytes());
    full = isAtLimit();
  }

  /**
   * The space for merges yields to pinned batches, so that it causes no refusal. It never yields to
   * the runs themselves, because only a merge of all runs drops their expired marks.
   */
  private long computeMergeSpaceLimitBytes() {
    long resumeBytes = getLimitBytes() - (MIN_BACKLOG_UNITS + 1) * getUnitBytes();
    long sharedBytes = Math.max(resumeBytes - log.getMetadataBytes(), log.getNewestRunBytes());
    return Math.max(getUnitBytes() / 2, sharedBytes - segments.getPinnedBytes());
  }

  /**
   * The admission rule. Sends resume once the held backlog of a merge cannot fill the log again.
   * The reserve for a checkpoint is part of that margin, since no file occupies it.
   */
  private boolean isAtLimit() {
    long marginBytes =
        MIN_BACKLOG_UNITS * getUnitBytes() - heldBacklogBytes - log.getCheckpointReserveBytes();
    return full
        ? getPinnableBytes() <= Math.max(0, marginBytes)
        : getLastingPinnedBytes() >= getLimitBytes();
  }

  long getWorkingBytes() {
    return WORKING_UNITS * getUnitBytes() + getMaxBatchBytes();
  }

  /**
   * Returns the distance to the limit, which is negative while the reserve holds pinned bytes. A
   * segment that has not been counted since the start may be all pinned.
   */
  long getPinnableBytes() {
    return getLimitBytes() - getPinnedBytes() - segments.getUncountedBytes();
  }

  /** Sends wait only beyond the limit, so that a log that fills does reach it and refuses them. */
  private long getOfferedBytes() {
    return Math.min(getPinnableBytes() + getUnitBytes() / 2, ADMISSION_DIVISOR * getFreeBytes());
  }

  private long getHeldBytes() {
    return segments.getBytes(Need.HELD) + log.getQueuedBacklogBytes();
  }

  private long getAppendableBytes() {
    return log.getAppendableBytes() - copiedBytes;
  }

  private static boolean isOperatorRecord(ControlRecord record) {
    return record instanceof ControlRecord.AddServer
        || record instanceof ControlRecord.ConfigEntry
        || record instanceof ControlRecord.RetireServer
        || record instanceof ControlRecord.RetireUnreachable
        || record instanceof ControlRecord.CustodyReplaced
        || record instanceof ControlRecord.LostStreamRange
        || record instanceof ControlRecord.LostProducerRange;
  }
}
