package io.meridel.benchmarks.merge;

import io.meridel.loadgen.hosts.TaskTimes;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** The CPU time of a process and of each of its threads at one moment. */
record ThreadCpuSample(long pid, long nanos, TaskTimes process, Map<String, TaskTimes> threads) {
  static ThreadCpuSample read(long pid) throws IOException {
    return new ThreadCpuSample(
        pid, System.nanoTime(), TaskTimes.readProcess(pid), TaskTimes.readThreads(pid));
  }

  /** Reads the process again, and returns its use of cores since this sample. */
  CpuUsage measureUsageSince() throws IOException {
    ThreadCpuSample end = read(pid);
    double elapsedMillis = (end.nanos - nanos) / 1e6;
    Map<String, CpuUsage.Cores> groups = new TreeMap<>();
    end.threads.forEach(
        (id, times) ->
            groups.merge(
                times.getGroupName(),
                computeCores(threads.getOrDefault(id, TaskTimes.ZERO), times, elapsedMillis),
                CpuUsage.Cores::add));
    CpuUsage.Cores total = computeCores(process, end.process, elapsedMillis);
    double queued = groups.values().stream().mapToDouble(CpuUsage.Cores::queued).sum();
    return new CpuUsage(total.used(), total.kernel(), queued, groups);
  }

  private static CpuUsage.Cores computeCores(TaskTimes start, TaskTimes end, double elapsedMillis) {
    double kernel = (end.kernelMillis() - start.kernelMillis()) / elapsedMillis;
    double used = kernel + (end.userMillis() - start.userMillis()) / elapsedMillis;
    return new CpuUsage.Cores(
        used, kernel, (end.queuedMillis() - start.queuedMillis()) / elapsedMillis, used);
  }
}
