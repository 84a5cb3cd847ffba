package io.meridel.loadgen.breakdown;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * How the servers caught up after a fault. A server has converged at its first sample that counts
 * as many delivered messages as all publishers had stored a second earlier.
 */
final class Convergence {
  private static final double ALLOWED_LAG_SECONDS = 1;

  /**
   * One server's catch-up.
   *
   * @param seconds from the heal, or infinity if no sample shows its convergence
   */
  record Result(ServerSamples server, double backlogCount, double seconds) {}

  final double healSecond;

  /** The fastest first. */
  final List<Result> results = new ArrayList<>();

  private final List<ServerSamples> servers;
  private final double liveRate;
  private final double earlierCount;
  private final double lastSecond;

  Convergence(List<ServerSamples> servers, double healSecond, double liveRate) {
    this.servers = servers;
    this.healSecond = healSecond;
    this.liveRate = liveRate;
    earlierCount =
        findPercentile(
            servers.stream()
                .mapToDouble(server -> server.getSeries(Sample.DELIVERED_COUNT).getValue(0)),
            50);
    lastSecond =
        Math.max(
            healSecond + 1,
            servers.stream().mapToDouble(ServerSamples::getLastSecond).max().orElseThrow());
    servers.forEach(server -> results.add(computeResult(server)));
    results.sort(Comparator.comparingDouble(Result::seconds));
  }

  /** Returns the lowest value that is at least {@code percent} of the values, without NaNs. */
  static double findPercentile(DoubleStream values, int percent) {
    double[] sorted = values.filter(value -> !Double.isNaN(value)).sorted().toArray();
    return sorted.length == 0
        ? Double.NaN
        : sorted[Math.max(0, Math.ceilDiv(sorted.length * percent, 100) - 1)];
  }

  double findSeconds(int percent) {
    return findPercentile(results.stream().mapToDouble(Result::seconds), percent);
  }

  /** Returns the time until {@code seconds} after the heal, or until the last sample. */
  Phase createPhase(double seconds) {
    return new Phase(
        Phase.Kind.MERGE, healSecond, Math.clamp(healSecond + seconds, healSecond + 1, lastSecond));
  }

  /** Returns the backlog of the side that lacked more, without the servers that already lagged. */
  double findBacklogCount() {
    return findPercentile(results.stream().mapToDouble(Result::backlogCount), 90);
  }

  double findMedianCapacity() {
    return findPercentile(servers.stream().mapToDouble(server -> server.capacity), 50);
  }

  double computeLimitSeconds() {
    return computeLimitSeconds(findBacklogCount(), findMedianCapacity());
  }

  double computeOwnLimitSeconds(Result result) {
    return computeLimitSeconds(result.backlogCount, result.server.capacity);
  }

  private double computeLimitSeconds(double backlogCount, double capacity) {
    return capacity <= liveRate ? Double.POSITIVE_INFINITY : backlogCount / (capacity - liveRate);
  }

  private Result computeResult(ServerSamples server) {
    TimeSeries delivered = server.getSeries(Sample.DELIVERED_COUNT);
    double backlogCount =
        Math.max(0, countStored(healSecond) - delivered.getValueBefore(healSecond));
    double second =
        delivered.findSecond(
            healSecond,
            time ->
                delivered.getValue(time) >= Math.floor(countStored(time - ALLOWED_LAG_SECONDS)));
    return new Result(server, backlogCount, second - healSecond);
  }

  private double countStored(double second) {
    return earlierCount
        + servers.stream()
            .mapToDouble(server -> server.getSeries(Sample.STORED_COUNT).getValue(second))
            .sum();
  }
}
