package io.meridel.benchmarks.merge;

import io.meridel.benchmarks.RunningCluster;
import io.meridel.command.CommandException;
import io.meridel.command.Polling;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.loadgen.MeridelDriver;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.Driver;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.LoadRun;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** The steps of one merge: cut, build the backlog, start live traffic, heal, and wait. */
final class MergeRun {
  static final int WARMUP_SECONDS = 3;
  static final int HEAL_SECOND = 6;

  /** Live traffic continues this long after convergence, to include the merge of the views. */
  private static final int TAIL_SECONDS = 5;

  private static final Duration BACKLOG_DELIVERY_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration SUSPENDED_TIME = Duration.ofMillis(80);
  private static final Duration RUNNING_TIME = Duration.ofMillis(20);
  private static final int PROGRESS_PERIOD_SECONDS = 5;
  private static final int SLEEPS_PER_SECOND = 100;

  private final RunningCluster running;
  private final LocalCluster cluster;
  private final LoadPlan plan;
  private final MergeScenario scenario;
  private final PrintWriter progress;
  private final List<Driver.Resource> slowSubscriptions = new ArrayList<>();
  private volatile boolean isMemberSlow;

  MergeRun(RunningCluster running, LoadPlan plan, MergeScenario scenario, PrintWriter progress) {
    LoadPlan.requireKnownNames(plan.servers(), scenario.getSlowMembers());
    this.running = running;
    this.plan = plan;
    this.scenario = scenario;
    this.progress = progress;
    cluster = running.getCluster();
  }

  MergeResult runMerge() throws InterruptedException, ExecutionException {
    List<String> ids = plan.servers().stream().map(LoadPlan.Server::id).toList();
    if (!ids.containsAll(scenario.slowSubscriberRates().keySet())) {
      throw new CommandException(
          "--slow-subscriber "
              + scenario.slowSubscriberRates()
              + " must name servers among "
              + ids);
    }
    cluster.changeNetwork(this::splitNetwork);
    try (MeridelDriver driver = running.createDriver(plan);
        LoadRun run = LoadRun.createComplete(plan, driver);
        EmptyBacklog emptyBacklog =
            new EmptyBacklog(plan.servers(), divideBacklog(scenario.emptyMessagesPerSide()))) {
      run.openConnections();
      double storedBytesPerMessage = buildBacklog(run, emptyBacklog);
      scenario
          .slowSubscriberRates()
          .forEach(
              (server, rate) ->
                  slowSubscriptions.add(
                      driver.subscribe(ids.indexOf(server), null, () -> createSlowReceiver(rate))));
      Map<String, Long> bytesBefore = cluster.fetchByteCounts();
      run.setStart(Instant.now());
      run.startPublishing();
      run.getClock().sleepUntil(HEAL_SECOND * 1_000_000L);
      cluster.changeNetwork(NetworkFaults::healAll);
      boolean hasConverged = waitWithSlowMember(run);
      cluster.changeNetwork(NetworkFaults::healAll);
      List<AgentRecord> records = run.waitForRecords();
      if (hasConverged && !Polling.waitUntil(Duration.ofMinutes(1), emptyBacklog::isComplete)) {
        throw new CommandException("a subscriber did not get each empty message once, in order");
      }
      Map<String, Long> carriedBytes = new HashMap<>(cluster.fetchByteCounts());
      carriedBytes.replaceAll((pair, bytes) -> bytes - bytesBefore.getOrDefault(pair, 0L));
      return new MergeAnalysis(plan, scenario, records, storedBytesPerMessage)
          .createResult(hasConverged, carriedBytes);
    } finally {
      slowSubscriptions.forEach(Driver.Resource::close);
    }
  }

  private void splitNetwork(NetworkFaults network) {
    for (MergeScenario.Link link : scenario.links()) {
      network.changeLinks(
          link.first(), link.second(), settings -> settings.withBandwidth(link.bytesPerSecond()));
    }
    network.cut(String.join(",", scenario.firstSide()), String.join(",", scenario.secondSide()));
  }

