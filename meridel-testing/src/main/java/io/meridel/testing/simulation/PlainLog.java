package io.meridel.testing.simulation;

import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Disk;
import io.meridel.core.log.Log;
import io.meridel.core.log.LogConfig;
import io.meridel.core.log.ProducerMark;
import io.meridel.core.log.SegmentInfo;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A single-file log with no checkpoints or retention, for runs until the segmented log exists. */
final class PlainLog implements Log {
  private final Disk disk;
  private final LogConfig config;
  private final Disk.Output output;
  private final List<byte[]> journal = new ArrayList<>();
  private final Map<Long, TreeMap<Long, Batch>> batches = new HashMap<>();
  private final Map<ProducerId, Long> marks = new HashMap<>();
  private final List<ByteBuffer> pending = new ArrayList<>();
  private @Nullable Listener listener;
  private long appended;
  private long durable;
  private boolean committing;

  PlainLog(Disk disk, LogConfig config) {
    this.disk = disk;
    this.config = config;
    output = disk.open("log");
  }

  @Override
  public void recover(Replay replay, Listener newListener) {
    listener = newListener;
    ByteBuffer file = disk.read("log", 0, Integer.MAX_VALUE).getView();
    while (file.remaining() >= 8) {
      int signed = file.getInt();
      int hash = file.getInt();
      int length = signed < 0 ? -signed : signed;
      if (length <= 0 || length > file.remaining()) {
        break;
      }
      byte[] bytes = new byte[length];
      file.get(bytes);
      if (Arrays.hashCode(bytes) != hash) {
        break;
      }
      appended += 8 + length;
      if (signed < 0) {
        journal.add(bytes);
        replay.onJournal(journal.size() - 1, bytes);
      } else {
        replay.onBatch(index(bytes).header());
      }
    }
    output.write(appended, ByteBuffer.allocate(file.limit() - (int) appended));
    output.sync();
    disk.syncDirectory();
    durable = appended;
  }

  private Batch index(byte[] bytes) {
    Batch batch = Batch.parse(SharedBuffer.wrap(ByteBuffer.wrap(bytes)));
    batches
        .computeIfAbsent(batch.header().stream(), key -> new TreeMap<>())
        .put(batch.header().firstSequence(), batch);
    return batch;
  }

  private long append(byte[] bytes, int sign) {
    pending.add(
        ByteBuffer.allocate(8 + bytes.length)
            .putInt(sign * bytes.length)
            .putInt(Arrays.hashCode(bytes))
            .put(bytes)
            .flip());
    appended += 8 + bytes.length;
    return appended;
  }

  private @Nullable Batch find(long stream, long sequence) {
    Map.Entry<Long, Batch> entry =
        batches.getOrDefault(stream, new TreeMap<>()).floorEntry(sequence);
    return entry == null || entry.getValue().header().computeLastSequence() < sequence
        ? null
        : entry.getValue();
  }

  @Override
  public long appendBatch(Batch batch) {
    byte[] bytes = new byte[batch.bytes().size()];
    batch.bytes().getView().get(bytes);
    index(bytes);
    return append(bytes, 1);
  }

  @Override
  public long appendJournal(byte[] record) {
    journal.add(record);
    return append(record, -1);
  }

  @Override
  public void commit() {
    if (committing || pending.isEmpty()) {
      return;
    }
    committing = true;
    List<ByteBuffer> group = List.copyOf(pending);
    pending.clear();
    long end = appended;
    disk.execute(
        Disk.Queue.SYNC,
        () -> {
          output.allocate(end);
          output.append(durable, group);
          output.sync();
        },
        () -> {
          durable = end;
          committing = false;
          Objects.requireNonNull(listener).onDurable();
          commit();
        });
  }

  @Override
  public long getAppendedPosition() {
    return appended;
  }

  @Override
  public long getDurablePosition() {
    return durable;
  }

  @Override
  public long getJournalStart() {
    return 0;
  }

  @Override
  public long getJournalEnd() {
    return journal.size();
  }

  @Override
  public byte[] readJournal(long index) {
    return journal.get((int) index);
  }

  @Override
  public @Nullable BatchLocation findBatch(long stream, long sequence) {
    Batch batch = find(stream, sequence);
    return batch == null
        ? null
        : new BatchLocation(
            stream,
            batch.header().firstSequence(),
            batch.header().computeLastSequence(),
            0,
            0,
            batch.bytes().size(),
            batch.header().custodians().contains(Ids.hashName(config.serverName())));
  }

  @Override
  public BatchHeader readHeader(BatchLocation location) {
    return Objects.requireNonNull(find(location.stream(), location.firstSequence())).header();
  }

  @Override
  public void readBatch(BatchLocation location, Consumer<@Nullable Batch> callback) {
    callback.accept(find(location.stream(), location.firstSequence()));
  }

  @Override
  public long getProducerMark(ProducerId producer) {
    return marks.getOrDefault(producer, 0L);
  }

  @Override
  public void setProducerMark(ProducerId producer, long sequence) {
    marks.merge(producer, sequence, Math::max);
  }

  @Override
  public boolean isCheckpointDue() {
    return false;
  }

  @Override
  public void writeCheckpoint(byte[] state, LongConsumer callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getUsedBytes() {
    return appended;
  }

  @Override
  public long getBudgetBytes() {
    return config.budgetBytes();
  }

  @Override
  public boolean isDiskFull() {
    return false;
  }

  @Override
  public long getAppendableBytes() {
    return config.budgetBytes() - appended;
  }

  @Override
  public void setBudgetBytes(long budgetBytes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getDiskId() {
    return 1;
  }

  @Override
  public List<SegmentInfo> listSegments() {
    return List.of();
  }

  @Override
  public List<BatchLocation> listBatches(long segment) {
    return List.of();
  }

  @Override
  public void compactSegment(long segment, Predicate<BatchLocation> keep, Runnable callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<Long> listCheckpoints() {
    return List.of();
  }

  @Override
  public void retainCheckpoints(Set<Long> ids, Runnable callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public byte[] readCheckpoint(long id) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<ProducerMark> readProducerMarks(
      long checkpoint, @Nullable ProducerId after, int limit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void scrub(long maxBytes, Runnable callback) {
    throw new UnsupportedOperationException();
  }
}
