package io.meridel.audit.check;

import io.meridel.audit.record.Event.Outcome;
import io.meridel.audit.record.Event.Result;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Checks the promises that have a time limit: P6, P7, P10 and P11. */
record LivenessChecker(History history, Topology topology, Report report) {
  /** The limit for progress between healthy servers where no promise names one. */
  static final int TIMEOUT_MILLIS = 5000;

  static final int LATENCY_LIMIT_MILLIS = 1000;
  static final int CONVERGENCE_LIMIT_MILLIS = 600_000;
  private static final int INTERVAL_MILLIS = 10_000;

  void checkTimeLimits() {
    List<History.Burst> bursts =
        history.bursts.stream().filter(burst -> burst.getOrigin() >= 0).toList();
    BitSet refused = findBudgetRefusals(bursts);
    checkLatency(bursts, refused);
    bursts.forEach(burst -> checkIsolatedGroup(burst, refused));
    topology.faults.stream()
        .filter(fault -> fault.kind().isTotal())
        .mapToInt(fault -> fault.end() - topology.toleranceMillis - 1)
        .distinct()
        .forEach(time -> checkRelay(bursts, time));
    checkConvergenceTime();
  }

  /**
   * Returns the messages that were not stored because of P9: those sent near the arrival of a
   * {@code budget_full} from their server. That includes MQTT 3.1.1, whose refusal is only a
   * disconnection.
   */
  private BitSet findBudgetRefusals(List<History.Burst> bursts) {
    Topology withoutExemptions = topology.withExemptions(List.of());
    Map<Integer, NavigableSet<Integer>> refusalTimes = new HashMap<>();
    for (History.Burst burst : bursts) {
      Outcome outcome = history.getOutcome(burst.getEndMessage() - 1);
      if (outcome != null
          && outcome.reason().equals("budget_full")
          && isRefusalAllowed(history, withoutExemptions, burst.getOrigin(), outcome.time())) {
        refusalTimes.computeIfAbsent(burst.getOrigin(), _ -> new TreeSet<>()).add(outcome.time());
      }
    }
    BitSet refused = new BitSet();
    for (History.Burst burst : bursts) {
      int time = burst.sent().time();
      if (hasTimeNear(
          refusalTimes.getOrDefault(burst.getOrigin(), Collections.emptyNavigableSet()), time)) {
        burst
            .getMessages()
            .filter(
                message ->
                    history.getResult(message) != Result.STORED
                        && history.getOutcomeTime(message) <= time + TIMEOUT_MILLIS)
            .forEach(refused::set);
      }
    }
    return refused;
  }

  /** A send needs space at {@code server} and at one of its peers. */
  static boolean isRefusalAllowed(History history, Topology topology, int server, int time) {
    Topology.Graph healthy = topology.getHealthyGraph(time, time);
    return hasTimeNear(history.halfPinnedTimes.get(server), time)
        || IntStream.range(0, history.halfPinnedTimes.size())
            .filter(peer -> peer != server && healthy.hasLink(server, peer))
            .allMatch(peer -> hasTimeNear(history.halfPinnedTimes.get(peer), time));
  }

  static boolean hasTimeNear(NavigableSet<Integer> times, int time) {
    return !times.subSet(time - TIMEOUT_MILLIS, time + TIMEOUT_MILLIS).isEmpty();
  }

  private void checkLatency(List<History.Burst> bursts, BitSet refused) {
    record Interval(int start, int server) {}
    Map<Interval, IntStream.Builder> latencies = new LinkedHashMap<>();
    long timedCount = 0;
    for (History.Burst burst : bursts) {
      int time = burst.sent().time();
      BitSet component =
          topology
              .getHealthyGraph(time, time + LATENCY_LIMIT_MILLIS)
              .getComponent(burst.getOrigin());
      int[] messages = burst.getMessages().filter(message -> !refused.get(message)).toArray();
      if (component.cardinality() < 2 || messages.length == 0) {
        continue;
      }
      timedCount += (long) messages.length * component.cardinality();
      for (int server : component.stream().toArray()) {
        IntStream.Builder samples =
            latencies.computeIfAbsent(
                new Interval(time - time % INTERVAL_MILLIS, server), _ -> IntStream.builder());
        for (int message : messages) {
          int deliveryTime = history.getDeliveryTime(server, message);
          samples.add(deliveryTime == History.NEVER ? History.NEVER : deliveryTime - time);
        }
      }
    }
    List<Integer> percentiles = new ArrayList<>();
    latencies.forEach(
        (interval, samples) -> {
          int[] sorted = samples.build().sorted().toArray();
          int p99 = sorted[Math.ceilDiv(sorted.length * 99, 100) - 1];
          percentiles.add(p99);
          report.addCase(
              Check.P6,
              p99 < LATENCY_LIMIT_MILLIS,
              () ->
                  "%s, sends from %d s: p99 of %d messages is %s"
                      .formatted(
                          history.getServerId(interval.server()),
                          interval.start() / 1000,
                          sorted.length,
                          formatLatency(p99)));
        });
    if (!percentiles.isEmpty()) {
      Collections.sort(percentiles);
      long connectedCount = bursts.stream().mapToLong(this::countConnectedDeliveries).sum();
      report.addNote(
          "P6 applied to "
              + 100 * timedCount / Math.max(timedCount, connectedCount)
              + "% of the deliveries from publishers that use one server, within their component");
      report.addNote(
          "p99 by server and 10 s interval: median "
              + formatLatency(percentiles.get(percentiles.size() / 2))
              + ", worst "
              + formatLatency(percentiles.getLast()));
    }
  }

