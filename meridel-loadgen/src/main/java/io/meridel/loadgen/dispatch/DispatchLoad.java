package io.meridel.loadgen.dispatch;

import io.meridel.checker.HistoryRecord;
import io.meridel.checker.PromiseChecks;
import io.meridel.checker.Stamp;
import io.meridel.checker.Violations;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.CommandException;
import io.meridel.command.Polling;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.topology.Topology;
import io.meridel.loadgen.load.OpenLoop;
import io.meridel.loadgen.load.RunClock;
import io.meridel.loadgen.workload.PayloadFormat;
import io.meridel.loadgen.workload.PayloadWriter;
import io.meridel.loadgen.workload.Schedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Background traffic for a local cluster, checked as it arrives. Each server gets an app that
 * subscribes to everything, publishes holds, and releases the holds of an app in the next site.
 */
public final class DispatchLoad implements AutoCloseable {
  /** Bounds every wait. It is far above any promised time, so that a slow machine passes too. */
  public static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final int MAX_ADDED_APPS = 16;
  private static final long MIN_SLEEP_MICROS = 1000;

  final Violations violations = new Violations();

  private final LocalCluster cluster;
  private final DispatchOptions options;
  private final List<String> servers;
  private final PayloadFormat payloadFormat;
  private final RunClock clock = RunClock.createStarted();
  private final List<DispatchApp> apps = new CopyOnWriteArrayList<>();
  private final List<Subscriber> subscribers = new CopyOnWriteArrayList<>();
  private final List<LatencyWindow> windows = new CopyOnWriteArrayList<>();
  private final List<OpenLoop> loops = new ArrayList<>();
  private final List<CompletableFuture<Void>> loopCompletions = new ArrayList<>();
  private final Map<String, Long> refusalCountByReason = new ConcurrentHashMap<>();

  private DispatchLoad(LocalCluster cluster, DispatchOptions options) {
    this.cluster = cluster;
    this.options = options;
    servers = cluster.getTopology().getServers();
    payloadFormat =
        PayloadFormat.createIncompressible(
            Math.max(
                options.payloadBytes(), Stamp.computeMaxLength(PayloadWriter.MAX_OBSERVATIONS)));
  }

  public static DispatchLoad start(LocalCluster cluster, DispatchOptions options) {
    DispatchLoad workload = new DispatchLoad(cluster, options);
    try {
      workload.startApps();
    } catch (RuntimeException e) {
      workload.close();
      throw e;
    }
    return workload;
  }

  /** Waits for the outcome of {@code sent}, which must be stored. */
  public static PublishOutcome.Stored requireStored(DispatchApp.Sent sent) {
    try {
      PublishOutcome outcome = sent.outcome().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      if (outcome instanceof PublishOutcome.Stored stored) {
        return stored;
      }
      throw new CommandException("expected a stored message, but the outcome is " + outcome);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted while waiting for an outcome", e);
    } catch (ExecutionException | TimeoutException e) {
      throw new CommandException("a message has no outcome after " + TIMEOUT.toSeconds() + " s", e);
    }
  }

  /** Connects an app that publishes only on request. Its messages are checked like all others. */
  public synchronized DispatchApp addApp(String server) {
    if (apps.size() == getMaxAppCount()) {
      throw new IllegalStateException("at most " + MAX_ADDED_APPS + " apps can be added");
    }
    Topology topology = cluster.getTopology();
    Set<String> candidates = new LinkedHashSet<>(List.of(server));
    if (options.withFailover()) {
      candidates.addAll(topology.resolveServers(topology.getSite(server)));
    }
    List<String> addresses =
        candidates.stream().map(id -> cluster.describeServer(id).client()).toList();
    MeridelClient client =
        MeridelClient.connect(
            new ClientOptions(addresses).setConnectTimeout(TIMEOUT).setPublishTimeout(TIMEOUT));
    DispatchApp app = new DispatchApp(this, apps.size(), server, client);
    apps.add(app);
    return app;
  }

  /** Returns the app that publishes in the background at {@code server}. */
  public DispatchApp getApp(String server) {
    return apps.get(servers.indexOf(server));
  }

  /** Returns the bound on the app indexes in the payloads' stamps. */
  public int getMaxAppCount() {
    return servers.size() + MAX_ADDED_APPS;
  }

  public PayloadFormat getPayloadFormat() {
    return payloadFormat;
  }

  public long getElapsedMicros() {
    return clock.getMicros();
  }

  public Map<String, Long> getRefusalCountByReason() {
    return new TreeMap<>(refusalCountByReason);
  }

  /** Returns the number of distinct regular views that subscribers have got. */
  public long countViews() {
    return subscribers.stream().flatMap(entry -> entry.getViewIds().stream()).distinct().count();
  }

  /** Starts to measure at the subscribers that ask for views, or at those that do not. */
  public LatencyWindow measureLatency(
      boolean withViews, Duration limit, LatencyWindow.Filter filter) {
    LatencyWindow window = new LatencyWindow(this, withViews, limit, filter);
    windows.add(window);
    return window;
  }

