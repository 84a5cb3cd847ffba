package io.meridel.loadgen.hosts;

import io.meridel.command.CommandException;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.Driver;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.LoadRun;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs the load of one host's servers and keeps its record durable, across restarts of the process.
 */
final class HostRecorder {
  private static final Duration CHECKPOINT_PERIOD = Duration.ofSeconds(2);
  private static final int STEAL_WINDOW_CHECKPOINTS = 5;

  private HostRecorder() {}

  /**
   * Starts from {@code initial}, or continues from the checkpoint in {@code file}. {@code onStart}
   * runs first, unless the record is final or of another run.
   */
  static void recordRun(HostRecord initial, Driver driver, Path file, Runnable onStart)
      throws IOException, InterruptedException, ExecutionException {
    Path lockFile = file.resolveSibling(file.getFileName() + ".lock");
    try (FileChannel channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = channel.tryLock()) {
      if (lock == null) {
        throw new CommandException("another process is recording to " + file);
      }
      HostRecord earlier = Files.exists(file) ? HostRecord.read(file) : initial;
      if (!earlier.isSameRun(initial)) {
        throw new CommandException(
            file + " is from a run with other arguments; use another --output-dir");
      }
      if (!earlier.isFinal()) {
        onStart.run();
        continueRun(earlier, driver, file);
      }
    }
  }

  private static void continueRun(HostRecord earlier, Driver driver, Path file)
      throws IOException, InterruptedException, ExecutionException {
    LoadPlan plan = earlier.plan();
    long start = earlier.startEpochSecond();
    StealMeter steal = new StealMeter(STEAL_WINDOW_CHECKPOINTS, earlier.peakStolenShare());
    try (LoadRun run = new LoadRun(plan, driver, earlier.agents());
        ExecutorService waiter = Executors.newSingleThreadExecutor()) {
      // A subscription may deliver as soon as it is open, and those messages need a valid time.
      run.setStart(Instant.ofEpochSecond(start));
      run.openConnections();
      // This process's client indexes must be durably taken before it publishes with them.
      new HostRecord(plan, start, false, steal.samplePeakShare(), run.takeCheckpoints())
          .writeDurably(file);
      run.startPublishing();
      Future<List<AgentRecord>> result = waiter.submit(run::waitForRecords);
      try {
        while (!waitForResult(result)) {
          new HostRecord(plan, start, false, steal.samplePeakShare(), run.takeCheckpoints())
              .writeDurably(file);
        }
        new HostRecord(plan, start, true, steal.samplePeakShare(), result.get()).writeDurably(file);
      } finally {
        waiter.shutdownNow();
      }
    }
  }

  private static boolean waitForResult(Future<?> result)
      throws InterruptedException, ExecutionException {
    try {
      result.get(CHECKPOINT_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException stillRunning) {
      return false;
    }
  }
}