  /** Returns the growth of a log for each message, once each side has delivered its own backlog. */
  private double buildBacklog(LoadRun run, EmptyBacklog emptyBacklog)
      throws InterruptedException, ExecutionException {
    double usedBytesBefore = readMeanLogBytes();
    long startNanos = System.nanoTime();
    emptyBacklog.publishMessages();
    run.publishBacklog(divideBacklog(scenario.messagesPerSide()));
    long refusedCount =
        run.getRecords().stream().mapToLong(record -> record.sent().refusedCount()).sum();
    if (refusedCount > 0) {
      throw new CommandException(
          refusedCount
              + " messages of the backlog were refused; check the free space and --set logBudget");
    }
    if (!Polling.waitUntil(
        BACKLOG_DELIVERY_TIMEOUT,
        () -> Collections.min(run.getReceivedCounts()) >= scenario.messagesPerSide())) {
      throw new CommandException(
          "the sides did not deliver their own backlogs; counts are " + run.getReceivedCounts());
    }
    progress.printf(
        Locale.ROOT,
        "backlog of %,d messages a side built in %.1f s%n",
        scenario.countBacklog(),
        (System.nanoTime() - startNanos) / 1e9);
    return (readMeanLogBytes() - usedBytesBefore) / scenario.countBacklog();
  }

  /** Returns the share of each server. */
  private List<Long> divideBacklog(long countPerSide) {
    long firstSideCount =
        plan.servers().stream().filter(server -> scenario.isOnFirstSide(server.site())).count();
    // The servers of a side are consecutive, so adding the index spreads the remainder evenly.
    List<Long> counts = new ArrayList<>();
    for (int index = 0; index < plan.servers().size(); index++) {
      boolean isFirst = index < firstSideCount;
      counts.add(
          isFirst
              ? (countPerSide + index) / firstSideCount
              : (countPerSide + index - firstSideCount) / (plan.servers().size() - firstSideCount));
    }
    return counts;
  }

  private double readMeanLogBytes() {
    return cluster.listServers().stream()
        .mapToLong(server -> WrittenBytes.measureDirectory(Path.of(server.dataDir())))
        .average()
        .orElseThrow();
  }

  private boolean waitWithSlowMember(LoadRun run) throws InterruptedException, ExecutionException {
    isMemberSlow = true;
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<?> throttle =
          thread.submit(() -> scenario.getSlowMembers().forEach(this::throttleServer));
      try {
        return waitForConvergence(run);
      } finally {
        isMemberSlow = false;
        throttle.get();
      }
    }
  }

  /** Waits until every server but the slow member lacks less than a second of live traffic. */
  private boolean waitForConvergence(LoadRun run) throws InterruptedException {
    for (int second = HEAL_SECOND + 1; second <= plan.computeEndSecond(); second++) {
      run.getClock().sleepUntil(second * 1_000_000L);
      List<Long> counts = run.getReceivedCounts();
      long receivedCount =
          IntStream.range(0, counts.size())
              .filter(index -> !plan.servers().get(index).isNamedIn(scenario.getSlowMembers()))
              .mapToLong(counts::get)
              .min()
              .orElseThrow();
      double backlogCount =
          2 * scenario.messagesPerSide() + plan.ratePerSecond() * second - receivedCount;
      if (backlogCount < plan.ratePerSecond()) {
        run.shortenRun(second + TAIL_SECONDS);
        return true;
      }
      int phase = (second - HEAL_SECOND) % MergeScenario.FLAP_PERIOD_SECONDS;
      if (scenario.flapping() && (phase == 0 || phase == MergeScenario.FLAP_UP_SECONDS)) {
        cluster.changeNetwork(phase == 0 ? NetworkFaults::healAll : this::splitNetwork);
      }
      if ((second - HEAL_SECOND) % PROGRESS_PERIOD_SECONDS == 0) {
        progress.printf(
            Locale.ROOT,
            "%d s after the heal: backlog %,.0f%n",
            second - HEAL_SECOND,
            backlogCount);
      }
    }
    return false;
  }

  private void throttleServer(String server) {
    while (isMemberSlow) {
      cluster.pauseServers(server);
      Polling.sleep(SUSPENDED_TIME);
      cluster.resumeServers(server);
      Polling.sleep(RUNNING_TIME);
    }
  }

  private static Driver.Receiver createSlowReceiver(int ratePerSecond) {
    AtomicLong count = new AtomicLong();
    int messagesPerSleep = Math.clamp(ratePerSecond / SLEEPS_PER_SECOND, 1, Integer.MAX_VALUE);
    return (_, _) -> {
      if (count.incrementAndGet() % messagesPerSleep == 0) {
        LockSupport.parkNanos(1_000_000_000L * messagesPerSleep / ratePerSecond);
      }
    };
  }
}
