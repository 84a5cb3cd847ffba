package io.meridel.devcluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.command.CommandException;
import io.meridel.command.Polling;
import io.meridel.command.StateFiles;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.devcluster.proxy.ProxyControl;
import io.meridel.devcluster.topology.Topology;
import io.meridel.server.config.Address;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ServerConfig;
import io.meridel.server.security.SecuritySetup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * A cluster of server processes on this machine. All state is in its directory, so any process can
 * open it. An instance is thread-safe; a JVM should have only one for each directory.
 *
 * <p>A {@code names} parameter is a comma-separated list of sites and servers.
 */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(90);

  /** Bounds the wait for a state that a cut or a backlog can legitimately delay. */
  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(20);

  private static final int MAX_CONCURRENT_PROBES = 128;

  private final ClusterDirectory directory;
  private final ClusterSpec spec;
  private volatile ClusterConfig config;
  private volatile Topology topology;
  private final ProcessTable processes;
  private final List<Address> proxies;

  private LocalCluster(ClusterDirectory directory) {
    this.directory = directory;
    spec = StateFiles.read(directory.getSpecFile(), ClusterSpec.class);
    config = ClusterConfig.read(directory.getConfigFile());
    topology = new Topology(config);
    processes = new ProcessTable(directory);
    proxies = ClusterLayout.getProxyAddresses(config);
  }

  public static LocalCluster open(Path root) {
    ClusterDirectory directory = new ClusterDirectory(root);
    if (!directory.hasCluster()) {
      throw new CommandException(root + " has no cluster; create one with 'meridel dev up'");
    }
    return new LocalCluster(directory);
  }

  /**
   * Creates the cluster, or restarts the one in {@code root} with its data and without its faults.
   * Returns when all servers are ready. After a failure no process is left running.
   */
  public static LocalCluster start(Path root, ClusterSpec spec) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    directory.initialize();
    ClusterSpec sizedSpec =
        spec.withDefaultSettings(
            directory.root().toFile().getUsableSpace(), Runtime.getRuntime().availableProcessors());
    try (PortReservations reservations = new PortReservations()) {
      directory.runLocked(
          () -> {
            writeConfig(directory, sizedSpec, reservations);
            new LocalCluster(directory).startAllProcesses();
          });
    }
    return new LocalCluster(directory);
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public ClusterSpec getSpec() {
    return spec;
  }

  public Topology getTopology() {
    return topology;
  }

  public List<ServerListing> listServers() {
    return topology.getServers().stream().map(this::describeServer).toList();
  }

  public ServerListing describeServer(String id) {
    ServerConfig server = findServerConfig(id);
    return new ServerListing(
        id,
        topology.getSite(id),
        server.client().toString(),
        String.valueOf(server.mqtt()),
        String.valueOf(server.http()),
        processes.findProcess(id).map(ProcessIdentity::pid).orElse(0),
        directory.root().resolve(server.dataDir()).toString());
  }

  /** Returns the latest process id of each server and proxy, by name. */
  public Map<String, Long> listProcessIds() {
    Map<String, Long> ids = new TreeMap<>();
    processes
        .listNames()
        .forEach(
            name ->
                processes
                    .findProcess(name)
                    .ifPresent(process -> ids.put(name, (long) process.pid())));
    return ids;
  }

  public boolean isRunning(String server) {
    return processes.isRunning(server);
  }

  /** Returns the server's JSON status, or a missing node if it does not answer. */
  public JsonNode fetchStatus(String server) {
    return StatusProbe.fetchStatus(
        String.valueOf(findServerConfig(server).http()),
        spec.useTls() ? directory.readCredentials() : null);
  }

  /** Applies all of {@code change} at once, and returns when every connection is subject to it. */
  public synchronized void changeNetwork(Consumer<NetworkFaults> change) {
    if (proxies.isEmpty()) {
      throw new CommandException("network faults need the proxy, which --no-proxy turned off");
    }
    directory.runLocked(
        () -> {
          NetworkFaults faults = NetworkFaults.read(directory.getFaultsFile(), topology);
          change.accept(faults);
          faults.write(directory.getFaultsFile());
          callProxies(ProxyControl::reloadFaults);
        });
  }

  /**
   * Returns the bytes carried so far by {@link NetworkFaults#formatSitePair directed site pair}.
   */
  public Map<String, Long> fetchByteCounts() {
    Map<String, Long> byteCounts = new TreeMap<>();
    callProxies(proxy -> byteCounts.putAll(proxy.fetchByteCounts()));
    return byteCounts;
  }

  /** Sends SIGKILL and returns when the processes have exited. */
  public void killServers(String names) {
    processes.killProcesses(topology.resolveServers(names));
  }

  /** Sends SIGTERM and returns when the process has exited. */
  public void terminateServer(String server) {
    ProcessHandle.of(describeServer(server).pid()).orElseThrow().destroy();
    if (!Polling.waitUntil(STOP_TIMEOUT, () -> !isRunning(server))) {
      throw new CommandException(
          server + " has not exited " + STOP_TIMEOUT.toSeconds() + " s after SIGTERM");
    }
  }

  public void pauseServers(String names) {
    signalRunningServers(names, Signal.STOP);
    processes.waitUntilStopped(topology.resolveServers(names));
  }

  public void resumeServers(String names) {
    signalRunningServers(names, Signal.CONT);
  }

  /**
   * Starts those of the servers that are not running and waits until they answer. Returns the ones
   * that are not ready yet, as they may be cut off from the peers that they must catch up with.
   */
  public List<String> startServers(String names) {
    return startServers(names, JavaCommands.SERVER_MAIN_CLASS, List.of());
  }

  /**
   * Like {@link #startServers(String)}, with {@code mainClass} in place of that of {@code meridel}.
   * {@code jvmOptions} override those of the cluster, and may have another class path.
   */
  public List<String> startServers(String names, String mainClass, List<String> jvmOptions) {
    List<String> servers = new ArrayList<>(topology.resolveServers(names));
    synchronized (this) {
      directory.runLocked(
          () -> {
            IntStream.range(0, proxies.size())
                .forEach(index -> processes.requireRunning(formatProxyName(index)));
            servers.removeIf(processes::isRunning);
            launchServers(servers, mainClass, jvmOptions);
          });
    }
    requireStatus(servers, "answering", status -> !status.isMissingNode());
    return waitForStatus(servers, SETTLE_TIMEOUT, LocalCluster::isReady);
  }

  /**
   * Adds a stopped server with an empty disk to the cluster file, not to the roster. Returns its
   * id.
   */
  public synchronized String addServer(String site) throws IOException {
    topology.resolveSites(site);
    try (PortReservations reservations = new PortReservations()) {
      directory.runLocked(
          () -> {
            config =
                ClusterLayout.addServer(
                    spec, ClusterConfig.read(directory.getConfigFile()), site, reservations);
            writeConfig(config, directory);
            Topology previous = topology;
            topology = new Topology(config);
            NetworkFaults.read(directory.getFaultsFile(), previous)
                .extendTo(topology)
                .write(directory.getFaultsFile());
            callProxies(ProxyControl::reloadFaults);
          });
    }
    return topology.resolveServers(site).getLast();
  }

  /** Stops all servers and proxies, and keeps the data. */
  public synchronized void stop() {
    directory.runLocked(processes::stopAllProcesses);
  }

  /** Polls until {@code condition} has held at each server, and returns those where it has not. */
  public List<String> waitForStatus(
      List<String> servers, Duration timeout, Predicate<JsonNode> condition) {
    List<String> remaining = new ArrayList<>(servers);
    Predicate<String> isSatisfied = server -> condition.test(fetchStatus(server));
    // Polling all of several hundred servers would take the CPU time that they need to get there.
    Duration interval = Duration.ofMillis(20 + 2L * servers.size());
    Polling.waitUntil(
        timeout,
        interval,
        () -> {
          if (!remaining.isEmpty() && isSatisfied.test(remaining.getFirst())) {
            remaining.removeAll(filterConcurrently(remaining, isSatisfied));
          }
          // A server that has exited can be the reason why the first one makes no progress.
          remaining.forEach(processes::requireRunning);
          return remaining.isEmpty();
        });
    remaining.removeAll(filterConcurrently(remaining, isSatisfied));
    return remaining;
  }

  private static List<String> filterConcurrently(List<String> servers, Predicate<String> test) {
    return servers.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_PROBES, server -> Optional.of(server).filter(test)))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Waits until the servers of {@code names} are in a view of exactly these servers. */
  public void waitForView(String names, Duration timeout) {
    List<String> servers = topology.resolveServers(names);
    List<String> lateServers = waitForStatus(servers, timeout, status -> hasView(status, servers));
    if (!lateServers.isEmpty()) {
      throw new CommandException(
          "%s have no view of exactly %s after %d s; the view of the first is %s"
              .formatted(
                  lateServers,
                  names,
                  timeout.toSeconds(),
                  fetchStatus(lateServers.getFirst()).path("view")));
    }
  }

  /** Returns whether the server is in a view of the whole roster, or is retired. */
  private static boolean hasFinalView(JsonNode status) {
    return status.path("refusalReason").asText().equals("retired")
        || (!status.isMissingNode()
            && hasView(status, status.path("roster").findValuesAsText("name")));
  }

  private static boolean hasView(JsonNode status, List<String> servers) {
    return status
        .at("/view/members")
        .valueStream()
        .map(JsonNode::asText)
        .collect(Collectors.toSet())
        .equals(Set.copyOf(servers));
  }

  private static void writeConfig(
      ClusterDirectory directory, ClusterSpec spec, PortReservations reservations) {
    ClusterConfig previousConfig = null;
    if (directory.hasCluster()) {
      LocalCluster previous = new LocalCluster(directory);
      if (previous.spec.siteCount() != spec.siteCount()
          || previous.spec.serversPerSite() != spec.serversPerSite()
          || !previous.spec.siteSizes().equals(spec.siteSizes())) {
        throw new CommandException(
            "%s has a cluster with --sites %d --servers-per-site %d and %d servers in all; another size needs another --dir"
                .formatted(
                    directory.root(),
                    previous.spec.siteCount(),
                    previous.spec.serversPerSite(),
                    previous.spec.countServers()));
      }
      previous.processes.stopAllProcesses();
      previousConfig = previous.config;
    }
    ClusterConfig config = ClusterLayout.createConfig(spec, previousConfig, reservations);
    if (spec.useTls() && previousConfig == null) {
      try {
        SecuritySetup.writeFiles(config, directory.getSecurity());
      } catch (IOException | GeneralSecurityException e) {
        throw new CommandException("cannot write " + directory.getSecurity().root() + ": " + e, e);
      }
    }
    writeConfig(config, directory);
    StateFiles.write(directory.getSpecFile(), spec);
  }

  private static void writeConfig(ClusterConfig config, ClusterDirectory directory) {
    try {
      config.write(directory.getConfigFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void startAllProcesses() {
    try {
      new NetworkFaults(topology, spec.link()).write(directory.getFaultsFile());
      startProxies();
      List<String> servers = topology.getServers();
      launchServers(servers, JavaCommands.SERVER_MAIN_CLASS, List.of());
      requireStatus(servers, "ready", LocalCluster::isReady);
      waitForStatus(servers, SETTLE_TIMEOUT, LocalCluster::hasFinalView);
    } catch (RuntimeException e) {
      processes.stopAllProcesses();
      throw e;
    }
  }

  /** Proxies reserve the servers' ports, which is possible only before the servers listen. */
  private void startProxies() {
    for (int index = 0; index < proxies.size(); index++) {
      processes.startProcess(
          formatProxyName(index), JavaCommands.createProxyCommand(directory, index), Map.of());
    }
    if (!Polling.waitUntil(START_TIMEOUT, this::areProxiesListening)) {
      throw new CommandException("the proxies do not answer after " + START_TIMEOUT);
    }
  }

  private boolean areProxiesListening() {
    try {
      fetchByteCounts();
      return true;
    } catch (UncheckedIOException notListening) {
      return false;
    }
  }

  private void launchServers(List<String> servers, String mainClass, List<String> jvmOptions) {
    for (String server : servers) {
      List<String> command = JavaCommands.createServerCommand(directory, spec, server);
      command.addAll(command.indexOf(JavaCommands.SERVER_MAIN_CLASS), jvmOptions);
      command.set(command.indexOf(JavaCommands.SERVER_MAIN_CLASS), mainClass);
      processes.startProcess(server, command, spec.environment());
    }
    StateFiles.write(directory.getListingFile(), Map.of("servers", listServers()));
  }

  private void requireStatus(List<String> servers, String state, Predicate<JsonNode> condition) {
    List<String> lateServers = waitForStatus(servers, START_TIMEOUT, condition);
    if (!lateServers.isEmpty()) {
      throw new CommandException(
          "%d servers are not %s after %d s; see %s"
              .formatted(
                  lateServers.size(),
                  state,
                  START_TIMEOUT.toSeconds(),
                  directory.getLogFile(lateServers.getFirst())));
    }
  }

  private void signalRunningServers(String names, Signal signal) {
    List<String> servers = topology.resolveServers(names);
    for (String server : servers) {
      if (!processes.isRunning(server)) {
        throw new CommandException(server + " is not running");
      }
    }
    processes.sendSignal(servers, signal);
  }

  private void callProxies(ProxyCall call) {
    for (int index = 0; index < proxies.size(); index++) {
      processes.requireRunning(formatProxyName(index));
      try {
        call.run(new ProxyControl(proxies.get(index)));
      } catch (IOException e) {
        throw new UncheckedIOException(formatProxyName(index) + " does not answer: " + e, e);
      }
    }
  }

  private ServerConfig findServerConfig(String id) {
    return config.getServers().stream()
        .filter(server -> server.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new CommandException("no server is named '" + id + "'"));
  }

  private static boolean isReady(JsonNode status) {
    return status.path("ready").asBoolean();
  }

  private static String formatProxyName(int index) {
    return "proxy" + (index + 1);
  }

  private interface ProxyCall {
    void run(ProxyControl proxy) throws IOException;
  }
}
