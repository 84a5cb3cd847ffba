package io.meridel.audit.check;

import io.meridel.audit.record.Event.Status;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the periods in which full logs exempt links or servers from time limits. */
record FullLogExemptions(History history, Topology topology, Report report) {
  List<Fault> findExemptions() {
    return Stream.concat(findMerges(), findPinnedLogs()).toList();
  }

  /** Messages that cross a healed link are held while the backlog passes through full logs. */
  private Stream<Fault> findMerges() {
    return topology.faults.stream()
        .filter(
            fault ->
                fault.kind().affectsLinks()
                    && history.halfPinnedTimes.stream()
                        .anyMatch(times -> LivenessChecker.hasTimeNear(times, fault.end())))
        .map(
            fault -> {
              int end = findMergeEnd(fault.end());
              report.addNote(
                  "The merge with full logs at %d s took %d ms"
                      .formatted(fault.end() / 1000, end - fault.end()));
              return new Fault(
                  fault.end(), end, Fault.Kind.UNKNOWN, fault.servers(), fault.peers());
            });
  }

  /**
   * Returns the first time from {@code healTime} on at which no server lags another by more than
   * the limit of P6, and at most the deadline of P7.
   */
  private int findMergeEnd(int healTime) {
    Map<Integer, Integer> lagPeriods = new TreeMap<>();
    for (History.Burst burst : history.bursts) {
      IntSummaryStatistics times =
          IntStream.range(0, history.getServerCount())
              .map(server -> history.getDeliveryTime(server, burst.firstMessage()))
              .filter(time -> time != History.NEVER)
              .summaryStatistics();
      if (times.getMax() > healTime) {
        lagPeriods.merge(
            times.getMin() + LivenessChecker.LATENCY_LIMIT_MILLIS, times.getMax(), Math::max);
      }
    }
    int end = healTime;
    for (Map.Entry<Integer, Integer> period : lagPeriods.entrySet()) {
      if (period.getKey() <= end) {
        end = Math.max(end, period.getValue());
      }
    }
    return Math.min(end, healTime + LivenessChecker.CONVERGENCE_LIMIT_MILLIS);
  }

  /**
   * A log that has used half of its reserve can receive only as fast as its durable subscriber
   * acknowledges, since P9 forbids dropping what that cursor pins.
   */
  private Stream<Fault> findPinnedLogs() {
    List<Status> samples =
        history.getEvents(Status.class).stream()
            .filter(FullLogExemptions::isFullWithDurablePin)
            .toList();
    if (history.parameters.promptAcknowledgements() || samples.isEmpty()) {
      return Stream.empty();
    }
    report.addNote(samples.size() + " status samples exempted a server with a pinned, full log");
    return samples.stream()
        .map(
            status -> {
              BitSet servers = new BitSet();
              servers.set(status.server());
              return new Fault(
                  status.requestTime(), status.time(), Fault.Kind.UNKNOWN, servers, new BitSet());
            });
  }

  /** 21/32 of the budget is 3/4 of the space above the reserve. */
  private static boolean isFullWithDurablePin(Status status) {
    return status.usedBytes() * 16 >= status.budgetBytes() * 15
        && status.pinnedBytes() * 32 > status.budgetBytes() * 21
        && status.pinnedBy().stream().anyMatch(name -> name.startsWith("durable subscription "));
  }
}
