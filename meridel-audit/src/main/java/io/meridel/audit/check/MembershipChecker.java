package io.meridel.audit.check;

import io.meridel.audit.record.Event.Status;
import io.meridel.audit.record.ServerName;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Checks that views and groups follow the components of {@code topology}. During a merge they need
 * only contain their side, which is the component in {@code exemptTopology}.
 */
record MembershipChecker(
    History history, Topology topology, Topology exemptTopology, Report report) {
  /** The manual's "about a second" for a server that has lost its link to its site's leader. */
  private static final int MAX_ABSENCE_MILLIS = 1500;

  /** The latest end of that absence, from the logged start of the link's fault. */
  private static final int REJOIN_MILLIS = 3000;

  private record Absence(int server, int start, int end) {}

  void checkSamples() {
    List<Status> samples = history.getEvents(Status.class);
    List<Absence> absences = findPermittedAbsences(samples);
    samples.forEach(status -> checkSample(status, absences));
  }

  private void checkSample(Status status, List<Absence> absences) {
    BitSet component = getHealthyComponent(topology, status);
    BitSet possible =
        topology
            .getPossibleGraph(status.requestTime() - LivenessChecker.TIMEOUT_MILLIS, status.time())
            .getComponent(status.server());
    if (status.requestTime() < 0 || component.isEmpty() || !component.equals(possible)) {
      return;
    }
    Set<String> permitted = history.getServerIds(component);
    Set<String> required = history.getServerIds(findRequiredMembers(status, absences));
    Predicate<List<String>> isValid =
        members -> permitted.containsAll(members) && members.containsAll(required);
    report.addCase(
        Check.MEMBERSHIP,
        isValid.test(history.excludeTemporaryServers(status.viewMembers())),
        () -> "expected the view " + required + " in " + status);
    // Recorders leave the group at different times after the load.
    if (status.time() < history.parameters.durationMillis()) {
      report.addCase(
          Check.GROUPS,
          isValid.test(status.groupMembers()),
          () -> "expected the group " + required + " in " + status);
    }
  }

  private static BitSet getHealthyComponent(Topology source, Status status) {
    return source
        .getHealthyGraph(status.requestTime(), status.time())
        .getComponent(status.server());
  }

  private BitSet findRequiredMembers(Status status, List<Absence> absences) {
    BitSet required = (BitSet) getHealthyComponent(exemptTopology, status).clone();
    absences.stream()
        .filter(
            absence -> absence.start() <= status.time() && status.requestTime() <= absence.end())
        .forEach(absence -> required.clear(absence.server()));
    if (!required.get(status.server())) {
      required.clear();
      required.set(status.server());
    }
    return required;
  }

  /** An absence starts at the first sample that shows it, since the fault log is less exact. */
  private List<Absence> findPermittedAbsences(List<Status> samples) {
    List<Absence> absences = new ArrayList<>();
    for (Fault fault : topology.faults) {
      int earliest = fault.start() - topology.toleranceMillis;
      int latest = fault.start() + REJOIN_MILLIS;
      for (int leader : findLeaders(samples, earliest).stream().toArray()) {
        for (int server : findCutMembers(fault, leader)) {
          String id = history.getServerId(server);
          String leaderId = history.getServerId(leader);
          Predicate<List<String>> separates =
              members -> members.contains(id) != members.contains(leaderId);
          samples.stream()
              .filter(status -> earliest <= status.time() && status.requestTime() <= latest)
              .filter(
                  status ->
                      separates.test(status.viewMembers()) || separates.test(status.groupMembers()))
              .mapToInt(Status::time)
              .min()
              .ifPresent(
                  start ->
                      absences.add(
                          new Absence(
                              server, start, Math.min(latest, start + MAX_ABSENCE_MILLIS))));
        }
      }
    }
    return absences;
  }

  /** Returns the servers whose last sample up to {@code time} has the role of leader. */
  private static BitSet findLeaders(List<Status> samples, int time) {
    BitSet leaders = new BitSet();
    samples.stream()
        .filter(status -> status.time() <= time)
        .forEachOrdered(status -> leaders.set(status.server(), status.leader()));
    return leaders;
  }

  private int[] findCutMembers(Fault fault, int leader) {
    List<ServerName> servers = history.parameters.servers();
    return IntStream.range(0, servers.size())
        .filter(
            server ->
                !fault.peers().isEmpty()
                    && fault.affectsLink(server, leader)
                    && servers.get(server).site().equals(servers.get(leader).site()))
        .toArray();
  }
}
