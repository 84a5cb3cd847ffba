package io.meridel.benchmarks.consumers;

import io.meridel.benchmarks.ChildProcesses;
import io.meridel.benchmarks.Cleanup;
import io.meridel.benchmarks.CommonOptions;
import io.meridel.client.ClientSubscription;
import io.meridel.client.ConsumerMember;
import io.meridel.client.ConsumerOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.CommandException;
import io.meridel.command.Polling;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.JavaCommands;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bin/benchmark consumers}. Exits with 1 after a missing, repeated or reordered message. */
@Command(
    name = "consumers",
    description =
        "Measure a consumer group of 256 partitions: its scaling, its cost and its failover.")
public final class ConsumersCommand implements Callable<Integer> {
  private static final int PARTITION_COUNT = 256;
  private static final int MEMBER_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String SERVER = "site1-1";

  private enum Part {
    SCALING,
    REPLAY_COST,
    LIVE_COST,
    FAILOVER
  }

  @Mixin private CommonOptions common;

  @Option(names = "--parts", split = ",", description = "Default: ${COMPLETION-CANDIDATES}.")
  private List<Part> parts = List.of(Part.values());

  @Option(names = "--rounds", description = "Default: ${DEFAULT-VALUE}.")
  private int roundCount = 3;

  @Option(names = "--messages", description = "In the replay. Default: ${DEFAULT-VALUE}.")
  private int replayCount = 4_000_000;

  @Option(names = "--rate", description = "Live messages a second. Default: ${DEFAULT-VALUE}.")
  private int liveRate = 100_000;

