package io.meridel.audit.check;

import io.meridel.audit.record.Event;
import io.meridel.audit.record.Event.Anomaly;
import io.meridel.audit.record.Event.Closed;
import io.meridel.audit.record.Event.Delivered;
import io.meridel.audit.record.Event.Opened;
import io.meridel.audit.record.Event.Outcome;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.Sent;
import io.meridel.audit.record.Event.Started;
import io.meridel.audit.record.Event.Status;
import io.meridel.audit.record.Event.Subscribed;
import io.meridel.audit.record.Event.ViewChanged;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.PublisherKind;
import io.meridel.audit.record.SubscriberKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The merged records of a run. Each sent message has an index, and a burst's are consecutive. */
final class History {
  static final int NEVER = Integer.MAX_VALUE;

  /** The largest difference between the clocks of two recorders. */
  static final int CLOCK_ERROR_MILLIS = 100;

  record Burst(Sent sent, int firstMessage) {
    int getEndMessage() {
      return firstMessage + sent.count();
    }

    IntStream getMessages() {
      return IntStream.range(firstMessage, getEndMessage());
    }

    int getPublisher() {
      return sent.first().publisher();
    }

    /** Returns the accepting server, or -1 if the publisher changes servers. */
    int getOrigin() {
      return PublisherKind.getKind(getPublisher()).isPinned()
          ? PublisherKind.getServerIndex(getPublisher())
          : -1;
    }
  }

  final Started parameters;

  /** The ids of servers without a record, which were added and retired during the load. */
  final List<String> temporaryServers;

  /** In the order of their scheduled times. */
  final List<Burst> bursts = new ArrayList<>();

  final Map<String, Subscription> subscriptions = new LinkedHashMap<>();

  /** The messages that any subscription received. */
  final BitSet deliveredMessages = new BitSet();

  /**
   * By server index, the times at which {@code pinnedBytes} exceeded half of the space above the
   * reserve, which is 7/16 of the budget.
   */
  final List<NavigableSet<Integer>> halfPinnedTimes;

  private final List<Event> otherEvents = new ArrayList<>();
  private final Map<Class<?>, List<Event>> eventsByType = new HashMap<>();
  private final List<Burst> burstByMessage = new ArrayList<>();
  private final Map<Integer, List<Integer>> messagesByPublisher = new HashMap<>();
  private final @Nullable Outcome[] outcomes;
  private final int[][] deliveryTimes;

