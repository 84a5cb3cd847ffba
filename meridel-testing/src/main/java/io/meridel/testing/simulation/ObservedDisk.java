package io.meridel.testing.simulation;

import io.meridel.server.disk.CommitTimer;
import io.meridel.storage.Disk;
import io.meridel.storage.simulated.SimulatedDisk;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Knows which messages a disk has synced, from the bytes that reach it and the sync calls. It
 * trusts neither the log's positions nor its file format.
 */
final class ObservedDisk implements Disk {
  private SimulatedDisk disk;
  private final BatchCatalog catalog;
  private final SimulatedCpu cpu;
  private final EventQueue events;
  private final Map<Queue, Integer> taskCounts = new EnumMap<>(Queue.class);
  private CommitTimer commitTimer = new CommitTimer();
  private long eventMicros;
  private final Map<ProducerId, BitSet> syncedSequences = new HashMap<>();
  private final Map<Long, Long> syncedSequencesByStream = new HashMap<>();
  private long syncedMessageCount;
  private boolean onDiskThread;

  ObservedDisk(SimulatedDisk disk, BatchCatalog catalog, SimulatedCpu cpu, EventQueue events) {
    this.events = events;
    this.cpu = cpu;
    this.disk = disk;
    this.catalog = catalog;
  }

  /** Continues with another disk. What the earlier one had synced still counts as once synced. */
  void replaceDisk(SimulatedDisk replacement) {
    disk = replacement;
  }

  /** Forgets the tasks of the previous process. */
  void startProcess() {
    taskCounts.clear();
    commitTimer = new CommitTimer();
  }

  /**
   * Runs an event of the disk that was due at {@code dueMicros} and has waited for the node since.
   */
  void runEvent(Runnable event, long dueMicros) {
    eventMicros = dueMicros;
    event.run();
  }

  boolean hasTask(Queue queue) {
    return taskCounts.getOrDefault(queue, 0) > 0;
  }

  long measureCommitMicros() {
    return commitTimer.measureMicros(events.getNowMicros());
  }

  boolean hasSynced(ProducerId producer, long sequence) {
    BitSet sequences = syncedSequences.get(producer);
    return sequences != null && sequences.get(Math.toIntExact(sequence));
  }

  /** Lowers each entry of {@code frontier} to the stream's highest synced sequence number. */
  Frontier selectSynced(Frontier frontier) {
    return frontier.map(
        (stream, sequence) -> Math.min(sequence, syncedSequencesByStream.getOrDefault(stream, 0L)));
  }

  /** Returns the number of distinct application messages that are synced. */
  long getSyncedMessageCount() {
    return syncedMessageCount;
  }

  @Override
  public Output open(String name) {
    ObservedOutput output = new ObservedOutput(disk.open(name));
    // What an earlier process left unsynced becomes durable with this one's first sync.
    catalog.findBatches(disk.readContent(name), output.unsyncedHeaders);
    return output;
  }

  @Override
  public String getLocation() {
    return disk.getLocation();
  }

  @Override
  public NavigableMap<String, Long> listFiles() {
    return disk.listFiles();
  }

  @Override
  public SharedBuffer read(String name, long offset, int length) {
    if (!onDiskThread) {
      cpu.chargeSynchronousRead();
    }
    return disk.read(name, offset, length);
  }

  @Override
  public void rename(String source, String target) {
    disk.rename(source, target);
  }

  @Override
  public void delete(String name) {
    disk.delete(name);
  }

  @Override
  public void syncIfPresent(String name) {
    disk.syncIfPresent(name);
  }

  @Override
  public void syncDirectory() {
    disk.syncDirectory();
  }

  @Override
  public long getUsedBytes() {
    return disk.getUsedBytes();
  }

  @Override
  public long getFreeBytes() {
    return disk.getFreeBytes();
  }

  @Override
  public <T> void submit(Queue queue, Supplier<T> task, Consumer<T> callback) {
    taskCounts.merge(queue, 1, Integer::sum);
    commitTimer.startTask(queue, events.getNowMicros());
    disk.submit(
        queue,
        () -> {
          onDiskThread = true;
          try {
            return task.get();
          } finally {
            onDiskThread = false;
          }
        },
        result -> {
          commitTimer.finishTask(queue, eventMicros);
          if (taskCounts.merge(queue, -1, Integer::sum) > 0) {
            commitTimer.startTask(queue, events.getNowMicros());
          }
          callback.accept(result);
        });
  }

  @Override
  public void schedule(long delayMillis, Runnable callback) {
    disk.schedule(delayMillis, callback);
  }

  private void markSynced(BatchHeader header) {
    syncedSequencesByStream.merge(header.stream(), header.computeLastSequence(), Math::max);
    if (!header.controlRecords().isEmpty()) {
      return;
    }
    for (ProducerRun run : header.runs()) {
      BitSet sequences =
          syncedSequences.computeIfAbsent(
              run.producer().getNumberingKey(), producer -> new BitSet());
      for (int sequence = (int) run.firstSequence();
          sequence <= run.getLastSequence();
          sequence++) {
        syncedMessageCount += sequences.get(sequence) ? 0 : 1;
        sequences.set(sequence);
      }
    }
  }

  private final class ObservedOutput implements Output {
    private final Output output;
    private final List<BatchHeader> unsyncedHeaders = new ArrayList<>();

    ObservedOutput(Output output) {
      this.output = output;
    }

    @Override
    public void allocate(long size) {
      output.allocate(size);
    }

    @Override
    public void write(long offset, ByteBuffer bytes) {
      ByteBuffer written = bytes.duplicate();
      output.write(offset, bytes);
      catalog.findBatches(written, unsyncedHeaders);
    }

    @Override
    public void sync() {
      output.sync();
      unsyncedHeaders.forEach(ObservedDisk.this::markSynced);
      unsyncedHeaders.clear();
    }

    @Override
    public void close() {
      output.close();
    }
  }
}
