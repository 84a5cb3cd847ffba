package io.meridel.audit.check;

import io.meridel.audit.record.Event.Closed;
import io.meridel.audit.record.Event.FilterChanged;
import io.meridel.audit.record.Event.IdleResumed;
import io.meridel.audit.record.Event.QuietPeriod;
import io.meridel.audit.record.Event.Reattached;
import io.meridel.audit.record.Event.Status;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Checks cursors across changed filters, retired servers and periods without a matching message.
 */
record CursorChecker(History history, Topology topology, Report report) {
  void checkCursors() {
    for (FilterChanged change : history.getEvents(FilterChanged.class)) {
      report.addCase(Check.FILTERS, !change.accepted(), change::toString);
    }
    history.getEvents(Reattached.class).forEach(this::checkReattachment);
    history.getEvents(QuietPeriod.class).forEach(this::checkQuietPeriod);
    history.getEvents(IdleResumed.class).forEach(this::checkIdleSubscription);
    report.addNote(
        IntStream.range(0, history.getServerCount()).filter(history::hasTrimmed).count()
            + " logs were trimmed");
  }

  private void checkReattachment(Reattached event) {
    List<Integer> expected =
        IntStream.rangeClosed(event.acknowledgedCount() + 1, event.storedCount()).boxed().toList();
    report.addCase(
        Check.RETIREMENT,
        event.error().isEmpty() && event.serials().equals(expected),
        () ->
            "%s expected the serials %d to %d in order, and got %d from %s with error '%s'"
                .formatted(
                    event.name(),
                    event.acknowledgedCount() + 1,
                    event.storedCount(),
                    event.serials().size(),
                    event.serials().stream().limit(1).toList(),
                    event.error()));
  }

  private void checkQuietPeriod(QuietPeriod period) {
    if (!period.error().isEmpty()) {
      report.addCase(
          Check.QUIET,
          isTrimmed(period.server(), period.error())
              && !topology.isHealthy(period.server(), period.cursorTime(), period.end()),
          period::toString);
    } else if (topology.isHealthy(period.server(), period.start(), period.end())
        && hasDelivered(
            period.server(), period.start(), period.end() - LivenessChecker.TIMEOUT_MILLIS)) {
      report.addCase(Check.QUIET, period.advanced(), period::toString);
    }
  }

  private boolean hasDelivered(int server, int start, int end) {
    return history.getStatuses(server).stream()
            .filter(status -> start <= status.requestTime() && status.time() <= end)
            .mapToLong(Status::deliveredCount)
            .distinct()
            .count()
        > 1;
  }

  /** A wiped server that adopts a baseline has no history after the subscription's cursor. */
  private void checkIdleSubscription(IdleResumed idle) {
    report.addCase(
        Check.QUIET,
        idle.error().isEmpty()
            ? idle.endMarkerCount() == history.getServerCount()
            : isTrimmed(idle.server(), idle.error())
                && topology.findLastWipe(idle.server(), 0, History.NEVER).isPresent(),
        idle::toString);
    List<Status> pinnedSamples =
        history.getStatuses(idle.server()).stream()
            .filter(status -> history.halfPinnedTimes.get(idle.server()).contains(status.time()))
            .filter(
                status ->
                    status.pinnedBy().size() == 1
                        && status.pinnedBy().getFirst().contains(idle.name())
                        && !history.isLoweringBudget(status))
            .toList();
    report.addCase(
        Check.QUIET,
        pinnedSamples.isEmpty(),
        () -> "a subscription without matches pins half of the log in " + pinnedSamples.getFirst());
  }

  private boolean isTrimmed(int server, String error) {
    return error.equals(Closed.CURSOR_TRIMMED) && history.hasTrimmed(server);
  }
}
