package io.meridel.loadgen.breakdown;

import io.meridel.command.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The samples of one server, as a series for each name. */
public final class ServerSamples {
  private static final TimeSeries EMPTY_SERIES = new TimeSeries();

  final String id;

  /** The messages a second that its host was measured to carry, or NaN. */
  final double capacity;

  private final NavigableMap<String, TimeSeries> seriesByName = new TreeMap<>();
  private double lastSecond = Double.NEGATIVE_INFINITY;

  private ServerSamples(String id, double capacity) {
    this.id = id;
    this.capacity = capacity;
  }

  /** Reads the servers that have samples in {@code files}. {@code capacities} is by server id. */
  public static List<ServerSamples> readAll(List<Path> files, Map<String, Double> capacities)
      throws IOException {
    Map<String, ServerSamples> servers = new TreeMap<>();
    for (Path file : files) {
      for (Sample sample : Sample.readAll(file)) {
        servers
            .computeIfAbsent(
                sample.server(),
                id -> new ServerSamples(id, capacities.getOrDefault(id, Double.NaN)))
            .addSample(sample);
      }
    }
    if (servers.isEmpty()) {
      throw new CommandException(files + " have no complete sample");
    }
    return List.copyOf(servers.values());
  }

  double getLastSecond() {
    return lastSecond;
  }

  TimeSeries getSeries(String name) {
    return seriesByName.getOrDefault(name, EMPTY_SERIES);
  }

  Set<String> listNames(String prefix) {
    return seriesByName.subMap(prefix, prefix + Character.MAX_VALUE).keySet();
  }

  /** Returns the mean cores, or the fraction of the time, of a counter of milliseconds. */
  double computeShare(String name, Phase phase) {
    return getSeries(name).computeRate(phase) / 1000;
  }

  /** Returns the fraction of the host's cores that the counter {@code name} of the host took. */
  double computeHostFraction(String name, Phase phase) {
    return computeShare(name, phase)
        / listNames(Sample.HOST_PREFIX).stream()
            .mapToDouble(part -> computeShare(part, phase))
            .sum();
  }

  /** Returns whether the server's process at the end of {@code phase} is not that of its start. */
  boolean hasRestarted(Phase phase) {
    TimeSeries pids = getSeries(Sample.PID);
    return pids.getValue(phase.startSecond()) != pids.getValue(phase.endSecond());
  }

  /** Returns the fraction of {@code phase} for each reason for which backlog waited. */
  Map<String, Double> computeWaits(Phase phase) {
    Map<String, Double> waits = new TreeMap<>();
    listNames(Sample.WAIT_PREFIX)
        .forEach(
            name ->
                waits.put(name.substring(Sample.WAIT_PREFIX.length()), computeShare(name, phase)));
    return waits;
  }

  /** Ignores a sample that a copy of a file or a step of the clock repeats. */
  private void addSample(Sample sample) {
    if (sample.second() > lastSecond) {
      lastSecond = sample.second();
      sample.counters().forEach((name, count) -> addSeries(name).addCounter(lastSecond, count));
      sample.gauges().forEach((name, value) -> addSeries(name).addValue(lastSecond, value));
    }
  }

  private TimeSeries addSeries(String name) {
    return seriesByName.computeIfAbsent(name, _ -> new TimeSeries());
  }
}
