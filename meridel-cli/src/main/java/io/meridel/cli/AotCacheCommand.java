package io.meridel.cli;

import io.meridel.command.CommandException;
import io.meridel.command.CommandLines;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.TemporaryCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.loadgen.BenchCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Trains a server in a temporary cluster, and keeps the JVM's ahead-of-time cache of it. */
@Command(
    name = "aot-cache",
    description = "Record a server's classes and profiles, so that servers start faster.")
final class AotCacheCommand implements Callable<Integer> {
  private static final String TRAINED_SERVER = "site1-1";
  private static final String OTHER_SERVERS = "site1-2,site2-1";
  private static final Duration VIEW_TIMEOUT = Duration.ofMinutes(2);

  @Spec private CommandSpec command;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      required = true,
      defaultValue = "${sys:meridel.aotCache}",
      description = "Default: the file that 'meridel server' reads, ${DEFAULT-VALUE}.")
  private Path outputFile;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "How long the server runs under load. Default: 30s.")
  private Duration duration = Duration.ofSeconds(30);

  @Override
  public Integer call() throws IOException {
    // The rename must stay in one file system. Running servers keep the file that they have mapped.
    Path directory = Files.createTempDirectory(outputFile.toAbsolutePath().getParent(), "aot-");
    try (TemporaryCluster temporaryCluster = TemporaryCluster.start(createSpec(directory))) {
      LocalCluster cluster = temporaryCluster.getCluster();
      // The second process of this server also recovers a log and catches up.
      cluster.killServers(TRAINED_SERVER);
      cluster.startServers(TRAINED_SERVER);
      cluster.waitForView("site1,site2", VIEW_TIMEOUT);
      runLoad(cluster);
      Path cache = directory.resolve("pid" + cluster.describeServer(TRAINED_SERVER).pid());
      // A JVM writes its cache when it exits by itself.
      cluster.killServers(OTHER_SERVERS);
      cluster.terminateServer(TRAINED_SERVER);
      if (!Files.exists(cache)) {
        throw new CommandException(
            "the JVM wrote no cache; its log is:\n"
                + Files.readString(cluster.getDirectory().getLogFile(TRAINED_SERVER)));
      }
      Files.move(cache, outputFile, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      try (var files = Files.newDirectoryStream(directory)) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    }
    command.commandLine().getOut().println("wrote " + outputFile);
    return 0;
  }

  private static ClusterSpec createSpec(Path cacheDirectory) {
    return new ClusterSpec(
        2,
        2,
        LinkSettings.UNIMPAIRED,
        false,
        Map.of("logBudget", "128MiB", "cores", 4),
        List.of(
            "-XX:AOTCacheOutput=" + cacheDirectory.resolve("%p"),
            "-XX:+UseG1GC",
            "-XX:TieredStopAtLevel=4"),
        Map.of(),
        true,
        Map.of("site2", 1),
        false);
  }

  /** The result is ignored, because a machine that is too slow for the rate trains as well. */
  private void runLoad(LocalCluster cluster) {
    CommandLines.createCommandLine(new BenchCommand())
        .setOut(new PrintWriter(Writer.nullWriter()))
        .execute(
            "--server="
                + cluster.listServers().stream()
                    .map(server -> server.client())
                    .collect(Collectors.joining(",")),
            "--credentials=" + cluster.getDirectory().getCredentialsFile(),
            "--payload=json",
            "--rate=5000",
            "--warmup=0s",
            "--duration=" + duration.toSeconds() + "s");
  }
}
