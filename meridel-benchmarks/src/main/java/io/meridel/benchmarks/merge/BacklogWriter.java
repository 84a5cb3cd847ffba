package io.meridel.benchmarks.merge;

import io.meridel.command.CommandException;
import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.JournalPosition;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.disk.FileDisk;
import io.meridel.storage.Log;
import io.meridel.storage.LogConfig;
import io.meridel.storage.SegmentedLog;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends a backlog to the log of a stopped server. If that gets all batches, it delivers them at
 * its next start. Otherwise its log says that it has delivered them and trimmed its history, as
 * after a long split.
 */
final class BacklogWriter implements Log.Replay, Log.Listener {
  private static final long MAX_UNSYNCED_BYTES = 32 << 20;

  private BacklogWriter() {}

  static void appendBacklog(Backlog backlog, LocalConfig config) throws InterruptedException {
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
      long serverId = Ids.hashName(config.server().id());
      for (int round = 0; round < backlog.getRoundCount(); round++) {
        for (int streamIndex = 0; streamIndex < backlog.getStreamCount(); streamIndex++) {
          if (backlog.isWrittenAt(serverId, streamIndex, round)) {
            Batch batch = backlog.createBatch(streamIndex, round);
            log.appendBatch(batch);
            batch.bytes().release();
          }
        }
        if (round + 1 == backlog.getRoundCount() && backlog.isOnlyAtCustodians()) {
          appendDelivery(log, backlog);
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
    }
  }

  /** Both records lie below the history floor, so nothing reads their positions. */
  private static void appendDelivery(Log log, Backlog backlog) {
    List<DeliveredBatch> streams =
        IntStream.range(0, backlog.getStreamCount()).mapToObj(backlog::summarizeDelivery).toList();
    List<JournalRecord.Event> events =
        List.of(
            new JournalRecord.Delivered(streams),
            new JournalRecord.HistoryTrimmed(log.getJournalEnd() + 2));
    for (JournalRecord.Event event : events) {
      log.appendJournal(
          JournalRecord.CODEC.encode(new JournalRecord(JournalPosition.INITIAL, event)));
    }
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
