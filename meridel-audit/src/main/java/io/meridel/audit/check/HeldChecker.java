package io.meridel.audit.check;

import io.meridel.audit.record.Event.Outcome;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.Status;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.PublisherKind;
import java.util.Collections;

/** Checks the outcomes of new producers whose predecessor was beyond a split. */
record HeldChecker(History history, Topology topology, Report report) {
  void checkProducers() {
    for (History.Burst burst : history.bursts) {
      MessageKey cause = burst.sent().after();
      if (PublisherKind.getKind(burst.getPublisher()) == PublisherKind.CROWD && cause != null) {
        checkProducer(burst, history.findMessage(cause));
      }
    }
    report.addNote(
        "The highest heldCount of a server was "
            + history.getEvents(Status.class).stream()
                .mapToLong(Status::heldCount)
                .max()
                .orElse(0));
  }

  private void checkProducer(History.Burst burst, int cause) {
    int server = PublisherKind.getServerIndex(burst.getPublisher());
    int time = burst.sent().time();
    int deadline = time + LivenessChecker.TIMEOUT_MILLIS;
    Outcome causeOutcome = history.getOutcome(cause);
    if (causeOutcome == null
        || topology.getHealthyGraph(time, deadline).getComponent(server).cardinality() < 2
        || !Collections.disjoint(
            causeOutcome.storedOn(),
            history.getServerIds(
                topology
                    .getPossibleGraph(history.getBurst(cause).sent().time(), deadline)
                    .getComponent(server)))) {
      return;
    }
    Outcome outcome = history.getOutcome(burst.firstMessage());
    report.addCase(
        Check.HELD,
        outcome != null && outcome.time() <= deadline && isExpected(outcome, server),
        () -> history.describeMessage(burst.firstMessage()) + " had " + outcome);
  }

  private boolean isExpected(Outcome outcome, int server) {
    return outcome.result() == Result.STORED
        ? outcome.reason().equals("held")
        : outcome.reason().equals("budget_full")
            && LivenessChecker.isRefusalAllowed(history, topology, server, outcome.time());
  }
}
