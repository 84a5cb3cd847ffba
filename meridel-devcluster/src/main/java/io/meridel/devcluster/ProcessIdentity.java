package io.meridel.devcluster;

import io.meridel.command.CommandException;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Names one process for all time. Linux reuses a pid, but not with the same start time in one boot.
 *
 * @param startTicks the start time in clock ticks since boot, which no clock adjustment changes
 */
record ProcessIdentity(int pid, long startTicks, String bootId) {
  // Indexes of the fields of /proc/PID/stat that follow the command name; see proc_pid_stat(5).
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TIME_INDEX = 19;

  /** Returns an identity that is not alive if the process has already exited. */
  static ProcessIdentity identifyProcess(int pid) {
    List<String> fields = readStatFields(String.valueOf(pid));
    long startTicks = fields.isEmpty() ? -1 : Long.parseLong(fields.get(START_TIME_INDEX));
    return new ProcessIdentity(pid, startTicks, readBootId());
  }

  /** A zombie counts as alive until its last thread has exited and closed the files. */
  boolean isAlive() {
    List<String> fields = readStatFields(String.valueOf(pid));
    return !fields.isEmpty()
        && Long.parseLong(fields.get(START_TIME_INDEX)) == startTicks
        && bootId.equals(readBootId())
        && !(fields.get(STATE_INDEX).equals("Z") && fields.get(THREAD_COUNT_INDEX).equals("1"));
  }

  /** Returns whether no thread can run. The others continue until one has handled SIGSTOP. */
  boolean isStopped() {
    String[] threads = new File("/proc/" + pid + "/task").list();
    return threads == null
        || Stream.of(threads)
            .map(thread -> readStatFields(pid + "/task/" + thread))
            .allMatch(fields -> fields.isEmpty() || "TZ".contains(fields.get(STATE_INDEX)));
  }

  /** Does nothing if the process has exited. */
  void sendSignal(Signal signal) {
    if (isAlive() && !signal.sendTo(pid) && isAlive()) {
      throw new CommandException("not permitted to send SIG" + signal + " to pid " + pid);
    }
  }

  private static List<String> readStatFields(String directory) {
    try {
      String stat =
          Files.readString(Path.of("/proc/" + directory + "/stat"), StandardCharsets.ISO_8859_1);
      return List.of(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1));
    } catch (IOException processHasExited) {
      return List.of();
    }
  }

  private static String readBootId() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException e) {
      throw new CommandException("the local cluster needs Linux with /proc: " + e, e);
    }
  }
}
