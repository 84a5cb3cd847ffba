package io.meridel.checker;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What one client has sent, had answered, and seen before sending. Thread-safe.
 *
 * <p>A stamp lists only the observations that are new since the previous stamp. That is enough,
 * because the previous message is a predecessor too and is checked in its turn.
 */
public final class SenderHistory {
  private final int client;
  private final Consumer<Violation> violations;
  private final int[] observedClients;
  private final long[] observedCounters;
  private final boolean[] unstamped;
  private int nextEvictionIndex;

  /** From the first to the last counter of each range of refused messages. */
  private final TreeMap<Long, Long> refusedRanges = new TreeMap<>();

  private long sentCounter;
  private long unrefusedCounter;
  private long storedCounter;
  private long heldCounter;

  /**
   * Creates the history of a client that has sent nothing.
   *
   * @param client an index that is unique in the run and below its client count
   * @param maxObservations the most observations in one stamp. Beyond it the oldest are dropped,
   *     which weakens the check but never causes a false violation.
   */
  public SenderHistory(int client, int maxObservations, Consumer<Violation> violations) {
    if (client < 0 || maxObservations < 1) {
      throw new IllegalArgumentException(
          "client " + client + " must be >= 0 and maxObservations " + maxObservations + " >= 1");
    }
    this.client = client;
    this.violations = violations;
    this.observedClients = new int[maxObservations];
    this.observedCounters = new long[maxObservations];
    this.unstamped = new boolean[maxObservations];
    Arrays.fill(observedClients, -1);
  }

  /** Fills {@code stamp} for the next message and returns its counter. Publish in counter order. */
  public synchronized long recordSend(long sendMicros, Stamp stamp) {
    stamp.reset(client, ++sentCounter, unrefusedCounter, sendMicros);
    unrefusedCounter = sentCounter;
    for (int index = 0; index < unstamped.length; index++) {
      if (unstamped[index]) {
        unstamped[index] = false;
        stamp.addObservation(observedClients[index], observedCounters[index]);
      }
    }
    return sentCounter;
  }

  /** Records that the client has received a message, or has been given that message's token. */
  public synchronized void recordObservation(int observedClient, long counter) {
    int index = 0;
    while (index < observedClients.length && observedClients[index] != observedClient) {
      index++;
    }
    if (index == observedClients.length) {
      index = nextEvictionIndex;
      nextEvictionIndex = (index + 1) % observedClients.length;
      observedClients[index] = observedClient;
      observedCounters[index] = 0;
    }
    if (counter > observedCounters[index]) {
      observedCounters[index] = counter;
      unstamped[index] = true;
    }
  }

  /** Records an acknowledgement, and checks P1 as far as a client can: two servers are named. */
  public synchronized void recordStored(long counter, List<String> storedOn, boolean held) {
    if (storedOn.size() < 2 || storedOn.get(0).equals(storedOn.get(1))) {
      report(Promise.P1, counter, "was acknowledged as stored on " + storedOn);
    }
    if (!refusedRanges.isEmpty() && isRefused(counter)) {
      report(Promise.P9, counter, "was acknowledged although it or an earlier one was refused");
    }
    storedCounter = Math.max(storedCounter, counter);
    if (held) {
      heldCounter = Math.max(heldCounter, counter);
    }
  }

  /** Records a refusal, which covers every later message that is stamped so far. */
  public synchronized void recordRefused(long counter) {
    if (isRefused(counter)) {
      return;
    }
    if (counter <= storedCounter) {
      report(Promise.P9, counter, "was refused although it or a later one was acknowledged");
    }
    Map.Entry<Long, Long> lower = refusedRanges.lowerEntry(counter);
    long first = lower != null && lower.getValue() == counter - 1 ? lower.getKey() : counter;
    refusedRanges.tailMap(first).clear();
    refusedRanges.put(first, sentCounter);
    unrefusedCounter = first - 1;
    // The refused stamps are never delivered, so the next stamp repeats their observations.
    for (int index = 0; index < unstamped.length; index++) {
      unstamped[index] = observedClients[index] >= 0;
    }
  }

  public int getClient() {
    return client;
  }

  /** Returns the highest acknowledged counter. */
  public synchronized long getStoredCounter() {
    return storedCounter;
  }

  public synchronized HistoryRecord toRecord() {
    return new HistoryRecord(
        List.of(
            new HistoryRecord.Sender(
                client, sentCounter, unrefusedCounter, storedCounter, heldCounter)),
        List.of(),
        List.of());
  }

  private boolean isRefused(long counter) {
    Map.Entry<Long, Long> range = refusedRanges.floorEntry(counter);
    return range != null && counter <= range.getValue();
  }

  private void report(Promise promise, long counter, String problem) {
    violations.accept(new Violation(promise, Stamp.formatMessage(client, counter) + " " + problem));
  }
}
