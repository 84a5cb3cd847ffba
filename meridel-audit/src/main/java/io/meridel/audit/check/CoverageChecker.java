package io.meridel.audit.check;

import io.meridel.audit.record.Event.IdleResumed;
import io.meridel.audit.record.Event.Overloaded;
import io.meridel.audit.record.Event.QuietPeriod;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.Stable;
import io.meridel.audit.record.Event.StateRead;
import io.meridel.audit.record.Event.Status;
import io.meridel.audit.record.Event.WillDelivered;
import io.meridel.audit.record.PublisherKind;
import io.meridel.audit.record.SubscriberKind;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Checks that each client worked, since the other checks find no fault in one that never did. */
record CoverageChecker(History history, Topology topology, Report report) {
  void checkClients() {
    BitSet publishers = new BitSet();
    history.bursts.stream()
        .filter(burst -> history.getResult(burst.firstMessage()) == Result.STORED)
        .forEach(burst -> publishers.set(burst.getPublisher()));
    for (int server = 0; server < history.getServerCount(); server++) {
      for (PublisherKind kind : PublisherKind.values()) {
        requireEvent(
            publishers.get(kind.getPublisherIndex(server))
                || (kind == PublisherKind.FLOOD && history.getEvents(Overloaded.class).isEmpty()),
            server,
            "acknowledgement for the publisher " + kind);
      }
      for (SubscriberKind kind : SubscriberKind.values()) {
        requireEvent(
            hasDelivery(server, kind)
                || (kind == SubscriberKind.REPLAY && mayHaveNoHistory(server)),
            server,
            "delivery to the subscriber " + kind);
      }
      checkStatusGaps(server);
      checkQuietSubscribers(server);
      checkStateReads(server);
    }
    report.addCase(
        Check.COVERAGE,
        !history.getEvents(WillDelivered.class).isEmpty(),
        () -> "no will was delivered");
    report.addCase(
        Check.COVERAGE,
        !history.getEvents(Stable.class).isEmpty(),
        () -> "no awaitStable completed");
  }

  private void checkQuietSubscribers(int server) {
    requireEvent(
        history.getEvents(QuietPeriod.class).stream()
            .anyMatch(period -> period.server() == server && period.advanced()),
        server,
        "progress of a filtered cursor");
    requireEvent(
        history.getEvents(IdleResumed.class).stream().anyMatch(idle -> idle.server() == server),
        server,
        "attachment to the idle durable subscription");
  }

  private void checkStateReads(int server) {
    requireEvent(
        history.getEvents(StateRead.class).stream()
            .anyMatch(
                read -> read.server() == server && read.converged() && !read.values().isEmpty()),
        server,
        "final retained state");
  }

  private boolean hasDelivery(int server, SubscriberKind kind) {
    return history.findSubscriptions(server, kind).stream()
        .anyMatch(subscription -> subscription.getCount() > 0);
  }

  /**
   * Trimming can move the history floor to the head. Another server must show that replay works.
   */
  private boolean mayHaveNoHistory(int server) {
    return history.hasTrimmed(server)
        && IntStream.range(0, history.getServerCount())
            .anyMatch(other -> hasDelivery(other, SubscriberKind.REPLAY));
  }

  private void checkStatusGaps(int server) {
    List<Status> statuses = history.getStatuses(server);
    for (int index = 1; index < statuses.size(); index++) {
      int start = statuses.get(index - 1).time();
      int end = statuses.get(index).time();
      int timeout = LivenessChecker.TIMEOUT_MILLIS;
      requireEvent(
          IntStream.iterate(start, time -> time + timeout < end, time -> time + 1000)
              .noneMatch(time -> topology.isHealthy(server, time, time + timeout)),
          server,
          "status from " + start + " to " + end + " ms");
    }
  }

  private void requireEvent(boolean present, int server, String description) {
    report.addCase(
        Check.COVERAGE,
        present,
        () -> "the record of " + history.getServerId(server) + " has no " + description);
  }
}
