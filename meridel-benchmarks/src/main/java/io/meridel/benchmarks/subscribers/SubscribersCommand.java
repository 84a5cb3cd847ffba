package io.meridel.benchmarks.subscribers;

import static io.meridel.benchmarks.subscribers.SubscriberRun.SERVER;
import static io.meridel.benchmarks.subscribers.SubscriberRun.TIMEOUT;
import static io.meridel.benchmarks.subscribers.SubscriberRun.createOptions;
import static io.meridel.benchmarks.subscribers.SubscriberRun.runTasks;

import io.meridel.benchmarks.Cleanup;
import io.meridel.benchmarks.CommonOptions;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.CommandException;
import io.meridel.command.Polling;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code bin/benchmark subscribers}. Exits with 1 after a wrong or missing message, or a missed
 * limit.
 */
@Command(
    name = "subscribers",
    description = "Measure what many lagging or idle subscribers cost the live ones.")
public final class SubscribersCommand {
  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(10);
  private static final Duration MAX_RESUME_DURATION = Duration.ofSeconds(15);
  private static final int SUBSCRIPTIONS_PER_CLIENT = 500;

  /** The traffic beside which a scenario runs. */
  static final class LoadOptions {
    @Option(names = "--rate", description = "Messages a second. Default: ${DEFAULT-VALUE}.")
    int rate = 1000;

    @Option(names = "--payload-bytes", description = "Default: ${DEFAULT-VALUE}.")
    int payloadBytes = 16 << 10;

    void checkValues(int subscriberCount) {
      if (rate < 1 || subscriberCount < 1 || payloadBytes < Long.BYTES) {
        throw new CommandException(
            "--rate and --count must be positive, and --payload-bytes at least " + Long.BYTES);
      }
    }
  }

  @Command(
      name = "resume",
      description =
          "Filtered subscribers, each with a connection, resume together at one of 3 servers.")
  int measureResume(
      @Mixin CommonOptions common,
      @Mixin LoadOptions traffic,
      @Option(names = "--count", defaultValue = "1000", description = "Default: ${DEFAULT-VALUE}.")
          int count,
      @Option(names = "--behind", defaultValue = "60s", description = "Default: ${DEFAULT-VALUE}.")
          Duration behind,
      @Option(
              names = "--spread",
              defaultValue = "0s",
              description = "The time over which they arrive. Default: ${DEFAULT-VALUE}.")
          Duration spread,
      @Option(names = "--durable", description = "Resume by durable names, not by cursors.")
          boolean durable)
      throws IOException {
    traffic.checkValues(count);
    return runScenario(
        common,
        1,
        3,
        run -> {
          List<MeridelClient> clients = runTasks(count, _ -> run.connectClient(SERVER));
          List<SubscriptionOptions> options =
              runTasks(
                  count,
                  index -> {
                    if (!durable) {
                      return createOptions(index)
                          .startAfter(SubscriberRun.readLatestCursor(clients.get(index)));
                    }
                    SubscriptionOptions named = createOptions(index).setDurableName("app-" + index);
                    clients.get(index).subscribe(named, _ -> {}).close();
                    return named;
                  });
          run.startLoad(traffic.rate, traffic.payloadBytes, count);
          Polling.sleep(behind.dividedBy(2));
          run.measurePhase("before", () -> Polling.sleep(behind.dividedBy(2)));
          List<SerialChecker> checkers = new ArrayList<>();
          Predicate<SerialChecker> isInSync = checker -> checker.getInSyncNanos() != Long.MAX_VALUE;
          long startNanos = System.nanoTime();
          AtomicInteger arrivalCount = new AtomicInteger();
          run.measurePhase(
              "catch-up",
              () -> {
                checkers.addAll(
                    runTasks(
                        count,
                        index -> {
                          LockSupport.parkNanos(
                              startNanos
                                  + spread.toNanos() / count * arrivalCount.getAndIncrement()
                                  - System.nanoTime());
                          return run.subscribe(
                              clients.get(index), options.get(index), index, count);
                        }));
                Polling.waitUntil(TIMEOUT, () -> checkers.stream().allMatch(isInSync));
              });
          long elapsedNanos = System.nanoTime() - startNanos;
          System.out.printf(
              Locale.ROOT,
              "%d of %d subscribers are in sync after %.1f s%n",
              checkers.stream().filter(isInSync).count(),
              count,
              elapsedNanos / 1e9);
          run.measurePhase("after", () -> Polling.sleep(Duration.ofSeconds(5)));
          return run.finishAndCheck() && elapsedNanos < MAX_RESUME_DURATION.toNanos();
        });
  }