  /** {@code source} passes all events to its argument, and is called twice. */
  History(Consumer<Consumer<Event>> source, List<String> temporaryServers) {
    this.temporaryServers = temporaryServers;
    source.accept(
        event -> {
          if (event instanceof Sent sent) {
            addBurst(sent);
          }
        });
    bursts.sort(Comparator.comparingInt(burst -> burst.sent().time()));
    outcomes = new Outcome[getMessageCount()];
    source.accept(this::addEvent);
    parameters =
        getEvents(Started.class).stream()
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("found no readable record"));
    deliveryTimes = new int[getServerCount()][];
    Arrays.setAll(deliveryTimes, this::computeDeliveryTimes);
    halfPinnedTimes = findHalfPinnedTimes();
  }

  private void addBurst(Sent sent) {
    Burst burst = new Burst(sent, getMessageCount());
    List<Integer> messages =
        messagesByPublisher.computeIfAbsent(burst.getPublisher(), _ -> new ArrayList<>());
    if (sent.first().serial() != messages.size() + 1) {
      throw new IllegalArgumentException(
          "more than one record has publisher "
              + burst.getPublisher()
              + "; pass the records of one run, each once");
    }
    bursts.add(burst);
    for (int index = 0; index < sent.count(); index++) {
      messages.add(getMessageCount());
      burstByMessage.add(burst);
    }
  }

  private void addEvent(Event event) {
    switch (event) {
      case Sent _ -> {}
      case Outcome outcome -> {
        for (int index = 0; index < outcome.count(); index++) {
          outcomes[
                  findMessage(
                      new MessageKey(
                          outcome.first().publisher(), outcome.first().serial() + index))] =
              outcome;
        }
      }
      case Opened opened -> subscriptions.put(opened.subscription(), new Subscription(opened));
      case Delivered delivered ->
          getSubscription(delivered.subscription())
              .addDeliveries(delivered, key -> resolveDelivery(delivered, key));
      case ViewChanged view -> getSubscription(view.subscription()).addEntry(view);
      case Subscribed subscribed ->
          getSubscription(subscribed.subscription()).subscribedTime = subscribed.time();
      case Closed closed -> getSubscription(closed.subscription()).closed = closed;
      default -> otherEvents.add(event);
    }
  }

  private int resolveDelivery(Delivered delivered, MessageKey key) {
    int message = findMessage(key);
    if (message < 0) {
      otherEvents.add(
          new Anomaly(
              delivered.time(), delivered.subscription(), "no record has a send of " + key));
    } else {
      deliveredMessages.set(message);
    }
    return message;
  }

  private int[] computeDeliveryTimes(int server) {
    int[] times = new int[getMessageCount()];
    Arrays.fill(times, NEVER);
    for (Subscription subscription : findSubscriptions(server, SubscriberKind.PINNED)) {
      subscription.forEachDelivery(
          (message, time) -> times[message] = Math.min(times[message], time));
    }
    return times;
  }

  /** Returns the index of the message, or -1 if it was never sent. */
  int findMessage(MessageKey key) {
    List<Integer> messages = messagesByPublisher.getOrDefault(key.publisher(), List.of());
    return key.serial() >= 1 && key.serial() <= messages.size()
        ? messages.get(key.serial() - 1)
        : -1;
  }

  int getMessageCount() {
    return burstByMessage.size();
  }

  int getServerCount() {
    return parameters.servers().size();
  }

  String getServerId(int server) {
    return parameters.servers().get(server).id();
  }

  Set<String> getServerIds(BitSet servers) {
    return servers.stream()
        .mapToObj(this::getServerId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  List<String> excludeTemporaryServers(List<String> serverIds) {
    return serverIds.stream().filter(id -> !temporaryServers.contains(id)).toList();
  }

  Burst getBurst(int message) {
    return burstByMessage.get(message);
  }

  @Nullable Outcome getOutcome(int message) {
    return outcomes[message];
  }

  Result getResult(int message) {
    Outcome outcome = outcomes[message];
    return outcome == null ? Result.UNKNOWN : outcome.result();
  }

  int getOutcomeTime(int message) {
    Outcome outcome = outcomes[message];
    return outcome == null ? NEVER : outcome.time();
  }

  int getDeliveryTime(int server, int message) {
    return deliveryTimes[server][message];
  }

  /**
   * Returns the offset of the first message that was sent after {@code time}. Unlike a callback's
   * time, this proves that the server delivered it, and all that follows, after {@code time}.
   */
  int findOffsetAfter(Subscription subscription, int time) {
    return IntStream.range(0, subscription.getCount())
        .filter(offset -> getBurst(subscription.getMessage(offset)).sent().time() > time)
        .findFirst()
        .orElse(subscription.getCount());
  }

  Subscription getSubscription(String name) {
    return Objects.requireNonNull(subscriptions.get(name), name);
  }

  List<Subscription> findSubscriptions(int server, SubscriberKind kind) {
    return subscriptions.values().stream()
        .filter(
            subscription ->
                subscription.opened.server() == server && subscription.opened.kind() == kind)
        .toList();
  }

  /** Returns events that belong to no burst and no subscription, in each record's order. */
  <T extends Event> List<T> getEvents(Class<T> type) {
    return eventsByType
        .computeIfAbsent(type, _ -> otherEvents.stream().filter(type::isInstance).toList())
        .stream()
        .map(type::cast)
        .toList();
  }

  List<Status> getStatuses(int server) {
    return getEvents(Status.class).stream().filter(status -> status.server() == server).toList();
  }

  /**
   * Returns the times at which some log was half full, below which no server trims. A log that was
   * trimmed before the run counts as full at its first sample.
   */
  NavigableSet<Integer> findHalfUsedTimes() {
    NavigableSet<Integer> times = new TreeSet<>();
    BitSet sampledServers = new BitSet();
    for (Status status : getEvents(Status.class)) {
      if (status.usedBytes() >= status.budgetBytes() / 2
          || (status.trimmed() && !sampledServers.get(status.server()))) {
        times.add(status.time());
      }
      sampledServers.set(status.server());
    }
    return times;
  }

  private List<NavigableSet<Integer>> findHalfPinnedTimes() {
    List<NavigableSet<Integer>> times = new ArrayList<>();
    for (int server = 0; server < getServerCount(); server++) {
      times.add(new TreeSet<>());
    }
    for (Status status : getEvents(Status.class)) {
      if (status.pinnedBytes() * 16 > status.budgetBytes() * 7) {
        times.get(status.server()).add(status.time());
      }
    }
    return times;
  }

  /** Returns whether the server had a higher budget in the 5 s before {@code status}. */
  boolean isLoweringBudget(Status status) {
    return getStatuses(status.server()).stream()
        .filter(earlier -> earlier.time() < status.time())
        .filter(earlier -> status.requestTime() - earlier.time() <= LivenessChecker.TIMEOUT_MILLIS)
        .anyMatch(
            earlier ->
                earlier.budgetBytes() > status.budgetBytes()
                    && earlier.budgetBytes() >= status.usedBytes());
  }

  boolean hasTrimmed(int server) {
    return getStatuses(server).stream().anyMatch(Status::trimmed);
  }

  String describeMessage(int message) {
    Burst burst = getBurst(message);
    return "%s/%s#%d (sent at %d ms)"
        .formatted(
            getServerId(PublisherKind.getServerIndex(burst.getPublisher())),
            PublisherKind.getKind(burst.getPublisher()),
            burst.sent().first().serial() + message - burst.firstMessage(),
            burst.sent().time());
  }
}
