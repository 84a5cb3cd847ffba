package io.meridel.benchmarks;

import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import io.meridel.command.CommandException;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.ServerListing;
import io.meridel.devcluster.proxy.LinkSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bin/benchmark round-trip}. */
@Command(
    name = "round-trip",
    description =
        "Time one publish and its acknowledgement, with one message in flight, at each of 3 servers.")
final class RoundTripCommand implements Callable<Integer> {
  private static final int SERVER_COUNT = 3;
  private static final int PAYLOAD_BYTES = 2048;
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

  @Mixin CommonOptions common = new CommonOptions();

  @Option(names = "--duration", description = "The measured time at each server. Default: 3s.")
  Duration duration = Duration.ofSeconds(3);

  @Option(names = "--warm-up", description = "The earlier time at each server. Default: 10s.")
  Duration warmUpDuration = Duration.ofSeconds(10);

  record Result(String server, long messageCount, double p50Ms, double p99Ms) {}

  @Override
  public Integer call() throws IOException {
    ClusterSpec spec =
        new ClusterSpec(
            1,
            SERVER_COUNT,
            LinkSettings.UNIMPAIRED,
            false,
            Map.copyOf(common.settings),
            List.copyOf(common.jvmOptions),
            Map.of());
    List<Result> results = new ArrayList<>();
    try (RunningCluster running = new RunningCluster(common.createRunDirectory(), spec)) {
      running.getCluster().waitForView("site1", START_TIMEOUT);
      List<ServerListing> servers = running.getCluster().listServers();
      servers.forEach(server -> measureServer(server, warmUpDuration));
      servers.forEach(server -> results.add(measureServer(server, duration)));
    }
    System.out.println("server   messages   p50 ms   p99 ms");
    for (Result result : results) {
      System.out.printf(
          Locale.ROOT,
          "%-8s %8d %8.2f %8.2f%n",
          result.server(),
          result.messageCount(),
          result.p50Ms(),
          result.p99Ms());
    }
    common.writeJson(Map.of("servers", results));
    return 0;
  }

  private static Result measureServer(ServerListing server, Duration duration) {
    Histogram latencyNanos = new Histogram(3);
    SplittableRandom random = new SplittableRandom();
    byte[] payload = new byte[PAYLOAD_BYTES];
    try (MeridelClient client = MeridelClient.connect(server.client())) {
      long endNanos = System.nanoTime() + duration.toNanos();
      while (System.nanoTime() - endNanos < 0) {
        random.nextBytes(payload);
        long startNanos = System.nanoTime();
        PublishOutcome outcome = client.publish("round-trip", payload).join();
        latencyNanos.recordValue(System.nanoTime() - startNanos);
        if (!(outcome instanceof PublishOutcome.Stored)) {
          throw new CommandException(server.id() + " did not store a message: " + outcome);
        }
      }
    }
    return new Result(
        server.id(),
        latencyNanos.getTotalCount(),
        latencyNanos.getValueAtPercentile(50) / 1e6,
        latencyNanos.getValueAtPercentile(99) / 1e6);
  }
}
