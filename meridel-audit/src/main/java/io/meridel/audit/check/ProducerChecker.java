package io.meridel.audit.check;

import io.meridel.audit.record.Event.NameReused;
import io.meridel.audit.record.PublisherKind;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks the ids and last numbers of messages under reused producer names. Their delivery is
 * subject to the same checks as that of any other message.
 */
record ProducerChecker(History history, Topology topology, Report report) {
  void checkReusedNames() {
    Map<String, NameReused> firstById = new HashMap<>();
    Map<String, NameReused> firstByNumber = new HashMap<>();
    int reusedCount = 0;
    int splitCount = 0;
    for (NameReused event : history.getEvents(NameReused.class)) {
      NameReused sameId = firstById.putIfAbsent(event.id(), event);
      report.addCase(Check.PRODUCERS, sameId == null, () -> event + " has the id of " + sameId);
      if (event.resendAnswer() != null) {
        report.addCase(
            Check.PRODUCERS,
            event.resendAnswer().equals(event.id()),
            () -> "resendAnswer differs from id in " + event);
      }
      if (event.lastSequence() != null
          && topology
              .findFaults(getServer(event), event.start(), event.end())
              .findAny()
              .isEmpty()) {
        report.addCase(
            Check.PRODUCERS,
            event.lastSequence() >= event.sequence(),
            () -> "lastSequence is below sequence in " + event);
      }
      NameReused sameNumber =
          firstByNumber.putIfAbsent(event.producer() + ":" + event.sequence(), event);
      if (sameNumber != null) {
        reusedCount++;
        splitCount += isAcrossSplit(sameNumber, event) ? 1 : 0;
      }
    }
    report.addNote(
        "%d messages were stored under a number in use, at least %d of them across a split"
            .formatted(reusedCount, splitCount));
  }

  private boolean isAcrossSplit(NameReused first, NameReused second) {
    return !topology
        .getPossibleGraph(
            Math.min(first.start(), second.start()), Math.max(first.end(), second.end()))
        .getComponent(getServer(first))
        .get(getServer(second));
  }

  private static int getServer(NameReused event) {
    return PublisherKind.getServerIndex(event.message().publisher());
  }
}
