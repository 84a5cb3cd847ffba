package io.meridel.loadgen.report;

import io.meridel.checker.HistoryRecord;
import io.meridel.checker.PromiseChecks;
import io.meridel.checker.Violations;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.Histograms;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.SecondCounts;
import io.meridel.loadgen.load.TimelyCounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Merges the records of all servers of a run into a report and a timeline. */
public final class Analysis {
  private final LoadPlan plan;
  private final List<AgentRecord> records;
  private final AgentRecord.Sent sent;
  private final List<ServerSeries> allServers = new ArrayList<>();
  private final List<ServerSeries> measuredServers;
  private final int startSecond;
  private final int endSecond;

  /**
   * Prepares the analysis.
   *
   * @param records one for each server, in the plan's order
   * @param excludedNames servers or sites that were faulty on purpose. Their deliveries are
   *     checked, but left out of rates and latencies.
   */
  public Analysis(LoadPlan plan, List<AgentRecord> records, Set<String> excludedNames) {
    LoadPlan.requireKnownNames(plan.servers(), excludedNames);
    this.plan = plan;
    this.records = records;
    sent = AgentRecord.Sent.merge(records.stream().map(AgentRecord::sent).toList());
    startSecond = plan.warmupSeconds();
    endSecond = Math.max(startSecond + 1, sent.scheduledCounts().size());
    measuredServers = new ArrayList<>();
    SecondCounts allCounts = copyCounts(sent);
    for (int index = 0; index < records.size(); index++) {
      LoadPlan.Server server = plan.servers().get(index);
      SecondCounts expectedCounts = plan.isFiltered() ? copyCounts(getSource(index)) : allCounts;
      allServers.add(new ServerSeries(server.id(), records.get(index), expectedCounts));
      if (!server.isNamedIn(excludedNames)) {
        measuredServers.add(allServers.getLast());
      }
    }
    if (measuredServers.isEmpty()) {
      throw new IllegalArgumentException("all servers are excluded by " + excludedNames);
    }
  }

  public Report createReport() {
    return createReport(PromiseChecks::checkFinalRecord);
  }

  /** Creates the report of a run that ended while messages were still on their way. */
  public Report createUnfinishedReport() {
    return createReport(PromiseChecks::checkUnfinishedRecord);
  }

  private Report createReport(BiConsumer<PromiseChecks, HistoryRecord> historyCheck) {
    List<Report.Interval> intervals = new ArrayList<>();
    Map<String, Double> worstP99ByServer = new HashMap<>();
    for (int second = startSecond; second < endSecond; second += TimelyCounts.INTERVAL_SECONDS) {
      intervals.add(computeInterval(second, worstP99ByServer));
    }
    Report.Interval worst =
        Collections.max(intervals, Comparator.comparingDouble(Report.Interval::p99Ms));
    Histogram held =
        measuredServers.stream()
            .map(server -> Histograms.decodeHistogram(server.record.received().heldHistogram()))
            .max(Comparator.comparingLong(Histogram::getTotalCount))
            .orElseThrow();
    Histogram slip = Histograms.decodeHistogram(sent.slipHistogram());
    AgentRecord.Findings findings = checkPromises(historyCheck);
    long deliveredCount =
        combineCounts(server -> server.countReceived(startSecond, endSecond), Math::min);
    long arrivedCount =
        combineCounts(server -> server.countArrivals(startSecond, endSecond), Math::min);
    // The counters run until the last arrival.
    long processedCount =
        combineCounts(server -> server.countArrivals(startSecond, Integer.MAX_VALUE), Math::min);
    long lastArrivalMicros = findMaximum(server -> server.record.received().lastArrivalMicros());
    long cpuMicros = records.stream().mapToLong(record -> record.counters().cpuMicros()).sum();
    return new Report(
        plan.seed(),
        plan.ratePerSecond(),
        endSecond - startSecond,
        deliveredCount / (Math.max(endSecond, lastArrivalMicros / 1e6) - startSecond),
        (double) arrivedCount / (endSecond - startSecond),
        computeWorstPercentileMs(startSecond, endSecond, 50),
        worst.p99Ms(),
        worst.worstServer(),
        (double) sent.payloadBytes() / Math.max(1, sent.messageCount()),
        findings.count(),
        findings.examples(),
        sent.messageCount(),
        sent.refusedCount(),
        findMaximum(
            server -> server.countExpected(0, endSecond) - server.countReceived(0, endSecond)),
        held.getTotalCount(),
        Histograms.computePercentileMs(held, 0, 50),
        Histograms.computePercentileMs(held, 0, 99),
        (double) cpuMicros / Math.max(1, processedCount),
        Histograms.computePercentileMs(slip, 0, 99),
        slip.getMaxValue() / 1000.0,
        intervals,
        plan.splits().stream().map(this::computeMerge).toList(),
        allServers.stream()
            .map(
                server ->
                    new Report.ServerResult(
                        server.id,
                        server.countArrivals(0, Integer.MAX_VALUE),
                        worstP99ByServer.getOrDefault(server.id, 0.0),
                        server.record.counters()))
            .toList());
  }

