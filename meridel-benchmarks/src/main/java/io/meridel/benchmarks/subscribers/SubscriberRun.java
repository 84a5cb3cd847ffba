package io.meridel.benchmarks.subscribers;

import io.meridel.benchmarks.ChildProcesses;
import io.meridel.client.ClientOptions;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.Polling;
import io.meridel.devcluster.LocalCluster;
import io.meridel.wire.client.Token;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster with a load and live subscribers at its first server, beside which a scenario runs. */
final class SubscriberRun implements AutoCloseable {
  static final String SERVER = "site1-1";
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int FILTERED_OBSERVER_COUNT = 10;
  private static final int MAX_CONCURRENT_TASKS = 100;

  final LocalCluster cluster;
  private final Queue<MeridelClient> clients = new ConcurrentLinkedQueue<>();
  private final Queue<SerialChecker> checkers = new ConcurrentLinkedQueue<>();
  private final List<SerialChecker> observers = new ArrayList<>();
  private final List<Phase> phases = new ArrayList<>();
  private @Nullable SerialLoad load;

  private record Phase(String name, long startSerial, long endSerial, double serverCores) {}

  /** The latencies are those of the live subscribers. */
  record PhaseResult(
      String name,
      long messageCount,
      double p99Millis,
      double maxMillis,
      double filteredMaxMillis,
      double serverCores) {}

  SubscriberRun(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Connects a client that prefers {@code servers} in this order. Its failover timeout suits
   * thousands of clients in one process.
   */
  MeridelClient connectClient(String... servers) {
    MeridelClient client =
        MeridelClient.connect(
            new ClientOptions(
                    Stream.of(servers)
                        .map(server -> cluster.describeServer(server).client())
                        .toList())
                .setConnectTimeout(TIMEOUT)
                .setFailoverTimeout(Duration.ofSeconds(10))
                .setThreadFactory(Thread.ofVirtual().factory()));
    clients.add(client);
    return client;
  }

  /** Starts the load, with one unfiltered and some filtered live subscribers. */
  SerialLoad startLoad(int rate, int payloadBytes, int subjectCount) {
    MeridelClient client = connectClient(SERVER);
    Token start = readLatestCursor(client);
    SerialLoad started = new SerialLoad(connectClient("site1-2"), rate, payloadBytes, subjectCount);
    load = started;
    observers.add(subscribe(client, new SubscriptionOptions().startAfter(start), 0, 1));
    for (int index = 0; index < Math.min(FILTERED_OBSERVER_COUNT, subjectCount); index++) {
      observers.add(
          subscribe(
              connectClient(SERVER), createOptions(index).startAfter(start), index, subjectCount));
    }
    return started;
  }

  static Token readLatestCursor(MeridelClient client) {
    try (ClientSubscription probe =
        client.subscribe(new SubscriptionOptions().startAtLatest(), _ -> {})) {
      return probe.getCursor();
    }
  }

  static SubscriptionOptions createOptions(int subjectIndex) {
    return new SubscriptionOptions().addFilter(SerialLoad.formatSubject(subjectIndex));
  }

  SerialChecker subscribe(
      MeridelClient client, SubscriptionOptions options, long firstSerial, int step) {
    SerialChecker checker = new SerialChecker(Objects.requireNonNull(load), firstSerial, step);
    checkers.add(checker);
    client.subscribe(options.setBorrowMessages(true), checker);
    return checker;
  }

  /** Runs {@code task} for each index, concurrently and in a random order. */
  static <T> List<T> runTasks(int taskCount, IntFunction<T> task) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, taskCount).boxed().toList());
    Collections.shuffle(order);
    Map<Integer, CompletableFuture<T>> results = new TreeMap<>();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(MAX_CONCURRENT_TASKS, Thread.ofVirtual().factory())) {
      order.forEach(
          index ->
              results.put(index, CompletableFuture.supplyAsync(() -> task.apply(index), executor)));
    }
    return results.values().stream().map(CompletableFuture::join).toList();
  }

  /** Runs {@code action}, and notes the messages that were scheduled meanwhile. */
  void measurePhase(String name, Runnable action) {
    ProcessHandle server = ProcessHandle.of(cluster.describeServer(SERVER).pid()).orElseThrow();
    long startSerial = Objects.requireNonNull(load).getSentCount();
    long startNanos = System.nanoTime();
    long startCpuMicros = ChildProcesses.readCounters(server).cpuMicros();
    action.run();
    double cores =
        1e3
            * (ChildProcesses.readCounters(server).cpuMicros() - startCpuMicros)
            / (System.nanoTime() - startNanos);
    phases.add(new Phase(name, startSerial, Objects.requireNonNull(load).getSentCount(), cores));
  }

  /**
   * Stops the load, and prints the phases. Returns whether all messages arrived correctly, and the
   * live subscribers kept p99 under 1 s.
   */
  boolean finishAndCheck() {
    SerialLoad stopped = Objects.requireNonNull(load);
    stopped.close();
    Predicate<SerialChecker> isBehind = checker -> checker.getNextSerial() < stopped.getSentCount();
    Polling.waitUntil(TIMEOUT, () -> checkers.stream().noneMatch(isBehind));

    System.out.println("phase           messages   p99 ms   max ms  filtered max ms  server cores");
    for (PhaseResult result : listResults()) {
      System.out.printf(
          Locale.ROOT,
          "%-14s %9d %8.1f %8.1f %16.1f %13.2f%n",
          result.name(),
          result.messageCount(),
          result.p99Millis(),
          result.maxMillis(),
          result.filteredMaxMillis(),
          result.serverCores());
    }
    long behindCount = checkers.stream().filter(isBehind).count();
    long errorCount = checkers.stream().mapToLong(SerialChecker::getErrorCount).sum();
    System.out.printf(
        "%d messages, %d not stored; %d subscribers, %d incomplete; %d wrong deliveries or errors%n",
        stopped.getSentCount(),
        stopped.getFailureCount(),
        checkers.size(),
        behindCount,
        errorCount);
    return listResults().stream().allMatch(result -> result.p99Millis() < 1000)
        && stopped.getFailureCount() + behindCount + errorCount == 0;
  }

  List<PhaseResult> listResults() {
    return phases.stream().map(this::evaluatePhase).toList();
  }

  @Override
  public void close() {
    clients.forEach(client -> client.close(Duration.ZERO));
    cluster.stop();
  }

  private PhaseResult evaluatePhase(Phase phase) {
    List<Double> maxMillis =
        observers.stream()
            .map(
                observer ->
                    observer.computeLatencyMillis(phase.startSerial(), phase.endSerial(), 1))
            .toList();
    return new PhaseResult(
        phase.name(),
        phase.endSerial() - phase.startSerial(),
        observers.getFirst().computeLatencyMillis(phase.startSerial(), phase.endSerial(), 0.99),
        maxMillis.getFirst(),
        Collections.max(maxMillis.subList(1, maxMillis.size())),
        phase.serverCores());
  }
}
