package io.meridel.loadgen.report;

import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.TimelyCounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The shares of live messages that were late or missing in one interval, among a subset of the
 * servers: the publishers and subscribers of all other servers are left out. A share under 1% means
 * that p99 was under the bound.
 *
 * @param worstOverTarget the share over {@link TimelyCounts#TARGET_MILLIS} at the worst subscriber
 * @param worstOverLimit the share over {@link TimelyCounts#LIMIT_MILLIS} at {@code worstServer}
 * @param lateServerCount the subscribers with 1% or more over that limit
 * @param worstPublisherServer the server whose publishers sent most of the messages over that limit
 */
public record LateShares(
    int startSecond,
    double worstOverTarget,
    double medianOverTarget,
    double worstOverLimit,
    String worstServer,
    long lateServerCount,
    String worstPublisherServer) {

  /** Computes the shares of each measured interval, without the servers in {@code omittedIds}. */
  public static List<LateShares> computeIntervals(
      LoadPlan plan, List<AgentRecord> records, Set<String> omittedIds) {
    List<AgentRecord> included =
        records.stream().filter(record -> !omittedIds.contains(getId(plan, record))).toList();
    List<TimelyCounts> subscribers =
        included.stream()
            .map(record -> new TimelyCounts(plan, record.received().timelyCounts()))
            .toList();
    List<LateShares> intervals = new ArrayList<>();
    int intervalCount = Math.ceilDiv(plan.durationSeconds(), TimelyCounts.INTERVAL_SECONDS);
    for (int index = 0; index < intervalCount && !included.isEmpty(); index++) {
      intervals.add(computeInterval(plan, included, subscribers, index));
    }
    return intervals;
  }

  /** Formats the interval as one line. */
  public String formatText() {
    return String.format(
        Locale.ROOT,
        "from %5d s: over %d ms %6.2f%% at the worst server, %6.2f%% at the median; over %d ms %6.2f%% at %s, 1%% or more at %d; most published at %s",
        startSecond,
        TimelyCounts.TARGET_MILLIS,
        100 * worstOverTarget,
        100 * medianOverTarget,
        TimelyCounts.LIMIT_MILLIS,
        100 * worstOverLimit,
        worstServer,
        lateServerCount,
        worstPublisherServer);
  }

  private static LateShares computeInterval(
      LoadPlan plan, List<AgentRecord> records, List<TimelyCounts> subscribers, int intervalIndex) {
    int startSecond = plan.warmupSeconds() + intervalIndex * TimelyCounts.INTERVAL_SECONDS;
    int count = records.size();
    double[] liveCounts = new double[count];
    double[] overTarget = new double[count];
    double[] overLimit = new double[count];
    double[] overLimitBySource = new double[count];
    for (int source = 0; source < count; source++) {
      long scheduledCount =
          records.get(source).sent().scheduledCounts().stream()
              .skip(startSecond)
              .limit(TimelyCounts.INTERVAL_SECONDS)
              .mapToLong(Long::longValue)
              .sum();
      for (int subscriber = 0; subscriber < count; subscriber++) {
        TimelyCounts.Counts counts =
            subscribers.get(subscriber).getCounts(intervalIndex, records.get(source).serverIndex());
        // A publisher that lost power has sent more than its last checkpoint says.
        long liveCount = Math.max(scheduledCount - counts.heldCount(), counts.underLimitCount());
        liveCounts[subscriber] += liveCount;
        overTarget[subscriber] += liveCount - counts.underTargetCount();
        overLimit[subscriber] += liveCount - counts.underLimitCount();
        overLimitBySource[source] += liveCount - counts.underLimitCount();
      }
    }
    for (int subscriber = 0; subscriber < count; subscriber++) {
      overTarget[subscriber] /= Math.max(1, liveCounts[subscriber]);
      overLimit[subscriber] /= Math.max(1, liveCounts[subscriber]);
    }
    Arrays.sort(overTarget);
    int worstIndex = findMaximumIndex(overLimit);
    return new LateShares(
        startSecond,
        overTarget[count - 1],
        overTarget[count / 2],
        overLimit[worstIndex],
        getId(plan, records.get(worstIndex)),
        Arrays.stream(overLimit).filter(share -> share >= 0.01).count(),
        getId(plan, records.get(findMaximumIndex(overLimitBySource))));
  }

  private static int findMaximumIndex(double[] values) {
    return IntStream.range(0, values.length)
        .boxed()
        .max(Comparator.comparingDouble(index -> values[index]))
        .orElseThrow();
  }

  private static String getId(LoadPlan plan, AgentRecord record) {
    return plan.servers().get(record.serverIndex()).id();
  }
}
