package io.meridel.benchmarks.merge;

import io.meridel.benchmarks.RunningCluster;
import io.meridel.command.CommandException;
import io.meridel.command.Polling;
import io.meridel.devcluster.CoreAssignment;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.loadgen.MeridelDriver;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.Driver;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.LoadRun;
import io.meridel.loadgen.load.RunClock;
import io.meridel.server.config.Settings;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.message.Compression;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** The steps of one merge: warm up, cut, build the backlog, start live traffic, heal, and wait. */
final class MergeRun {
  static final int WARMUP_SECONDS = 3;
  static final int HEAL_SECOND = 6;

  /** Live traffic continues this long after convergence, to include the merge of the views. */
  private static final int TAIL_SECONDS = 5;

  private static final Duration SUSPENDED_TIME = Duration.ofMillis(80);
  private static final Duration RUNNING_TIME = Duration.ofMillis(20);
  private static final int PROGRESS_PERIOD_SECONDS = 5;
  private static final int SLEEPS_PER_SECOND = 100;

  private final LocalCluster cluster;
  private final LoadPlan plan;
  private final MergeScenario scenario;
  private final PrintWriter progress;
  private final List<Driver.Resource> slowSubscriptions = new ArrayList<>();
  private final MeridelDriver driver;
  private final BacklogSubscribers subscribers;
  private final List<Long> remainingCounts = new ArrayList<>();
  private final Map<String, CpuUsage> coresByProcess = new TreeMap<>();
  private final Map<String, Double> secondsByReceiver = new TreeMap<>();
  private long backlogCount;
  private long sideBacklogCount;
  private volatile boolean isMemberSlow;

  MergeRun(RunningCluster running, LoadPlan plan, MergeScenario scenario, PrintWriter progress) {
    LoadPlan.requireKnownNames(plan.servers(), scenario.getSlowMembers());
    this.plan = plan;
    this.scenario = scenario;
    this.progress = progress;
    cluster = running.getCluster();
    driver = running.createDriver(plan);
    subscribers = new BacklogSubscribers(driver, plan, scenario.subscribers());
  }

  MergeResult runMerge() throws InterruptedException, ExecutionException, IOException {
    List<String> ids = plan.servers().stream().map(LoadPlan.Server::id).toList();
    if (!ids.containsAll(scenario.slowSubscriberRates().keySet())) {
      throw new CommandException(
          "--slow-subscriber "
              + scenario.slowSubscriberRates()
              + " must name servers among "
              + ids);
    }
    try (driver;
        subscribers;
        LoadRun run = LoadRun.createComplete(plan, subscribers)) {
      long warmupCount = warmUp();
      cluster.changeNetwork(this::splitNetwork);
      MergeResult.BacklogSize size = installBacklogs();
      reserveReceiverCores();
      run.openConnections();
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
      subscribers.requireNoViolation();
      secondsByReceiver.keySet().forEach(this::printBacklogWaits);
      Map<String, Long> carriedBytes = new HashMap<>(cluster.fetchByteCounts());
      carriedBytes.replaceAll((pair, bytes) -> bytes - bytesBefore.getOrDefault(pair, 0L));
      MergeResult result =
          new MergeAnalysis(plan, scenario, records, size, new BacklogProgress(remainingCounts))
              .createResult(hasConverged, carriedBytes, coresByProcess, secondsByReceiver);
      if (hasConverged && result.live().missingCount() == 0) {
        requireDeliveredCount(warmupCount + backlogCount + result.live().publishedCount());
      }
      return result;
    } finally {
      slowSubscriptions.forEach(Driver.Resource::close);
    }
  }

  /**
   * Runs the live load on the whole cluster, so that the measured one finds its classes linked and
   * compiled. Returns the number of accepted messages.
   */
  private long warmUp() throws InterruptedException, ExecutionException {
    LoadPlan warmup = plan.toTrial(plan.seed() + 1, plan.ratePerSecond(), 0, WARMUP_SECONDS);
    return LoadRun.runPlan(warmup, driver).stream()
        .mapToLong(record -> record.sent().messageCount() - record.sent().refusedCount())
        .sum();
  }

  private void reserveReceiverCores() {
    if (scenario.receiverCoreCount() != 0) {
      CoreAssignment.reserveCores(
          cluster.listServers().stream()
              .filter(server -> !scenario.isOnFirstSide(server.site()))
              .map(server -> List.of(server.pid()))
              .toList(),
          scenario.receiverCoreCount());
    }
  }

  private void printBacklogWaits(String serverId) {
    progress.printf(
        "backlog of %s waited for, in ms: %s%n",
        serverId, cluster.fetchStatus(serverId).path("backlogWaitMillis"));
  }

  /** Checks the messages that no filter matches, by their number. */
  private void requireDeliveredCount(long expectedCount) {
    for (LoadPlan.Server server : plan.servers()) {
      long count = cluster.fetchStatus(server.id()).path("deliveredCount").asLong();
      if (count != expectedCount) {
        throw new CommandException(
            "%s has deliveredCount %d; expected %d".formatted(server.id(), count, expectedCount));
      }
    }
  }

  private void splitNetwork(NetworkFaults network) {
    for (MergeScenario.Link link : scenario.links()) {
      network.changeLinks(
          link.first(), link.second(), settings -> settings.withBandwidth(link.bytesPerSecond()));
    }
    network.cut(String.join(",", scenario.firstSide()), String.join(",", scenario.secondSide()));
  }

