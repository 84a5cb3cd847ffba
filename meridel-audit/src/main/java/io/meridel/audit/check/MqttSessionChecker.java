package io.meridel.audit.check;

import io.meridel.audit.record.Event.ConnectResult;
import io.meridel.audit.record.Event.MqttClosed;
import io.meridel.audit.record.Event.MqttConnect;
import io.meridel.audit.record.Event.Status;
import io.meridel.audit.record.Event.WillDelivered;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks the connections and wills of persistent MQTT sessions. Their messages are subject to the
 * same checks as those of any other client.
 */
final class MqttSessionChecker {
  private final History history;
  private final Topology topology;
  private final Topology exemptTopology;
  private final Report report;
  private final Map<String, Integer> closeTimes;
  private final Set<String> connectionsWithWill;
  private final int endTime;

  MqttSessionChecker(History history, Topology topology, Topology exemptTopology, Report report) {
    this.history = history;
    this.topology = topology;
    this.exemptTopology = exemptTopology;
    this.report = report;
    closeTimes =
        history.getEvents(MqttClosed.class).stream()
            .collect(Collectors.toMap(MqttClosed::connection, MqttClosed::time));
    connectionsWithWill =
        history.getEvents(WillDelivered.class).stream()
            .map(WillDelivered::connection)
            .collect(Collectors.toSet());
    endTime =
        IntStream.range(0, history.getServerCount())
            .map(
                server ->
                    history.getStatuses(server).stream().mapToInt(Status::time).max().orElse(0))
            .min()
            .orElse(0);
  }

  void checkSessions() {
    history.getEvents(MqttConnect.class).stream()
        .collect(Collectors.groupingBy(MqttConnect::client))
        .values()
        .forEach(this::checkSession);
    report.addNote(connectionsWithWill.size() + " wills were delivered");
  }

  private void checkSession(List<MqttConnect> connects) {
    MqttConnect previous = null;
    // A CONNECT that failed at the client may have moved the session.
    BitSet possibleOwners = new BitSet();
    for (MqttConnect connect : connects) {
      possibleOwners.set(connect.server());
      if (connect.result() == ConnectResult.FAILED) {
        BitSet component =
            exemptTopology
                .getHealthyGraph(connect.requestTime(), connect.time())
                .getComponent(connect.server());
        report.addCase(
            Check.MQTT_RESUME,
            component.cardinality() < 2 || !possibleOwners.stream().allMatch(component::get),
            () -> "no fault explains " + connect);
        continue;
      }
      if (previous != null) {
        checkMove(previous, connect);
      }
      previous = connect;
      possibleOwners.clear();
      possibleOwners.set(connect.server());
    }
  }

  private void checkMove(MqttConnect previous, MqttConnect next) {
    report.addCase(
        Check.MQTT_RESUME,
        next.result() == ConnectResult.SESSION_PRESENT
            || hasTrimmedBy(previous.server(), next.time())
            || hasTrimmedBy(next.server(), next.time()),
        () -> next + " lost the session of " + previous);
    int closeTime = closeTimes.getOrDefault(previous.connection(), Math.max(endTime, next.time()));
    if (closeTime <= next.requestTime()) {
      return;
    }
    int timeout = LivenessChecker.TIMEOUT_MILLIS;
    // A power loss ends the connection at the server, but sends the idle client no packet.
    boolean lostPower =
        topology
            .findFaults(previous.server(), previous.time(), next.time() + timeout)
            .anyMatch(
                fault ->
                    fault.kind() == Fault.Kind.POWER && fault.start() > previous.requestTime());
    report.addCase(
        Check.TAKEOVER,
        lostPower
            || IntStream.iterate(
                    next.time(), time -> time + timeout < closeTime, time -> time + 1000)
                .noneMatch(
                    time ->
                        exemptTopology
                            .getHealthyGraph(time, time + timeout)
                            .getComponent(next.server())
                            .get(previous.server())),
        () -> previous + " was open until " + closeTime + " ms, despite " + next);
    if (!mayBeSplit(previous.server(), next, closeTime)) {
      report.addCase(
          Check.WILLS,
          !connectionsWithWill.contains(previous.connection()),
          () -> "the will of " + previous + " was published, despite " + next);
    }
  }

  private boolean hasTrimmedBy(int server, int time) {
    return history.getStatuses(server).stream()
        .anyMatch(
            status -> status.trimmed() && status.time() <= time + LivenessChecker.TIMEOUT_MILLIS);
  }

  /** A server on another side of a split cannot know that the client has moved. */
  private boolean mayBeSplit(int server, MqttConnect next, int closeTime) {
    return topology.faults.stream()
        .anyMatch(
            fault ->
                !fault.peers().isEmpty()
                    && fault.affectsLink(server, next.server())
                    && fault.start() - topology.toleranceMillis <= closeTime
                    && closeTime - topology.toleranceMillis <= fault.end());
  }
}
