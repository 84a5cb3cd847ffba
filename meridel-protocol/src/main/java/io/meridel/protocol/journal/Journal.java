package io.meridel.protocol.journal;

import io.meridel.protocol.Rule;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.WireReader;
import io.meridel.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Appends journal records, and tracks the position after the appended and the durable ones. */
public final class Journal {
  private static final int MIN_CACHE_SIZE = 64;
  private static final int MAX_CACHE_SIZE = 1024;

  /** The decoded records cover a part of the log's cache, whose headers have the same runs. */
  private static final int LOG_CACHE_BYTES_PER_RECORD = 1 << 20;

  private static final Codec<JournalPosition> POSITION_CODEC = Codec.derive(JournalPosition.class);

  private record CachedRecord(long index, JournalRecord record) {}

  private final Context context;
  private final SyncQueue syncQueue;
  private final StreamTable streams;
  private final RecentDuplicates recentDuplicates = new RecentDuplicates();
  private final @Nullable CachedRecord[] cache;
  private final NavigableMap<Long, JournalRecord.RolledBack> rollbacksByLastIndex = new TreeMap<>();
  private final ExposureTimes exposureTimes = new ExposureTimes();
  private final WireWriter writer = new WireWriter();
  private JournalPosition head = JournalPosition.INITIAL;
  private volatile JournalPosition durableHead = JournalPosition.INITIAL;
  private long durableEnd;
  private long historyStart;

  public Journal(Context context, SyncQueue syncQueue, StreamTable streams) {
    this.context = context;
    this.syncQueue = syncQueue;
    this.streams = streams;
    long recordCount = context.getLog().getBacklogCacheBytes() / LOG_CACHE_BYTES_PER_RECORD;
    this.cache = new CachedRecord[Math.clamp(recordCount, MIN_CACHE_SIZE, MAX_CACHE_SIZE)];
  }

  /** Returns the position after the last appended record. */
  public JournalPosition getHead() {
    return head;
  }

  /** Returns the position at {@link #getDurableEnd}. Thread-safe. */
  public JournalPosition getDurableHead() {
    return durableHead;
  }

  /** Returns the index after the last durable record. Subscriptions read no further. */
  public long getDurableEnd() {
    return durableEnd;
  }

  /**
   * Returns the wall-clock time at which the record at {@code index} became durable. A recovered
   * record has the time of the first new one.
   */
  public long findExposureMillis(long index) {
    return exposureTimes.findMillis(index, context.getWallMillis());
  }

  /** Returns the first index that subscriptions may read. */
  public long getStart() {
    return Math.max(historyStart, context.getLog().getJournalStart());
  }

  /** Returns the lowest index whose position subscriptions may read. */
  public long getFirstIndex() {
    return Math.min(getStart(), durableEnd);
  }

  /**
   * Returns the last index from {@code low} on whose position passes a test that, once failed,
   * stays failed.
   */
  public long findLastIndex(long low, Predicate<JournalPosition> test) {
    return findLastAccepted(
        low,
        index -> {
          JournalPosition position = readPosition(index);
          return position != null && test.test(position);
        });
  }

  /** Like {@link #findLastIndex}, for a test of the index. */
  public long findLastAccepted(long low, LongPredicate test) {
    long passed = low;
    long high = durableEnd;
    while (passed < high) {
      long middle = (passed + high + 1) >>> 1;
      if (test.test(middle)) {
        passed = middle;
      } else {
        high = middle - 1;
      }
    }
    return passed;
  }

  /** Withdraws the records before {@code index} from subscriptions. */
  public void advanceStart(long index) {
    historyStart = Math.max(historyStart, index);
  }

  /**
   * Withdraws the lost record at {@code index}, and the lost ones that follow it, so that the
   * history begins with a readable record.
   */
  public void skipLostRecords(long index) {
    long end = index;
    while (end >= getStart() && end < durableEnd && readPosition(end) == null) {
      end++;
    }
    if (end > index) {
      context.logWarning(
          "journal records %d..%d are lost; the history of this server now begins after them"
              .formatted(index, end - 1));
      advanceStart(end);
    }
  }

  public void append(JournalRecord.Event event) {
    append(event, () -> {});
  }

  /** Appends a record, and runs {@code onDurable} when subscriptions can see it. */
  public void append(JournalRecord.Event event, Runnable onDurable) {
    long index = context.getLog().getJournalEnd();
    JournalRecord record = new JournalRecord(head, event);
    writer.clear();
    JournalRecord.CODEC.write(writer, record);
    context.getLog().appendJournal(writer.toByteArray());
    cache[(int) (index % cache.length)] = new CachedRecord(index, record);
    advanceHead(index, event);
    JournalPosition position = head;
    Runnable expose =
        () -> {
          durableHead = position;
          durableEnd = index + 1;
          exposureTimes.addSample(index, context.getWallMillis());
          onDurable.run();
          context.getListener().onDelivered();
        };
    if (context.isEnabled(Rule.EXPOSE_AFTER_SYNC)) {
      syncQueue.runWhenDurable(expose);
    } else {
      expose.run();
    }
  }

