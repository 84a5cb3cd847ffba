package io.meridel.benchmarks.clients;

import io.meridel.benchmarks.ChildProcesses;
import io.meridel.benchmarks.Cleanup;
import io.meridel.benchmarks.CommonOptions;
import io.meridel.command.CommandException;
import io.meridel.command.Polling;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.PortReservations;
import io.meridel.devcluster.ServerListing;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.server.config.Address;
import io.meridel.server.net.IoThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code bin/benchmark clients}. Exits with 1 if a message was refused, missing or out of order.
 */
@Command(
    name = "clients",
    description =
        "Measure many filtered subscribers and publishers: the Java client and MQTT on 3 servers, and one Mosquitto broker without persistence.")
public final class ClientsCommand implements Callable<Integer> {
  private static final int SERVER_COUNT = 3;
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

  private static final long MAX_SUSTAINED_P99_MILLIS = 1000;

  @Mixin CommonOptions common = new CommonOptions();

  @Option(
      names = "--system",
      split = ",",
      description =
          "native, mqtt, sessions (MQTT with persistent sessions) or mosquitto. Default: all.")
  List<String> systems = List.of("native", "mqtt", "sessions", "mosquitto");

  @Option(names = "--qos", description = "The MQTT QoS, 1 or 2. Default: ${DEFAULT-VALUE}.")
  int qos = 1;

  @Option(
      names = "--crash",
      description =
          "Kill one server a quarter into the first rate. The apps of --system native and sessions move to another.")
  boolean crash;

  @Option(names = "--apps", description = "Connections in all. Default: ${DEFAULT-VALUE}.")
  int appCount = 12;

  @Option(
      names = "--rate",
      split = ",",
      description =
          "Total messages a second. Each is run until p99 exceeds 1 s. Default: ${DEFAULT-VALUE}.")
  List<Long> rates = List.of(10_000L, 50_000L, 100_000L, 200_000L);

  @Option(names = "--duration", description = "The time at each rate. Default: 10s.")
  Duration duration = Duration.ofSeconds(10);

  @Option(names = "--warm-up", description = "The time at half the first rate. Default: 15s.")
  Duration warmUpDuration = Duration.ofSeconds(15);

  @Option(
      names = "--replay",
      description = "Afterwards time one unfiltered subscriber that reads the retained history.")
  boolean replay;

  @Option(
      names = "--payload-bytes",
      description = "Random bytes a message. Default: ${DEFAULT-VALUE}.")
  int payloadBytes = 2048;

  @Option(names = "--mosquitto", description = "The broker's program. Default: ${DEFAULT-VALUE}.")
  Path mosquittoProgram = Path.of("/usr/sbin/mosquitto");

  private final List<Trial> trials = new ArrayList<>();

  /** One rate of one system. The latencies are those of the received messages. */
  record Trial(
      String system,
      int appCount,
      long offeredPerSecond,
      double p50Ms,
      double p99Ms,
      double serverCpuMicrosPerMessage,
      double appCpuMicrosPerMessage,
      long refusedCount,
      long missingCount,
      long misorderedCount) {
    boolean hasFailedMessages() {
      return refusedCount > 0 || missingCount != 0 || misorderedCount > 0;
    }

    String formatRow() {
      return String.format(
          Locale.ROOT,
          "%-9s %5d %8d %8.1f %8.1f %18.1f %15.1f %8d %8d %11d",
          system,
          appCount,
          offeredPerSecond,
          p50Ms,
          refusedCount + missingCount > 0 ? Double.POSITIVE_INFINITY : p99Ms,
          serverCpuMicrosPerMessage,
          appCpuMicrosPerMessage,
          refusedCount,
          missingCount,
          misorderedCount);
    }
  }

  @Override
  public Integer call() throws IOException {
    if (appCount < 1 || payloadBytes < RingLoad.MIN_PAYLOAD_BYTES || Collections.min(rates) < 1) {
      throw new CommandException(
          "--apps and --rate must be positive, and --payload-bytes at least "
              + RingLoad.MIN_PAYLOAD_BYTES);
    }
    if (qos != 1 && qos != 2) {
      throw new CommandException("--qos " + qos + " must be 1 or 2");
    }
    System.out.println(
        "system     apps    msg/s   p50 ms   p99 ms  server CPU us/msg  app CPU us/msg  refused  missing  misordered");
    boolean correct = true;
    for (String system : systems) {
      Path directory = common.createRunDirectory();
      try (Cleanup _ = new Cleanup(() -> Cleanup.deleteDirectory(directory));
          IoThreads io = new IoThreads(Math.min(8, Runtime.getRuntime().availableProcessors()))) {
        MqttApp.Options options = new MqttApp.Options(qos, system.equals("sessions"));
        App.Connector mqtt =
            (addresses, subject, receiver) ->
                MqttApp.connect(io, options, addresses, subject, receiver);
        correct &=
            switch (system) {
              case "native" ->
                  measureMeridel(system, directory, NativeApp::connect, ServerListing::client);
              case "mqtt", "sessions" ->
                  measureMeridel(system, directory, mqtt, ServerListing::mqtt);
              case "mosquitto" -> measureMosquitto(system, directory, mqtt);
              default ->
                  throw new CommandException(
                      "--system " + system + " must be native, mqtt, sessions or mosquitto");
            };
      }
    }
    common.writeJson(Map.of("trials", trials));
    return correct ? 0 : 1;
  }