  /** Gives each side its backlog, and the other side's subscribers their checkers. */
  private MergeResult.BacklogSize installBacklogs()
      throws InterruptedException, ExecutionException, IOException {
    long startNanos = System.nanoTime();
    String compression = Settings.DEFAULTS.override(cluster.getSpec().settings()).compression();
    List<MergeResult.BacklogSize> sizes = new ArrayList<>();
    for (boolean isFirstSide : scenario.oneWay() ? List.of(true) : List.of(true, false)) {
      List<LoadPlan.Server> side =
          plan.servers().stream()
              .filter(server -> scenario.isOnFirstSide(server.site()) == isFirstSide)
              .toList();
      Backlog backlog =
          new Backlog(
              new Backlog.Spec(
                  plan.workload(),
                  ~plan.seed() - sizes.size(),
                  Compression.valueOf(compression.toUpperCase(Locale.ROOT)),
                  scenario.subscribers().filteredCount() > 0,
                  scenario.backlog(),
                  side,
                  System.currentTimeMillis()));
      BacklogInstaller.installBacklog(cluster, backlog, scenario.sourceSettings());
      BatchHeader header = backlog.createHeader(0, 0);
      sizes.add(
          new MergeResult.BacklogSize(
              backlog.countMessages(),
              backlog.estimateMessageBytes(),
              (double) header.countMessages() / header.runs().size()));
      subscribers.expectBacklog(backlog);
    }
    progress.printf(
        Locale.ROOT, "backlog built in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    backlogCount = sizes.stream().mapToLong(MergeResult.BacklogSize::messageCount).sum();
    sideBacklogCount = sizes.getFirst().messageCount();
    return sizes.getFirst();
  }

  private boolean waitWithSlowMember(LoadRun run)
      throws InterruptedException, ExecutionException, IOException {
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
  private boolean waitForConvergence(LoadRun run) throws InterruptedException, IOException {
    Map<String, ThreadCpuSample> cpuSamples = new HashMap<>();
    cpuSamples.put("clients", ThreadCpuSample.read(ProcessHandle.current().pid()));
    for (Map.Entry<String, Long> process : cluster.listProcessIds().entrySet()) {
      cpuSamples.put(process.getKey(), ThreadCpuSample.read(process.getValue()));
    }
    sampleBacklog();
    for (int second = HEAL_SECOND + 1; second <= plan.computeEndSecond(); second++) {
      sampleBacklogUntil(second, run.getClock(), cpuSamples);
      run.getClock().sleepUntil(second * 1_000_000L);
      List<Long> counts = run.getReceivedCounts();
      long receivedCount =
          IntStream.range(0, counts.size())
              .filter(this::isMeasured)
              .mapToLong(counts::get)
              .min()
              .orElseThrow();
      double lackedCount =
          remainingCounts.getLast() + plan.ratePerSecond() * second - receivedCount;
      subscribers.requireNoViolation();
      if (remainingCounts.getLast() <= 0 && lackedCount < plan.ratePerSecond()) {
        run.shortenRun(second + TAIL_SECONDS);
        return true;
      }
      int phase = (second - HEAL_SECOND) % MergeScenario.FLAP_PERIOD_SECONDS;
      if (scenario.flapping() && (phase == 0 || phase == MergeScenario.FLAP_UP_SECONDS)) {
        cluster.changeNetwork(phase == 0 ? NetworkFaults::healAll : this::splitNetwork);
      }
      if ((second - HEAL_SECOND) % PROGRESS_PERIOD_SECONDS == 0) {
        progress.printf(
            Locale.ROOT, "%d s after the heal: backlog %,.0f%n", second - HEAL_SECOND, lackedCount);
      }
    }
    return false;
  }

  private void sampleBacklogUntil(
      int second, RunClock clock, Map<String, ThreadCpuSample> cpuSamples)
      throws InterruptedException, IOException {
    while (remainingCounts.getLast() > 0
        && remainingCounts.size() <= (second - HEAL_SECOND) * BacklogProgress.SAMPLES_PER_SECOND) {
      clock.sleepUntil(
          HEAL_SECOND * 1_000_000L
              + remainingCounts.size() * 1_000_000L / BacklogProgress.SAMPLES_PER_SECOND);
      sampleBacklog();
    }
    if (coresByProcess.isEmpty()
        && (remainingCounts.getLast() <= 0 || second == plan.computeEndSecond())) {
      for (Map.Entry<String, ThreadCpuSample> process : cpuSamples.entrySet()) {
        coresByProcess.put(process.getKey(), process.getValue().measureUsageSince());
      }
    }
  }

  private void sampleBacklog() {
    double seconds = (double) remainingCounts.size() / BacklogProgress.SAMPLES_PER_SECOND;
    double maxFraction = 0;
    for (int serverIndex : subscribers.listReceiverIndexes()) {
      double fraction = subscribers.computeRemainingFraction(serverIndex);
      maxFraction = isMeasured(serverIndex) ? Math.max(maxFraction, fraction) : maxFraction;
      // The last entry is the time of the sample that follows the last incomplete one.
      if (fraction > 0) {
        secondsByReceiver.put(
            plan.servers().get(serverIndex).id(),
            seconds + 1.0 / BacklogProgress.SAMPLES_PER_SECOND);
      }
    }
    remainingCounts.add((long) Math.ceil(maxFraction * sideBacklogCount));
  }

  private boolean isMeasured(int serverIndex) {
    return !plan.servers().get(serverIndex).isNamedIn(scenario.getSlowMembers());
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
