package io.meridel.benchmarks.merge;

import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.report.Analysis;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Sets a merge's records against the limits of its links.
 *
 * @param storedBytesPerMessage the measured growth of a log for each backlog message
 */
record MergeAnalysis(
    LoadPlan plan,
    MergeScenario scenario,
    List<AgentRecord> records,
    double storedBytesPerMessage) {
  /** {@code carriedBytes} has the bytes of the live phase by directed pair of sites. */
  MergeResult createResult(boolean hasConverged, Map<String, Long> carriedBytes) {
    Analysis analysis = new Analysis(plan, records, scenario.getSlowMembers());
    List<AgentRecord.Received> received =
        records.stream()
            .filter(
                record ->
                    !plan.servers().get(record.serverIndex()).isNamedIn(scenario.getSlowMembers()))
            .map(AgentRecord::received)
            .toList();
    double backlogSeconds =
        computeSecondsAfterHeal(received, AgentRecord.Received::lastBacklogMicros);
    // The slow member's own messages stay held for as long as it is slow.
    double catchUpSeconds =
        scenario.slowMember() != null
            ? backlogSeconds
            : Math.max(
                backlogSeconds,
                computeSecondsAfterHeal(received, AgentRecord.Received::lastHeldMicros));
    List<MergeResult.SiteTraffic> sites =
        Stream.concat(scenario.firstSide().stream(), scenario.secondSide().stream())
            .map(site -> computeSiteTraffic(site, carriedBytes))
            .toList();
    return new MergeResult(
        hasConverged,
        scenario.countBacklog(),
        scenario.emptyMessagesPerSide(),
        storedBytesPerMessage,
        backlogSeconds,
        scenario.countBacklog() / backlogSeconds,
        catchUpSeconds,
        Math.max(computeIdealSeconds(true), computeIdealSeconds(false)),
        records.stream().mapToLong(record -> record.counters().peakHeapBytes()).max().orElseThrow(),
        sites,
        analysis.createReport(),
        analysis.createTimeline());
  }

  /** Computes backlog / (capacity - live rate) for what one side sends across the cut. */
  private double computeIdealSeconds(boolean isFirstSide) {
    double liveCountBeforeHeal =
        selectSent(site -> scenario.isOnFirstSide(site) == isFirstSide)
            .flatMap(sent -> sent.scheduledCounts().stream().limit(MergeRun.HEAL_SECOND))
            .mapToLong(Long::longValue)
            .sum();
    double spareRate =
        scenario.computeCutCapacity() / storedBytesPerMessage
            - liveCountBeforeHeal / MergeRun.HEAL_SECOND;
    return spareRate <= 0
        ? Double.POSITIVE_INFINITY
        : (scenario.countBacklog() + liveCountBeforeHeal) / spareRate;
  }

  private MergeResult.SiteTraffic computeSiteTraffic(String site, Map<String, Long> carriedBytes) {
    long liveCount =
        selectSent(source -> !source.equals(site))
            .mapToLong(sent -> sent.messageCount() - sent.backlogCount())
            .sum();
    long receivedBytes =
        Stream.concat(scenario.firstSide().stream(), scenario.secondSide().stream())
            .filter(source -> !source.equals(site))
            .mapToLong(
                source -> carriedBytes.getOrDefault(NetworkFaults.formatSitePair(source, site), 0L))
            .sum();
    return new MergeResult.SiteTraffic(site, receivedBytes, scenario.countBacklog() + liveCount);
  }

  private Stream<AgentRecord.Sent> selectSent(Predicate<String> isSelectedSite) {
    return records.stream()
        .filter(record -> isSelectedSite.test(plan.servers().get(record.serverIndex()).site()))
        .map(AgentRecord::sent);
  }

  private static double computeSecondsAfterHeal(
      List<AgentRecord.Received> received, ToLongFunction<AgentRecord.Received> micros) {
    return received.stream().mapToLong(micros).max().orElseThrow() / 1e6 - MergeRun.HEAL_SECOND;
  }
}
