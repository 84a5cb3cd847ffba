package io.meridel.audit.check;

import io.meridel.audit.record.Event;
import io.meridel.audit.record.Event.Context;
import io.meridel.audit.record.Event.Delivered;
import io.meridel.audit.record.Event.Finished;
import io.meridel.audit.record.Event.Opened;
import io.meridel.audit.record.Event.Outcome;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.Sent;
import io.meridel.audit.record.Event.Started;
import io.meridel.audit.record.Event.Status;
import io.meridel.audit.record.Event.ViewChanged;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.PublisherKind;
import io.meridel.audit.record.ServerName;
import io.meridel.audit.record.SubscriberKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A valid record of the servers a, b and c, of which b and c share a site. In it a test plants one
 * violation. HOLD is sent at a. RELEASE is sent at b, which has delivered HOLD. CREW is concurrent
 * with both.
 */
final class SampleRun {
  static final List<String> SERVER_IDS = List.of("a", "b", "c");
  static final Started PARAMETERS = createHeader(0, false);
  static final MessageKey HOLD = new MessageKey(PublisherKind.PINNED.getPublisherIndex(0), 1);
  static final MessageKey RELEASE = new MessageKey(PublisherKind.PINNED.getPublisherIndex(1), 1);
  static final MessageKey CREW = new MessageKey(PublisherKind.MQTT5.getPublisherIndex(2), 1);
  static final int SEND_TIME = 20_000;

  final Map<MessageKey, Sent> sends = new LinkedHashMap<>();
  final Map<MessageKey, Outcome> outcomes = new LinkedHashMap<>();

  /** The deliveries of the subscriptions that do not get all stored messages in sending order. */
  final Map<String, List<MessageKey>> orders = new HashMap<>();

  final List<Event> extraEvents = new ArrayList<>();
  final List<String> faultLog = new ArrayList<>();
  final List<String> temporaryServers = new ArrayList<>();
  final int[] deliveryTimes = {SEND_TIME + 100, SEND_TIME + 100, SEND_TIME + 100};
  UnaryOperator<Event> eventEditor = UnaryOperator.identity();
  boolean promptAcknowledgements;

  SampleRun() {
    addSend(HOLD, 0, null, null);
    addSend(RELEASE, 0, new Context("b/PINNED", 1), null);
    addSend(CREW, 0, null, null);
  }

  private static Started createHeader(int server, boolean promptAcknowledgements) {
    return new Started(
        1_800_000_000,
        100_000,
        1,
        promptAcknowledgements,
        SERVER_IDS.stream()
            .map(id -> new ServerName(id, id.equals("a") ? "site-a" : "site-bc"))
            .toList(),
        server);
  }

  static Status createStatus(int time, long deliveredCount, long stableCount) {
    return new Status(
        time,
        time,
        0,
        deliveredCount,
        stableCount,
        0,
        10,
        100,
        10,
        List.of(),
        false,
        false,
        SERVER_IDS,
        SERVER_IDS);
  }

  static Status createLogStatus(int time, int server, int usedPercent, boolean trimmed) {
    return createUsageStatus(time, server, usedPercent, 0, List.of(), trimmed);
  }

  static Status createPinnedStatus(
      int time, int server, int usedPercent, int pinnedPercent, String... pinnedBy) {
    return createUsageStatus(time, server, usedPercent, pinnedPercent, List.of(pinnedBy), false);
  }

  private static Status createUsageStatus(
      int time,
      int server,
      int usedPercent,
      int pinnedPercent,
      List<String> pinnedBy,
      boolean trimmed) {
    return new Status(
        time,
        time,
        server,
        0,
        0,
        0,
        usedPercent,
        100,
        pinnedPercent,
        pinnedBy,
        trimmed,
        false,
        SERVER_IDS,
        SERVER_IDS);
  }

  static Status createViewStatus(int time, int server, boolean leader, String... members) {
    return new Status(
        time,
        time,
        server,
        0,
        0,
        0,
        10,
        100,
        10,
        List.of(),
        false,
        leader,
        List.of(members),
        SERVER_IDS);
  }

  void addSend(MessageKey key, int channel, Context context, MessageKey after) {
    sends.put(key, new Sent(SEND_TIME, key, 1, channel, 0, context, after));
    setOutcome(key, Result.STORED, "a", "b");
  }

  void setOutcome(MessageKey key, Result result, String... storedOn) {
    outcomes.put(key, new Outcome(SEND_TIME + 10, key, 1, result, "", List.of(storedOn)));
  }

  /** Adds a subscription at server a. */
  void addSubscription(SubscriberKind kind, boolean complete, MessageKey... order) {
    extraEvents.add(new Opened("a/" + kind, 0, kind, complete));
    extraEvents.add(createDeliveries(0, "a/" + kind, List.of(order)));
  }

  private Delivered createDeliveries(int server, String subscription, List<MessageKey> order) {
    Map<Integer, Integer> lastSerials = new HashMap<>();
    List<Integer> runs = new ArrayList<>();
    for (MessageKey key : order) {
      runs.addAll(
          List.of(
              key.publisher(), key.serial() - 1 - lastSerials.getOrDefault(key.publisher(), 0), 1));
      lastSerials.put(key.publisher(), key.serial());
    }
    return new Delivered(deliveryTimes[server], subscription, "v1", runs);
  }

  List<Event> buildEvents() {
    List<MessageKey> stored =
        sends.keySet().stream().filter(key -> outcomes.get(key).result() == Result.STORED).toList();
    List<Event> events = new ArrayList<>(sends.values());
    events.addAll(outcomes.values());
    for (int server = 0; server < SERVER_IDS.size(); server++) {
      events.add(createHeader(server, promptAcknowledgements));
      events.add(createLogStatus(0, server, 10, false));
      for (SubscriberKind kind :
          List.of(SubscriberKind.PINNED, SubscriberKind.REPLAY, SubscriberKind.VIEWS)) {
        String name = SERVER_IDS.get(server) + "/" + kind;
        events.add(new Opened(name, server, kind, true));
        Delivered deliveries = createDeliveries(server, name, orders.getOrDefault(name, stored));
        events.addAll(
            kind != SubscriberKind.VIEWS
                ? List.of(deliveries)
                : List.of(
                    new ViewChanged(0, name, false, "v1", SERVER_IDS, false),
                    deliveries,
                    new ViewChanged(0, name, true, "v2", SERVER_IDS, false),
                    new ViewChanged(0, name, false, "v2", SERVER_IDS, false)));
      }
      events.add(new Finished(server));
    }
    events.addAll(extraEvents);
    events.replaceAll(eventEditor);
    return events;
  }

  Topology createTopology() {
    return new Topology(
        Fault.parseLog(faultLog, PARAMETERS, temporaryServers), SERVER_IDS.size(), 2000, 10_000);
  }

  List<Check> findFailedChecks() {
    Report report = new Report(1);
    CheckCommand.checkHistory(
        new History(buildEvents()::forEach, temporaryServers), createTopology(), report);
    return report.getFailedChecks();
  }
}
