package io.meridel.loadgen.load;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * One run of a plan, for the servers that this process loads. The order of calls is {@link
 * #openConnections}, optionally {@link #publishBacklog}, {@link #startPublishing} and {@link
 * #waitForRecords}.
 */
public final class LoadRun implements AutoCloseable {
  static final Duration POLL_PERIOD = Duration.ofMillis(20);

  private static final Duration START_DELAY = Duration.ofMillis(100);

  private final LoadContext context;
  private final List<LoadAgent> agents;
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("load-", 0).daemon().factory());
  private final List<Future<?>> publishers = new ArrayList<>();

  /** {@code checkpoints} has the state to continue from for each server that this process loads. */
  public LoadRun(LoadPlan plan, Driver driver, List<AgentRecord> checkpoints) {
    context = new LoadContext(plan, driver, checkpoints.getFirst().serverIndex());
    agents = checkpoints.stream().map(checkpoint -> new LoadAgent(context, checkpoint)).toList();
  }

  /** Creates a run that loads all servers from this process. */
  public static LoadRun createComplete(LoadPlan plan, Driver driver) {
    return new LoadRun(
        plan,
        driver,
        IntStream.range(0, plan.servers().size())
            .mapToObj(index -> AgentRecord.createInitial(plan.seed(), index))
            .toList());
  }

  /** Runs the whole plan from this process. */
  public static List<AgentRecord> runPlan(LoadPlan plan, Driver driver)
      throws InterruptedException, ExecutionException {
    try (LoadRun run = createComplete(plan, driver)) {
      run.openConnections();
      run.setStart(Instant.now().plus(START_DELAY));
      run.startPublishing();
      return run.waitForRecords();
    }
  }

  public void openConnections() throws InterruptedException, ExecutionException {
    waitForAll(
        agents.stream().<Future<?>>map(agent -> threads.submit(agent::openConnections)).toList());
  }

  /**
   * Publishes the given count of unscheduled messages at each server index, and waits for their
   * outcomes.
   */
  public void publishBacklog(List<Long> counts) throws InterruptedException, ExecutionException {
    List<Future<?>> tasks = new ArrayList<>();
    for (LoadAgent agent : agents) {
      int loopCount = agent.getLoops().size();
      for (int index = 0; index < loopCount; index++) {
        PublisherLoop loop = agent.getLoops().get(index);
        long count = (counts.get(agent.getServerIndex()) + index) / loopCount;
        tasks.add(submitTask(() -> loop.publishBacklog(count)));
      }
    }
    waitForAll(tasks);
  }

  /** Sets the wall-clock time of second 0, before any process publishes on schedule. */
  public void setStart(Instant start) {
    context.clock.setStart(start);
  }

  /**
   * Starts the schedule. A restarted process skips the part of the schedule that has passed, as the
   * apps that it stands for were down too.
   */
  public void startPublishing() {
    int nextSecond = (int) Math.max(0, Math.ceilDiv(context.clock.getMicros(), 1_000_000));
    for (LoadAgent agent : agents) {
      int firstSecond = agent.isRestarted() ? nextSecond : 0;
      agent
          .getLoops()
          .forEach(loop -> publishers.add(submitTask(() -> loop.runSchedule(firstSecond))));
      var _ = submitTask(() -> sampleEachSecond(agent));
    }
  }

  public RunClock getClock() {
    return context.clock;
  }

  /**
   * Ends publishing at {@code second}, if that is before the plan's end. It must not have passed.
   */
  public void shortenRun(int second) {
    context.endSecond = Math.min(context.plan.computeEndSecond(), second);
  }

  /** Returns the number of messages that each local subscriber has received. */
  public List<Long> getReceivedCounts() {
    return agents.stream().map(LoadAgent::getReceivedCount).toList();
  }

  /** Returns the current state of each agent, which is not one to continue from. */
  public List<AgentRecord> getRecords() {
    return agents.stream().map(LoadAgent::toRecord).toList();
  }

  public List<AgentRecord> takeCheckpoints() {
    return agents.stream().map(LoadAgent::takeCheckpoint).toList();
  }

  /**
   * Waits until publishing has ended and everything has arrived. If that does not happen, or other
   * processes publish too, it waits until nothing has arrived for the plan's drain timeout.
   */
  public List<AgentRecord> waitForRecords() throws InterruptedException, ExecutionException {
    List<Long> receivedCounts = List.of();
    long lastProgressMicros = 0;
    long quietMicros = 0;
    while (!isComplete() && quietMicros < context.plan.drainSeconds() * 1_000_000L) {
      Thread.sleep(POLL_PERIOD);
      waitForAll(publishers.stream().filter(Future::isDone).toList());
      long nowMicros = context.clock.getMicros();
      List<Long> currentCounts = getReceivedCounts();
      if (!currentCounts.equals(receivedCounts)) {
        receivedCounts = currentCounts;
        lastProgressMicros = nowMicros;
      }
      quietMicros = nowMicros - Math.max(lastProgressMicros, context.endSecond * 1_000_000L);
    }
    waitForAll(publishers.stream().filter(Future::isDone).toList());
    stopThreads();
    agents.parallelStream().forEach(LoadAgent::sampleCounters);
    return getRecords();
  }

  @Override
  public void close() {
    stopThreads();
    agents.parallelStream().forEach(LoadAgent::close);
  }

  private void stopThreads() {
    threads.shutdownNow();
    threads.close();
  }

  private boolean isComplete() {
    LoadPlan plan = context.plan;
    if (agents.size() < plan.servers().size()
        || agents.stream().anyMatch(LoadAgent::isRestarted)
        || !publishers.stream().allMatch(Future::isDone)) {
      return false;
    }
    long acceptedCount =
        agents.stream()
            .flatMap(agent -> agent.getLoops().stream())
            .mapToLong(PublisherLoop::countAccepted)
            .sum();
    long receivedCount = agents.stream().mapToLong(LoadAgent::getReceivedCount).sum();
    return receivedCount >= acceptedCount * (plan.isFiltered() ? 1 : agents.size());
  }

  private void sampleEachSecond(LoadAgent agent) throws InterruptedException {
    context.clock.sleepUntil(context.plan.warmupSeconds() * 1_000_000L);
    while (true) {
      agent.sampleCounters();
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private Future<?> submitTask(Task task) {
    return threads.submit(
        () -> {
          task.run();
          return null;
        });
  }

  private static void waitForAll(List<Future<?>> tasks)
      throws InterruptedException, ExecutionException {
    for (Future<?> task : tasks) {
      task.get();
    }
  }

  private interface Task {
    void run() throws InterruptedException;
  }
}
