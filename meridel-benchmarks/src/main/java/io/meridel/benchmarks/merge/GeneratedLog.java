package io.meridel.benchmarks.merge;

import io.meridel.storage.BatchLocation;
import io.meridel.storage.BatchReads;
import io.meridel.storage.Log;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Batch;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds a custodian's share of a {@link Backlog} to its log, without storing it. Worker threads
 * generate each batch when it is read. The first batch of each stream is in the real log. The
 * others are in no segment, so retention neither counts nor frees them.
 */
final class GeneratedLog implements BatchReads {
  private static final int THREAD_COUNT = 4;
  private static final long NO_SEGMENT = -1;

  /** About the size of a header with 60 runs and 27 dependencies. */
  private static final int HEADER_BYTES = 1600;

  private final Log log;
  private final Executor nodeThread;
  private final Backlog backlog;
  private final long serverId;
  private final Map<Long, Integer> indexesByStream = new HashMap<>();
  private final Executor workers =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().name("generate-", 0).daemon().factory());

  GeneratedLog(Log log, Executor nodeThread, Backlog backlog, long serverId) {
    this.log = log;
    this.nodeThread = nodeThread;
    this.backlog = backlog;
    this.serverId = serverId;
    for (int index = 0; index < backlog.getStreamCount(); index++) {
      indexesByStream.put(backlog.getStreamId(index), index);
    }
  }

  /** Returns the real log with this object in place of its {@link BatchReads}. */
  Log createProxy() {
    return (Log)
        Proxy.newProxyInstance(
            Log.class.getClassLoader(),
            new Class<?>[] {Log.class},
            (_, method, arguments) -> forwardCall(method, arguments));
  }

  private @Nullable Object forwardCall(Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(method.getDeclaringClass() == BatchReads.class ? this : log, arguments);
    } catch (InvocationTargetException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  @Override
  public @Nullable BatchLocation findBatch(long stream, long sequence) {
    BatchLocation generated = findGenerated(stream, sequence);
    return generated != null ? generated : log.findBatch(stream, sequence);
  }

  @Override
  public void forEachBatch(StreamRange range, Consumer<BatchLocation> visitor) {
    log.forEachBatch(range, visitor);
    Integer streamIndex = indexesByStream.get(range.stream());
    if (streamIndex == null || range.firstSequence() > backlog.getEndIndex(streamIndex) + 1) {
      return;
    }
    for (int round = backlog.findRound(streamIndex, Math.max(0, range.firstSequence() - 1));
        round < backlog.getRoundCount()
            && backlog.countMessagesBefore(streamIndex, round) < range.lastSequence();
        round++) {
      BatchLocation location = locateBatch(streamIndex, round);
      if (location != null) {
        visitor.accept(location);
      }
    }
  }

  @Override
  public void readBatch(BatchLocation location, Consumer<@Nullable Batch> callback) {
    if (location.segment() == NO_SEGMENT) {
      generateBatches(List.of(location), batches -> callback.accept(batches.getFirst()));
    } else {
      log.readBatch(location, callback);
    }
  }

  @Override
  public void readBatches(StreamRange range, int maxBytes, Consumer<List<Batch>> callback) {
    List<BatchLocation> locations = new ArrayList<>();
    long byteCount = 0;
    for (BatchLocation next = findGenerated(range.stream(), range.firstSequence());
        next != null && next.firstSequence() <= range.lastSequence();
        next = findGenerated(range.stream(), next.lastSequence() + 1)) {
      byteCount += next.length();
      if (byteCount > maxBytes && !locations.isEmpty()) {
        break;
      }
      locations.add(next);
    }
    if (locations.isEmpty()) {
      log.readBatches(range, maxBytes, callback);
    } else {
      generateBatches(locations, callback);
    }
  }

  private void generateBatches(List<BatchLocation> locations, Consumer<List<Batch>> callback) {
    int streamIndex = Objects.requireNonNull(indexesByStream.get(locations.getFirst().stream()));
    workers.execute(
        () -> {
          List<Batch> batches =
              locations.stream()
                  .map(location -> backlog.createBatch(streamIndex, (int) location.offset()))
                  .toList();
          nodeThread.execute(
              () -> {
                callback.accept(batches);
                batches.forEach(batch -> batch.bytes().release());
              });
        });
  }

  private @Nullable BatchLocation findGenerated(long stream, long sequence) {
    Integer streamIndex = indexesByStream.get(stream);
    return streamIndex == null || sequence < 1 || sequence > backlog.getEndIndex(streamIndex) + 1
        ? null
        : locateBatch(streamIndex, backlog.findRound(streamIndex, sequence - 1));
  }

  /** The location's offset is the round. Returns null for a batch that is not generated here. */
  private @Nullable BatchLocation locateBatch(int streamIndex, int round) {
    return round == 0 || !backlog.isStoredAt(serverId, streamIndex, round)
        ? null
        : new BatchLocation(
            backlog.getStreamId(streamIndex),
            backlog.countMessagesBefore(streamIndex, round) + 1,
            backlog.countMessagesBefore(streamIndex, round + 1),
            NO_SEGMENT,
            round,
            backlog.getBody(streamIndex, round).remaining() + HEADER_BYTES,
            true);
  }
}
