package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.checker.HistoryRecord;
import io.meridel.checker.LatencyHistory;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.Polling;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.TemporaryCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.loadgen.dispatch.DispatchLoad;
import io.meridel.loadgen.dispatch.DispatchOptions;
import io.meridel.loadgen.dispatch.LatencyWindow;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A cluster of real server processes for one test, with a checked background workload. Register it
 * with {@code @RegisterExtension}, call {@link #start}, and end with {@link #finishAndCheck}.
 *
 * <p>Latency limits are asserted only with {@code -Dmeridel.timed=true}, which {@code
 * bin/fault-runs} sets, because the regular tests must also pass on a small or busy machine. After
 * a failure each server's log and status are in {@code target/failed-clusters}.
 */
public final class ProcessCluster implements AfterEachCallback {
  public static final boolean IS_TIMED = Boolean.getBoolean("meridel.timed");
  public static final Duration TIMEOUT = DispatchLoad.TIMEOUT;

  /** The rate of {@link #startWorkload()} in messages a second. */
  public static final int DEFAULT_RATE =
      Integer.getInteger(
          "meridel.rate", IS_TIMED ? 2_000 : Math.min(200, DispatchOptions.LIGHT_RATE));

  /** The {@code logBudget} of each server in a long run. */
  static final String LONG_RUN_LOG_BUDGET = System.getProperty("meridel.log-budget", "1GiB");

  private static final int BURST_MESSAGES_PER_APP = 10;
  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(5);

  private final List<MeridelClient> clients = new ArrayList<>();
  private final Map<LatencyWindow, String> nameByWindow = new LinkedHashMap<>();
  private SlowDisk slowDisk;
  private TemporaryCluster temporaryCluster;
  private LocalCluster cluster;
  private DispatchLoad workload;

  /** Starts a cluster with 20 ms round trips between sites. */
  public LocalCluster start(int siteCount, int serversPerSite) throws IOException {
    return start(
        ClusterSpec.create(siteCount, serversPerSite)
            .withLink(LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(20))));
  }

  public LocalCluster start(ClusterSpec spec) throws IOException {
    slowDisk = new SlowDisk();
    // An untimed test ends before the code from C2 has saved the time of its compilation.
    List<String> compilerOptions = IS_TIMED ? List.of() : List.of("-XX:TieredStopAtLevel=1");
    temporaryCluster =
        TemporaryCluster.start(
            ServerClassArchive.applyTo(spec)
                .addJvmOptions(compilerOptions)
                .withEnvironment(
                    spec.environment().isEmpty() ? slowDisk.getEnvironment() : spec.environment()));
    cluster = temporaryCluster.getCluster();
    cluster.waitForView(getAllSites(), TIMEOUT);
    return cluster;
  }

  public DispatchLoad startWorkload() {
    return startWorkload(DispatchOptions.create(DEFAULT_RATE));
  }

  /** Returns once every app's messages have reached every server. */
  public DispatchLoad startWorkload(DispatchOptions options) {
    workload = DispatchLoad.start(cluster, options);
    if (IS_TIMED) {
      // Lets the JIT compile the data path before latency is measured.
      Polling.sleep(WARM_UP_DURATION);
    }
    workload.waitForProgress(getAllSites());
    return workload;
  }

  /**
   * Publishes at every server without waiting for outcomes, so that a fault hits messages in flight
   * even at the low rate of a small machine.
   */
  public void publishBurst() {
    for (int index = 0; index < BURST_MESSAGES_PER_APP; index++) {
      cluster.getTopology().getServers().forEach(server -> workload.getApp(server).publishHold());
    }
  }

  public String getAllSites() {
    return String.join(",", cluster.getTopology().getSites());
  }

  /** Returns the comma-separated list of all servers but {@code server}. */
  public String getServersExcept(String server) {
    return cluster.getTopology().getServers().stream()
        .filter(Predicate.not(server::equals))
        .collect(Collectors.joining(","));
  }

  /** Returns options with the addresses of {@code names}, a list of sites and servers. */
  public ClientOptions createClientOptions(String names) {
    List<String> addresses =
        cluster.getTopology().resolveServers(names).stream()
            .map(server -> cluster.describeServer(server).client())
            .toList();
    return new ClientOptions(addresses).setConnectTimeout(TIMEOUT).setPublishTimeout(TIMEOUT);
  }

  /** Connects a client that is closed after the test. */
  public MeridelClient connectClient(ClientOptions options) {
    clients.add(MeridelClient.connect(options));
    return clients.getLast();
  }

  /** Returns a list that grows by the payloads that match {@code filter} at {@code server}. */
  public List<String> collectPayloads(String server, String filter) {
    List<String> payloads = new CopyOnWriteArrayList<>();
    connectClient(createClientOptions(server))
        .subscribe(
            new SubscriptionOptions().addFilter(filter),
            message -> payloads.add(new String(message.getPayload(), StandardCharsets.UTF_8)));
    return payloads;
  }

  /** Delays every sync of the server's present process. {@link Duration#ZERO} ends the delay. */
  public void setSyncDelay(String server, Duration delay) {
    slowDisk.setSyncDelay(cluster.describeServer(server).pid(), delay);
  }

  /** Returns the servers of {@code names} that have each role, as their status reports it. */
  public Map<String, List<String>> findRoleHolders(String names) {
    Map<String, List<String>> holdersByRole = new TreeMap<>();
    for (String server : cluster.getTopology().resolveServers(names)) {
      for (JsonNode role : cluster.fetchStatus(server).path("roles")) {
        holdersByRole.computeIfAbsent(role.asText(), _ -> new ArrayList<>()).add(server);
      }
    }
    return holdersByRole;
  }

  /** Returns a server of {@code names} that has {@code role}, as soon as there is one. */
  public String waitForRoleHolder(String names, String role) {
    List<String> holders = new ArrayList<>();
    waitUntil(
        "one of " + names + " is a " + role,
        () -> holders.addAll(findRoleHolders(names).getOrDefault(role, List.of())));
    return holders.getFirst();
  }

  public static void waitUntil(String description, BooleanSupplier condition) {
    assertThat(Polling.waitUntil(TIMEOUT, condition))
        .withFailMessage("timeout of %d s while waiting until %s", TIMEOUT.toSeconds(), description)
        .isTrue();
  }

  /** Sends SIGTERM and returns when the process has exited. */
  public static void terminateServer(LocalCluster cluster, String server) {
    cluster.terminateServer(server);
  }

  /** Lets the workload run. The duration is the length of a fault, never a wait for a result. */
  public static void keepFaultFor(Duration duration) {
    Polling.sleep(duration);
  }

  /** Opens a window among the servers of {@code names}, whose p99 must be under 1 s if timed. */
  public LatencyWindow expectPromisedLatency(String windowName, String names) {
    Set<String> servers = Set.copyOf(cluster.getTopology().resolveServers(names));
    return expectLatency(
        windowName,
        false,
        LatencyHistory.PROMISED_LIMIT,
        (sender, receiver, _, _) -> servers.contains(sender) && servers.contains(receiver));
  }

  /**
   * Opens a window among all servers but {@code faultyServer}, and waits until all earlier messages
   * have arrived. Every message that is in flight when the caller starts the fault then belongs to
   * this window, and none to an earlier one.
   */
  public LatencyWindow openFaultWindow(String windowName, String faultyServer) {
    LatencyWindow window = expectPromisedLatency(windowName, getServersExcept(faultyServer));
    workload.waitForProgress(getAllSites());
    publishBurst();
    return window;
  }

  /** Opens a window whose p99 {@link #finishAndCheck} prints, and asserts if timed. */
  public LatencyWindow expectLatency(
      String windowName, boolean withViews, Duration limit, LatencyWindow.Filter filter) {
    LatencyWindow window = workload.measureLatency(withViews, limit, filter);
    nameByWindow.put(window, windowName);
    return window;
  }

  /** Heals all cuts, waits for one view and one delivered set, and checks the whole history. */
  public HistoryRecord finishAndCheck() {
    cluster.changeNetwork(NetworkFaults::healAll);
    HistoryRecord record = workload.finish();
    assertThat(workload.getViolations().getExamples()).isEmpty();
    assertThat(record.deliveredSets().getFirst().messageCount()).isPositive();
    cluster.waitForView(getAllSites(), TIMEOUT);
    if (IS_TIMED) {
      nameByWindow.forEach((window, name) -> System.out.println(name + ": " + window));
      System.out.println("refusals: " + workload.getRefusalCountByReason());
      List<String> failures = new ArrayList<>();
      nameByWindow.forEach(
          (window, name) ->
              window.checkLatency().stream()
                  .limit(3)
                  .forEach(violation -> failures.add(name + ": " + violation)));
      assertThat(failures).isEmpty();
    }
    return record;
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    try (TemporaryCluster _ = temporaryCluster;
        DispatchLoad _ = workload) {
      if (cluster != null && context.getExecutionException().isPresent()) {
        saveDiagnostics(
            Path.of("target/failed-clusters", context.getRequiredTestMethod().getName()));
      }
      clients.forEach(client -> client.close(Duration.ZERO));
    }
  }

  private void saveDiagnostics(Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    for (String server : cluster.getTopology().getServers()) {
      Files.copy(
          cluster.getDirectory().getLogFile(server),
          outputDirectory.resolve(server + ".log"),
          StandardCopyOption.REPLACE_EXISTING);
      Files.writeString(
          outputDirectory.resolve(server + ".json"), cluster.fetchStatus(server).toPrettyString());
    }
  }
}
