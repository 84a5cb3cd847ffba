package io.meridel.benchmarks.merge;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The CPU time of a process and of each of its threads, from Linux's {@code /proc}. */
record ThreadCpuSample(long pid, long nanos, long processTicks, Map<Path, TaskTime> threads) {
  private static final double TICKS_PER_SECOND = 100;
  private static final double MIN_SHOWN_CORES = 0.05;

  /** The index of {@code utime} among the fields after the name; {@code stime} follows it. */
  private static final int USER_TIME_INDEX = 11;

  record TaskTime(String name, long ticks) {}

  static ThreadCpuSample read(long pid) throws IOException {
    Path directory = Path.of("/proc", Long.toString(pid));
    try (Stream<Path> tasks = Files.list(directory.resolve("task"))) {
      return new ThreadCpuSample(
          pid,
          System.nanoTime(),
          readTaskTime(directory).ticks(),
          tasks.collect(Collectors.toMap(task -> task, ThreadCpuSample::readTaskTime)));
    }
  }

  /**
   * Formats the cores used since this sample: in all, and for each group of threads whose names
   * differ only in numbers, with the busiest one's in parentheses.
   */
  String formatUsageSince() throws IOException {
    ThreadCpuSample end = read(pid);
    double elapsedTicks = (end.nanos - nanos) / 1e9 * TICKS_PER_SECOND;
    Map<String, DoubleSummaryStatistics> groups = new TreeMap<>();
    end.threads.forEach(
        (task, time) ->
            groups
                .computeIfAbsent(
                    time.name().replaceAll("^meridel-|[-#\\d]+$", ""),
                    _ -> new DoubleSummaryStatistics())
                .accept(
                    (time.ticks() - threads.getOrDefault(task, new TaskTime("", 0)).ticks())
                        / elapsedTicks));
    StringBuilder text =
        new StringBuilder(formatCores((end.processTicks - processTicks) / elapsedTicks));
    groups.forEach(
        (name, cores) -> {
          if (cores.getSum() >= MIN_SHOWN_CORES) {
            text.append(", ").append(name).append(' ').append(formatCores(cores.getSum()));
            text.append(cores.getCount() > 1 ? " (" + formatCores(cores.getMax()) + ")" : "");
          }
        });
    return text.toString();
  }

  private static String formatCores(double cores) {
    return String.format(Locale.ROOT, "%.2f", cores);
  }

  private static TaskTime readTaskTime(Path directory) {
    try {
      String line = Files.readString(directory.resolve("stat"));
      int nameEnd = line.lastIndexOf(')');
      String[] fields = line.substring(nameEnd + 2).split(" ", -1);
      return new TaskTime(
          line.substring(line.indexOf('(') + 1, nameEnd),
          Long.parseLong(fields[USER_TIME_INDEX]) + Long.parseLong(fields[USER_TIME_INDEX + 1]));
    } catch (IOException threadHasEnded) {
      return new TaskTime("", 0);
    }
  }
}
