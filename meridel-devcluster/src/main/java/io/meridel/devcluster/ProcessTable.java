package io.meridel.devcluster;

import io.meridel.command.CommandException;
import io.meridel.command.Polling;
import io.meridel.command.StateFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Starts the named processes of a local cluster, and signals only those that it started. */
final class ProcessTable {
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
  private static final int LOG_TAIL_BYTES = 1_500;

  private final ClusterDirectory directory;

  /** The directory is part of the record, so that a copy of a cluster cannot stop the original. */
  private record Entry(ProcessIdentity identity, String directoryKey) {}

  ProcessTable(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Starts {@code command} in its own session, so that it outlives this process's terminal. */
  void startProcess(String name, List<String> command, Map<String, String> environment) {
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(Stream.of("setsid"), command.stream()).toList())
            .directory(directory.root().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(directory.getLogFile(name).toFile()))
            .redirectErrorStream(true);
    builder.environment().putAll(environment);
    try {
      // setsid forks only as a process group leader, which a new child is not, so the pid stays.
      ProcessIdentity identity = ProcessIdentity.identifyProcess((int) builder.start().pid());
      StateFiles.write(directory.getProcessFile(name), new Entry(identity, getDirectoryKey()));
    } catch (IOException e) {
      throw new CommandException("cannot start " + name + ": " + e.getMessage(), e);
    }
  }

  /** Returns the latest process of this name, which may have exited. */
  Optional<ProcessIdentity> findProcess(String name) {
    return Optional.of(directory.getProcessFile(name))
        .filter(file -> file.toFile().length() > 0)
        .map(file -> StateFiles.read(file, Entry.class))
        .filter(entry -> entry.directoryKey().equals(getDirectoryKey()))
        .map(Entry::identity);
  }

  boolean isRunning(String name) {
    return findProcess(name).filter(ProcessIdentity::isAlive).isPresent();
  }

  void sendSignal(List<String> names, Signal signal) {
    names.forEach(name -> findProcess(name).ifPresent(process -> process.sendSignal(signal)));
  }

  void killProcesses(List<String> names) {
    sendSignal(names, Signal.KILL);
    if (!waitForExit(names, KILL_TIMEOUT)) {
      throw new CommandException(
          names.stream().filter(this::isRunning).toList() + " did not exit after SIGKILL");
    }
  }

  /** A thread that waits for a disk can outlast the timeout, and stops when that call returns. */
  void waitUntilStopped(List<String> names) {
    Polling.waitUntil(
        KILL_TIMEOUT,
        () ->
            names.stream()
                .flatMap(name -> findProcess(name).stream())
                .allMatch(ProcessIdentity::isStopped));
  }

  List<String> listNames() {
    return List.of(Objects.requireNonNull(directory.getProcessDirectory().toFile().list()));
  }

  void stopAllProcesses() {
    List<String> names = listNames();
    sendSignal(names, Signal.TERM);
    sendSignal(names, Signal.CONT);
    if (!waitForExit(names, TERMINATION_TIMEOUT)) {
      killProcesses(names);
    }
  }

  /** Throws an exception with the end of the log if the process has exited. */
  void requireRunning(String name) {
    if (isRunning(name)) {
      return;
    }
    Path logFile = directory.getLogFile(name);
    try (InputStream log = Files.newInputStream(logFile)) {
      log.skipNBytes(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
      String tail = new String(log.readAllBytes(), StandardCharsets.UTF_8).strip();
      throw new CommandException(name + " is not running; " + logFile + " ends with:\n" + tail);
    } catch (IOException e) {
      throw new CommandException(name + " is not running, and " + logFile + " is unreadable", e);
    }
  }

  private boolean waitForExit(List<String> names, Duration timeout) {
    return Polling.waitUntil(timeout, () -> names.stream().noneMatch(this::isRunning));
  }

  /** Returns the device and inode, which survive a rename but not a copy. */
  private String getDirectoryKey() {
    try {
      return String.valueOf(Files.getAttribute(directory.root(), "fileKey"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
