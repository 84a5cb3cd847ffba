package io.meridel.server.loop;

import io.meridel.core.node.Node;
import io.meridel.protocol.NodeListener;
import io.meridel.protocol.link.Links;
import io.meridel.server.config.LocalConfig;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's thread. Each cycle sets the time, runs the tasks that {@link TaskScheduler} selects,
 * runs the node's own cycle and then the cycle hooks. Until the next task or deadline, the thread
 * serves the sockets of {@link #getSocketLoop}.
 *
 * <p>The queue has no bound of its own, because a completion must never be rejected. Each producer
 * bounds what it has queued by pausing its reads.
 */
public final class NodeLoop implements Executor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger("node");

  private static final long MAX_PARK_NANOS = 1_000_000_000;

  private final TaskScheduler tasks = new TaskScheduler(this::getMonotonicMicros);
  private final List<NodeListener> listeners = new CopyOnWriteArrayList<>();
  private final List<Runnable> cycleHooks = new CopyOnWriteArrayList<>();

  private final long originNanos = System.nanoTime();
  private final long nanosPerMicro;
  private final CycleModerator moderator;
  private final Consumer<Throwable> failureHandler;
  private final Thread thread;
  private final ManualIoEventLoop socketLoop;
  private final CompletableFuture<NodeFactory> factory = new CompletableFuture<>();
  private final CompletableFuture<Node> started = new CompletableFuture<>();
  private LongSupplier appendedBytes = () -> 0;
  private LongSupplier commitMicros = () -> 0;
  private boolean backlogged;
  private volatile boolean closed;
  private volatile long lastCycleMicros;
  private volatile long cycleCount;

  /** Creates the node on the loop's thread. */
  public interface NodeFactory {
    Node create(NodeListener listener, long monotonicMicros);
  }

  /**
   * @param failureHandler gets an error that ended the thread. The node's state is then undefined,
   *     so a server stops its process.
   */
  public NodeLoop(String threadName, Consumer<Throwable> failureHandler) {
    this(threadName, 1, CycleModerator.MIN_INTERVAL_MICROS, failureHandler);
  }

  /** Creates a server's loop, whose clock runs {@code timeScale} times slower than real time. */
  public NodeLoop(LocalConfig config, Consumer<Throwable> failureHandler) {
    this(
        "node",
        config.settings().timeScale(),
        CycleModerator.computeMinIntervalMicros(config.cluster().sites().size()),
        failureHandler);
  }

  private NodeLoop(
      String threadName,
      int timeScale,
      long minCycleIntervalMicros,
      Consumer<Throwable> failureHandler) {
    this.moderator = new CycleModerator(minCycleIntervalMicros);
    this.nanosPerMicro = 1000L * timeScale;
    this.failureHandler = failureHandler;
    this.thread = new FastThreadLocalThread(this::run, threadName);
    this.socketLoop =
        new ManualIoEventLoop(thread, EpollIoHandler.newFactory()) {
          @Override
          protected boolean canBlock() {
            return tasks.isEmpty();
          }
        };
  }

  /**
   * Sets the counter of the log's bytes, whose rate lengthens the cycles. It must precede {@link
   * #start}.
   */
  public void setAppendedBytesCounter(LongSupplier counter) {
    appendedBytes = counter;
  }

  /**
   * Sets the source of the disk's commit time, in real microseconds. It must precede {@link
   * #start}.
   */
  public void setCommitTimer(LongSupplier timer) {
    commitMicros = timer;
  }

  /** Starts the thread and waits until the node exists. Tasks queued earlier run after that. */
  public void start(NodeFactory nodeFactory) {
    factory.complete(nodeFactory);
    thread.start();
    started.join();
  }

  /** Returns the node, whose methods only this loop's thread may call. */
  public Node getNode() {
    return started.resultNow();
  }

  /**
   * Returns an event loop that this thread runs between cycles. Its sockets are read once for each
   * cycle, and their frames wake no other thread (journal/cycle-moderation.md).
   */
  public EventLoop getSocketLoop() {
    return socketLoop;
  }

  /** Queues {@code task}, also when called on the loop's thread. A cycle follows it. */
  @Override
  public void execute(Runnable task) {
    tasks.addDataTask(task);
    socketLoop.wakeup();
  }

  /** Queues a short {@code task} that runs in the next cycle, before those of {@link #execute}. */
  public void executeControl(Runnable task) {
    tasks.addControlTask(task);
    socketLoop.wakeup();
  }

  /** Queues {@code task}, which yields to those of {@link #execute}. */
  public void executeBacklog(Runnable task) {
    tasks.addBacklogTask(task);
    socketLoop.wakeup();
  }

  /** Runs {@code query} as a task. An exception that it throws only fails the result. */
  public <T> CompletableFuture<T> call(Function<Node, T> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(getNode()), this);
  }

  /** Runs {@code request} as a task. The result completes when that runs its second argument. */
  public CompletableFuture<Boolean> callAndAwait(BiConsumer<Node, Runnable> request) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    return CompletableFuture.runAsync(
            () -> request.accept(getNode(), () -> done.complete(true)), this)
        .thenCompose(_ -> done);
  }

  /** Adds a listener, which is called inside the node and must not call it. */
  public void addListener(NodeListener listener) {
    listeners.add(listener);
  }

  /**
   * Adds a hook that runs after each of the node's cycles, in the order of addition. A hook may
   * read from the node. To publish, or to get another cycle at once, it queues a task.
   */
  public void addCycleHook(Runnable hook) {
    cycleHooks.add(hook);
  }

  /** Returns the real time since this loop's creation, whatever the time scale. */
  public long getUptimeMicros() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  /** Returns the node's clock. */
  public long getMonotonicMicros() {
    return (System.nanoTime() - originNanos) / nanosPerMicro;
  }

  public int getQueuedTaskCount() {
    return tasks.countTasks();
  }

  public long getCycleCount() {
    return cycleCount;
  }

  /** Returns the time since a cycle last started, at most 1 s when idle and 0 before the first. */
  public Duration getTimeSinceCycle() {
    return Duration.ofNanos(cycleCount == 0 ? 0 : 1000 * (getUptimeMicros() - lastCycleMicros));
  }

  /** Returns whether a cycle has started within two of the ticks that even an idle node runs. */
  public boolean hasCycledRecently() {
    return cycleCount > 0 && getUptimeMicros() - lastCycleMicros < 2 * Links.TICK_INTERVAL;
  }

  /** Runs the tasks that are already queued and one more cycle, and then ends the thread. */
  @Override
  public void close() {
    execute(() -> closed = true);
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    try {
      Node node = factory.resultNow().create(new FanOutListener(), getMonotonicMicros());
      started.complete(node);
      while (!closed) {
        long deadlineMicros = runCycle(node);
        moderateCycleRate(node);
        serveSocketsUntil(deadlineMicros);
      }
    } catch (Throwable error) {
      if (!started.completeExceptionally(error)) {
        failureHandler.accept(error);
      }
    } finally {
      var _ = socketLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      while (!socketLoop.isTerminated()) {
        socketLoop.runNow();
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop's thread writes cycleCount.
  private long runCycle(Node node) {
    lastCycleMicros = getUptimeMicros();
    cycleCount++;
    long queueDelayMicros = tasks.startCycle();
    node.setTime(getMonotonicMicros(), System.currentTimeMillis());
    node.recordDelays(
        queueDelayMicros,
        tasks.computeBacklogDelayMicros(),
        1000 * commitMicros.getAsLong() / nanosPerMicro);
    tasks.runTasks();
    long deadlineMicros = node.runCycle();
    cycleHooks.forEach(Runnable::run);
    backlogged = tasks.finishCycle() || node.hasDeferredBacklog();
    return deadlineMicros;
  }

  private void moderateCycleRate(Node node) {
    long nowMicros = getMonotonicMicros();
    long delayMicros =
        moderator.finishCycle(nowMicros, appendedBytes.getAsLong(), node.getBatchingFactor());
    if (delayMicros > 0 && !backlogged) {
      LockSupport.parkNanos(nanosPerMicro * delayMicros);
      moderator.recordWakeUpLatency(getMonotonicMicros() - nowMicros - delayMicros);
    }
  }

  /** Polls the sockets at least once, and then until a task is queued or the deadline passes. */
  private void serveSocketsUntil(long deadlineMicros) {
    long endMicros =
        closed
            ? 0
            : Math.min(deadlineMicros, getMonotonicMicros() + MAX_PARK_NANOS / nanosPerMicro);
    do {
      long now = getMonotonicMicros();
      // A negative wait polls, and 0 would wait without a limit.
      socketLoop.run(endMicros > now ? nanosPerMicro * (endMicros - now) : -1);
    } while (tasks.isEmpty() && getMonotonicMicros() < endMicros);
  }

  private final class FanOutListener implements NodeListener {
    @Override
    public void onDelivered() {
      listeners.forEach(NodeListener::onDelivered);
    }

    @Override
    public void onStable() {
      listeners.forEach(NodeListener::onStable);
    }

    @Override
    public void onNotice(Severity severity, String message) {
      switch (severity) {
        case DEBUG -> LOG.debug(message);
        case INFO -> LOG.info(message);
        case WARNING -> LOG.warn(message);
      }
      listeners.forEach(listener -> listener.onNotice(severity, message));
    }
  }
}
