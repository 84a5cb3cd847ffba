package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.checker.LatencyHistory;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.Units;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.devcluster.topology.Topology;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.loadgen.dispatch.DispatchOptions;
import io.meridel.loadgen.dispatch.LatencyWindow;
import io.meridel.testing.FlappingSchedule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A long run of {@code bin/fault-runs soak}. One server is absent while links flap, other servers
 * are killed and restarted, a client migrates between sites and the logs turn over.
 */
class SoakRun {
  private static final Duration DURATION =
      Units.parseDuration(System.getProperty("meridel.duration", "60m"));
  private static final int SITE_COUNT = Integer.getInteger("meridel.sites", 3);
  private static final int SERVERS_PER_SITE = Integer.getInteger("meridel.servers-per-site", 3);
  private static final int RATE = Integer.getInteger("meridel.rate", 100);
  private static final long SEED = Long.getLong("meridel.seed", new Random().nextLong());
  private static final int PAYLOAD_BYTES = 2048;
  private static final int PERIOD_COUNT = 12;
  private static final Duration RESTART_INTERVAL = Duration.ofSeconds(15);
  private static final Duration MIGRATION_INTERVAL = Duration.ofSeconds(1);

  /** A restarted sequencer and its side streams get new ids. Cuts and migrations must add none. */
  private static final int MAX_STREAMS_PER_RESTART = 2;

  /** It is never restarted, so that a leak accumulates. */
  private static final String SAMPLED_SERVER = "site1-1";

  private static final Pattern TOTAL_BYTES = Pattern.compile("Total +\\d+ +(\\d+)");
  private static final Pattern STREAM_COUNT =
      Pattern.compile("(\\d+) +\\d+ +\\S+\\.StreamState\\s");

  private record Period(
      long liveHeapKib, long residentStreamCount, long maxTokenEntries, LatencyWindow latency) {
    long getP99Millis() {
      return latency.getWorstPercentile(99).toMillis();
    }
  }

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  private final MigratingClient migratingClient = new MigratingClient();
  private final AtomicInteger restartCount = new AtomicInteger();
  private final AtomicInteger maxTokenEntries = new AtomicInteger();

  /** From each time on, whether a second server of the absent server's site is down. */
  private final NavigableMap<Long, Boolean> degradedByStartMicros =
      new ConcurrentSkipListMap<>(Map.of(Long.MIN_VALUE, false));

  private volatile boolean injectingFaults = true;
  private LocalCluster cluster;
  private Topology topology;
  private DispatchLoad workload;
  private FlappingSchedule schedule;
  private String absentServer;

  @Test
  void stateAndLatencyStayFlatAndAbsentServerCatchesUp() throws IOException {
    startCluster();
    MigratingClient.SequenceChecker absentSubscriber = new MigratingClient.SequenceChecker();
    absentSubscriber.subscribe(
        harness.connectClient(harness.createClientOptions(absentServer)),
        new SubscriptionOptions().setDurableName("absent"));
    cluster.killServers(absentServer);

    Random restartRandom = new Random(SEED + 1);
    Random migrationRandom = new Random(SEED + 2);
    CompletableFuture<?> faults =
        CompletableFuture.allOf(
            repeatFault(this::changeCuts),
            repeatFault(() -> restartServer(restartRandom)),
            repeatFault(() -> migrateClient(migrationRandom)));
    List<Period> periods = new ArrayList<>();
    while (periods.size() < PERIOD_COUNT && injectingFaults) {
      periods.add(runPeriod());
    }
    injectingFaults = false;
    faults.join();
    schedule.recordHeal(workload.getElapsedMicros());
    cluster.changeNetwork(NetworkFaults::healAll);
    System.out.printf(
        "%d restarts, %d views, %d migrations of which %d were held%n",
        restartCount.get(),
        workload.countViews(),
        migratingClient.getStoredCount(),
        migratingClient.getHeldCount());

    waitForCatchUp();
    SoftAssertions.assertSoftly(
        softly -> {
          int count = migratingClient.getStoredCount();
          softly.check(() -> migratingClient.getChecker().checkDelivered("the migrant", count));
          softly.check(() -> absentSubscriber.checkDelivered("the absent subscriber", count));
          migratingClient.close();
          softly.check(harness::finishAndCheck);
          softly.check(this::checkAllStable);
          softly.check(() -> assertFlat("live heap", periods, Period::liveHeapKib));
          softly
              .assertThat(
                  periods.getLast().residentStreamCount()
                      - periods.getFirst().residentStreamCount())
              .as("added streams, with %d restarts", restartCount.get())
              .isLessThanOrEqualTo((long) MAX_STREAMS_PER_RESTART * restartCount.get());
          softly.check(() -> assertFlat("token size", periods, Period::maxTokenEntries));
          softly.check(() -> assertFlat("p99", periods, Period::getP99Millis));
          softly
              .assertThat(periods.stream().map(Period::getP99Millis))
              .as("p99 of each period in milliseconds")
              .allMatch(millis -> millis < LatencyHistory.PROMISED_LIMIT.toMillis());
        });
  }

