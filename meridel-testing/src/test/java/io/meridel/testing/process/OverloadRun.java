package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;

import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.command.Units;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.CoreAssignment;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.loadgen.MeridelDriver;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.LoadRun;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.report.Report;
import io.meridel.loadgen.report.Timeline;
import io.meridel.loadgen.workload.RateStep;
import io.meridel.loadgen.workload.Workload;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A long run of {@code bin/fault-runs overload}. It finds the sustained rate, offers 2 and 10 times
 * that, and then lets one bulk publisher saturate the cluster beside light apps.
 */
class OverloadRun {
  private static final int SITE_COUNT = Integer.getInteger("meridel.sites", 4);
  private static final int SERVERS_PER_SITE = Integer.getInteger("meridel.servers-per-site", 4);
  private static final int SERVER_CORE_COUNT =
      Integer.getInteger(
          "meridel.server-cores", Math.min(6, Runtime.getRuntime().availableProcessors() / 2));
  private static final Integer FIXED_RATE = Integer.getInteger("meridel.rate");
  private static final int OVERLOAD_SECONDS =
      (int) Units.parseDuration(System.getProperty("meridel.duration", "30s")).toSeconds();
  private static final Workload WORKLOAD =
      new Workload(Workload.PayloadKind.JSON, 0, 0, true, 10_000);
  private static final int CLIENTS_PER_SERVER = 50;
  private static final int APP_RATE = 15;
  private static final int START_SECOND = 5;
  private static final int RECOVERY_SECONDS = 5;
  private static final int INTERVAL_SECONDS = 10;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private final Random random = new Random();
  private final SoftAssertions softly = new SoftAssertions();
  private LocalCluster cluster;
  private List<LoadPlan.Server> servers;

