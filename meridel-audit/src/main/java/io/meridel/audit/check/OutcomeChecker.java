package io.meridel.audit.check;

import io.meridel.audit.record.Event.Compared;
import io.meridel.audit.record.Event.Outcome;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.PublisherKind;
import io.meridel.audit.record.SubscriberKind;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks what publishers were told: P1, P2, refusals and token comparisons. */
record OutcomeChecker(History history, Topology topology, Report report) {
  void checkOutcomes() {
    Map<String, Integer> counts = new TreeMap<>();
    IntStream.range(0, history.getMessageCount())
        .forEach(
            message -> {
              Outcome outcome = history.getOutcome(message);
              String label =
                  history.getResult(message) + " " + (outcome == null ? "" : outcome.reason());
              counts.merge(label.strip().toLowerCase(Locale.ROOT), 1, Integer::sum);
              if (outcome == null) {
                report.addCase(
                    Check.P7,
                    false,
                    () -> history.describeMessage(message) + " never had a final outcome");
              } else if (outcome.result() == Result.STORED) {
                report.addCase(
                    Check.P1,
                    isAcknowledgementPossible(history.getBurst(message), outcome),
                    () -> history.describeMessage(message) + " had " + outcome);
              } else if (outcome.result() == Result.REFUSED
                  && !outcome.reason().equals(Outcome.NOT_CONNECTED)) {
                report.addCase(
                    Check.P9_REFUSAL,
                    !history.deliveredMessages.get(message),
                    () -> history.describeMessage(message) + " was delivered despite " + outcome);
              }
            });
    report.addNote("Outcomes: " + counts);
    IntStream.range(0, history.getServerCount()).forEach(this::checkFinalLog);
    for (Compared compared : history.getEvents(Compared.class)) {
      report.addCase(
          Check.TOKENS,
          compared.order().equals("AFTER")
              || (!compared.dependent() && compared.order().equals("CONCURRENT")),
          compared::toString);
    }
  }

  private boolean isAcknowledgementPossible(History.Burst burst, Outcome outcome) {
    PublisherKind kind = PublisherKind.getKind(burst.getPublisher());
    boolean namesServers = !kind.usesMqtt();
    Topology.Graph graph = topology.getPossibleGraph(burst.sent().time(), outcome.time());
    IntStream origins =
        kind.isPinned()
            ? IntStream.of(burst.getOrigin())
            : IntStream.range(0, history.getServerCount());
    return origins.anyMatch(
        origin ->
            graph.getComponent(origin).stream()
                        .filter(
                            server ->
                                !namesServers
                                    || outcome.storedOn().contains(history.getServerId(server)))
                        .count()
                    + history.temporaryServers.stream().filter(outcome.storedOn()::contains).count()
                >= 2);
  }

  /** A trimmed log cannot show a message, so there its delivery to any subscriber suffices. */
  private void checkFinalLog(int server) {
    boolean trimmed = history.hasTrimmed(server);
    for (Subscription replay : history.findSubscriptions(server, SubscriberKind.REPLAY)) {
      int[] positions = replay.computePositions(history.getMessageCount());
      IntStream.range(0, positions.length)
          .filter(message -> history.getResult(message) == Result.STORED)
          .forEach(
              message ->
                  report.addCase(
                      Check.P2,
                      positions[message] > 0 || (trimmed && history.deliveredMessages.get(message)),
                      () -> replay.getName() + " lacks " + history.describeMessage(message)));
    }
  }
}
