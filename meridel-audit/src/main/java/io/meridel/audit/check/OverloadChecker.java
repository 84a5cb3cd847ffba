package io.meridel.audit.check;

import io.meridel.audit.record.Event.Outcome;
import io.meridel.audit.record.Event.Overloaded;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.PublisherKind;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Checks the periods of overload. P6 holds only up to the sustained rate, but a producer below its
 * share must not wait for the floods.
 */
record OverloadChecker(History history, Topology topology, Report report) {
  List<Fault> findPeriods() {
    BitSet servers = new BitSet();
    servers.set(0, history.getServerCount());
    return history.getEvents(Overloaded.class).stream()
        .distinct()
        .map(
            period ->
                new Fault(period.start(), period.end(), Fault.Kind.UNKNOWN, servers, new BitSet()))
        .toList();
  }

  void checkPeriods() {
    for (Fault period : findPeriods()) {
      IntStream.Builder latencies = IntStream.builder();
      history.bursts.stream()
          .filter(burst -> PublisherKind.getKind(burst.getPublisher()) == PublisherKind.PINNED)
          .filter(burst -> period.start() - topology.toleranceMillis <= burst.sent().time())
          .filter(burst -> burst.sent().time() < period.end() + topology.recoveryMillis)
          .forEach(burst -> checkBurst(burst, latencies));
      int[] sorted = latencies.build().sorted().toArray();
      if (sorted.length > 0) {
        report.addNote(
            "In the overload at %d s, p99 of the other Java publishers was %s"
                .formatted(
                    period.start() / 1000,
                    LivenessChecker.formatLatency(
                        sorted[Math.ceilDiv(sorted.length * 99, 100) - 1])));
      }
    }
  }

  private void checkBurst(History.Burst burst, IntStream.Builder latencies) {
    int time = burst.sent().time();
    int deadline = time + LivenessChecker.TIMEOUT_MILLIS;
    BitSet component = topology.getHealthyGraph(time, deadline).getComponent(burst.getOrigin());
    if (component.cardinality() < 2) {
      return;
    }
    for (int message : burst.getMessages().toArray()) {
      Outcome outcome = history.getOutcome(message);
      if (outcome != null
          && outcome.reason().equals("budget_full")
          && LivenessChecker.isRefusalAllowed(
              history, topology, burst.getOrigin(), outcome.time())) {
        continue;
      }
      int lastTime =
          component.stream()
              .map(server -> history.getDeliveryTime(server, message))
              .max()
              .orElseThrow();
      int latency = lastTime == History.NEVER ? History.NEVER : lastTime - time;
      latencies.add(latency);
      report.addCase(
          Check.OVERLOAD,
          history.getResult(message) == Result.STORED
              && Math.max(history.getOutcomeTime(message), lastTime) <= deadline,
          () ->
              "%s had %s and a latency of %s"
                  .formatted(
                      history.describeMessage(message),
                      outcome,
                      LivenessChecker.formatLatency(latency)));
    }
  }
}
