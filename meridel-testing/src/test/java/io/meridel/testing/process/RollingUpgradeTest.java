package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.cli.Main;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.loadgen.dispatch.DispatchOptions;
import io.meridel.loadgen.dispatch.LatencyWindow;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * The rolling upgrade of docs/upgrades.md under checked load, from feature level 1 to 2. The old
 * build is the jars in the directory {@code meridel.old-jars}, which {@code bin/fault-runs upgrade}
 * sets. Without it, the old build is these classes with the build properties of level 1.
 */
class RollingUpgradeTest {
  private static final int SERVERS_PER_SITE =
      Integer.getInteger("meridel.servers-per-site", ProcessCluster.IS_TIMED ? 3 : 2);
  private static final String CONNECTED_SITES = "site1,site2";
  private static final String JOIN_GROUP_COMMAND =
      "subscribe --durable group --partitions 2 --key-level 2 --ack flush --count 1 --from earliest";

  /** {@link ServerClassArchive} applies only if the jars come first. */
  private static final String NEW_CLASS_PATH =
      Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
          .sorted(Comparator.comparing(entry -> !entry.endsWith(".jar")))
          .collect(Collectors.joining(File.pathSeparator));

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  @TempDir Path directory;
  private LocalCluster cluster;
  private Operator operator;
  private DispatchLoad workload;

  @Test
  void clusterUpgradesThroughSplitAndRollbackWhileOneSiteIsCutOff() throws IOException {
    String oldClassPath = createOldClassPath();
    cluster =
        harness.start(
            ClusterSpec.create(3, SERVERS_PER_SITE)
                .withLink(LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(20)))
                .addJvmOptions(List.of("-cp", oldClassPath)));
    operator = new Operator(cluster);
    workload =
        harness.startWorkload(DispatchOptions.create(ProcessCluster.DEFAULT_RATE).enableFailover());
    cluster.changeNetwork(faults -> faults.cut(CONNECTED_SITES, "site3"));
    LatencyWindow cutOff = harness.expectPromisedLatency("the site that is cut off", "site3");

    LatencyWindow mixed = harness.expectPromisedLatency("first servers", CONNECTED_SITES);
    installBuild("site1-1,site2-1", NEW_CLASS_PATH, CONNECTED_SITES);
    endWindow(mixed, CONNECTED_SITES);
    splitAndHeal();

    LatencyWindow rolling = harness.expectPromisedLatency("rollback and upgrade", CONNECTED_SITES);
    installBuild("site1-1,site2-1", oldClassPath, CONNECTED_SITES);
    for (int number = 1; number <= SERVERS_PER_SITE; number++) {
      installBuild("site1-%d,site2-%d".formatted(number, number), NEW_CLASS_PATH, CONNECTED_SITES);
    }
    StringWriter output = new StringWriter();
    CompletableFuture<Integer> finalization = startFinalization(output);
    waitForLine(output, "waiting for site3-1 (not in the view), site3-2 (not in the view)");
    assertThat(fetchUpgradeStatus().path("featureLevel").asInt()).isEqualTo(1);
    assertThat(operator.runRefused("site1-1", JOIN_GROUP_COMMAND)).contains("need feature level 2");

    cluster.changeNetwork(NetworkFaults::healAll);
    cluster.waitForView(harness.getAllSites(), TIMEOUT);
    workload.waitForProgress(harness.getAllSites());
    endWindow(rolling, CONNECTED_SITES);
    endWindow(cutOff, "site3");

    LatencyWindow last = harness.expectPromisedLatency("finalization", harness.getAllSites());
    for (int number = 2; number <= SERVERS_PER_SITE; number++) {
      installBuild("site3-" + number, NEW_CLASS_PATH, harness.getAllSites());
    }
    stopServers("site3-1");
    waitForLine(output, "waiting for site3-1 (not in the view) to");
    assertThat(finalization).isNotDone();
    startServers("site3-1", NEW_CLASS_PATH, harness.getAllSites());
    assertThat(finalization).succeedsWithin(TIMEOUT).isEqualTo(0);
    operator.waitForStatus(
        harness.getAllSites(), "level 2", status -> status.path("featureLevel").asInt() == 2);
    operator.run("site1-1", JOIN_GROUP_COMMAND);
    operator.run("site1-1", "subscriptions delete group");

    stopServers("site2-2");
    assertThatThrownBy(() -> startServers("site2-2", oldClassPath, harness.getAllSites()))
        .hasMessageContainingAll("needs feature level 2", "supports levels up to 1");
    startServers("site2-2", NEW_CLASS_PATH, harness.getAllSites());
    endWindow(last, harness.getAllSites());

    harness.finishAndCheck();
    assertThat(workload.getRefusalCountByReason()).isEmpty();
    assertThat(fetchUpgradeStatus().path("servers").findValuesAsText("supportedLevel"))
        .hasSize(3 * SERVERS_PER_SITE)
        .containsOnly("2");
  }

  private void splitAndHeal() {
    List<LatencyWindow> windows =
        Stream.of("site1", "site2")
            .map(site -> harness.expectPromisedLatency(site + " in the split", site))
            .toList();
    cluster.changeNetwork(faults -> faults.cut("site1", "site2"));
    cluster.waitForView("site1", TIMEOUT);
    ProcessCluster.keepFaultFor(Duration.ofSeconds(ProcessCluster.IS_TIMED ? 10 : 1));
    cluster.changeNetwork(faults -> faults.heal("site1", "site2"));
    cluster.waitForView(CONNECTED_SITES, TIMEOUT);
    workload.waitForProgress(CONNECTED_SITES);
    windows.forEach(LatencyWindow::end);
  }

  private void installBuild(String servers, String classPath, String component) {
    stopServers(servers);
    startServers(servers, classPath, component);
  }

  private void stopServers(String servers) {
    for (String server : cluster.getTopology().resolveServers(servers)) {
      operator.run(server, "drain");
      cluster.terminateServer(server);
    }
  }

  private void startServers(String servers, String classPath, String component) {
    cluster.startServers(servers, Main.class.getName(), List.of("-cp", classPath));
    cluster.waitForView(component, TIMEOUT);
    cluster
        .getTopology()
        .resolveServers(servers)
        .forEach(server -> operator.run(server, "drain --cancel"));
    workload.waitForProgress(component);
  }

  private void endWindow(LatencyWindow window, String component) {
    window.end();
    workload.waitForProgress(component);
  }

  private CompletableFuture<Integer> startFinalization(StringWriter output) {
    String address = cluster.describeServer("site1-1").client();
    return CompletableFuture.supplyAsync(
        () ->
            Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute("upgrade", "finalize", "--server", address),
        Thread::startVirtualThread);
  }

  private static void waitForLine(StringWriter output, String prefix) {
    ProcessCluster.waitUntil(
        "the finalization prints " + prefix, () -> output.toString().contains(prefix));
  }

  private JsonNode fetchUpgradeStatus() {
    return Operator.parseLines(operator.run("site1-2", "upgrade status --json")).getFirst();
  }

  private String createOldClassPath() throws IOException {
    String oldJars = System.getProperty("meridel.old-jars");
    if (oldJars != null) {
      return oldJars + "/*";
    }
    Path file = directory.resolve("io/meridel/server/config/release.properties");
    Files.createDirectories(file.getParent());
    Files.writeString(file, "version=old\nsupportedLevel=1\n");
    return directory + File.pathSeparator + NEW_CLASS_PATH;
  }
}
