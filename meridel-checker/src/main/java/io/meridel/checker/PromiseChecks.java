package io.meridel.checker;

import io.meridel.checker.HistoryRecord.DeliveredSet;
import io.meridel.checker.HistoryRecord.Sender;
import io.meridel.checker.HistoryRecord.ViewSet;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The checks that need more than one client's history. P3 and P4 are checked on arrival by {@link
 * SubscriberHistory}, and P6 by {@link LatencyHistory}.
 */
public final class PromiseChecks {
  public static final Duration CONVERGENCE_LIMIT = Duration.ofMinutes(10);

  private final Consumer<Violation> violations;

  public PromiseChecks(Consumer<Violation> violations) {
    this.violations = violations;
  }

  /** Runs the checks of a run that has ended with a quiet phase: P2, P5, P7, P9 and P12. */
  public void checkFinalRecord(HistoryRecord record) {
    checkNoLoss(record);
    checkHeldDelivered(record);
    checkSameSet(record);
    checkUnfinishedRecord(record);
  }

  /** Runs those of the final checks that hold while messages are on their way: P9 and P12. */
  public void checkUnfinishedRecord(HistoryRecord record) {
    checkRefusedNotDelivered(record);
    checkVirtualSynchrony(record);
  }

  /** P1: when {@code message} is acknowledged, at least two servers have synced it. */
  public void checkTwoCopies(String message, Collection<String> syncedOn) {
    if (Set.copyOf(syncedOn).size() < 2) {
      report(Promise.P1, "%s was acknowledged while synced only on %s", message, syncedOn);
    }
  }

  /** P2: every subscriber has got every acknowledged message. */
  public void checkNoLoss(HistoryRecord record) {
    checkDeliveredUpTo(record, Sender::storedCounter, Promise.P2, "acknowledged");
  }

  /** P4: a server's count of delivered messages never falls, across restarts too. */
  public void checkNoRewind(String server, long earlierCount, long laterCount) {
    if (laterCount < earlierCount) {
      report(
          Promise.P4,
          "%s rewound from %d to %d delivered messages",
          server,
          earlierCount,
          laterCount);
    }
  }

  /** P5: every subscriber has got every message that was acknowledged as held. */
  public void checkHeldDelivered(HistoryRecord record) {
    checkDeliveredUpTo(record, Sender::heldCounter, Promise.P5, "held");
  }

  /** P7: all subscribers have got the same messages. */
  public void checkSameSet(HistoryRecord record) {
    List<DeliveredSet> sets = HistoryRecord.merge(List.of(record)).deliveredSets();
    for (int index = 1; index < sets.size(); index++) {
      report(
          Promise.P7,
          "%s (%d messages) and %s (%d messages) got different sets",
          sets.getFirst().subscriber(),
          sets.getFirst().messageCount(),
          sets.get(index).subscriber(),
          sets.get(index).messageCount());
    }
  }

  /** P7: the servers agreed within {@link #CONVERGENCE_LIMIT} of the last heal. */
  public void checkConvergenceTime(Duration sinceHeal) {
    if (sinceHeal.compareTo(CONVERGENCE_LIMIT) > 0) {
      report(Promise.P7, "convergence took %d s after the last heal", sinceHeal.toSeconds());
    }
  }

  /** P8: when {@code message} is reported stable, every server of the roster has synced it. */
  public void checkStability(
      String message, Collection<String> roster, Predicate<String> hasSynced) {
    for (String server : roster) {
      if (!hasSynced.test(server)) {
        report(Promise.P8, "%s was reported stable but %s has not synced it", message, server);
      }
    }
  }

  /** P9: no subscriber's last message of a client was refused or never sent. */
  public void checkRefusedNotDelivered(HistoryRecord record) {
    for (DeliveredSet set : record.deliveredSets()) {
      for (Sender sender : record.senders()) {
        long counter = set.getCounter(sender.client());
        if (counter > sender.unrefusedCounter()) {
          report(
              counter > sender.sentCounter() ? Promise.P4 : Promise.P9,
              "%s got %s, which was %s",
              set.subscriber(),
              Stamp.formatMessage(sender.client(), counter),
              counter > sender.sentCounter() ? "never sent" : "refused");
        }
      }
    }
  }

  /**
   * P10: while its group is still isolated, {@code sender} has had a message after {@code
   * counterAtCut} acknowledged, and {@code subscriber} in the same group has got one.
   */
  public void checkIsolatedProgress(
      SenderHistory sender, long counterAtCut, SubscriberHistory subscriber) {
    long stored = sender.getStoredCounter();
    long delivered = subscriber.getDeliveredCounter(sender.getClient());
    if (Math.min(stored, delivered) <= counterAtCut) {
      report(
          Promise.P10,
          "client %d was at counter %d at the cut; now %d is stored and %s has got %d",
          sender.getClient(),
          counterAtCut,
          stored,
          subscriber.getName(),
          delivered);
    }
  }

  /** P11: {@code subscriber}, whose server never met the sender's, has got {@code counter}. */
  public void checkRelay(int client, long counter, SubscriberHistory subscriber) {
    if (subscriber.getDeliveredCounter(client) < counter) {
      report(
          Promise.P11,
          "%s was not relayed to %s",
          Stamp.formatMessage(client, counter),
          subscriber.getName());
    }
  }

  /**
   * P12: subscribers that saw a view whole and left it for the same view got the same set in it.
   */
  public void checkVirtualSynchrony(HistoryRecord record) {
    Map<List<String>, ViewSet> firstByTransition = new HashMap<>();
    for (ViewSet set : record.viewSets()) {
      ViewSet first = firstByTransition.putIfAbsent(List.of(set.viewId(), set.nextViewId()), set);
      if (first != null
          && (first.messageCount() != set.messageCount() || first.digest() != set.digest())) {
        report(
            Promise.P12,
            "%s (%d messages) and %s (%d messages) got different sets between views %s and %s",
            first.subscriber(),
            first.messageCount(),
            set.subscriber(),
            set.messageCount(),
            set.viewId(),
            set.nextViewId());
      }
    }
  }

  private void checkDeliveredUpTo(
      HistoryRecord record, ToLongFunction<Sender> required, Promise promise, String state) {
    for (DeliveredSet set : record.deliveredSets()) {
      for (Sender sender : record.senders()) {
        long counter = required.applyAsLong(sender);
        if (set.getCounter(sender.client()) < counter) {
          report(
              promise,
              "%s never got the %s %s; its last is %d",
              set.subscriber(),
              state,
              Stamp.formatMessage(sender.client(), counter),
              set.getCounter(sender.client()));
        }
      }
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void report(Promise promise, String format, Object... arguments) {
    violations.accept(new Violation(promise, String.format(Locale.ROOT, format, arguments)));
  }
}