  @Command(
      name = "idle",
      description =
          "After a split of 4 sites of 2 servers with many held producers, one server gets idle durable subscriptions: half filtered and attached, half unfiltered and detached.")
  int measureIdle(
      @Mixin CommonOptions common,
      @Mixin LoadOptions traffic,
      @Option(names = "--count", defaultValue = "10000", description = "Default: ${DEFAULT-VALUE}.")
          int count,
      @Option(
              names = "--held",
              defaultValue = "1000",
              description = "Held producers in each site. Default: ${DEFAULT-VALUE}.")
          int heldCount,
      @Option(
              names = "--duration",
              defaultValue = "30s",
              description = "The time without and with them. Default: ${DEFAULT-VALUE}.")
          Duration duration)
      throws IOException {
    traffic.checkValues(count);
    return runScenario(
        common,
        4,
        2,
        run -> {
          splitAndHeal(run, heldCount);
          run.startLoad(traffic.rate, traffic.payloadBytes, 100);
          Polling.sleep(WARM_UP_DURATION);
          run.measurePhase("without", () -> Polling.sleep(duration));
          List<MeridelClient> clients =
              runTasks(
                  Math.ceilDiv(count, SUBSCRIPTIONS_PER_CLIENT), _ -> run.connectClient(SERVER));
          run.measurePhase(
              "creation",
              () -> {
                runTasks(
                    count,
                    index ->
                        createIdleSubscription(
                            clients.get(index / SUBSCRIPTIONS_PER_CLIENT), index));
                Polling.sleep(Duration.ofSeconds(3));
              });
          run.measurePhase("with", () -> Polling.sleep(duration));
          return run.finishAndCheck();
        });
  }

  @Command(
      name = "return",
      description =
          "Subscribers are spread over 3 servers, of which one is killed and started again.")
  int measureReturn(
      @Mixin CommonOptions common,
      @Mixin LoadOptions traffic,
      @Option(names = "--count", defaultValue = "999", description = "Default: ${DEFAULT-VALUE}.")
          int count)
      throws IOException {
    traffic.checkValues(count);
    return runScenario(
        common,
        1,
        3,
        run -> {
          List<String> servers = run.cluster.getTopology().getServers();
          List<MeridelClient> clients =
              runTasks(
                  count,
                  index ->
                      run.connectClient(
                          servers.get(index % 3),
                          servers.get((index + 1) % 3),
                          servers.get((index + 2) % 3)));
          Supplier<Map<String, Long>> clientCounts =
              () ->
                  clients.stream()
                      .collect(
                          Collectors.groupingBy(
                              MeridelClient::getServerName, TreeMap::new, Collectors.counting()));
          Map<String, Long> initialCounts = clientCounts.get();
          Token start = SubscriberRun.readLatestCursor(clients.getFirst());
          run.startLoad(traffic.rate, traffic.payloadBytes, count);
          runTasks(
              count,
              index ->
                  run.subscribe(
                      clients.get(index), createOptions(index).startAfter(start), index, count));
          Polling.sleep(WARM_UP_DURATION);
          run.cluster.killServers(servers.getLast());
          Polling.sleep(WARM_UP_DURATION);
          System.out.println(
              "clients while " + servers.getLast() + " is down: " + clientCounts.get());
          long startNanos = System.nanoTime();
          run.measurePhase(
              "return",
              () -> {
                run.cluster.startServers(servers.getLast());
                Polling.waitUntil(TIMEOUT, () -> clientCounts.get().equals(initialCounts));
              });
          System.out.printf(
              Locale.ROOT,
              "clients %.1f s after its start: %s%n",
              (System.nanoTime() - startNanos) / 1e9,
              clientCounts.get());
          return run.finishAndCheck() && clientCounts.get().equals(initialCounts);
        });
  }

