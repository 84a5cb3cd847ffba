package io.meridel.loadgen.hosts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The cumulative times of a process or a thread, from Linux's {@code /proc}.
 *
 * @param queuedMillis the time for which the thread, or a process's main thread, waited for a core
 */
public record TaskTimes(String name, long userMillis, long kernelMillis, long queuedMillis) {
  public static final TaskTimes ZERO = new TaskTimes("", 0, 0, 0);

  static final int MILLIS_PER_TICK = 10;

  /** The index of {@code utime} among the fields after the name; {@code stime} follows it. */
  private static final int USER_TIME_INDEX = 11;

  public static TaskTimes readProcess(long pid) throws IOException {
    return readTask(Path.of("/proc", Long.toString(pid)));
  }

  /** Returns the times of each thread of the process {@code pid}, by thread id. */
  public static Map<String, TaskTimes> readThreads(long pid) throws IOException {
    Map<String, TaskTimes> threads = new HashMap<>();
    try (Stream<Path> tasks = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
      for (Path task : tasks.toList()) {
        try {
          threads.put(task.getFileName().toString(), readTask(task));
        } catch (IOException e) {
          // The thread has ended since the listing.
        }
      }
    }
    return threads;
  }

  /** Returns the name without the number that distinguishes the threads of a pool. */
  public String getGroupName() {
    if (name.matches("C[12] Compiler.*")) {
      return "jit";
    }
    return name.matches("(GC|G1|VM) .*") ? "gc" : name.replaceAll("^meridel-|[-#\\d]+$", "");
  }

  private static TaskTimes readTask(Path directory) throws IOException {
    String line = Files.readString(directory.resolve("stat"));
    int nameEnd = line.lastIndexOf(')');
    String[] fields = line.substring(nameEnd + 2).split(" ", -1);
    String queuedNanos = Files.readString(directory.resolve("schedstat")).split(" ", -1)[1];
    return new TaskTimes(
        line.substring(line.indexOf('(') + 1, nameEnd),
        Long.parseLong(fields[USER_TIME_INDEX]) * MILLIS_PER_TICK,
        Long.parseLong(fields[USER_TIME_INDEX + 1]) * MILLIS_PER_TICK,
        Long.parseLong(queuedNanos) / 1_000_000);
  }
}
