package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.Started;
import io.meridel.audit.record.RecordFile;
import io.meridel.audit.record.ServerName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code audit record}. */
@Command(
    name = "record",
    sortOptions = false,
    description =
        "Publish and subscribe natively, over MQTT and over HTTP, and write one record for each server. Every server needs exactly one recorder.")
public final class RecordCommand implements Callable<Integer> {
  private static final Duration MAX_DURATION = Duration.ofDays(7);

  @Mixin ClusterOptions clusterOptions;

  @Option(
      names = "--servers",
      split = ",",
      paramLabel = "NAME",
      description = "The servers and sites to record. Default: all.")
  List<String> targets = new ArrayList<>();

  @Option(
      names = "--start",
      required = true,
      paramLabel = "UNIX_TIME",
      description = "When the load begins. The same for all recorders.")
  long startSeconds;

  @Option(
      names = "--duration",
      required = true,
      paramLabel = "DURATION",
      description = "The length of the load. The same for all recorders.")
  Duration duration;

  @Mixin LoadOptions load;

  @Option(
      names = "--drain-timeout",
      defaultValue = "10m",
      paramLabel = "DURATION",
      description = "The longest wait for convergence after the load. Default: ${DEFAULT-VALUE}.")
  Duration drainTimeout;

  @Option(
      names = "--prompt-acknowledgements",
      description =
          "Durable subscribers acknowledge every 100 ms, not only before they disconnect. The same for all recorders.")
  boolean promptAcknowledgements;

  @Option(names = "--seed", paramLabel = "N", description = "Default: random.")
  long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory for the records.")
  Path outputDirectory;

  @Override
  public Integer call()
      throws IOException, GeneralSecurityException, InterruptedException, ExecutionException {
    long delaySeconds = startSeconds - System.currentTimeMillis() / 1000;
    if (delaySeconds < 0) {
      throw new IllegalArgumentException(
          "--start " + startSeconds + " is " + -delaySeconds + " s in the past");
    }
    if (duration.plus(drainTimeout).plusSeconds(delaySeconds).compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          "--start, --duration and --drain-timeout must end the run within 7 days");
    }
    if (load.rate <= 0) {
      throw new IllegalArgumentException("--rate must be positive, but is " + load.rate);
    }
    Cluster cluster = clusterOptions.readCluster();
    BitSet servers =
        ServerName.selectServers(
            cluster.getServerNames(), targets.isEmpty() ? List.of("*") : targets);
    Files.createDirectories(outputDirectory);
    ExecutorService executor =
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    List<Future<Path>> records =
        servers.stream()
            .mapToObj(server -> executor.submit(() -> recordServer(cluster, server, executor)))
            .toList();
    for (Future<Path> path : records) {
      System.out.println("Wrote " + path.get());
    }
    return 0;
  }

  private Path recordServer(Cluster cluster, int server, ExecutorService executor)
      throws IOException, InterruptedException, ExecutionException {
    List<ServerName> names = cluster.getServerNames();
    Path path = outputDirectory.resolve(names.get(server).id() + RecordFile.SUFFIX);
    try (RecordFile file = new RecordFile(path)) {
      Recording recording =
          new Recording(
              cluster,
              new Started(
                  startSeconds,
                  (int) duration.toMillis(),
                  seed,
                  promptAcknowledgements,
                  names,
                  server),
              file);
      new ServerRecorder(recording, executor)
          .recordRun(load, (int) duration.plus(drainTimeout).toMillis());
    }
    return path;
  }
}
