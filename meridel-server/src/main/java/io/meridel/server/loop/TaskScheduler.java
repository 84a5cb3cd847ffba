package io.meridel.server.loop;

import java.util.Queue;
import java.util.function.LongSupplier;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;

/**
 * Selects the tasks of each cycle, for a server and for the simulator. Any thread may add a task.
 *
 * <p>A cycle runs all waiting control tasks, whose producers coalesce them, and then data tasks for
 * a bounded time. So heartbeats and disk completions wait for one cycle at most. The time for data
 * is at least that of the previous cycle's other work, which leaves it half of a saturated thread.
 * Backlog tasks then run for 1 ms, so their share falls as live work lengthens the cycle.
 */
public final class TaskScheduler {
  static final long MIN_DATA_SLICE_MICROS = 10_000;
  static final long BACKLOG_SLICE_MICROS = 1000;
  private static final int QUEUE_CHUNK_SIZE = 256;

  private record Task(Runnable action, long queuedMicros) {}

  private final Queue<Task> controlTasks = new MpscUnboundedAtomicArrayQueue<>(QUEUE_CHUNK_SIZE);
  private final Queue<Task> dataTasks = new MpscUnboundedAtomicArrayQueue<>(QUEUE_CHUNK_SIZE);
  private final Queue<Task> backlogTasks = new MpscUnboundedAtomicArrayQueue<>(QUEUE_CHUNK_SIZE);
  private final LongSupplier clockMicros;
  private int dueControlCount;
  private int dueDataCount;
  private int dueBacklogCount;
  private long cycleStartMicros;
  private long dataMicros;
  private long dataSliceMicros = MIN_DATA_SLICE_MICROS;

  public TaskScheduler(LongSupplier clockMicros) {
    this.clockMicros = clockMicros;
  }

  public void addControlTask(Runnable action) {
    controlTasks.add(new Task(action, clockMicros.getAsLong()));
  }

  public void addDataTask(Runnable action) {
    dataTasks.add(new Task(action, clockMicros.getAsLong()));
  }

  public void addBacklogTask(Runnable action) {
    backlogTasks.add(new Task(action, clockMicros.getAsLong()));
  }

  public int countTasks() {
    return controlTasks.size() + dataTasks.size() + backlogTasks.size();
  }

  public boolean isEmpty() {
    return controlTasks.isEmpty() && dataTasks.isEmpty() && backlogTasks.isEmpty();
  }

  /**
   * Fixes the tasks that this cycle may run, and returns the age of the oldest that is not backlog,
   * in microseconds. It must precede the update of the node's clock, so that no task runs at a time
   * before its arrival.
   */
  public long startCycle() {
    // A data task must not overtake the control task that its producer has queued before it.
    dueBacklogCount = backlogTasks.size();
    dueDataCount = dataTasks.size();
    dueControlCount = controlTasks.size();
    cycleStartMicros = clockMicros.getAsLong();
    return Math.max(computeAgeMicros(controlTasks), computeAgeMicros(dataTasks));
  }

  /** Returns the age of the oldest backlog task at {@link #startCycle}. */
  public long computeBacklogDelayMicros() {
    return computeAgeMicros(backlogTasks);
  }

  public void runTasks() {
    for (; dueControlCount > 0; dueControlCount--) {
      controlTasks.remove().action().run();
    }
    long startMicros = clockMicros.getAsLong();
    for (dataMicros = 0; dueDataCount > 0 && dataMicros < dataSliceMicros; dueDataCount--) {
      dataTasks.remove().action().run();
      dataMicros = clockMicros.getAsLong() - startMicros;
    }
    long endMicros = dataMicros + BACKLOG_SLICE_MICROS;
    for (; dueBacklogCount > 0 && dataMicros < endMicros; dueBacklogCount--) {
      backlogTasks.remove().action().run();
      dataMicros = clockMicros.getAsLong() - startMicros;
    }
  }

  /** Returns whether the cycle has left due tasks for the next. */
  public boolean finishCycle() {
    long otherMicros = clockMicros.getAsLong() - cycleStartMicros - dataMicros;
    // The slice at most doubles, so that one pause does not make the next cycle as long.
    dataSliceMicros = Math.clamp(otherMicros, MIN_DATA_SLICE_MICROS, 2 * dataSliceMicros);
    return dueDataCount > 0 || dueBacklogCount > 0;
  }

  private long computeAgeMicros(Queue<Task> tasks) {
    Task oldest = tasks.peek();
    return oldest == null ? 0 : Math.max(0, cycleStartMicros - oldest.queuedMicros());
  }
}