  /** Returns the servers whose subscriber has got {@code sent}. */
  public List<String> findReceivers(DispatchApp.Sent sent) {
    return subscribers.stream()
        .filter(entry -> !entry.hasViews())
        .filter(entry -> entry.getDeliveredCounter(sent.appIndex()) >= sent.counter())
        .map(Subscriber::getServer)
        .toList();
  }

  /** Waits until the subscribers at {@code names}, sites or servers, have got {@code sent}. */
  public void waitForDelivery(DispatchApp.Sent sent, String names) {
    List<String> missing = new ArrayList<>(cluster.getTopology().resolveServers(names));
    BooleanSupplier isDelivered =
        () -> {
          missing.removeAll(findReceivers(sent));
          return missing.isEmpty();
        };
    if (!Polling.waitUntil(TIMEOUT, isDelivered)) {
      throw new CommandException(
          "message %d of the app at %s has not reached %s after %d s"
              .formatted(
                  sent.counter(),
                  apps.get(sent.appIndex()).getServer(),
                  missing,
                  TIMEOUT.toSeconds()));
    }
  }

  /**
   * Waits until each app at {@code names} has had a message stored that it published after this
   * call, and the subscribers at all of {@code names} have got it.
   */
  public void waitForProgress(String names) {
    for (String server : cluster.getTopology().resolveServers(names)) {
      // A server may refuse sends for a moment, while it catches up or has no second server.
      Polling.waitUntil(
          TIMEOUT, () -> cluster.fetchStatus(server).path("acceptingSends").asBoolean());
    }
    List<DispatchApp.Sent> holds =
        cluster.getTopology().resolveServers(names).stream()
            .map(server -> getApp(server).publishHold())
            .toList();
    holds.forEach(DispatchLoad::requireStored);
    holds.forEach(hold -> waitForDelivery(hold, names));
  }

  /** Stops the background traffic and waits for its outcomes. */
  public void stopPublishing() {
    loops.forEach(OpenLoop::stop);
    loopCompletions.forEach(
        completion -> completion.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join());
    for (DispatchApp app : apps) {
      if (!app.awaitOutcomes(TIMEOUT)) {
        throw new CommandException(
            "the app at %s has messages without an outcome after %d s"
                .formatted(app.getServer(), TIMEOUT.toSeconds()));
      }
    }
  }

  /** Stops publishing, waits for convergence, runs the final checks and returns the history. */
  public HistoryRecord finish() {
    stopPublishing();
    Polling.waitUntil(TIMEOUT, this::hasConverged);
    HistoryRecord record = mergeRecords();
    new PromiseChecks(violations).checkFinalRecord(record);
    return record;
  }

  public Violations getViolations() {
    return violations;
  }

  @Override
  public void close() {
    loops.forEach(OpenLoop::stop);
    apps.forEach(app -> app.getClient().close(Duration.ZERO));
  }

  void recordLatency(int appIndex, Subscriber receiver, long sendMicros, long deliveryMicros) {
    String sendingServer = apps.get(appIndex).getServer();
    for (LatencyWindow window : windows) {
      window.recordDelivery(sendingServer, receiver, sendMicros, deliveryMicros);
    }
  }

  void recordRefusal(DispatchApp app, long sendMicros, String reason) {
    refusalCountByReason.merge(reason, 1L, Long::sum);
    subscribers.forEach(entry -> recordLatency(app.getIndex(), entry, sendMicros, Long.MAX_VALUE));
  }

  private void startApps() {
    for (String server : servers) {
      DispatchApp app = addApp(server);
      app.setPartnerIndex((app.getIndex() + cluster.getSpec().serversPerSite()) % servers.size());
      subscribe(app, false);
      if (options.withViews()) {
        subscribe(app, true);
      }
    }
    long startMicros = clock.getMicros();
    double rate = options.messagesPerSecond() / servers.size();
    for (DispatchApp app : apps) {
      Schedule schedule = Schedule.createUniform(rate, ThreadLocalRandom.current().nextDouble());
      OpenLoop loop =
          new OpenLoop(
              clock, index -> startMicros + schedule.computeMicros(index), MIN_SLEEP_MICROS);
      loops.add(loop);
      loopCompletions.add(
          loop.startThread(
              "publisher-" + app.getServer(),
              _ -> true,
              (_, scheduledMicros, _) -> app.publishScheduled(scheduledMicros)));
    }
  }

  private void subscribe(DispatchApp app, boolean withViews) {
    Subscriber subscriber = new Subscriber(this, app, withViews);
    subscribers.add(subscriber);
    app.getClient()
        .subscribe(
            new SubscriptionOptions().setWithViews(withViews).setBorrowMessages(true), subscriber);
  }

  private boolean hasConverged() {
    for (DispatchApp app : apps) {
      long counter = app.toRecord().senders().getFirst().unrefusedCounter();
      if (app.getStoredCounter() < counter
          || subscribers.stream()
              .anyMatch(entry -> entry.getDeliveredCounter(app.getIndex()) < counter)) {
        return false;
      }
    }
    return true;
  }

  private HistoryRecord mergeRecords() {
    return HistoryRecord.merge(
        Stream.concat(
                apps.stream().map(DispatchApp::toRecord),
                subscribers.stream().map(Subscriber::toRecord))
            .toList());
  }
}