  private void startCluster() throws IOException {
    assertThat(SERVERS_PER_SITE).as("--servers-per-site").isGreaterThanOrEqualTo(3);
    // Two of the present servers keep each message of their site, and headers add about a quarter.
    long trafficMib = (RATE * DURATION.toSeconds() * PAYLOAD_BYTES) >> 20;
    long pinnedMib = 5 * trafficMib / (2L * SITE_COUNT * (SERVERS_PER_SITE - 1));
    long budgetMib = Math.max(64, 3 * pinnedMib / 2);
    System.out.printf(
        "%d sites of %d servers, %d msg/s, %d s, %d MiB of payload, budgets of %d MiB, seed %d%n",
        SITE_COUNT, SERVERS_PER_SITE, RATE, DURATION.toSeconds(), trafficMib, budgetMib, SEED);
    cluster =
        harness.start(
            ClusterSpec.create(SITE_COUNT, SERVERS_PER_SITE)
                .withLink(LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(40)))
                .withSettings(Map.of("logBudget", budgetMib + "MiB"))
                // By default, a full collection may leave dead objects in 5% of the old generation.
                .addJvmOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:MarkSweepDeadRatio=0")));
    topology = cluster.getTopology();
    absentServer = topology.getServers().getLast();
    schedule = new FlappingSchedule(topology.getSites(), SEED);
    workload = harness.startWorkload(new DispatchOptions(RATE, PAYLOAD_BYTES, true, true));
  }

  /** Repeats {@code fault} on a thread of its own. A failure ends all faults. */
  private CompletableFuture<?> repeatFault(Runnable fault) {
    return CompletableFuture.runAsync(
            () -> {
              while (injectingFaults) {
                fault.run();
              }
            },
            task -> Thread.ofPlatform().daemon().start(task))
        .whenComplete((_, _) -> injectingFaults = false);
  }

  private void changeCuts() {
    cluster.changeNetwork(
        network -> {
          network.healAll();
          schedule.drawCuts(network::cut, workload.getElapsedMicros());
        });
    ProcessCluster.keepFaultFor(schedule.drawInterval());
  }

  private void restartServer(Random random) {
    ProcessCluster.keepFaultFor(RESTART_INTERVAL);
    List<String> servers = topology.getServers();
    String server = servers.get(random.nextInt(1, servers.size() - 1));
    degradedByStartMicros.put(workload.getElapsedMicros(), isInAbsentSite(server));
    cluster.killServers(server);
    cluster.startServers(server);
    ProcessCluster.waitUntil(
        server + " is ready", () -> cluster.fetchStatus(server).path("ready").asBoolean());
    degradedByStartMicros.put(workload.getElapsedMicros(), false);
    restartCount.incrementAndGet();
  }