  private final Map<String, List<Double>> results = new LinkedHashMap<>();
  private final List<MeridelClient> clients = new ArrayList<>();
  private int groupCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (roundCount < 1 || replayCount < 1 || liveRate < 1) {
      throw new CommandException("--rounds, --messages and --rate must be positive");
    }
    Map<String, Object> settings = new HashMap<>(Map.of("logBudget", "4GiB"));
    settings.putAll(common.settings);
    ClusterSpec spec =
        ClusterSpec.create(2, 2)
            .withLink(LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(80)))
            .withSettings(settings)
            .addJvmOptions(common.jvmOptions);
    Path directory = common.createRunDirectory();
    try (Cleanup _ = new Cleanup(() -> Cleanup.deleteDirectory(directory))) {
      LocalCluster cluster = LocalCluster.start(directory, spec);
      try (Cleanup _ = new Cleanup(cluster::stop);
          Cleanup _ = new Cleanup(() -> clients.forEach(MeridelClient::close))) {
        cluster.waitForView("site1,site2", TIMEOUT);
        for (Part part : parts) {
          switch (part) {
            case SCALING -> measureScaling(cluster);
            case REPLAY_COST -> measureReplayCost(cluster);
            case LIVE_COST -> measureLiveCost(cluster);
            case FAILOVER -> measureFailover(cluster);
          }
        }
      }
    }
    results.forEach(
        (name, values) ->
            System.out.printf(
                "%-48s %s%n",
                name,
                values.stream().map(value -> String.format(Locale.ROOT, "%.2f", value)).toList()));
    common.writeJson(results);
    return 0;
  }

  static SubscriptionOptions createSubscription(String name) {
    return new SubscriptionOptions().setDurableName(name).setBorrowMessages(true).startAtLatest();
  }

  static ConsumerOptions createOptions(SubscriptionOptions subscription) {
    return new ConsumerOptions(subscription, PARTITION_COUNT, 2);
  }

  /** The listener takes 1 ms for a message. The time includes the joins. */
  private void measureScaling(LocalCluster cluster) throws InterruptedException {
    int messageCount = 12_000;
    for (boolean skewed : new boolean[] {false, true}) {
      Token start = publishBacklog(cluster, messageCount, skewed);
      for (int round = 0; round < roundCount; round++) {
        for (int memberCount : new int[] {1, MEMBER_COUNT}) {
          KeyedLoad.Counter counter = new KeyedLoad.Counter();
          long startNanos = System.nanoTime();
          try (Cleanup _ =
              startReaders(
                  cluster,
                  start,
                  memberCount,
                  message -> {
                    LockSupport.parkNanos(1_000_000);
                    counter.recordMessage(message);
                  })) {
            counter.awaitCount(messageCount, TIMEOUT);
            addResult(
                "msg/s, %s keys, %s".formatted(skewed ? "skewed" : "even", describe(memberCount)),
                messageCount * 1e9 / (System.nanoTime() - startNanos));
          }
        }
      }
    }
  }

  private void measureReplayCost(LocalCluster cluster) throws InterruptedException {
    Token start = publishBacklog(cluster, replayCount, true);
    // Round 0 lets the JIT compile each path.
    for (int round = 0; round <= roundCount; round++) {
      for (int memberCount : new int[] {0, 1, MEMBER_COUNT}) {
        KeyedLoad.Counter counter = new KeyedLoad.Counter();
        long startMicros = readCpuMicros(cluster);
        long startNanos = System.nanoTime();
        try (Cleanup _ = startReaders(cluster, start, memberCount, counter::recordMessage)) {
          counter.awaitCount(replayCount, TIMEOUT);
          if (round > 0) {
            addResult(
                "replay, server CPU s, " + describe(memberCount),
                (readCpuMicros(cluster) - startMicros) / 1e6);
            addResult(
                "replay, s, " + describe(memberCount), (System.nanoTime() - startNanos) / 1e9);
          }
        }
      }
    }
  }

  /** The messages are published at the other server of the site. */
  private void measureLiveCost(LocalCluster cluster) throws InterruptedException {
    int messageCount = 5 * liveRate;
    KeyedLoad load = new KeyedLoad(connectClient(cluster, "site1-2"), true);
    for (int round = 0; round <= roundCount; round++) {
      for (int memberCount : new int[] {0, 1, MEMBER_COUNT}) {
        KeyedLoad.Counter counter = new KeyedLoad.Counter();
        try (Cleanup _ =
            startReaders(cluster, readLatestCursor(cluster), memberCount, counter::recordMessage)) {
          long startMicros = readCpuMicros(cluster);
          long startNanos = System.nanoTime();
          load.publishMessages(messageCount, liveRate);
          counter.awaitCount(messageCount, TIMEOUT);
          if (round > 0) {
            addResult(
                "live, server cores, " + describe(memberCount),
                1e3 * (readCpuMicros(cluster) - startMicros) / (System.nanoTime() - startNanos));
          }
        }
      }
    }
  }

  /** Measures the time until the member at the other site has had a message of every partition. */
  private void measureFailover(LocalCluster cluster) throws IOException, InterruptedException {
    KeyedLoad load = new KeyedLoad(connectClient(cluster, "site2-2"), false);
    Set<Integer> readPartitions = ConcurrentHashMap.newKeySet();
    ConsumerMember survivor =
        connectClient(cluster, "site2-1")
            .joinConsumerGroup(
                createOptions(createSubscription("failover")),
                (_, assignment) -> readPartitions.add(assignment.getPartition()));
    for (int round = 0; round < roundCount; round++) {
      for (String signal : List.of("KILL", "STOP")) {
        List<String> arguments = List.of(cluster.describeServer(SERVER).client(), "failover");
        Process member =
            new ProcessBuilder(
                    JavaCommands.createCommand(List.of(), MemberProcess.class, arguments))
                .start();
        try (Cleanup _ = new Cleanup(member::destroyForcibly)) {
          Polling.waitUntil(TIMEOUT, () -> survivor.listAssignments().size() < PARTITION_COUNT);
          load.publishMessages(5_000, 5_000);
          readPartitions.clear();
          long startNanos = System.nanoTime();
          new ProcessBuilder("sh", "-c", "kill -" + signal + " " + member.pid()).start().waitFor();
          load.publishMessages(5_000, Integer.MAX_VALUE);
          while (readPartitions.size() < PARTITION_COUNT) {
            if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
              throw new CommandException("the partitions did not move after SIG" + signal);
            }
            LockSupport.parkNanos(1_000_000);
          }
          addResult("failover, s, SIG" + signal, (System.nanoTime() - startNanos) / 1e9);
        }
      }
    }
    survivor.close();
  }

  /** With {@code memberCount} 0, it opens one durable subscription without partitions. */
  private Cleanup startReaders(
      LocalCluster cluster, Token start, int memberCount, SubscriptionListener listener) {
    String name = "group-" + groupCount++;
    SubscriptionOptions options = createSubscription(name).startAfter(start);
    List<MeridelClient> readers =
        IntStream.range(0, Math.max(1, memberCount))
            .mapToObj(_ -> MeridelClient.connect(cluster.describeServer(SERVER).client()))
            .toList();
    if (memberCount == 0) {
      subscribeAndAcknowledge(readers.getFirst(), options, listener);
    } else {
      readers.stream()
          .map(
              client ->
                  CompletableFuture.supplyAsync(
                      () ->
                          client.joinConsumerGroup(
                              createOptions(options), (message, _) -> listener.onMessage(message)),
                      Thread::startVirtualThread))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return new Cleanup(
        () -> {
          readers.forEach(MeridelClient::close);
          try (MeridelClient client =
              MeridelClient.connect(cluster.describeServer(SERVER).client())) {
            client.deleteDurableSubscription(name).join();
          }
        });
  }

  /** It acknowledges every 50 ms, as a member does. */
  private static void subscribeAndAcknowledge(
      MeridelClient client, SubscriptionOptions options, SubscriptionListener listener) {
    ClientSubscription subscription = client.subscribe(options, listener);
    Thread.startVirtualThread(
        () -> {
          while (subscription
              .acknowledge(subscription.getCursor())
              .handle((_, error) -> error == null)
              .join()) {
            Polling.sleep(Duration.ofMillis(50));
          }
        });
  }

  private Token publishBacklog(LocalCluster cluster, int messageCount, boolean skewed)
      throws InterruptedException {
    Token start = readLatestCursor(cluster);
    MeridelClient client = connectClient(cluster, SERVER);
    new KeyedLoad(client, skewed).publishMessages(messageCount, 200_000);
    client.awaitStable(client.getToken()).join();
    return start;
  }

  private static Token readLatestCursor(LocalCluster cluster) {
    try (MeridelClient client = MeridelClient.connect(cluster.describeServer(SERVER).client());
        ClientSubscription probe =
            client.subscribe(new SubscriptionOptions().startAtLatest(), _ -> {})) {
      return probe.getCursor();
    }
  }

  private MeridelClient connectClient(LocalCluster cluster, String server) {
    clients.add(MeridelClient.connect(cluster.describeServer(server).client()));
    return clients.getLast();
  }

  private static long readCpuMicros(LocalCluster cluster) {
    return ChildProcesses.readCounters(
            ProcessHandle.of(cluster.describeServer(SERVER).pid()).orElseThrow())
        .cpuMicros();
  }

  private static String describe(int memberCount) {
    return switch (memberCount) {
      case 0 -> "no partitions";
      case 1 -> "1 member";
      default -> memberCount + " members";
    };
  }

  private void addResult(String name, double value) {
    results.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }
}
