package io.meridel.benchmarks;

import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.Message;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.CommandException;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code bin/benchmark retained}. Exits with 1 after a wrong or missing value, or a missed limit.
 */
@Command(
    name = "retained",
    description = "Measure how fast 3 servers store, load and restore a large retained state.")
final class RetainedCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final double MAX_LOAD_SECONDS = 10;
  private static final String FAULTY_SERVER = "site1-3";

  @Mixin private CommonOptions common;

  @Option(names = "--subjects", description = "Default: ${DEFAULT-VALUE}.")
  private int subjectCount = 1_000_000;

  @Option(names = "--payload-bytes", description = "Default: ${DEFAULT-VALUE}.")
  private int payloadBytes = 100;

  private double worstLoadSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (subjectCount < 1 || payloadBytes < Long.BYTES) {
      throw new CommandException(
          "--subjects must be positive, and --payload-bytes at least " + Long.BYTES);
    }
    Map<String, Object> settings = new HashMap<>(Map.of("logBudget", "8GiB"));
    settings.putAll(common.settings);
    // The collector of `meridel server`. A local cluster would choose another on a small machine.
    List<String> jvmOptions =
        new ArrayList<>(
            List.of(
                "-XX:-UseSerialGC",
                "-XX:+UseG1GC",
                "-Xms2g",
                "-Xmx2g",
                "-XX:+UseTransparentHugePages"));
    jvmOptions.addAll(common.jvmOptions);
    Path directory = common.createRunDirectory();
    try (Cleanup _ = new Cleanup(() -> Cleanup.deleteDirectory(directory));
        RunningCluster running =
            new RunningCluster(
                directory.resolve("cluster"),
                new ClusterSpec(
                    1, 3, LinkSettings.UNIMPAIRED, false, settings, jvmOptions, Map.of(), false))) {
      LocalCluster cluster = running.getCluster();
      publishValues(cluster, 0);
      publishValues(cluster, 1);
      cluster.getTopology().getServers().forEach(server -> loadState(cluster, server));
      System.out.println("state: " + cluster.fetchStatus(FAULTY_SERVER).path("retained"));

      cluster.killServers(FAULTY_SERVER);
      restartServer(cluster, "restart from its files");
      cluster.killServers(FAULTY_SERVER);
      deleteStateFiles(Path.of(cluster.describeServer(FAULTY_SERVER).dataDir()));
      restartServer(cluster, "restart with a copy from a peer");
    }
    return worstLoadSeconds < MAX_LOAD_SECONDS ? 0 : 1;
  }

  /** The time ends when every server's state has all values. */
  private void publishValues(LocalCluster cluster, int version) throws InterruptedException {
    try (MeridelClient publisher = connectClient(cluster, "site1-1")) {
      AtomicInteger storedCount = new AtomicInteger();
      long startNanos = System.nanoTime();
      for (int index = 0; index < subjectCount; index++) {
        publisher.publish(
            OutgoingMessage.of(formatSubject(index), createPayload(index, version)).withRetain(),
            outcome -> storedCount.addAndGet(outcome instanceof PublishOutcome.Stored ? 1 : 0));
      }
      if (!publisher.awaitOutcomes(TIMEOUT) || storedCount.get() != subjectCount) {
        throw new CommandException(storedCount + " of " + subjectCount + " values were stored");
      }
      for (String server : cluster.getTopology().getServers()) {
        try (MeridelClient reader = connectClient(cluster, server)) {
          reader.getRetainedState(formatSubject(0));
        }
      }
      printSeconds(version == 0 ? "publish all subjects" : "replace all values", startNanos);
    }
  }

  /** The time runs from before the connection until the listener has had every message. */
  private void loadState(LocalCluster cluster, String server) {
    long startNanos = System.nanoTime();
    try (MeridelClient client = connectClient(cluster, server)) {
      CompletableFuture<Boolean> correct = new CompletableFuture<>();
      AtomicInteger nextIndex = new AtomicInteger();
      client.subscribe(
          new SubscriptionOptions().addFilter("tracks/#").startAtState(),
          message -> {
            boolean expected = isLastValue(message, nextIndex.getAndIncrement());
            if (!expected || nextIndex.get() == subjectCount) {
              correct.complete(expected);
            }
          });
      if (!correct.completeOnTimeout(false, TIMEOUT.toSeconds(), TimeUnit.SECONDS).join()) {
        throw new CommandException("the state of " + server + " has a wrong or missing value");
      }
      worstLoadSeconds = Math.max(worstLoadSeconds, printSeconds("load at " + server, startNanos));
    }
  }

  private void restartServer(LocalCluster cluster, String label) {
    long startNanos = System.nanoTime();
    cluster.startServers(FAULTY_SERVER);
    cluster.waitForView("site1", TIMEOUT);
    printSeconds(label, startNanos);
    loadState(cluster, FAULTY_SERVER);
  }

  private boolean isLastValue(Message message, int index) {
    return message.getSubject().equals(formatSubject(index))
        && message.getPayloadView().equals(createPayload(index, 1));
  }

  private ByteBuffer createPayload(int index, int version) {
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(2L * index + version).nextBytes(payload);
    return ByteBuffer.wrap(payload);
  }

  /** An odd multiplier permutes the indexes, so the subjects are not published in sorted order. */
  private static String formatSubject(int index) {
    return "tracks/" + Integer.toHexString(index * 0x9E3779B1) + "/hold";
  }

  private static MeridelClient connectClient(LocalCluster cluster, String server) {
    return MeridelClient.connect(
        new ClientOptions(List.of(cluster.describeServer(server).client()))
            .setConnectTimeout(TIMEOUT));
  }

  private static void deleteStateFiles(Path dataDirectory) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(dataDirectory, "*.retained")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  private static double printSeconds(String label, long startNanos) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(Locale.ROOT, "%s: %.2f s%n", label, seconds);
    return seconds;
  }
}
