package io.meridel.server.disk;

import io.meridel.storage.Log;
import io.meridel.storage.LogConfig;
import io.meridel.storage.SegmentedLog;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A recovered log on real files, for which the calling thread is the node's thread. */
final class FileLogFixture implements Log.Replay, Log.Listener, AutoCloseable {
  final FileDisk disk;
  final Log log;
  final List<String> damage = new ArrayList<>();
  long replayedCount;

  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();

  FileLogFixture(Path directory, boolean directIo, LogConfig config) {
    disk =
        new FileDisk(
            directory,
            directIo,
            callbacks::add,
            failure ->
                callbacks.add(
                    () -> {
                      throw new IllegalStateException("disk task failed", failure);
                    }));
    log = new SegmentedLog(config, disk, new SplittableRandom(1));
    log.recover(this, this);
  }

  /** Completes a batch of one message in {@code bytes}, whose content becomes the body. */
  static Batch createBatch(long stream, long sequence, ByteBuffer bytes) {
    BatchHeader header =
        new BatchHeader(
            stream,
            sequence,
            1,
            "site1",
            false,
            1,
            List.of(),
            0,
            Frontier.EMPTY,
            List.of(),
            0,
            List.of(new ProducerRun(new ProducerId(1, 1), sequence, 1)),
            List.of());
    Batch.writeEnvelope(bytes, BatchHeader.CODEC.encode(header));
    return new Batch(header, SharedBuffer.wrap(bytes));
  }

  void runUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Objects.requireNonNull(callbacks.poll(60, TimeUnit.SECONDS), "no callback within 60 s").run();
    }
  }

  void commitAndWait() throws InterruptedException {
    log.commit();
    runUntil(() -> log.getDurablePosition() == log.getAppendedPosition());
  }

  void writeCheckpoint() throws InterruptedException {
    List<Long> ids = new ArrayList<>();
    log.writeCheckpoint(() -> new byte[100], ids::add);
    runUntil(() -> !ids.isEmpty());
  }

  @Override
  public void onCheckpoint(byte[] state) {}

  @Override
  public void onBatch(BatchHeader header) {
    replayedCount++;
  }

  @Override
  public void onJournal(long index, byte[] record) {
    replayedCount++;
  }

  @Override
  public void onDurable() {}

  @Override
  public void onDamage(long stream, long firstSequence, long lastSequence, String description) {
    damage.add(description);
  }

  @Override
  public void onUnidentifiedDamage(String description) {
    damage.add(description);
  }

  @Override
  public void close() {
    disk.close();
  }
}
