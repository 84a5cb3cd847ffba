package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.checker.LatencyHistory;
import io.meridel.command.Units;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.devcluster.topology.Topology;
import io.meridel.loadgen.dispatch.DispatchApp;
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
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A long run of {@code bin/fault-runs flapping}: links between 14 sites change every 1 to 5 s. */
class FlappingRun {
  private static final Duration DURATION =
      Units.parseDuration(System.getProperty("meridel.duration", "10m"));
  private static final int SITE_COUNT = Integer.getInteger("meridel.sites", 14);
  private static final int SERVERS_PER_SITE = Integer.getInteger("meridel.servers-per-site", 2);
  private static final long SEED = Long.getLong("meridel.seed", new Random().nextLong());
  private static final int SAMPLE_COUNT = 10;
  private static final String SAMPLED_SERVER = "site1-1";
  private static final Pattern USED_KIB = Pattern.compile("total .*, used (\\d+)K");

  /** A batch's header lists the same entries as the token of each of its messages. */
  private record Sample(long liveHeapKib, long tokenBytes, long headerEntryCount) {}

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void flappingLinksNeitherBlockDeliveryNorGrowState() throws IOException {
    System.out.printf(
        "%d sites of %d servers, %d msg/s, %d s, seed %d%n",
        SITE_COUNT, SERVERS_PER_SITE, ProcessCluster.DEFAULT_RATE, DURATION.toSeconds(), SEED);
    LocalCluster cluster =
        harness.start(
            ClusterSpec.create(SITE_COUNT, SERVERS_PER_SITE)
                .withLink(LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(80)))
                .withSettings(Map.of("logBudget", ProcessCluster.LONG_RUN_LOG_BUDGET))
                // By default, a full collection may leave dead objects in 5% of the old generation.
                .addJvmOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:MarkSweepDeadRatio=0")));
    DispatchLoad workload =
        harness.startWorkload(new DispatchOptions(ProcessCluster.DEFAULT_RATE, 0, true, false));
    Topology topology = cluster.getTopology();
    FlappingSchedule schedule = new FlappingSchedule(topology.getSites(), SEED);
    LatencyWindow.Filter linked = filterBySite(topology, schedule::hasStayedLinked);
    LatencyWindow.Filter connected = filterBySite(topology, schedule::hasStayedConnected);
    harness.expectLatency(
        "servers whose direct link stayed up", false, LatencyHistory.PROMISED_LIMIT, linked);
    harness.expectLatency(
        "servers with overlapping paths",
        false,
        LatencyHistory.PROMISED_LIMIT,
        filterBySite(topology, schedule::hasOverlappingPaths));
    harness.expectLatency("connected servers", false, LatencyHistory.PROMISED_LIMIT, connected);
    harness.expectLatency(
        "connected servers, with views", true, LatencyHistory.PROMISED_LIMIT, connected);

    long initialViewCount = workload.countViews();
    long startMicros = workload.getElapsedMicros();
    CompletableFuture<List<Sample>> samples =
        CompletableFuture.supplyAsync(() -> takeSamples(cluster, workload));
    while (!samples.isDone()) {
      cluster.changeNetwork(
          network -> {
            network.healAll();
            schedule.drawCuts(network::cut, workload.getElapsedMicros());
          });
      ProcessCluster.keepFaultFor(schedule.drawInterval());
    }
    long healMicros = workload.getElapsedMicros();
    double viewsPerMinute =
        (workload.countViews() - initialViewCount) * 60e6 / (healMicros - startMicros);
    schedule.recordHeal(healMicros);
    cluster.changeNetwork(NetworkFaults::healAll);
    cluster.waitForView(harness.getAllSites(), TIMEOUT);
    double secondsToOneView = (workload.getElapsedMicros() - healMicros) / 1e6;
    System.out.printf(
        "%.0f views a minute; one view %.1f s after the last heal%n",
        viewsPerMinute, secondsToOneView);

    SoftAssertions.assertSoftly(
        softly -> {
          softly.check(harness::finishAndCheck);
          softly.assertThat(viewsPerMinute).as("views a minute").isGreaterThanOrEqualTo(30);
          softly.assertThat(secondsToOneView).as("seconds to one view").isLessThan(5);
          softly.check(() -> assertFlat("live heap", samples.join(), Sample::liveHeapKib));
          softly.check(() -> assertFlat("token size", samples.join(), Sample::tokenBytes));
          softly.check(() -> assertFlat("header size", samples.join(), Sample::headerEntryCount));
        });
  }

  private static LatencyWindow.Filter filterBySite(
      Topology topology, LatencyWindow.Filter siteFilter) {
    return (sender, receiver, sendMicros, deliveryMicros) ->
        siteFilter.includesDelivery(
            topology.getSite(sender), topology.getSite(receiver), sendMicros, deliveryMicros);
  }

  private static List<Sample> takeSamples(LocalCluster cluster, DispatchLoad workload) {
    List<Sample> samples = new ArrayList<>();
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      ProcessCluster.keepFaultFor(DURATION.dividedBy(SAMPLE_COUNT));
      DispatchApp app = workload.getApp(SAMPLED_SERVER);
      samples.add(
          new Sample(
              measureLiveHeapKib(cluster.describeServer(SAMPLED_SERVER).pid()),
              app.getClient().getToken().toString().length(),
              DispatchLoad.requireStored(app.publishHold()).getToken().frontier().size()));
      System.out.printf("%4d s: %s%n", workload.getElapsedMicros() / 1_000_000, samples.getLast());
    }
    return samples;
  }

  /**
   * A full collection moves all live objects to the old generation, which is listed last. A class
   * histogram would pause the server for twice as long.
   */
  private static long measureLiveHeapKib(long pid) {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Commands.runCommand(Commands.CHECKOUT, jcmd, pid, "GC.run");
    String generations = Commands.runCommand(Commands.CHECKOUT, jcmd, pid, "GC.heap_info");
    return Long.parseLong(USED_KIB.matcher(generations).results().toList().getLast().group(1));
  }

  private static void assertFlat(String name, List<Sample> samples, ToLongFunction<Sample> value) {
    long firstHalfMax =
        samples.stream().limit(SAMPLE_COUNT / 2).mapToLong(value).max().orElseThrow();
    assertThat(samples.stream().skip(SAMPLE_COUNT / 2).mapToLong(value).max().orElseThrow())
        .as("largest %s of the second half, against 1.5 times that of the first", name)
        .isLessThanOrEqualTo(firstHalfMax * 3 / 2);
  }
}
