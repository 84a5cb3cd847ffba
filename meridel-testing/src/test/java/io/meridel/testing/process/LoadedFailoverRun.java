package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.keepFaultFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.ClientOptions;
import io.meridel.command.Units;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.loadgen.MeridelDriver;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.LoadRun;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.report.RateSearch;
import io.meridel.loadgen.report.Report;
import io.meridel.loadgen.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A long run of {@code bin/fault-runs loaded}. It finds the cluster's highest rate, and each server
 * of the hot site then fails in turn at 70% of that rate.
 */
class LoadedFailoverRun {
  private static final Duration FAULT_DURATION =
      Units.parseDuration(System.getProperty("meridel.duration", "3s"));
  private static final int SITE_COUNT = Integer.getInteger("meridel.sites", 2);
  private static final int SERVERS_PER_SITE = Integer.getInteger("meridel.servers-per-site", 4);
  private static final Integer FIXED_RATE = Integer.getInteger("meridel.rate");
  private static final double SHARE_OF_HIGHEST_RATE = 0.7;
  private static final Workload WORKLOAD =
      new Workload(Workload.PayloadKind.JSON, 0, 0.7, true, 10_000);
  private static final int WARM_UP_SECONDS = 2;
  private static final int FAULT_SECOND = WARM_UP_SECONDS + 2;

  /** Covers the server's restart, its catch-up, and the return of its roles. */
  private static final int RECOVERY_SECONDS = 15;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private final Random random = new Random();
  private final SoftAssertions softly = new SoftAssertions();
  private final Set<String> failedRoles = new TreeSet<>();
  private LocalCluster cluster;
  private List<LoadPlan.Server> servers;

  @Test
  void noMessageOfHealthyServersClientsTakesOneSecond() throws Exception {
    cluster =
        harness.start(
            ClusterSpec.create(SITE_COUNT, SERVERS_PER_SITE)
                .withLink(LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(80)))
                .withSettings(
                    Map.of("logBudget", System.getProperty("meridel.log-budget", "4GiB"))));
    servers = MeridelDriver.describeServers(cluster);
    try (MeridelDriver driver =
        new MeridelDriver(servers, ClientOptions::new, MeridelDriver.Mode.FAULT_TOLERANT)) {
      double rate =
          FIXED_RATE == null ? SHARE_OF_HIGHEST_RATE * findHighestRate(driver) : FIXED_RATE;
      LoadRun.runPlan(createPlan(rate, 20, 1, List.of()), driver);
      for (ServerFault fault :
          List.of(ServerFault.PAUSE, ServerFault.STALLED_DISK, ServerFault.KILL)) {
        for (String server : cluster.getTopology().resolveServers("site1")) {
          runFault(driver, rate, fault, server);
        }
      }
    }
    softly.assertThat(failedRoles).contains("leader", "sequencer", "relay", "gateway");
    softly.assertAll();
  }

  private double findHighestRate(MeridelDriver driver) throws Exception {
    // Lets the JIT compile the data path, without which the search would end too low.
    LoadRun.runPlan(createPlan(RateSearch.OVERLOAD_RATE, 0, 20, List.of()), driver);
    RateSearch.Result result =
        new RateSearch(
                plan -> new Analysis(plan, LoadRun.runPlan(plan, driver), Set.of()).createReport(),
                System.out::println)
            .findSustainedRate(createPlan(1, WARM_UP_SECONDS, 10, List.of()), 6);
    System.out.printf("highest rate: %,.0f msg/s%n", result.getSustainedPerSecond());
    assertThat(result.hasUpperBound()).as("a higher rate failed").isTrue();
    assertThat(result.countViolations()).as("violations in the search").isZero();
    return result.getSustainedPerSecond();
  }

  /** The faulty server's clients move to its site peers. Their latency is reported apart. */
  private void runFault(MeridelDriver driver, double rate, ServerFault fault, String server)
      throws Exception {
    int endSecond = FAULT_SECOND + (int) FAULT_DURATION.toSeconds() + RECOVERY_SECONDS;
    LoadPlan.Split ownClients = new LoadPlan.Split(0, endSecond, List.of(List.of(server)));
    LoadPlan plan =
        createPlan(rate, WARM_UP_SECONDS, endSecond - WARM_UP_SECONDS, List.of(ownClients));
    Set<String> roles = new TreeSet<>();
    Analysis analysis;
    cluster.waitForView(harness.getAllSites(), TIMEOUT);
    try (LoadRun run = LoadRun.createComplete(plan, driver)) {
      run.openConnections();
      run.setStart(Instant.now());
      run.startPublishing();
      keepFaultFor(Duration.ofSeconds(FAULT_SECOND));
      cluster.fetchStatus(server).path("roles").forEach(role -> roles.add(role.asText()));
      fault.applyDuring(harness, cluster, server, () -> keepFaultFor(FAULT_DURATION));
      analysis = new Analysis(plan, run.waitForRecords(), Set.of(server));
    }
    failedRoles.addAll(roles);
    Report report = analysis.createReport();
    List<Long> maxMillisBySecond =
        analysis.createTimeline().points().subList(WARM_UP_SECONDS, endSecond).stream()
            .map(point -> Math.round(point.liveMaxMs()))
            .toList();
    String name = "%s on %s %s, seed %d".formatted(fault, server, roles, plan.seed());
    System.out.printf(
        "%s at %,.0f msg/s: max %d ms, by second %s; its own clients' p99 %.0f ms%n",
        name, rate, Collections.max(maxMillisBySecond), maxMillisBySecond, report.heldP99Ms());
    softly.assertThat(report.violations()).as(name).isEmpty();
    softly.assertThat(Collections.max(maxMillisBySecond)).as(name).isLessThan(1000);
  }

  private LoadPlan createPlan(
      double rate, int warmUpSeconds, int durationSeconds, List<LoadPlan.Split> splits) {
    return new LoadPlan(
        random.nextLong(),
        WORKLOAD,
        rate,
        warmUpSeconds,
        durationSeconds,
        30,
        servers,
        2,
        false,
        1,
        splits);
  }
}
