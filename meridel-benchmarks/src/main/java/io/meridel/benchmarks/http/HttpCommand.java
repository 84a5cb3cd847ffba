package io.meridel.benchmarks.http;

import io.meridel.benchmarks.Cleanup;
import io.meridel.benchmarks.CommonOptions;
import io.meridel.benchmarks.RunningCluster;
import io.meridel.client.MeridelClient;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.ServerListing;
import io.meridel.devcluster.proxy.LinkSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bin/benchmark http}. Exits with 1 if a stream misses a message. */
@Command(
    name = "http",
    showDefaultValues = true,
    description =
        "Compare the publish rates of HTTP and the Java client, and load one server with event streams.")
public final class HttpCommand implements Callable<Integer> {
  private static final int PAYLOAD_COUNT = 100_000;

  @Mixin private CommonOptions common;

  @Option(names = "--apps", description = "Publishers, spread over the 3 servers. 0 skips them.")
  private int appCount = 96;

  @Option(names = "--batch", description = "Messages in each request.")
  private int batchSize = 100;

  @Option(names = "--payload-bytes", description = "Payloads are random letters.")
  private int payloadBytes = 200;

  @Option(names = "--streams", description = "Event streams. 0 skips them.")
  private int streamCount = 5_000;

  @Option(names = "--stream-rate", description = "Messages a second for all streams together.")
  private int streamRate = 10_000;

  @Option(names = "--stalled", description = "Further streams to all subjects that are never read.")
  private int stalledCount = 1;

  @Option(names = "--views", description = "The streams also get views.")
  private boolean withViews;

  @Option(names = "--seconds", description = "The length of each trial, and of each warm-up.")
  private int seconds = 5;

  @Option(names = "--trials", description = "Trials of each kind, which alternate.")
  private int trialCount = 3;

  private record RateResult(
      BatchPublisher.Kind kind, long messagesPerSecond, double serverCpuMicros) {}

  private record Results(List<RateResult> rates, List<StreamLoad.Result> streams) {}

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Map<String, Object> settings = new HashMap<>(Map.of("logBudget", "2GiB"));
    settings.putAll(common.settings);
    List<String> jvmOptions =
        new ArrayList<>(List.of("-XX:-UseSerialGC", "-XX:+UseG1GC", "-Xms2g", "-Xmx2g"));
    jvmOptions.addAll(common.jvmOptions);
    Path directory = common.createRunDirectory();
    Results results = new Results(new ArrayList<>(), new ArrayList<>());
    try (Cleanup _ = new Cleanup(() -> Cleanup.deleteDirectory(directory));
        RunningCluster running =
            new RunningCluster(
                directory.resolve("cluster"),
                new ClusterSpec(
                    1, 3, LinkSettings.UNIMPAIRED, false, settings, jvmOptions, Map.of(), false))) {
      List<ServerListing> servers = running.getCluster().listServers();
      if (streamCount > 0) {
        measureStreams(servers, results.streams);
      }
      if (appCount > 0) {
        measureRates(servers, results.rates);
      }
    }
    common.writeJson(results);
    return results.streams.stream().allMatch(result -> result.missingCount() == 0) ? 0 : 1;
  }

  private void measureStreams(List<ServerListing> servers, List<StreamLoad.Result> results)
      throws IOException {
    Duration duration = Duration.ofSeconds(seconds);
    try (StreamLoad load = new StreamLoad(servers.getFirst(), streamCount, withViews);
        MeridelClient publisher = MeridelClient.connect(servers.getLast().client())) {
      load.measure(publisher, streamRate, duration, stalledCount);
      for (int trial = 0; trial < 2 * trialCount; trial++) {
        results.add(load.measure(publisher, streamRate, duration, trial % 2 * stalledCount));
        System.out.println(results.getLast());
      }
    }
  }

  /** The first round warms up. */
  private void measureRates(List<ServerListing> servers, List<RateResult> results)
      throws InterruptedException, ExecutionException {
    SplittableRandom random = new SplittableRandom(1);
    List<String> payloads =
        Stream.generate(
                () ->
                    new String(random.ints(payloadBytes, 'a', 'z' + 1).toArray(), 0, payloadBytes))
            .limit(PAYLOAD_COUNT)
            .toList();
    for (int round = 0; round <= trialCount; round++) {
      for (BatchPublisher.Kind kind : BatchPublisher.Kind.values()) {
        RateResult result = measureRate(servers, kind, payloads);
        if (round > 0) {
          results.add(result);
          System.out.printf(
              Locale.ROOT,
              "%s: %,d msg/s, %.2f us of server CPU each%n",
              kind,
              result.messagesPerSecond,
              result.serverCpuMicros);
        }
      }
    }
  }

  private RateResult measureRate(
      List<ServerListing> servers, BatchPublisher.Kind kind, List<String> payloads)
      throws InterruptedException, ExecutionException {
    LongAdder storedCount = new LongAdder();
    AtomicBoolean stopped = new AtomicBoolean();
    // More pipelining clients only fill their buffers.
    int count =
        kind == BatchPublisher.Kind.NATIVE_PIPELINED
            ? Math.min(appCount, 2 * servers.size())
            : appCount;
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> apps = new ArrayList<>();
      for (int index = 0; index < count; index++) {
        ServerListing server = servers.get(index % servers.size());
        String subject = "apps/" + index;
        SplittableRandom random = new SplittableRandom(index);
        apps.add(
            threads.submit(
                () -> {
                  try (BatchPublisher publisher = kind.connect(server, storedCount)) {
                    while (!stopped.get()) {
                      int offset = random.nextInt(payloads.size() - batchSize);
                      publisher.publishBatch(subject, payloads.subList(offset, offset + batchSize));
                    }
                  }
                  return subject;
                }));
      }
      // Admission raises its limit meanwhile.
      Thread.sleep(Duration.ofSeconds(2));
      long startCount = storedCount.sum();
      long startCpuNanos = sumCpuNanos(servers);
      long startNanos = System.nanoTime();
      Thread.sleep(Duration.ofSeconds(seconds));
      long messageCount = storedCount.sum() - startCount;
      RateResult result =
          new RateResult(
              kind,
              Math.round(messageCount * 1e9 / (System.nanoTime() - startNanos)),
              (sumCpuNanos(servers) - startCpuNanos) / 1e3 / messageCount);
      stopped.set(true);
      for (Future<?> app : apps) {
        app.get();
      }
      return result;
    }
  }

  private static long sumCpuNanos(List<ServerListing> servers) {
    return servers.stream()
        .flatMap(server -> ProcessHandle.of(server.pid()).stream())
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }
}
