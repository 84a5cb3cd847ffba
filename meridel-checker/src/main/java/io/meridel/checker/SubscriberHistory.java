package io.meridel.checker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks one subscriber's messages as they arrive, in constant memory for each client and without
 * allocation. It continues across the subscriber's reconnections. One thread makes all calls.
 */
public final class SubscriberHistory {
  private final String name;
  private final boolean complete;
  private final Consumer<Violation> violations;
  private final long[] deliveredCounters;

  /** In a sparse history, the highest counter that a delivered message depends on. */
  private final long[] precedingCounters;

  private final List<HistoryRecord.ViewSet> viewSets = new ArrayList<>();
  private long messageCount;
  private long digest;
  private @Nullable String wholeViewId;
  private long messageCountAtView;
  private long digestAtView;

  private SubscriberHistory(
      String name, int clientCount, boolean complete, Consumer<Violation> violations) {
    this.name = name;
    this.complete = complete;
    this.violations = violations;
    this.deliveredCounters = new long[clientCount];
    this.precedingCounters = new long[complete ? 0 : clientCount];
  }

  /** Creates the history of a subscriber that must get every message of every client. */
  public static SubscriberHistory createComplete(
      String name, int clientCount, Consumer<Violation> violations) {
    return new SubscriberHistory(name, clientCount, true, violations);
  }

  /** Creates the history of a subscriber that has a filter or starts late: gaps are legal. */
  public static SubscriberHistory createSparse(
      String name, int clientCount, Consumer<Violation> violations) {
    return new SubscriberHistory(name, clientCount, false, violations);
  }

  /** Continues a complete history from its entry in {@link #toRecord}, after a restart. */
  public static SubscriberHistory restore(
      HistoryRecord.DeliveredSet set, Consumer<Violation> violations) {
    SubscriberHistory history = createComplete(set.subscriber(), set.counters().size(), violations);
    Arrays.setAll(history.deliveredCounters, set::getCounter);
    history.messageCount = set.messageCount();
    history.digest = set.digest();
    return history;
  }

  /**
   * Checks P3, P4 and P9 for one message.
   *
   * @param contentHash any hash of the payload, or 0, computed alike by all subscribers
   */
  public void recordDelivery(Stamp stamp, long contentHash) {
    if (!checkClientsExist(stamp) || !checkExactlyOnce(stamp)) {
      return;
    }
    if (complete) {
      checkRefusalsSkipped(stamp);
      checkPredecessorsDelivered(stamp);
    } else {
      checkNoSuccessorDelivered(stamp);
    }
    deliveredCounters[stamp.getClient()] = stamp.getCounter();
    messageCount++;
    digest += mix(mix(mix(stamp.getClient() + 1L) + stamp.getCounter()) + contentHash);
  }

  /**
   * Records a regular view for P12. Transitional views are not recorded.
   *
   * @param partial whether the subscription started after some message of the view
   */
  public void recordView(String viewId, boolean partial) {
    if (wholeViewId != null) {
      viewSets.add(
          new HistoryRecord.ViewSet(
              wholeViewId, viewId, name, messageCount - messageCountAtView, digest - digestAtView));
    }
    wholeViewId = partial || !complete ? null : viewId;
    messageCountAtView = messageCount;
    digestAtView = digest;
  }

  /** Records that the subscription was reopened, so that the current view is not seen whole. */
  public void recordReconnect() {
    wholeViewId = null;
  }

  public String getName() {
    return name;
  }

  public long getMessageCount() {
    return messageCount;
  }

  /** Returns the highest counter of {@code client} that has arrived. */
  public long getDeliveredCounter(int client) {
    return deliveredCounters[client];
  }

  /** Returns the record for the final checks, to which a sparse history contributes nothing. */
  public HistoryRecord toRecord() {
    if (!complete) {
      return HistoryRecord.EMPTY;
    }
    List<Long> counters = Arrays.stream(deliveredCounters).boxed().toList();
    return new HistoryRecord(
        List.of(),
        List.of(new HistoryRecord.DeliveredSet(name, 1, messageCount, digest, counters)),
        List.copyOf(viewSets));
  }

  private boolean checkClientsExist(Stamp stamp) {
    boolean valid = isClient(stamp.getClient());
    for (int index = 0; index < stamp.getObservationCount(); index++) {
      valid &= isClient(stamp.getObservedClient(index));
    }
    if (!valid) {
      report(Promise.P4, stamp, "whose stamp " + stamp + " names an unknown client");
    }
    return valid;
  }

  private boolean isClient(int client) {
    return client >= 0 && client < deliveredCounters.length;
  }

  private boolean checkExactlyOnce(Stamp stamp) {
    long delivered = deliveredCounters[stamp.getClient()];
    if (stamp.getCounter() <= delivered) {
      report(Promise.P4, stamp, "after message " + delivered + " of that client");
    }
    return stamp.getCounter() > delivered;
  }

  private void checkRefusalsSkipped(Stamp stamp) {
    long delivered = deliveredCounters[stamp.getClient()];
    if (delivered > stamp.getPreviousCounter()) {
      report(
          Promise.P9,
          stamp,
          "which shows that the delivered message " + delivered + " was refused");
    }
  }

  private void checkPredecessorsDelivered(Stamp stamp) {
    checkDelivered(stamp, stamp.getClient(), stamp.getPreviousCounter());
    for (int index = 0; index < stamp.getObservationCount(); index++) {
      checkDelivered(stamp, stamp.getObservedClient(index), stamp.getObservedCounter(index));
    }
  }

  private void checkDelivered(Stamp stamp, int client, long counter) {
    if (deliveredCounters[client] < counter) {
      report(Promise.P3, stamp, "before its predecessor, " + Stamp.formatMessage(client, counter));
    }
  }

  private void checkNoSuccessorDelivered(Stamp stamp) {
    if (stamp.getCounter() <= precedingCounters[stamp.getClient()]) {
      report(Promise.P3, stamp, "after one of its successors");
    }
    for (int index = 0; index < stamp.getObservationCount(); index++) {
      int client = stamp.getObservedClient(index);
      precedingCounters[client] =
          Math.max(precedingCounters[client], stamp.getObservedCounter(index));
    }
  }

  private void report(Promise promise, Stamp stamp, String problem) {
    String message = Stamp.formatMessage(stamp.getClient(), stamp.getCounter());
    violations.accept(new Violation(promise, name + " got " + message + " " + problem));
  }

  /** A bijective bit mixer, so that a sum of results is an order-free digest of a set. */
  private static long mix(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