  /** Returns a record, or null if it is freed or damaged. */
  public @Nullable JournalRecord read(long index) {
    JournalRecord decoded = findDecoded(index);
    byte[] bytes = decoded == null ? context.getLog().readJournal(index) : null;
    return bytes == null ? decoded : JournalRecord.CODEC.decode(bytes);
  }

  /** Like {@code Log.prefetchJournal}, but a recently appended record needs no disk. */
  public boolean prefetchRecord(long index, Runnable callback) {
    return findDecoded(index) == null && context.getLog().prefetchJournal(index, callback);
  }

  private @Nullable JournalRecord findDecoded(long index) {
    CachedRecord cached = cache[(int) (index % cache.length)];
    if (cached != null && cached.index() == index) {
      return cached.record();
    }
    Map.Entry<Long, JournalRecord.RolledBack> rollback = rollbacksByLastIndex.ceilingEntry(index);
    return rollback != null && rollback.getValue().firstIndex() <= index
        ? new JournalRecord(rollback.getValue().position(), new JournalRecord.Delivered(List.of()))
        : null;
  }

  /** Returns the position before {@code index}, at most the durable end, or null if unreadable. */
  public @Nullable JournalPosition readPosition(long index) {
    if (index == durableEnd) {
      return durableHead;
    }
    JournalRecord decoded = findDecoded(index);
    if (decoded != null) {
      return decoded.before();
    }
    // The position is the record's first field, and its event can be far larger.
    byte[] bytes = context.getLog().readJournal(index);
    return bytes == null
        ? null
        : POSITION_CODEC.read(new WireReader(SharedBuffer.wrap(ByteBuffer.wrap(bytes))));
  }

  /** Returns false if no durable record from {@code firstIndex} on repeats {@code producer}. */
  public boolean mayHaveDuplicate(ProducerId producer, long firstIndex) {
    return getDurableHead().duplicateEnd() > firstIndex
        && recentDuplicates.getEnd(producer) > firstIndex;
  }

  /** Moves the head past the record at {@code index}, during recovery too. */
  public void advanceHead(long index, JournalRecord.Event event) {
    Frontier delivered = head.delivered();
    long viewId = head.viewId();
    long viewIndex = head.viewIndex();
    long flushingViewId = head.flushingViewId();
    long duplicateEnd = head.duplicateEnd();
    switch (event) {
      case JournalRecord.Delivered delivery -> {
        for (DeliveredBatch batch : delivery.batches()) {
          delivered =
              streams.extend(
                  delivered, batch.stream(), batch.firstSequence(), batch.lastSequence());
          if (!batch.duplicateCounts().isEmpty()) {
            duplicateEnd = index + 1;
            recentDuplicates.addBatch(batch, index);
          }
        }
      }
      case JournalRecord.BaselineAdopted adopted ->
          delivered = streams.compact(delivered.join(adopted.delivered()));
      case JournalRecord.Flushed flush -> flushingViewId = flush.viewId();
      case JournalRecord.Installed install -> {
        viewId = install.viewId();
        viewIndex = index;
        flushingViewId = Ids.NONE;
      }
      case JournalRecord.Abandoned _ -> flushingViewId = Ids.NONE;
      default -> {}
    }
    head = new JournalPosition(delivered, viewId, viewIndex, flushingViewId, duplicateEnd);
  }

  public void restore(JournalPosition position, long start) {
    head = position;
    historyStart = start;
  }

  /** Makes the record at {@code index}, which recovery has reached, read as an empty one. */
  public void rollBack(long index) {
    JournalRecord.RolledBack previous = rollbacksByLastIndex.remove(index - 1);
    restoreLocalEvent(
        new JournalRecord.RolledBack(
            previous == null ? index : previous.firstIndex(), index, head));
  }

  /** Returns the rollbacks that subscriptions can still reach, for a checkpoint. */
  public List<JournalRecord.Event> listLocalEvents() {
    return List.copyOf(rollbacksByLastIndex.tailMap(getStart()).values());
  }

  /** Applies an event of {@link #listLocalEvents}. Other events have no effect. */
  public void restoreLocalEvent(JournalRecord.Event event) {
    if (event instanceof JournalRecord.RolledBack rollback) {
      rollbacksByLastIndex.put(rollback.lastIndex(), rollback);
    }
  }

  public void completeRecovery() {
    durableHead = head;
    durableEnd = context.getLog().getJournalEnd();
  }
}
