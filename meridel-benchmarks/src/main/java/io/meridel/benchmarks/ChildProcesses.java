package io.meridel.benchmarks;

import io.meridel.command.CommandException;
import io.meridel.devcluster.JavaCommands;
import io.meridel.loadgen.load.ServerCounters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The server processes of a peer system. They end on close or with this JVM. */
public final class ChildProcesses implements AutoCloseable {
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xms4g",
          "-Xmx4g",
          "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
          "-Djava.net.preferIPv4Stack=true");

  private final TestbedSpec spec;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final Cleanup cleanup =
      new Cleanup(() -> processes.forEach(process -> process.destroyForcibly().onExit().join()));

  public ChildProcesses(TestbedSpec spec) {
    this.spec = spec;
  }

  /** Returns the CPU time of a process as its only counter. */
  public static ServerCounters readCounters(ProcessHandle process) {
    return new ServerCounters(
        process.info().totalCpuDuration().orElseThrow().toNanos() / 1000, 0, 0, 0, 0);
  }

  /** Starts a JVM with this class path. Its standard error is appended to {@link #getLogFile}. */
  public Process startProcess(
      int serverIndex, Class<?> mainClass, List<String> arguments, boolean isOutputLogged)
      throws IOException {
    List<String> options = Stream.concat(JVM_OPTIONS.stream(), spec.jvmOptions().stream()).toList();
    ProcessBuilder.Redirect log =
        ProcessBuilder.Redirect.appendTo(getLogFile(serverIndex).toFile());
    Process process =
        new ProcessBuilder(JavaCommands.createCommand(options, mainClass, arguments))
            .redirectError(log)
            .redirectOutput(isOutputLogged ? log : ProcessBuilder.Redirect.PIPE)
            .start();
    processes.add(process);
    return process;
  }

  /** Creates the error for a failed process, with the end of its log, which will be deleted. */
  public CommandException createFailure(int serverIndex, String problem) throws IOException {
    List<String> lines = Files.readAllLines(getLogFile(serverIndex));
    return new CommandException(
        "server "
            + serverIndex
            + " "
            + problem
            + "; its log ends with:\n"
            + String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size())));
  }

  @Override
  public void close() {
    cleanup.close();
  }

  private Path getLogFile(int serverIndex) {
    return spec.directory().resolve("server" + serverIndex + ".log");
  }
}
