package io.meridel.loadgen.breakdown;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.command.StateFiles;
import io.meridel.loadgen.MeridelDriver;
import io.meridel.loadgen.load.LoadPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Appends a {@link Sample} of each of this host's servers to a file, once a second. */
public final class HostSampler implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 1000;

  private final LoadPlan plan;
  private final long startEpochSecond;
  private final MeridelDriver driver;
  private final Path file;
  private final Map<Integer, String> viewIdsByServer = new HashMap<>();
  private final Map<Integer, Long> viewChangeCounts = new HashMap<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("sampler").daemon().factory());

  public HostSampler(LoadPlan plan, long startEpochSecond, MeridelDriver driver, Path file) {
    this.plan = plan;
    this.startEpochSecond = startEpochSecond;
    this.driver = driver;
    this.file = file;
  }

  public void startSampling(List<Integer> serverIndexes) {
    var _ =
        thread.scheduleWithFixedDelay(
            () -> serverIndexes.forEach(this::appendSample),
            0,
            INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    thread.close();
  }

  private void appendSample(int serverIndex) {
    Map<String, Long> counters = new TreeMap<>();
    Map<String, Long> gauges = new TreeMap<>();
    JsonNode status = driver.fetchStatus(serverIndex);
    double second = (System.currentTimeMillis() - 1000 * startEpochSecond) / 1e3;
    try {
      addHostTimes(counters);
      counters.put(Sample.STORED_COUNT, driver.countStored(serverIndex));
      if (status != null) {
        addStatus(status, counters, gauges);
        counters.put(Sample.VIEW_CHANGE_COUNT, countViewChanges(serverIndex, status));
        addProcessCounters(status.at("/process/pid").asLong(), counters);
      }
      Sample sample = new Sample(plan.servers().get(serverIndex).id(), second, counters, gauges);
      // The line break comes first, so that it also ends a line that a power loss has cut off.
      Files.writeString(
          file,
          "\n" + StateFiles.MAPPER.writeValueAsString(sample),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      LoggerFactory.getLogger(HostSampler.class)
          .warn("cannot add a sample to {}: {}", file, e.toString());
    }
  }

  private long countViewChanges(int serverIndex, JsonNode status) {
    String viewId = status.at("/view/id").asText();
    boolean hasChanged = !viewId.equals(viewIdsByServer.put(serverIndex, viewId));
    return viewChangeCounts.merge(serverIndex, hasChanged ? 1L : 0L, Long::sum);
  }

  private static void addHostTimes(Map<String, Long> counters) throws IOException {
    HostTimes host = HostTimes.read();
    counters.put(Sample.HOST_BUSY, host.busyMillis());
    counters.put(Sample.HOST_IDLE, host.idleMillis());
    counters.put(Sample.HOST_IOWAIT, host.iowaitMillis());
    counters.put(Sample.HOST_STEAL, host.stolenMillis());
    TaskTimes apps = TaskTimes.readProcess(ProcessHandle.current().pid());
    counters.put(Sample.APPS, apps.userMillis() + apps.kernelMillis());
  }

  private static void addStatus(
      JsonNode status, Map<String, Long> counters, Map<String, Long> gauges) {
    status
        .path("backlogWaitMillis")
        .forEachEntry(
            (reason, millis) -> counters.put(Sample.WAIT_PREFIX + reason, millis.asLong()));
    for (JsonNode link : status.at("/traffic/links")) {
      String area =
          link.path("site").equals(status.path("site")) ? " in the site" : " between sites";
      for (String direction : List.of("sent", "received")) {
        counters.merge(
            Sample.BYTES_PREFIX + link.path("lane").asText() + " " + direction + area,
            link.path(direction + "Bytes").asLong(),
            Long::sum);
      }
    }
    gauges.put(Sample.DELIVERED_COUNT, status.path("deliveredCount").asLong());
    gauges.put(Sample.HELD_COUNT, status.path("heldCount").asLong());
    for (JsonNode held : status.path("held")) {
      gauges.merge(
          Sample.HELD_PREFIX + held.path("reason").asText(),
          held.path("count").asLong(),
          Long::sum);
    }
    status
        .path("admission")
        .forEachEntry((name, value) -> gauges.put(Sample.ADMISSION_PREFIX + name, value.asLong()));
    status
        .path("merge")
        .forEachEntry((name, value) -> gauges.put(Sample.MERGE_PREFIX + name, value.asLong()));
    counters.put(Sample.CYCLE_COUNT, status.at("/process/cycleCount").asLong());
    gauges.put(Sample.VIEW_SIZE, (long) status.at("/view/members").size());
    gauges.put(Sample.EJECTED, status.at("/admission/ejected").asLong());
    gauges.put(
        Sample.SUBSCRIBER_LAG_MILLIS, status.at("/slowestSubscriptions/0/lagMillis").asLong());
    gauges.put(Sample.PID, status.at("/process/pid").asLong());
  }

  private static void addProcessCounters(long pid, Map<String, Long> counters) {
    try {
      TaskTimes process = TaskTimes.readProcess(pid);
      counters.put(Sample.SERVER_USER, process.userMillis());
      counters.put(Sample.SERVER_KERNEL, process.kernelMillis());
      for (TaskTimes task : TaskTimes.readThreads(pid).values()) {
        String key = Sample.THREAD_PREFIX + task.getGroupName();
        counters.merge(key, task.userMillis() + task.kernelMillis(), Long::sum);
        if (key.equals(Sample.PROTOCOL_THREAD)) {
          counters.put(Sample.PROTOCOL_THREAD_QUEUED, task.queuedMillis());
        }
      }
      for (String line : Files.readAllLines(Path.of("/proc", Long.toString(pid), "io"))) {
        String[] fields = line.split(": ", -1);
        if (fields[0].equals("read_bytes") || fields[0].equals("write_bytes")) {
          String name = fields[0].equals("read_bytes") ? "disk read" : "disk written";
          counters.put(Sample.BYTES_PREFIX + name, Long.parseLong(fields[1]));
        }
      }
    } catch (IOException e) {
      // The server has just ended, or belongs to another user or container.
    }
  }
}
