package io.meridel.loadgen.hosts;

import io.meridel.command.CommandException;
import io.meridel.devcluster.JavaCommands;
import io.meridel.server.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code meridel hosts start}. */
@Command(
    name = "start",
    description =
        "Run this host's servers, each as its own process, until all have exited. SIGTERM stops them.")
final class StartCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin HostOptions hostOptions;

  @Option(
      names = "--log-dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory for each server's ID.log and ID.pid.")
  Path logDirectory;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Start only this server, to restart it. Repeatable.")
  List<String> selectedIds = new ArrayList<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An option for each server's JVM. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterConfig config = ClusterConfig.read(hostOptions.configFile);
    List<String> ids =
        hostOptions.findServerIndexes(config).stream()
            .map(index -> config.getServers().get(index).id())
            .toList();
    if (!ids.containsAll(selectedIds)) {
      throw new CommandException(
          "--id " + selectedIds + " must be among this host's servers " + ids);
    }
    Files.createDirectories(logDirectory);
    Map<String, Process> processes = new ConcurrentHashMap<>();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> processes.values().forEach(Process::destroy)));
    for (String id : selectedIds.isEmpty() ? ids : selectedIds) {
      Process process =
          new ProcessBuilder(
                  JavaCommands.createServerCommand(
                      hostOptions.configFile.toAbsolutePath(), id, ids.size(), jvmOptions))
              .redirectErrorStream(true)
              .redirectOutput(
                  ProcessBuilder.Redirect.appendTo(logDirectory.resolve(id + ".log").toFile()))
              .start();
      processes.put(id, process);
      Files.writeString(logDirectory.resolve(id + ".pid"), process.pid() + "\n");
    }
    List<CompletableFuture<Boolean>> exits =
        processes.entrySet().stream()
            .map(
                entry ->
                    entry
                        .getValue()
                        .onExit()
                        .thenApply(process -> reportExit(entry.getKey(), process)))
            .toList();
    return exits.stream().map(CompletableFuture::join).reduce(true, Boolean::logicalAnd) ? 0 : 1;
  }

  private boolean reportExit(String id, Process process) {
    command
        .commandLine()
        .getErr()
        .println(
            id
                + " exited with "
                + process.exitValue()
                + "; see "
                + logDirectory.resolve(id + ".log"));
    return process.exitValue() == 0;
  }
}