  private boolean measureMeridel(
      String system,
      Path directory,
      App.Connector connector,
      Function<ServerListing, String> getAddress)
      throws IOException {
    LocalCluster cluster =
        LocalCluster.start(
            directory,
            new ClusterSpec(
                1,
                SERVER_COUNT,
                LinkSettings.UNIMPAIRED,
                false,
                Map.copyOf(common.settings),
                List.copyOf(common.jvmOptions),
                Map.of()));
    try (Cleanup _ = new Cleanup(cluster::stop)) {
      cluster.waitForView("site1", START_TIMEOUT);
      List<ServerListing> servers = cluster.listServers();
      boolean correct =
          measure(
              system,
              connector,
              servers.stream().map(getAddress).toList(),
              servers.stream()
                  .map(server -> ProcessHandle.of(server.pid()).orElseThrow())
                  .toList());
      if (replay) {
        System.out.printf(
            Locale.ROOT,
            "replay: %.0f msg/s%n",
            NativeApp.measureReplayRate(servers.getFirst().client()));
      }
      return correct;
    }
  }

  private boolean measureMosquitto(String system, Path directory, App.Connector connector)
      throws IOException {
    Address address;
    try (PortReservations ports = new PortReservations()) {
      address = ports.reserveFreePort();
    }
    Path configFile = directory.resolve("mosquitto.conf");
    Path logFile = directory.resolve("mosquitto.log");
    Files.write(
        configFile,
        List.of(
            "listener " + address.port() + " " + address.host(),
            "allow_anonymous true",
            "set_tcp_nodelay true",
            "max_inflight_messages 0",
            "max_queued_messages 0",
            "connection_messages false"));
    Process broker =
        new ProcessBuilder(mosquittoProgram.toString(), "-c", configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try (Cleanup _ = new Cleanup(() -> broker.destroyForcibly().onExit().join())) {
      if (!Polling.waitUntil(START_TIMEOUT, () -> hasStarted(logFile))) {
        throw new CommandException("Mosquitto did not start:\n" + Files.readString(logFile));
      }
      return measure(system, connector, List.of(address.toString()), List.of(broker.toHandle()));
    }
  }

  private boolean measure(
      String system, App.Connector connector, List<String> addresses, List<ProcessHandle> servers) {
    try (RingLoad load =
        new RingLoad(
            connector, addresses, appCount, crash && qos == 1 && !system.equals("native"))) {
      RingLoad.Result warmUp =
          load.run(Math.max(1, rates.getFirst() / 2), warmUpDuration, payloadBytes);
      long refusedCount = warmUp.refusedCount();
      long misorderedCount = warmUp.misorderedCount();
      List<ProcessHandle> survivors = servers.subList(crash ? 1 : 0, servers.size());
      if (crash) {
        CompletableFuture.delayedExecutor(duration.toMillis() / 4, TimeUnit.MILLISECONDS)
            .execute(servers.getFirst()::destroyForcibly);
      }
      List<ProcessHandle> appProcesses = List.of(ProcessHandle.current());
      for (long rate : rates) {
        long appCpuMicrosBefore = sumCpuMicros(appProcesses);
        long cpuMicrosBefore = sumCpuMicros(survivors);
        RingLoad.Result result = load.run(rate, duration, payloadBytes);
        refusedCount += result.refusedCount();
        misorderedCount += result.misorderedCount();
        Histogram latencyMicros = result.latencyMicros();
        double receivedCount = Math.max(1, latencyMicros.getTotalCount());
        Trial trial =
            new Trial(
                system,
                appCount,
                rate,
                latencyMicros.getValueAtPercentile(50) / 1e3,
                latencyMicros.getValueAtPercentile(99) / 1e3,
                (sumCpuMicros(survivors) - cpuMicrosBefore) / receivedCount,
                (sumCpuMicros(appProcesses) - appCpuMicrosBefore) / receivedCount,
                refusedCount,
                result.missingCount(),
                misorderedCount);
        trials.add(trial);
        System.out.println(trial.formatRow());
        if (trial.hasFailedMessages()) {
          return false;
        }
        if (trial.p99Ms() > MAX_SUSTAINED_P99_MILLIS) {
          break;
        }
      }
      return true;
    }
  }

  private static long sumCpuMicros(List<ProcessHandle> servers) {
    return servers.stream()
        .mapToLong(server -> ChildProcesses.readCounters(server).cpuMicros())
        .sum();
  }

  private static boolean hasStarted(Path logFile) {
    try {
      return Files.readString(logFile).contains(" running");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
