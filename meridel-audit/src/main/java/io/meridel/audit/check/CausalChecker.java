package io.meridel.audit.check;

import io.meridel.audit.record.Event.Context;
import io.meridel.audit.record.Event.Opened;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.Sent;
import io.meridel.audit.record.SubscriberKind;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks P3, P5 and the sets of P7. Causality comes from what the recorders did, never from tokens.
 *
 * <p>For one subscription, a message's <em>bound</em> is the highest position of the message and
 * its transitive predecessors. Bounds are computed in the order of scheduled sends. An error
 * between recorders' clocks can therefore hide a transitive dependency, but cannot invent one.
 */
final class CausalChecker {
  /** The bound of a message that may precede the start of the subscription. */
  private static final int BEFORE_START = -1;

  /** A bound of {@code MISSING + m} means that the required message m was never delivered. */
  private static final int MISSING = 1 << 30;

  /** The predecessors of one publisher's next message. */
  private static final class Predecessors {
    int session = -1;
    int sessionBound;
    String contextName = "";
    int contextStart;
    int contextOffset;
    int contextBound;
  }

  private final History history;
  private final Report report;
  private final int[] contextStarts;

  CausalChecker(History history, Topology topology, Report report) {
    this.history = history;
    this.report = report;
    Map<List<Object>, Integer> cache = new HashMap<>();
    // A wiped server has forgotten its deliveries, so they do not precede what it accepts later.
    contextStarts =
        history.bursts.stream()
            .mapToInt(
                burst -> {
                  Context context = burst.sent().context();
                  if (context == null || burst.getOrigin() < 0) {
                    return 0;
                  }
                  return topology
                      .findLastWipe(
                          burst.getOrigin(), 0, history.getOutcomeTime(burst.getEndMessage() - 1))
                      .map(
                          wipe ->
                              cache.computeIfAbsent(
                                  List.of(wipe, context.subscription()),
                                  _ ->
                                      history.findOffsetAfter(
                                          history.getSubscription(context.subscription()),
                                          wipe.end() + topology.toleranceMillis)))
                      .orElse(0);
                })
            .toArray();
  }

  void checkSubscriptions() {
    for (Subscription subscription : history.subscriptions.values()) {
      if (subscription.getCount() > 0 || subscription.closed == null) {
        new Traversal(subscription).checkBursts();
      }
    }
  }

  private final class Traversal {
    private final Subscription subscription;
    private final int[] positions;
    private final int[] bounds;
    private final int initialBound;

    Traversal(Subscription subscription) {
      this.subscription = subscription;
      Opened opened = subscription.opened;
      boolean trimmedReplay =
          opened.kind() == SubscriberKind.REPLAY && history.hasTrimmed(opened.server());
      initialBound = opened.complete() && !trimmedReplay ? 0 : BEFORE_START;
      positions = subscription.computePositions(history.getMessageCount());
      bounds =
          Arrays.stream(positions)
              .map(position -> position > 0 ? position : initialBound)
              .toArray();
    }

    void checkBursts() {
      Map<Integer, Predecessors> publishers = new HashMap<>();
      for (int index = 0; index < history.bursts.size(); index++) {
        History.Burst burst = history.bursts.get(index);
        Sent sent = burst.sent();
        Predecessors predecessors =
            publishers.computeIfAbsent(burst.getPublisher(), _ -> new Predecessors());
        if (predecessors.session != sent.session()) {
          predecessors.session = sent.session();
          predecessors.sessionBound = initialBound;
        }
        int bound = predecessors.sessionBound;
        if (sent.time() - History.CLOCK_ERROR_MILLIS > subscription.subscribedTime) {
          bound = Math.max(bound, 0);
        }
        if (sent.context() != null) {
          bound =
              Math.max(bound, advanceContext(predecessors, sent.context(), contextStarts[index]));
        }
        int after = sent.after() == null ? -1 : history.findMessage(sent.after());
        if (after >= 0) {
          bound = Math.max(bound, bounds[after]);
        }
        boolean matches = subscription.opened.kind().matchesChannel(sent.channel());
        for (int message = burst.firstMessage(); message < burst.getEndMessage(); message++) {
          if (history.getResult(message) != Result.REFUSED) {
            bound = matches ? checkMessage(message, bound) : bound;
            bounds[message] = bound;
            predecessors.sessionBound = bound;
          }
        }
      }
    }

    private int advanceContext(Predecessors predecessors, Context context, int start) {
      if (!predecessors.contextName.equals(context.subscription())
          || predecessors.contextStart != start) {
        predecessors.contextName = context.subscription();
        predecessors.contextStart = start;
        predecessors.contextOffset = start;
        predecessors.contextBound = initialBound;
      }
      Subscription source = history.getSubscription(context.subscription());
      while (predecessors.contextOffset < Math.min(context.count(), source.getCount())) {
        predecessors.contextBound =
            Math.max(
                predecessors.contextBound, bounds[source.getMessage(predecessors.contextOffset++)]);
      }
      return predecessors.contextBound;
    }

    /** Returns the bound of {@code message}, whose predecessors have the given {@code bound}. */
    private int checkMessage(int message, int bound) {
      int position = positions[message];
      boolean exists =
          history.deliveredMessages.get(message) || history.getResult(message) == Result.STORED;
      if (exists && bound != BEFORE_START && subscription.closed == null) {
        report.addCase(
            Check.P7,
            position > 0,
            () -> subscription.getName() + " never got " + history.describeMessage(message));
      }
      if (position == 0) {
        return bound == BEFORE_START || bound >= MISSING ? bound : MISSING + message;
      }
      report.addCase(
          Check.P5, bound < MISSING, () -> describeViolation(message, "without", bound - MISSING));
      report.addCase(
          Check.P3,
          bound >= MISSING || bound < position,
          () -> describeViolation(message, "before", subscription.getMessage(bound - 1)));
      // A violation is reported once, and not again for each successor.
      return position;
    }

    private String describeViolation(int message, String relation, int predecessor) {
      return "%s got %s %s its predecessor %s"
          .formatted(
              subscription.getName(),
              history.describeMessage(message),
              relation,
              history.describeMessage(predecessor));
    }
  }
}