  /** Counts the deliveries of {@code burst} at servers that no outage separated from its origin. */
  private long countConnectedDeliveries(History.Burst burst) {
    int time = burst.sent().time();
    return (long) burst.sent().count()
        * topology.getPossibleGraph(time, time).getComponent(burst.getOrigin()).cardinality();
  }

  static String formatLatency(int millis) {
    return millis == History.NEVER ? "infinite (refused or missing)" : millis + " ms";
  }

  private void checkIsolatedGroup(History.Burst burst, BitSet refused) {
    int time = burst.sent().time();
    int deadline = time + TIMEOUT_MILLIS;
    BitSet component = topology.getHealthyGraph(time, deadline).getComponent(burst.getOrigin());
    if (component.cardinality() < 2
        || topology.getPossibleGraph(time, deadline).getComponent(burst.getOrigin()).cardinality()
            == history.getServerCount()) {
      return;
    }
    burst
        .getMessages()
        .filter(message -> !refused.get(message))
        .forEach(
            message -> {
              List<String> lateServers =
                  component.stream()
                      .filter(server -> history.getDeliveryTime(server, message) > deadline)
                      .mapToObj(history::getServerId)
                      .toList();
              report.addCase(
                  Check.P10,
                  history.getResult(message) == Result.STORED
                      && history.getOutcomeTime(message) <= deadline
                      && lateServers.isEmpty(),
                  () ->
                      history.describeMessage(message)
                          + " had "
                          + history.getOutcome(message)
                          + " and was late at "
                          + lateServers);
            });
  }

  /**
   * At {@code time}, a server must have what its component has from origins that it cannot reach
   * directly.
   */
  private void checkRelay(List<History.Burst> bursts, int time) {
    Topology.Graph healthy = topology.getHealthyGraph(time - TIMEOUT_MILLIS, time);
    for (History.Burst burst : bursts) {
      if (burst.sent().time() > time - TIMEOUT_MILLIS) {
        return;
      }
      Topology.Graph possible = topology.getPossibleGraph(burst.sent().time(), time);
      int message = burst.getEndMessage() - 1;
      IntStream.range(0, history.getServerCount())
          .filter(server -> !possible.hasLink(burst.getOrigin(), server))
          .filter(
              server ->
                  healthy.getComponent(server).stream()
                      .anyMatch(
                          peer -> history.getDeliveryTime(peer, message) <= time - TIMEOUT_MILLIS))
          .forEach(
              server ->
                  report.addCase(
                      Check.P11,
                      history.getDeliveryTime(server, message) <= time,
                      () ->
                          history.getServerId(server)
                              + " lacked "
                              + history.describeMessage(message)
                              + " at "
                              + time
                              + " ms, which its component had"));
    }
  }

  private void checkConvergenceTime() {
    int healTime = topology.faults.stream().mapToInt(Fault::end).max().orElse(0);
    int lastTime = healTime;
    for (int message = 0; message < history.getMessageCount(); message++) {
      for (int server = 0; server < history.getServerCount(); server++) {
        int time = history.getDeliveryTime(server, message);
        if (time != History.NEVER && history.getBurst(message).sent().time() <= healTime) {
          lastTime = Math.max(lastTime, time);
        }
      }
    }
    String summary =
        "Messages from before the last fault's end were delivered up to "
            + (lastTime - healTime)
            + " ms after it";
    report.addNote(summary);
    report.addCase(Check.P7, lastTime - healTime <= CONVERGENCE_LIMIT_MILLIS, () -> summary);
  }
}
