package io.meridel.benchmarks.merge;

import io.meridel.command.CommandException;
import io.meridel.core.log.Log;
import io.meridel.core.log.LogConfig;
import io.meridel.core.log.SegmentedLog;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.disk.FileDisk;
import io.meridel.server.net.NettyBuffer;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.SharedBuffer;
import io.netty.buffer.PooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends a backlog to the log of a stopped server. At its next start the server finds the batches
 * received and not delivered, and delivers them.
 */
final class BacklogWriter implements Log.Replay, Log.Listener {
  private static final long MAX_UNSYNCED_BYTES = 32 << 20;

  private BacklogWriter() {}

  /** Returns the number of appended bytes. */
  static long appendBacklog(Backlog backlog, LocalConfig config) throws InterruptedException {
    BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    Consumer<Throwable> failureHandler =
        error ->
            callbacks.add(
                () -> {
                  throw new CommandException("cannot write the backlog: " + error, error);
                });
    try (FileDisk disk =
        new FileDisk(config.getDataDirectory(), false, callbacks::add, failureHandler)) {
      LogConfig logConfig =
          LogConfig.createDefault(
              config.cluster().computeClusterId(),
              config.server().id(),
              config.settings().logBudget().bytes());
      SegmentedLog log =
          new SegmentedLog(logConfig.withCacheBytes(0), disk, new SplittableRandom());
      BacklogWriter writer = new BacklogWriter();
      log.recover(writer, writer);
      long startPosition = log.getAppendedPosition();
      for (int round = 0; round < backlog.getRoundCount(); round++) {
        for (int streamIndex = 0; streamIndex < backlog.getStreamCount(); streamIndex++) {
          appendBatch(
              log, backlog.createHeader(streamIndex, round), backlog.getBody(streamIndex, round));
        }
        log.commit();
        long allowedBytes = round + 1 < backlog.getRoundCount() ? MAX_UNSYNCED_BYTES : 0;
        while (log.getAppendedPosition() - log.getDurablePosition() > allowedBytes) {
          if (log.isDiskFull() || log.getAppendableBytes() == 0) {
            throw new CommandException(
                "the backlog exceeds the free space or logBudget " + config.settings().logBudget());
          }
          callbacks.take().run();
        }
      }
      log.close();
      return log.getAppendedPosition() - startPosition;
    }
  }

  private static void appendBatch(Log log, BatchHeader header, ByteBuffer body) {
    byte[] encodedHeader = BatchHeader.CODEC.encode(header);
    int bodyOffset = Batch.PREFIX_BYTES + encodedHeader.length;
    int length = bodyOffset + body.remaining();
    SharedBuffer bytes =
        NettyBuffer.wrap(
            PooledByteBufAllocator.DEFAULT.directBuffer(length, length).writerIndex(length));
    Batch.writeEnvelope(bytes.getView().put(bodyOffset, body, 0, body.remaining()), encodedHeader);
    log.appendBatch(new Batch(header, bytes));
    bytes.release();
  }

  @Override
  public void onCheckpoint(byte[] state) {}

  @Override
  public void onBatch(BatchHeader header) {}

  @Override
  public void onJournal(long index, byte @Nullable [] record) {}

  @Override
  public void onDurable() {}

  @Override
  public void onDamage(long stream, long firstSequence, long lastSequence, String description) {
    throw new CommandException("the log of a new server is damaged: " + description);
  }
}
