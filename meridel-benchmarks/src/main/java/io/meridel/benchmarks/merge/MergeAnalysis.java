package io.meridel.benchmarks.merge;

import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.report.Timeline;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Sets a merge's records against the limits of its links. */
record MergeAnalysis(
    LoadPlan plan,
    MergeScenario scenario,
    List<AgentRecord> records,
    MergeResult.BacklogSize size,
    BacklogProgress progress) {
  /** {@code carriedBytes} has the bytes of the live phase by directed pair of sites. */
  MergeResult createResult(
      boolean hasConverged,
      Map<String, Long> carriedBytes,
      Map<String, CpuUsage> coresByProcess,
      Map<String, Double> secondsByReceiver) {
    Analysis analysis = new Analysis(plan, records, scenario.getSlowMembers());
    List<AgentRecord.Received> received =
        records.stream()
            .filter(
                record ->
                    !plan.servers().get(record.serverIndex()).isNamedIn(scenario.getSlowMembers()))
            .map(AgentRecord::received)
            .toList();
    double backlogSeconds = progress.computeSeconds();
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
        size,
        progress,
        (size.messageCount() - progress.remainingCounts().getLast()) / backlogSeconds,
        catchUpSeconds,
        Math.max(computeIdealSeconds(true), computeIdealSeconds(false)),
        records.stream().mapToLong(record -> record.counters().peakHeapBytes()).max().orElseThrow(),
        sites,
        hasConverged ? analysis.createReport() : analysis.createUnfinishedReport(),
        new Timeline(analysis.createTimeline().points().stream().map(this::addBacklog).toList()),
        coresByProcess,
        secondsByReceiver);
  }

  private Timeline.Point addBacklog(Timeline.Point point) {
    int startIndex = (point.second() - MergeRun.HEAL_SECOND) * BacklogProgress.SAMPLES_PER_SECOND;
    long remainingCount =
        progress.getRemainingCount(startIndex + BacklogProgress.SAMPLES_PER_SECOND);
    return new Timeline.Point(
        point.second(),
        point.scheduledCount(),
        point.deliveredCount() + progress.getRemainingCount(startIndex) - remainingCount,
        point.liveP99Ms(),
        point.backlogCount() + remainingCount,
        point.liveMaxMs(),
        point.acceptedP99Ms());
  }

  private long countBacklog(boolean isFirstSide) {
    return isFirstSide || !scenario.oneWay() ? size.messageCount() : 0;
  }

  /** Computes backlog / (capacity - live rate) for what one side sends across the cut. */
  private double computeIdealSeconds(boolean isFirstSide) {
    double liveCountBeforeHeal =
        selectSent(site -> scenario.isOnFirstSide(site) == isFirstSide)
            .flatMap(sent -> sent.scheduledCounts().stream().limit(MergeRun.HEAL_SECOND))
            .mapToLong(Long::longValue)
            .sum();
    double spareRate =
        scenario.computeCutCapacity() / size.storedBytesPerMessage()
            - liveCountBeforeHeal / MergeRun.HEAL_SECOND;
    return spareRate <= 0
        ? Double.POSITIVE_INFINITY
        : (countBacklog(isFirstSide) + liveCountBeforeHeal) / spareRate;
  }

  private MergeResult.SiteTraffic computeSiteTraffic(String site, Map<String, Long> carriedBytes) {
    long liveCount =
        selectSent(source -> !source.equals(site)).mapToLong(AgentRecord.Sent::messageCount).sum();
    long receivedBytes =
        Stream.concat(scenario.firstSide().stream(), scenario.secondSide().stream())
            .filter(source -> !source.equals(site))
            .mapToLong(
                source -> carriedBytes.getOrDefault(NetworkFaults.formatSitePair(source, site), 0L))
            .sum();
    return new MergeResult.SiteTraffic(
        site, receivedBytes, countBacklog(!scenario.isOnFirstSide(site)) + liveCount);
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
