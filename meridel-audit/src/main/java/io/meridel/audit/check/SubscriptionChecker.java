package io.meridel.audit.check;

import io.meridel.audit.record.Event.Anomaly;
import io.meridel.audit.record.Event.Closed;
import io.meridel.audit.record.Event.Opened;
import io.meridel.audit.record.SubscriberKind;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Checks each subscription for duplicates, rewinds, altered content and its cause of ending. */
record SubscriptionChecker(History history, Topology topology, Report report) {
  void checkSubscriptions() {
    for (Subscription subscription : history.subscriptions.values()) {
      int[] positions = subscription.computePositions(history.getMessageCount());
      int server = subscription.opened.server();
      Optional<Fault> wipe = topology.findLastWipe(server, 0, History.NEVER);
      if (subscription.opened.kind() == SubscriberKind.DURABLE
          || subscription.opened.kind() == SubscriberKind.DETACHED) {
        checkDurableDuplicates(subscription);
      } else {
        checkDuplicates(subscription, positions);
      }
      if (subscription.opened.kind() == SubscriberKind.REPLAY) {
        for (Subscription live : history.findSubscriptions(server, SubscriberKind.PINNED)) {
          checkReplayOrder(
              live,
              wipe.map(
                      fault ->
                          history.findOffsetAfter(live, fault.end() + topology.toleranceMillis))
                  .orElse(0),
              positions);
        }
      }
      Closed closed = subscription.closed;
      report.addCase(
          Check.SESSIONS,
          closed == null || hasDocumentedCause(subscription, closed),
          () -> String.valueOf(closed));
      checkFilters(subscription);
    }
    history
        .getEvents(Anomaly.class)
        .forEach(anomaly -> report.addCase(Check.CONTENT, false, anomaly::toString));
  }

  private void checkFilters(Subscription subscription) {
    IntStream.range(0, subscription.getCount())
        .map(subscription::getMessage)
        .forEach(
            message ->
                report.addCase(
                    Check.CONTENT,
                    subscription
                        .opened
                        .kind()
                        .matchesChannel(history.getBurst(message).sent().channel()),
                    () ->
                        "no filter of "
                            + subscription.getName()
                            + " matches "
                            + history.describeMessage(message)));
  }

  private void checkDuplicates(Subscription subscription, int[] positions) {
    for (int offset = 0; offset < subscription.getCount(); offset++) {
      int message = subscription.getMessage(offset);
      requireFirstDelivery(positions[message] == offset + 1, subscription, message);
    }
  }

  private void checkDurableDuplicates(Subscription subscription) {
    Map<Integer, Integer> lastTimes = new HashMap<>();
    subscription.forEachDelivery(
        (message, time) -> {
          Integer lastTime = lastTimes.put(message, time);
          requireFirstDelivery(
              lastTime == null || mayRepeat(subscription.opened, lastTime, time),
              subscription,
              message);
        });
  }

  /**
   * A wiped server continues from the last published cursor. So does any other server, which only
   * the detached subscriber uses; that one also abandons an acknowledgement after a timeout.
   */
  private boolean mayRepeat(Opened opened, int lastTime, int time) {
    return opened.kind() == SubscriberKind.DETACHED
        ? !topology.isHealthy(opened.server(), lastTime, time)
        : topology
            .findLastWipe(opened.server(), lastTime - topology.recoveryMillis, time)
            .isPresent();
  }

  private void requireFirstDelivery(boolean passed, Subscription subscription, int message) {
    report.addCase(
        Check.P4_ONCE,
        passed,
        () -> subscription.getName() + " got a duplicate of " + history.describeMessage(message));
  }

  private void checkReplayOrder(Subscription live, int firstOffset, int[] replayPositions) {
    int previousPosition = 0;
    for (int offset = firstOffset; offset < live.getCount(); offset++) {
      int message = live.getMessage(offset);
      if (replayPositions[message] > 0) {
        report.addCase(
            Check.P4_ORDER,
            replayPositions[message] > previousPosition,
            () -> live.getName() + " and the replay differ at " + history.describeMessage(message));
        previousPosition = replayPositions[message];
      }
    }
  }

  private boolean hasDocumentedCause(Subscription subscription, Closed closed) {
    Opened opened = subscription.opened;
    int server = opened.server();
    TrimmingRule trimmingRule = new TrimmingRule(history, topology);
    return switch (closed.reason()) {
      case Closed.CONNACK_MISSING ->
          !topology.isHealthy(
              server, closed.time() - LivenessChecker.TIMEOUT_MILLIS, Math.max(0, closed.time()));
      case Closed.SESSION_LOST, Closed.CURSOR_TRIMMED ->
          switch (opened.kind()) {
            case DURABLE, DETACHED, CONSUMER_GROUP ->
                trimmingRule.isPermittedForDurable(subscription, closed.time());
            case FAILOVER, ROAMING, MQTT5, HTTP, MOVING_SESSION ->
                trimmingRule.isPermittedAtAnyServer(subscription, closed.time());
            case REPLAY -> history.hasTrimmed(server);
            case PINNED, VIEWS, MQTT3 -> trimmingRule.isPermitted(subscription, closed.time());
          };
      default -> false;
    };
  }
}
