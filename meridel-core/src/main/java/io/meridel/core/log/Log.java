package io.meridel.core.log;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.ProducerId;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A server's append-only log of batches and journal records, with its checkpoints and its table of
 * producer high-water marks.
 *
 * <p>All calls and callbacks are on the node's thread. Appends never block. Lookups may read index
 * blocks synchronously behind a bounded cache; batch bodies are read asynchronously. What is
 * appended is readable at once, and durable in append order.
 */
public interface Log {
  /**
   * Replays the newest checkpoint and all that was appended after it, and then enables the other
   * methods. Everything replayed is durable on return.
   */
  void recover(Replay replay, Listener listener);

  /**
   * Appends a batch and returns the position after it. The batch may lie below others of its stream
   * (a repair), and then supersedes any earlier copy.
   */
  long appendBatch(Batch batch);

  /** Appends a journal record with index {@link #getJournalEnd}. Returns the position after it. */
  long appendJournal(byte[] record);

  /** Starts a group commit of all that is appended, or queues one behind the commit in progress. */
  void commit();

  /** Returns the position after the last append. Positions grow by about the bytes appended. */
  long getAppendedPosition();

  long getDurablePosition();

  /** Returns the first index from which all journal records are readable. It starts at 0. */
  long getJournalStart();

  long getJournalEnd();

  /** Returns a journal record, or null if it is freed or damaged. Fast for ascending indexes. */
  byte @Nullable [] readJournal(long index);

  /** Returns the undamaged batch that contains {@code sequence}, or null. */
  @Nullable BatchLocation findBatch(long stream, long sequence);

  /** Reads a header synchronously. Returns null if the batch is freed or damaged. */
  @Nullable BatchHeader readHeader(BatchLocation location);

  /**
   * Reads a verified batch. {@code callback} runs at once for a cached batch and otherwise later.
   * It borrows the batch, and gets null if the batch is freed or damaged.
   */
  void readBatch(BatchLocation location, Consumer<@Nullable Batch> callback);

  /** Returns the highest sequence number set for {@code producer}, or 0. */
  long getProducerMark(ProducerId producer);

  /** Raises a mark. The next checkpoint persists it; until then the journal must imply it. */
  void setProducerMark(ProducerId producer, long sequence);

  /** Returns whether a checkpoint is due to bound replay or memory, and none is in progress. */
  boolean isCheckpointDue();

  /**
   * Captures {@code state} and the producer marks as of the appended position, and persists them
   * once that position is durable. {@code callback} then gets the checkpoint's id.
   */
  void writeCheckpoint(byte[] state, LongConsumer callback);

  /** Returns the bytes that all files of the data directory occupy. */
  long getUsedBytes();

  long getBudgetBytes();

  /** Returns whether the file system has no room for the next segment. Clears by itself. */
  boolean isDiskFull();

  /** Returns the bytes that can still be appended within the budget and the file system. */
  long getAppendableBytes();

  /** Receives the log's content at start. */
  interface Replay {
    /** Called first, unless the log has no checkpoint. */
    void onCheckpoint(byte[] state);

    void onBatch(BatchHeader header);

    /** {@code record} is null if it was synced and is now damaged. */
    void onJournal(long index, byte @Nullable [] record);
  }

  /** Receives the log's events. */
  interface Listener {
    /** {@link Log#getDurablePosition} advanced. */
    void onDurable();

    /** Synced batches are unreadable, and {@link Log#findBatch} no longer returns them. */
    void onDamage(long stream, long firstSequence, long lastSequence, String description);
  }
}