  private static ClientSubscription createIdleSubscription(MeridelClient client, int index) {
    boolean filtered = index % 2 == 0;
    ClientSubscription subscription =
        client.subscribe(
            new SubscriptionOptions()
                .startAtLatest()
                .setDurableName("idle-" + index)
                .addFilter(filtered ? "idle/" + index : "#"),
            _ -> {});
    if (!filtered) {
      subscription.close();
    }
    return subscription;
  }

  /**
   * In each isolated site, {@code heldCount} producers publish once after a token from the next
   * site.
   */
  private static void splitAndHeal(SubscriberRun run, int heldCount) {
    List<String> sites = List.copyOf(run.cluster.getTopology().getSites());
    for (int index = 1; index < sites.size(); index++) {
      String site = sites.get(index);
      String earlierSites = String.join(",", sites.subList(0, index));
      run.cluster.changeNetwork(network -> network.cut(site, earlierSites));
    }
    sites.forEach(site -> run.cluster.waitForView(site, TIMEOUT));
    List<Token> tokens = sites.stream().map(site -> publishOnce(run, site, List.of())).toList();
    runTasks(
        sites.size() * heldCount,
        index ->
            publishOnce(
                run,
                sites.get(index % sites.size()),
                List.of(tokens.get((index + 1) % sites.size()))));
    run.cluster.changeNetwork(NetworkFaults::healAll);
    List<String> lateServers =
        run.cluster.waitForStatus(
            run.cluster.getTopology().getServers(),
            TIMEOUT.multipliedBy(2),
            status -> status.path("stableCount").asLong() == sites.size() * (heldCount + 1L));
    if (!lateServers.isEmpty()) {
      throw new CommandException("the held messages did not become stable at " + lateServers);
    }
  }

  private static Token publishOnce(SubscriberRun run, String site, List<Token> predecessors) {
    try (MeridelClient client =
        run.connectClient(site + "-" + ThreadLocalRandom.current().nextInt(1, 3))) {
      predecessors.forEach(client::includeToken);
      PublishOutcome outcome = client.publish("held", new byte[1]).join();
      if (outcome instanceof PublishOutcome.Stored stored) {
        return stored.getToken();
      }
      throw new CommandException("a message in the isolated site " + site + " got " + outcome);
    }
  }

  private static int runScenario(
      CommonOptions common, int siteCount, int serversPerSite, Predicate<SubscriberRun> scenario)
      throws IOException {
    Map<String, Object> settings = new HashMap<>(Map.of("logBudget", "4GiB"));
    settings.putAll(common.settings);
    ClusterSpec spec =
        ClusterSpec.create(siteCount, serversPerSite)
            .withSettings(settings)
            .addJvmOptions(common.jvmOptions);
    Path directory = common.createRunDirectory();
    try (Cleanup _ = new Cleanup(() -> Cleanup.deleteDirectory(directory))) {
      SubscriberRun run = new SubscriberRun(LocalCluster.start(directory, spec));
      try (Cleanup _ = new Cleanup(run::close)) {
        run.cluster.waitForView(String.join(",", run.cluster.getTopology().getSites()), TIMEOUT);
        boolean passed = scenario.test(run);
        common.writeJson(Map.of("passed", passed, "phases", run.listResults()));
        return passed ? 0 : 1;
      }
    }
  }
}
