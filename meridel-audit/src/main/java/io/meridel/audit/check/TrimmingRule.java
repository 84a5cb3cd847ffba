package io.meridel.audit.check;

import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.PublisherKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Decides whether the promises permit that a subscriber's cursor was trimmed. */
record TrimmingRule(History history, Topology topology) {
  /** Payloads take half of their size in the log, so this leaves space for records and indexes. */
  private static final int MEAN_PAYLOAD_BYTES = 2048;

  /** The number of servers that keep the messages of a durable subscription. */
  private static final int DURABLE_COPY_COUNT = 2;

  /** Applies to a subscriber that uses only its own server. */
  boolean isPermitted(Subscription subscription, int time) {
    return isPermittedAtServer(
        subscription.opened.server(),
        estimateLagBytes(listUnreadMessages(subscription, time)),
        subscription.getLastTime(),
        time);
  }

  /**
   * Applies to a subscriber that moves. The record does not name its server, which may have been
   * wiped at any time since the oldest unread message was sent.
   */
  boolean isPermittedAtAnyServer(Subscription subscription, int time) {
    List<Integer> unreadMessages = listUnreadMessages(subscription, time);
    int cursorTime = findCursorTime(subscription, unreadMessages);
    long lagBytes = estimateLagBytes(unreadMessages);
    return IntStream.range(0, history.getServerCount())
        .anyMatch(server -> isPermittedAtServer(server, lagBytes, cursorTime, time));
  }

  /** A durable subscription loses a message only with two disks that were wiped after its send. */
  boolean isPermittedForDurable(Subscription subscription, int time) {
    int start =
        findCursorTime(subscription, listUnreadMessages(subscription, time))
            - topology.recoveryMillis;
    return IntStream.range(0, history.getServerCount())
            .filter(history::hasTrimmed)
            .filter(server -> topology.findLastWipe(server, start, time).isPresent())
            .count()
        >= DURABLE_COPY_COUNT;
  }

  /** Returns the send time of the oldest unread match, or that of the last delivery if earlier. */
  private int findCursorTime(Subscription subscription, List<Integer> unreadMessages) {
    return unreadMessages.stream()
        .filter(message -> history.getResult(message) == Result.STORED)
        .map(message -> history.getBurst(message).sent())
        .filter(sent -> subscription.opened.kind().matchesChannel(sent.channel()))
        .mapToInt(sent -> sent.time())
        .reduce(subscription.getLastTime(), Math::min);
  }

  /** The history of a wiped server begins at a peer's baseline, whatever the subscriber's lag. */
  private boolean isPermittedAtServer(int server, long lagBytes, int cursorTime, int time) {
    int start = cursorTime - topology.recoveryMillis;
    if (!history.hasTrimmed(server)) {
      return false;
    }
    if (topology.findLastWipe(server, start, time).isPresent()) {
      return true;
    }
    return history.getStatuses(server).stream()
        .filter(status -> start <= status.time())
        .filter(status -> status.time() <= time + LivenessChecker.TIMEOUT_MILLIS)
        .anyMatch(status -> 2 * lagBytes >= status.budgetBytes() - status.pinnedBytes());
  }

  /**
   * Returns what each publisher sent between its last message in the subscription and {@code time}.
   */
  private List<Integer> listUnreadMessages(Subscription subscription, int time) {
    Map<Integer, Integer> lastMessages = new HashMap<>();
    for (int offset = 0; offset < subscription.getCount(); offset++) {
      int message = subscription.getMessage(offset);
      lastMessages.put(history.getBurst(message).getPublisher(), message);
    }
    return history.bursts.stream()
        .filter(burst -> burst.sent().time() <= time)
        .flatMapToInt(
            burst ->
                burst
                    .getMessages()
                    .filter(
                        message -> message > lastMessages.getOrDefault(burst.getPublisher(), -1)))
        .filter(message -> history.getResult(message) != Result.REFUSED)
        .boxed()
        .toList();
  }

  private long estimateLagBytes(List<Integer> messages) {
    return messages.stream()
        .map(message -> PublisherKind.getKind(history.getBurst(message).getPublisher()))
        .mapToLong(
            kind ->
                kind == PublisherKind.FLOOD
                    ? PublisherKind.FLOOD_PAYLOAD_BYTES
                    : MEAN_PAYLOAD_BYTES)
        .sum();
  }
}
