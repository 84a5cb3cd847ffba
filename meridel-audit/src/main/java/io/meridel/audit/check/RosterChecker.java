package io.meridel.audit.check;

import io.meridel.audit.record.Event.Status;
import java.util.List;

/** Checks that all servers followed the roster changes of a run. */
record RosterChecker(History history, Report report) {
  void checkTemporaryServers() {
    for (int server = 0; server < history.getServerCount(); server++) {
      List<Status> statuses = history.getStatuses(server);
      String observer = history.getServerId(server);
      for (String id : history.temporaryServers) {
        report.addCase(
            Check.ROSTER,
            statuses.stream().anyMatch(status -> status.viewMembers().contains(id)),
            () -> "no view of " + observer + " had the added " + id);
        report.addCase(
            Check.ROSTER,
            statuses.isEmpty() || !statuses.getLast().viewMembers().contains(id),
            () -> "the last view of " + observer + " had the retired " + id);
      }
    }
  }
}
