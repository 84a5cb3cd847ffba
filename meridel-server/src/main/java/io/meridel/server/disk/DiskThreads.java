package io.meridel.server.disk;

import io.meridel.storage.Disk;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The threads of a {@link FileDisk}. They start on demand and end when idle. */
final class DiskThreads implements AutoCloseable {
  private static final int READER_COUNT = 4;
  private static final long IDLE_TIMEOUT_SECONDS = 20;

  private final Map<Disk.Queue, ThreadPoolExecutor> pools = new EnumMap<>(Disk.Queue.class);
  private final Executor nodeThread;
  private final Consumer<Throwable> failureHandler;
  private final CommitTimer commitTimer = new CommitTimer();
  private volatile boolean stopped;

  DiskThreads(Executor nodeThread, Consumer<Throwable> failureHandler) {
    this.nodeThread = nodeThread;
    this.failureHandler = failureHandler;
    for (Disk.Queue queue : Disk.Queue.values()) {
      int threadCount =
          switch (queue) {
            case READ -> READER_COUNT;
            case BACKLOG -> Disk.MAX_BACKLOG_WRITES;
            default -> 1;
          };
      String name = "meridel-disk-" + queue.name().toLowerCase(Locale.ROOT);
      ThreadPoolExecutor pool =
          new ThreadPoolExecutor(
              threadCount,
              threadCount,
              IDLE_TIMEOUT_SECONDS,
              TimeUnit.SECONDS,
              new LinkedBlockingQueue<>(),
              Thread.ofPlatform().daemon().name(name).factory(),
              new ThreadPoolExecutor.DiscardPolicy());
      pool.allowCoreThreadTimeOut(true);
      pools.put(queue, pool);
    }
  }

  <T> void submit(Disk.Queue queue, Supplier<T> task, Consumer<T> callback) {
    Objects.requireNonNull(pools.get(queue)).execute(() -> runTask(queue, task, callback));
  }

  long measureCommitMicros() {
    return commitTimer.measureMicros(System.nanoTime() / 1000);
  }

  void schedule(long delayMillis, Runnable callback) {
    CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, this::post)
        .execute(callback);
  }

  /** Waits for running tasks and drops queued ones. An interrupt would close their channels. */
  @Override
  public void close() {
    stopped = true;
    pools.values().forEach(ThreadPoolExecutor::close);
  }

  private <T> void runTask(Disk.Queue queue, Supplier<T> task, Consumer<T> callback) {
    if (stopped) {
      return;
    }
    try {
      commitTimer.startTask(queue, System.nanoTime() / 1000);
      T result = task.get();
      commitTimer.finishTask(queue, System.nanoTime() / 1000);
      post(() -> callback.accept(result));
    } catch (RuntimeException | Error e) {
      // After a failed sync the kernel may report success for lost pages, so nothing more may run.
      boolean first = !stopped;
      stopped = true;
      if (first) {
        failureHandler.accept(e);
      }
    }
  }

  private void post(Runnable callback) {
    if (!stopped) {
      nodeThread.execute(callback);
    }
  }
}