  private void migrateClient(Random random) {
    String site = topology.getSites().get(random.nextInt(SITE_COUNT));
    migratingClient.migrateTo(harness.createClientOptions(site));
    int entryCount = workload.getApp(SAMPLED_SERVER).getClient().getToken().frontier().size();
    maxTokenEntries.accumulateAndGet(entryCount, Math::max);
    ProcessCluster.keepFaultFor(MIGRATION_INTERVAL);
  }

  private Period runPeriod() {
    LatencyWindow latency =
        workload.measureLatency(false, LatencyHistory.PROMISED_LIMIT, this::isPromised);
    ProcessCluster.keepFaultFor(DURATION.dividedBy(PERIOD_COUNT));
    latency.end();
    String histogram =
        Commands.runCommand(
            Commands.CHECKOUT,
            Path.of(System.getProperty("java.home"), "bin", "jcmd"),
            cluster.describeServer(SAMPLED_SERVER).pid(),
            "GC.class_histogram");
    Period period =
        new Period(
            parseNumber(TOTAL_BYTES, histogram) >> 10,
            parseNumber(STREAM_COUNT, histogram),
            maxTokenEntries.getAndSet(0),
            latency);
    JsonNode log = cluster.fetchStatus(SAMPLED_SERVER).path("log");
    System.out.printf(
        "%4d s: heap %d KiB, %d streams, token of %d entries, p99 %d ms, log %d MiB, %d pinned%n",
        workload.getElapsedMicros() / 1_000_000,
        period.liveHeapKib(),
        period.residentStreamCount(),
        period.maxTokenEntries(),
        period.getP99Millis(),
        log.path("usedBytes").asLong() >> 20,
        log.path("pinnedBytes").asLong() >> 20);
    return period;
  }

  /** Latency is promised between connected sites that each have two running servers. */
  private boolean isPromised(String sender, String receiver, long sendMicros, long deliveryMicros) {
    return schedule.hasStayedConnected(
            topology.getSite(sender), topology.getSite(receiver), sendMicros, deliveryMicros)
        && !((isInAbsentSite(sender) || isInAbsentSite(receiver))
            && degradedByStartMicros.floorEntry(sendMicros).getValue());
  }

  private boolean isInAbsentSite(String server) {
    return topology.getSite(server).equals(topology.getSite(absentServer));
  }

  private void waitForCatchUp() {
    long deliveredCount = cluster.fetchStatus(SAMPLED_SERVER).path("deliveredCount").asLong();
    long startMicros = workload.getElapsedMicros();
    cluster.startServers(absentServer);
    assertThat(
            cluster.waitForStatus(
                List.of(absentServer),
                TIMEOUT.plus(DURATION.dividedBy(4)),
                status -> status.path("deliveredCount").asLong() >= deliveredCount))
        .as("servers that have not delivered %d messages", deliveredCount)
        .isEmpty();
    System.out.printf(
        "%s delivered %d messages %.1f s after its start%n",
        absentServer, deliveredCount, (workload.getElapsedMicros() - startMicros) / 1e6);
  }

  private void checkAllStable() {
    RetentionTest.waitUntilStable(
        cluster, cluster.fetchStatus(SAMPLED_SERVER).path("deliveredCount").asLong());
  }

  private static long parseNumber(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    assertThat(matcher.find()).as("the class histogram matches %s", pattern).isTrue();
    return Long.parseLong(matcher.group(1));
  }

  /** The logs fill in the first half, so the second is compared with the periods before it. */
  private static void assertFlat(String name, List<Period> periods, ToLongFunction<Period> value) {
    int half = PERIOD_COUNT / 2;
    assertThat(periods.stream().skip(half).mapToLong(value).max().orElseThrow())
        .as("largest %s of the second half, against 1.5 times that of the first", name)
        .isLessThanOrEqualTo(
            3 * periods.stream().limit(half).mapToLong(value).max().orElseThrow() / 2);
  }
}
