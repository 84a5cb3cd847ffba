package io.meridel.audit.check;

import io.meridel.audit.record.Event;
import io.meridel.audit.record.Event.Context;
import io.meridel.audit.record.Event.Stable;
import io.meridel.audit.record.Event.Status;
import io.meridel.audit.record.SubscriberKind;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/** Checks status samples and reports of stability against each other and the fault log. */
record StatusChecker(History history, Topology topology, Report report) {

  void checkServers() {
    NavigableSet<Integer> halfUsedTimes = history.findHalfUsedTimes();
    for (int server = 0; server < history.getServerCount(); server++) {
      NavigableMap<Integer, Status> samples = new TreeMap<>();
      for (Status status : history.getStatuses(server)) {
        if (!samples.isEmpty()) {
          checkProgress(samples.lastEntry().getValue(), status);
        }
        samples.put(status.requestTime(), status);
        report.addCase(
            Check.P9_BUDGET,
            (status.usedBytes() <= status.budgetBytes() || history.isLoweringBudget(status))
                && (!status.trimmed()
                    || halfUsedTimes.floor(status.time() + LivenessChecker.TIMEOUT_MILLIS) != null),
            status::toString);
      }
      if (samples.ceilingKey(history.parameters.durationMillis()) != null) {
        checkFinalStatus(samples.lastEntry().getValue());
      }
      for (Status status : history.getEvents(Status.class)) {
        checkDeliveredCount(samples, status.time(), status.stableCount(), _ -> 0, status);
      }
      checkStableMessages(server, samples);
    }
  }

  private void checkProgress(Status previous, Status status) {
    if (topology.findLastWipe(status.server(), previous.requestTime(), status.time()).isEmpty()) {
      report.addCase(
          Check.P4_COUNT,
          status.deliveredCount() >= previous.deliveredCount(),
          () -> status + " follows " + previous);
    }
  }

  private void checkFinalStatus(Status status) {
    long expectedCount =
        history.getEvents(Status.class).stream()
            .mapToLong(Status::deliveredCount)
            .max()
            .orElseThrow();
    report.addCase(
        Check.P7,
        status.deliveredCount() == expectedCount
            && status.stableCount() == expectedCount
            && status.heldCount() == 0,
        () ->
            "expected "
                + expectedCount
                + " delivered and stable messages, and none held, in the last "
                + status);
  }

  private void checkStableMessages(int server, NavigableMap<Integer, Status> samples) {
    List<Subscription> live = history.findSubscriptions(server, SubscriberKind.PINNED);
    if (live.isEmpty()) {
      return;
    }
    int[] positions = live.getFirst().computePositions(history.getMessageCount());
    for (Stable stable : history.getEvents(Stable.class)) {
      int message = history.findMessage(stable.message());
      History.Burst burst = history.getBurst(message);
      BitSet component =
          topology.getPossibleGraph(burst.sent().time(), stable.time()).getComponent(server);
      report.addCase(
          Check.P8,
          component.cardinality() == history.getServerCount(),
          () ->
              history.describeMessage(message)
                  + " was stable at "
                  + stable.time()
                  + " ms, when "
                  + history.getServerId(server)
                  + " reached only "
                  + history.getServerIds(component));
      checkDeliveredCount(
          samples,
          stable.time(),
          positions[message],
          wipe -> countRefetchedMessages(burst, wipe),
          stable);
    }
  }

  /**
   * Returns how many messages a server has fetched since {@code wipe} if it has delivered {@code
   * burst}.
   */
  private int countRefetchedMessages(History.Burst burst, Fault wipe) {
    Context context = burst.sent().context();
    if (burst.sent().time() <= wipe.end() + topology.toleranceMillis) {
      return 0;
    }
    boolean originWiped =
        burst.getOrigin() >= 0
            && topology
                .findLastWipe(
                    burst.getOrigin(), 0, history.getOutcomeTime(burst.getEndMessage() - 1))
                .isPresent();
    return context == null || originWiped ? 1 : context.count() + 1;
  }

  /**
   * The first sample that was requested after {@code time} must have {@code count}. A wiped server
   * truly had what it reported before the wipe, so until it rejoins the view it needs only {@code
   * countAfterWipe}.
   */
  private void checkDeliveredCount(
      NavigableMap<Integer, Status> samples,
      int time,
      long count,
      ToIntFunction<Fault> countAfterWipe,
      Event cause) {
    Map.Entry<Integer, Status> entry = samples.higherEntry(time + History.CLOCK_ERROR_MILLIS);
    if (entry == null) {
      return;
    }
    Status later = entry.getValue();
    long minimumCount =
        topology
            .findLastWipe(later.server(), 0, later.time())
            .filter(wipe -> !hasRejoined(samples, wipe, later))
            .map(wipe -> (long) countAfterWipe.applyAsInt(wipe))
            .orElse(count);
    report.addCase(
        Check.P8,
        later.deliveredCount() >= minimumCount,
        () -> cause + " requires deliveredCount " + minimumCount + " in " + later);
  }

  private boolean hasRejoined(NavigableMap<Integer, Status> samples, Fault wipe, Status status) {
    return samples.tailMap(wipe.end() + topology.toleranceMillis).values().stream()
        .takeWhile(sample -> sample.time() <= status.time())
        .anyMatch(
            sample ->
                history.excludeTemporaryServers(sample.viewMembers()).size()
                    == history.getServerCount());
  }
}
