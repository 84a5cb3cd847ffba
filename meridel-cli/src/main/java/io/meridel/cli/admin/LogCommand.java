package io.meridel.cli.admin;

import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import io.meridel.server.config.ByteSize;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.disk.DirectoryReader;
import io.meridel.server.disk.FileDisk;
import io.meridel.storage.LogInspector;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code meridel log}. */
@Command(
    name = "log",
    description = "Inspect a data directory, change the log budget, declare data lost.")
public final class LogCommand {
  private static final String DIRECTORY =
      "The data directory of a stopped server. It is only read.";
  private static final String CONFIG =
      "A cluster file, to print the names of servers instead of their ids.";

  @Spec private CommandSpec spec;

  @Command(
      name = "verify",
      description = "Check every checksum. Exits with 1 if anything is damaged.")
  void verifyLog(@Parameters(paramLabel = "DIRECTORY", description = DIRECTORY) Path directory)
      throws IOException {
    if (FileDisk.isInUse(directory)) {
      throw new CommandException(
          directory
              + " is in use by a server, whose changes would look like damage; stop it first");
    }
    LogTotals totals = new LogVerifier(spec.commandLine().getOut());
    scanLog(directory, totals);
    requireNoNestedCopy(directory);
    spec.commandLine().getOut().println(totals.describe() + "; no damage");
  }

  @Command(name = "dump", description = "Print batch headers and journal records as JSON Lines.")
  void dumpLog(@Parameters(paramLabel = "DIRECTORY", description = DIRECTORY) Path directory) {
    PrintWriter output = spec.commandLine().getOut();
    scanLog(directory, new LogDump(output, spec.commandLine().getErr()));
  }

  @Command(
      name = "views",
      description = "Print each view, its members and what was sent in it, as JSON Lines.")
  void printViews(
      @Parameters(paramLabel = "DIRECTORY", description = DIRECTORY) Path directory,
      @Option(names = "--config", paramLabel = "FILE", description = CONFIG)
          @Nullable Path clusterFile) {
    ViewHistory history =
        new ViewHistory(
            spec.commandLine().getErr(),
            clusterFile == null ? List.of() : ClusterConfig.read(clusterFile).getRoster());
    LogInspector.inspect(new DirectoryReader(directory), history);
    history.print(spec.commandLine().getOut());
    requireIntact(directory, history);
  }

  @Command(
      name = "audit",
      description =
          "Wait until other servers have read and checked their copies of all that --server has.")
  void auditDisk(@Mixin ConnectionOptions connection) {
    try (AdminClient client = AdminClient.connectToOne(connection)) {
      client.runOperation(spec.commandLine(), "audit-disk", Map.of());
    }
  }

  @Command(
      name = "set-budget",
      description = "Change the log budget of the running server at --server, or of others.")
  void setBudget(
      @Mixin ConnectionOptions connection,
      @Option(names = "--all", description = "Change it at all servers, through the log.")
          boolean all,
      @Option(
              names = "--id",
              split = ",",
              paramLabel = "ID",
              description = "Change it at these servers, through the log.")
          @Nullable List<String> ids,
      @Parameters(paramLabel = "SIZE", description = "Such as 500GiB.") ByteSize budget) {
    if (all && ids != null) {
      throw new CommandException("--all and --id exclude each other");
    }
    if (all || ids != null) {
      try (AdminClient client = new AdminClient(connection)) {
        client.runOperation(
            spec.commandLine(),
            "replicate-budget",
            Map.of("budget", budget.toString(), "servers", ids == null ? List.of() : ids));
      }
      return;
    }
    try (AdminClient client = AdminClient.connectToOne(connection)) {
      spec.commandLine()
          .getOut()
          .println(
              client
                  .send("set-budget", Map.of("budget", budget.toString()))
                  .path("message")
                  .asText());
    }
  }

  @Command(
      name = "declare-lost",
      description = "Give up messages that no server has, and deliver their successors.")
  void declareLost(
      @Mixin ConnectionOptions connection,
      @Option(
              names = "--config",
              required = true,
              paramLabel = "FILE",
              description =
                  "The newest cluster file. Each of its servers must answer or be retired.")
          Path clusterFile,
      @Option(names = "--dry-run", description = "Print the range and change nothing.")
          boolean dryRun,
      @Parameters(
              paramLabel = "ID",
              description =
                  "The stream or producer in 'waitingFor' of the status of --server, or 'retained' for the part of the retained state that no server has.")
          String waitingFor) {
    try (AdminClient client = new AdminClient(connection)) {
      client.runOperation(
          spec.commandLine(),
          "declare-lost",
          Map.of(
              "id",
              waitingFor.replaceFirst(":[0-9]+$", ""),
              "servers",
              ClusterConfig.read(clusterFile).getRoster(),
              "dryRun",
              dryRun));
    }
  }

  /** {@code cp -a} into an existing backup leaves that in place, and puts the new one inside it. */
  private static void requireNoNestedCopy(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      entries
          .filter(entry -> Files.exists(entry.resolve("manifest")))
          .findFirst()
          .ifPresent(
              nested -> {
                throw new CommandException(
                    directory
                        + " contains another data directory, "
                        + nested
                        + ", which may be the newer backup and which a server ignores; move one of them");
              });
    }
  }

  private static void scanLog(Path directory, LogTotals visitor) {
    LogInspector.inspect(new DirectoryReader(directory), visitor);
    requireIntact(directory, visitor);
  }

  private static void requireIntact(Path directory, LogTotals totals) {
    if (totals.getDamageCount() > 0) {
      throw new CommandException(
          directory + " has " + totals.getDamageCount() + " damaged ranges; " + totals.describe());
    }
  }
}