  public Timeline createTimeline() {
    int length =
        (int)
            Math.max(
                endSecond, findMaximum(server -> server.record.received().arrivalCounts().size()));
    long[] backlogCounts = new long[measuredServers.size()];
    Arrays.fill(backlogCounts, sent.backlogCount());
    List<Timeline.Point> points = new ArrayList<>();
    for (int index = 0; index < length; index++) {
      int second = index;
      for (int serverIndex = 0; serverIndex < backlogCounts.length; serverIndex++) {
        ServerSeries server = measuredServers.get(serverIndex);
        backlogCounts[serverIndex] +=
            server.countExpected(second, second + 1) - server.countArrivals(second, second + 1);
      }
      points.add(
          new Timeline.Point(
              second,
              combineCounts(server -> server.countExpected(second, second + 1), Math::max),
              combineCounts(server -> server.countArrivals(second, second + 1), Math::min),
              computeWorstPercentileMs(second, second + 1, 99),
              Arrays.stream(backlogCounts).max().orElseThrow(),
              computeWorstPercentileMs(second, second + 1, 100),
              computeAcceptedP99Ms(second, second + 1)));
    }
    return new Timeline(points);
  }

  /** Computes the worst server's p99 from acceptance, of what arrived in the given seconds. */
  public double computeAcceptedP99Ms(int fromSecond, int toSecond) {
    return measuredServers.stream()
        .mapToDouble(server -> server.computeAcceptedP99Ms(fromSecond, toSecond))
        .max()
        .orElseThrow();
  }

  /** Computes each server's percentile of the live messages that were scheduled in the seconds. */
  public DoubleStream computePercentilesMs(int fromSecond, int toSecond, int percent) {
    return measuredServers.stream()
        .mapToDouble(server -> server.computePercentileMs(fromSecond, toSecond, percent));
  }

  /** Computes each server's highest p99 among the intervals of 10 s that cover the seconds. */
  public Map<String, Double> computeWorstP99sMs(int fromSecond, int toSecond) {
    Map<String, Double> p99sByServer = new TreeMap<>();
    for (int second = fromSecond; second < toSecond; second += TimelyCounts.INTERVAL_SECONDS) {
      int intervalEnd = Math.min(toSecond, second + TimelyCounts.INTERVAL_SECONDS);
      for (ServerSeries server : measuredServers) {
        p99sByServer.merge(
            server.id, server.computePercentileMs(second, intervalEnd, 99), Math::max);
      }
    }
    return p99sByServer;
  }

  private Report.Interval computeInterval(int second, Map<String, Double> worstP99ByServer) {
    int toSecond = Math.min(endSecond, second + TimelyCounts.INTERVAL_SECONDS);
    List<Map.Entry<String, Double>> measured = new ArrayList<>();
    for (ServerSeries server : allServers) {
      double p99Ms = server.computePercentileMs(second, toSecond, 99);
      worstP99ByServer.merge(server.id, p99Ms, Math::max);
      if (measuredServers.contains(server)) {
        measured.add(Map.entry(server.id, p99Ms));
      }
    }
    measured.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
    return new Report.Interval(
        second,
        measured.getFirst().getValue(),
        measured.getFirst().getKey(),
        measured.get(measured.size() / 2).getValue(),
        measured.stream().filter(entry -> entry.getValue() >= Report.LATENCY_LIMIT_MS).count(),
        combineCounts(server -> server.countExpected(second, toSecond), Math::max)
            / (toSecond - second),
        combineCounts(server -> server.countArrivals(second, toSecond), Math::min)
            / (toSecond - second),
        computeAcceptedP99Ms(second, toSecond));
  }

  private Report.Merge computeMerge(LoadPlan.Split split) {
    return new Report.Merge(
        split.endSecond(),
        findMaximum(server -> server.countHeld(split.startSecond(), split.endSecond())),
        findMaximum(server -> server.findMergeEnd(split.endSecond())) - split.endSecond());
  }

  private double computeWorstPercentileMs(int fromSecond, int toSecond, int percent) {
    return computePercentilesMs(fromSecond, toSecond, percent).max().orElseThrow();
  }

  /** Filtered subscribers each get a different part of the traffic, so their counts add up. */
  private long combineCounts(ToLongFunction<ServerSeries> count, LongBinaryOperator selectWorst) {
    return measuredServers.stream()
        .mapToLong(count)
        .reduce(plan.isFiltered() ? Long::sum : selectWorst)
        .orElseThrow();
  }

  private long findMaximum(ToLongFunction<ServerSeries> value) {
    return measuredServers.stream().mapToLong(value).max().orElseThrow();
  }

  private AgentRecord.Findings checkPromises(
      BiConsumer<PromiseChecks, HistoryRecord> historyCheck) {
    Violations violations = new Violations();
    PromiseChecks checks = new PromiseChecks(violations);
    if (plan.isFiltered()) {
      for (AgentRecord record : records) {
        historyCheck.accept(
            checks, mergeHistories(getSource(record.serverIndex()), List.of(record)));
      }
    } else {
      historyCheck.accept(checks, mergeHistories(sent, records));
    }
    return records.stream()
        .map(record -> record.received().violations().merge(record.violations()))
        .reduce(AgentRecord.Findings.NONE, AgentRecord.Findings::merge)
        .merge(AgentRecord.Findings.copyOf(violations));
  }

  private AgentRecord.Sent getSource(int serverIndex) {
    return records.get(plan.computeSourceIndex(serverIndex)).sent();
  }

  private static HistoryRecord mergeHistories(
      AgentRecord.Sent source, List<AgentRecord> receivers) {
    return HistoryRecord.merge(
        Stream.concat(
                Stream.of(new HistoryRecord(source.senders(), List.of(), List.of())),
                receivers.stream().map(record -> record.received().history()))
            .toList());
  }

  private static SecondCounts copyCounts(AgentRecord.Sent source) {
    SecondCounts counts = new SecondCounts();
    counts.addAll(source.scheduledCounts());
    return counts;
  }
}