  @Test
  void overloadCostsOnlyTheExcess() throws Exception {
    cluster =
        harness.start(
            ClusterSpec.create(SITE_COUNT, SERVERS_PER_SITE)
                .withLink(LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(40)))
                .withSettings(Map.of("logBudget", ProcessCluster.LONG_RUN_LOG_BUDGET))
                // As "dev up" does on a machine with the servers' cores.
                .addJvmOptions(
                    SITE_COUNT * SERVERS_PER_SITE > SERVER_CORE_COUNT
                        ? List.of("-XX:TieredStopAtLevel=1")
                        : List.of()));
    CoreAssignment.reserveCores(
        List.of(cluster.listServers().stream().map(server -> server.pid()).toList()),
        SERVER_CORE_COUNT);
    servers = MeridelDriver.describeServers(cluster);
    try (MeridelDriver driver =
        new MeridelDriver(
            servers,
            addresses ->
                new ClientOptions(addresses)
                    .setOverloadTimeout(MeridelDriver.RATE_STEP_OVERLOAD_TIMEOUT),
            MeridelDriver.Mode.MANY_FAULT_TOLERANT)) {
      // Lets the JIT compile the data path, without which the search would end too low.
      runPlan(
          driver,
          createPlan(
              FIXED_RATE == null ? 5000 * SERVER_CORE_COUNT : FIXED_RATE,
              50,
              1,
              CLIENTS_PER_SERVER));
      double rate = FIXED_RATE == null ? findSustainedRate(driver) : FIXED_RATE;
      runOverload(driver, rate, 2);
      runOverload(driver, rate, 10);
      runBulkPublisher(driver, rate);
    }
    softly.assertAll();
  }

  /** Raises the rate by a tenth until p99 reaches 1 s, from what an overload delivers. */
  private double findSustainedRate(MeridelDriver driver) throws Exception {
    double rate = runTrial(driver, 20_000 * SERVER_CORE_COUNT).arrivedPerSecond();
    boolean sustained = runTrial(driver, rate).isSustained();
    double factor = sustained ? 1.1 : 1 / 1.1;
    while (rate > 100 && runTrial(driver, rate * factor).isSustained() == sustained) {
      rate *= factor;
    }
    rate = sustained ? rate : rate * factor;
    System.out.printf("sustained rate: %,.0f msg/s%n", rate);
    return rate;
  }

  private Report runTrial(MeridelDriver driver, double rate) throws Exception {
    Report report =
        runPlan(driver, createPlan(rate, START_SECOND, INTERVAL_SECONDS, CLIENTS_PER_SERVER))
            .createReport();
    System.out.println(report.formatSummary());
    return report;
  }

  /** The load before and after the overload is half of {@code sustainedRate}. */
  private void runOverload(MeridelDriver driver, double sustainedRate, int factor)
      throws Exception {
    int endSecond = START_SECOND + OVERLOAD_SECONDS;
    LoadPlan plan =
        createPlan(
                sustainedRate / 2,
                START_SECOND,
                OVERLOAD_SECONDS + 2 * RECOVERY_SECONDS,
                CLIENTS_PER_SERVER)
            .withRateSteps(List.of(new RateStep(START_SECOND, endSecond, 2.0 * factor)));
    cluster.waitForView(harness.getAllSites(), TIMEOUT);
    List<String> viewIds = listViewIds();
    Analysis analysis = runPlan(driver, plan);
    List<Timeline.Point> points = analysis.createTimeline().points();
    String name = "%d times the sustained rate, seed %d".formatted(factor, plan.seed());
    System.out.printf(
        "%s: %s%n  delivered by second: %s%n  p99 from acceptance: %s%n",
        name,
        analysis.createReport().formatText(),
        points.stream().map(Timeline.Point::deliveredCount).toList(),
        points.stream().map(point -> Math.round(point.acceptedP99Ms())).toList());
    for (Report.Interval interval : analysis.createReport().intervals()) {
      if (interval.startSecond() + INTERVAL_SECONDS <= endSecond) {
        softly
            .assertThat((double) interval.arrivedPerSecond())
            .as("%s: rate from second %d", name, interval.startSecond())
            .isGreaterThan(0.9 * sustainedRate);
      }
      softly
          .assertThat(interval.acceptedP99Ms())
          .as("%s: p99 from second %d", name, interval.startSecond())
          .isLessThan(Report.LATENCY_LIMIT_MS);
    }
    List<Double> laterP99Ms =
        points.subList(endSecond, plan.computeEndSecond()).stream()
            .map(Timeline.Point::liveP99Ms)
            .toList();
    System.out.println(
        "  p99 from the scheduled send, by second after the overload: " + laterP99Ms);
    softly
        .assertThat(Collections.max(laterP99Ms.subList(RECOVERY_SECONDS, laterP99Ms.size())))
        .as("%s: p99 afterwards", name)
        .isLessThan(Report.LATENCY_LIMIT_MS);
    softly.assertThat(listViewIds()).as("%s: views", name).isEqualTo(viewIds);
  }

  /** The apps take at most half of {@code sustainedRate}. */
  private void runBulkPublisher(MeridelDriver driver, double sustainedRate) throws Exception {
    int appsPerServer =
        Math.clamp((long) sustainedRate / 2 / APP_RATE / servers.size(), 1, CLIENTS_PER_SERVER);
    int appCount = appsPerServer * servers.size();
    MeridelClient client = harness.connectClient(harness.createClientOptions("site1"));
    LongAdder storedCount = new LongAdder();
    long endNanos =
        System.nanoTime() + Duration.ofSeconds(START_SECOND + OVERLOAD_SECONDS).toNanos();
    CompletableFuture<Long> sentCount =
        CompletableFuture.supplyAsync(
            () -> publishUntil(client, endNanos, storedCount),
            CompletableFuture.delayedExecutor(START_SECOND, TimeUnit.SECONDS));
    Report report =
        runPlan(
                driver,
                createPlan(appCount * APP_RATE, 0, START_SECOND + OVERLOAD_SECONDS, appsPerServer))
            .createReport();
    client.awaitOutcomes(TIMEOUT);
    System.out.printf(
        "%d apps beside a bulk publisher of %,d msg/s: %s%n",
        appCount, storedCount.sum() / OVERLOAD_SECONDS, report.formatText());
    softly.assertThat(storedCount.sum()).as("stored bulk messages").isEqualTo(sentCount.get());
    softly
        .assertThat(report.refusedCount() + report.missingCount())
        .as("the apps' refused and missing messages")
        .isZero();
    softly.assertThat(report.p99Ms()).as("the apps' p99").isLessThan(Report.LATENCY_LIMIT_MS);
  }

  private static long publishUntil(MeridelClient client, long endNanos, LongAdder storedCount) {
    SplittableRandom payloadRandom = new SplittableRandom();
    byte[] payload = new byte[2048];
    long count = 0;
    for (; System.nanoTime() - endNanos < 0; count++) {
      payloadRandom.nextBytes(payload);
      client.publish(
          OutgoingMessage.of("bulk", payload),
          outcome -> storedCount.add(outcome instanceof PublishOutcome.Stored ? 1 : 0));
    }
    return count;
  }

  private Analysis runPlan(MeridelDriver driver, LoadPlan plan) throws Exception {
    Analysis analysis = new Analysis(plan, LoadRun.runPlan(plan, driver), Set.of());
    softly.assertThat(analysis.createReport().violations()).as("seed %d", plan.seed()).isEmpty();
    return analysis;
  }

  private List<String> listViewIds() {
    return servers.stream()
        .map(server -> cluster.fetchStatus(server.id()).at("/view/id").asText())
        .distinct()
        .toList();
  }

  private LoadPlan createPlan(
      double rate, int warmUpSeconds, int durationSeconds, int clientsPerServer) {
    return new LoadPlan(
        random.nextLong(),
        WORKLOAD,
        rate,
        warmUpSeconds,
        durationSeconds,
        30,
        servers,
        clientsPerServer,
        false,
        1,
        List.of());
  }
}
