package io.meridel.loadgen.load;

import io.meridel.loadgen.workload.RateStep;
import io.meridel.loadgen.workload.Workload;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Everything that the processes of one run must agree on. It is plain data.
 *
 * @param ratePerSecond the rate of all publishers together
 * @param warmupSeconds the start of the run, which is checked but not measured
 * @param durationSeconds the measured time, after the warm-up
 * @param drainSeconds how long subscribers wait without receiving anything before the run ends
 * @param isFiltered false for one subscriber to everything at each server. If true, each
 *     publisher's connection instead subscribes to the subject of one publisher at the previous
 *     server.
 * @param maxStartCount how often the process that loads a server may be started
 * @param splits the planned partitions, across which messages count as held
 * @param rateSteps the periods with another rate, in order
 */
public record LoadPlan(
    long seed,
    Workload workload,
    double ratePerSecond,
    int warmupSeconds,
    int durationSeconds,
    int drainSeconds,
    List<Server> servers,
    int publishersPerServer,
    boolean isFiltered,
    int maxStartCount,
    List<Split> splits,
    List<RateStep> rateSteps) {
  public static final int MAX_SECONDS = 86_400;

  public LoadPlan {
    requireRange("rate", ratePerSecond, 1, 1_000_000_000);
    requireRange("warm-up in seconds", warmupSeconds, 0, MAX_SECONDS);
    requireRange("duration in seconds", durationSeconds, 1, MAX_SECONDS);
    requireRange("drain timeout in seconds", drainSeconds, 1, MAX_SECONDS);
    requireRange("server count", servers.size(), 1, 10_000);
    requireRange("publisher count", (double) publishersPerServer * servers.size(), 1, 100_000);
    requireRange("start count", maxStartCount, 1, 100);
    int previousEnd = warmupSeconds;
    for (RateStep step : rateSteps) {
      requireRange("start of a rate step", step.startSecond(), previousEnd, step.endSecond());
      requireRange("rate of a step", ratePerSecond * step.factor(), 1, 1_000_000_000);
      previousEnd = step.endSecond();
    }
  }

  /** Creates a plan with a constant rate. */
  public LoadPlan(
      long seed,
      Workload workload,
      double ratePerSecond,
      int warmupSeconds,
      int durationSeconds,
      int drainSeconds,
      List<Server> servers,
      int publishersPerServer,
      boolean isFiltered,
      int maxStartCount,
      List<Split> splits) {
    this(
        seed,
        workload,
        ratePerSecond,
        warmupSeconds,
        durationSeconds,
        drainSeconds,
        servers,
        publishersPerServer,
        isFiltered,
        maxStartCount,
        splits,
        List.of());
  }

  public LoadPlan withRateSteps(List<RateStep> steps) {
    return new LoadPlan(
        seed,
        workload,
        ratePerSecond,
        warmupSeconds,
        durationSeconds,
        drainSeconds,
        servers,
        publishersPerServer,
        isFiltered,
        maxStartCount,
        splits,
        steps);
  }

  /** Returns this plan with another seed, rate and timing. */
  public LoadPlan toTrial(long trialSeed, double trialRate, int trialWarmup, int trialDuration) {
    return new LoadPlan(
        trialSeed,
        workload,
        trialRate,
        trialWarmup,
        trialDuration,
        drainSeconds,
        servers,
        publishersPerServer,
        isFiltered,
        maxStartCount,
        splits);
  }

  public LoadPlan withDrainSeconds(int seconds) {
    return new LoadPlan(
        seed,
        workload,
        ratePerSecond,
        warmupSeconds,
        durationSeconds,
        seconds,
        servers,
        publishersPerServer,
        isFiltered,
        maxStartCount,
        splits,
        rateSteps);
  }

  /** Throws unless each of {@code names} is the id or the site of one of {@code servers}. */
  public static void requireKnownNames(List<Server> servers, Collection<String> names) {
    for (String name : names) {
      if (servers.stream().noneMatch(server -> server.isNamedIn(List.of(name)))) {
        throw new IllegalArgumentException("no server or site is named '" + name + "'");
      }
    }
  }

  public int computeEndSecond() {
    return warmupSeconds + durationSeconds;
  }

  /** Counts the client indexes. Each start of a process takes new ones, so none is used twice. */
  public int countClients() {
    return servers.size() * publishersPerServer * maxStartCount;
  }

  int computeClientIndex(int serverIndex, int publisherIndex, int startIndex) {
    return (startIndex * servers.size() + serverIndex) * publishersPerServer + publisherIndex;
  }

  int computeServerIndex(int clientIndex) {
    return clientIndex / publishersPerServer % servers.size();
  }

  /** In a filtered run, returns the server whose messages arrive at {@code serverIndex}. */
  public int computeSourceIndex(int serverIndex) {
    return Math.floorMod(serverIndex - 1, servers.size());
  }

  /** Computes the rate of one server's publishers. The first server's site is the hot one. */
  double computeServerRate(int serverIndex) {
    String hotSite = servers.getFirst().site();
    long hotCount = servers.stream().filter(server -> server.site().equals(hotSite)).count();
    if (workload.hotSiteShare() == 0 || hotCount == servers.size() || isFiltered) {
      return ratePerSecond / servers.size();
    }
    return servers.get(serverIndex).site().equals(hotSite)
        ? ratePerSecond * workload.hotSiteShare() / hotCount
        : ratePerSecond * (1 - workload.hotSiteShare()) / (servers.size() - hotCount);
  }

  private static void requireRange(String name, double value, long min, long max) {
    if (!(value >= min && value <= max)) {
      throw new IllegalArgumentException(
          name + " is " + value + "; expected " + min + " to " + max);
    }
  }

  /** A server and the {@code host:port} for its clients. */
  public record Server(String id, String site, String address) {
    public boolean isNamedIn(Collection<String> names) {
      return names.contains(id) || names.contains(site);
    }
  }

  /**
   * A partition from {@code startSecond} to {@code endSecond} of the run.
   *
   * @param sides lists of site or server names. The servers on no list form one more side.
   */
  public record Split(int startSecond, int endSecond, List<List<String>> sides) {
    /** A server that is a side by itself has no second disk, so its own messages wait too. */
    boolean separates(Server first, Server second) {
      return findSide(first) != findSide(second) || sides.contains(List.of(first.id()));
    }

    private int findSide(Server server) {
      return IntStream.range(0, sides.size())
          .filter(side -> server.isNamedIn(sides.get(side)))
          .findFirst()
          .orElse(-1);
    }
  }
}
