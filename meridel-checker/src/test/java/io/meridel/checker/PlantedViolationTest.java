package io.meridel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each check passes a correct history and fails one with a planted violation. */
class PlantedViolationTest {
  private static final List<String> TWO_SERVERS = List.of("a", "b");

  private final Violations violations = new Violations();
  private final PromiseChecks checks = new PromiseChecks(violations);
  private final SenderHistory holder = new SenderHistory(0, 4, violations);
  private final SenderHistory releaser = new SenderHistory(1, 4, violations);
  private final SubscriberHistory first = SubscriberHistory.createComplete("first", 2, violations);
  private final SubscriberHistory second =
      SubscriberHistory.createComplete("second", 2, violations);

  @Test
  void acceptsConcurrentMessagesInEitherOrder() {
    Stamp hold = send(holder);
    Stamp concurrent = send(releaser);
    releaser.recordObservation(0, 1);
    Stamp release = send(releaser);
    holder.recordStored(1, TWO_SERVERS, false);
    releaser.recordStored(2, TWO_SERVERS, true);
    deliverInView(first, "v2", hold, concurrent, release);
    deliverInView(second, "v2", concurrent, hold, release);
    checks.checkFinalRecord(mergeRecords());
    assertBroken();
    assertThat(mergeRecords().deliveredSets())
        .singleElement()
        .matches(set -> set.subscriberCount() == 2);
    assertThat(mergeRecords().viewSets()).hasSize(1);
  }

  @Test
  void detectsAcknowledgementFromOneDisk() {
    checks.checkTwoCopies("m", TWO_SERVERS);
    assertBroken();
    checks.checkTwoCopies("m", List.of("a", "a"));
    holder.recordStored(send(holder).getCounter(), List.of("a", "a"), false);
    assertBroken(Promise.P1, Promise.P1);
  }

  @Test
  void detectsLossAtEveryServer() {
    holder.recordStored(send(holder).getCounter(), TWO_SERVERS, false);
    checks.checkFinalRecord(mergeRecords());
    assertBroken(Promise.P2);
  }

  @Test
  void detectsReleaseBeforeHold() {
    Stamp hold = send(holder);
    releaser.recordObservation(0, 1);
    Stamp release = send(releaser);
    deliver(first, release, hold);
    deliver(SubscriberHistory.createSparse("sparse", 2, violations), release, hold);
    assertBroken(Promise.P3, Promise.P3);
  }

  @Test
  void detectsGapOnlyInCompleteHistory() {
    send(holder);
    Stamp later = send(holder);
    deliver(SubscriberHistory.createSparse("sparse", 2, violations), later);
    assertBroken();
    deliver(first, later);
    assertBroken(Promise.P3);
  }

  @Test
  void repeatsObservationsOfRefusedMessage() {
    releaser.recordObservation(0, send(holder).getCounter());
    releaser.recordRefused(send(releaser).getCounter());
    deliver(first, send(releaser));
    assertBroken(Promise.P3);
  }

  @Test
  void detectsDuplicateAndRewind() {
    Stamp hold = send(holder);
    deliver(first, hold);
    deliver(
        SubscriberHistory.restore(first.toRecord().deliveredSets().getFirst(), violations), hold);
    checks.checkNoRewind("a", 5, 5);
    checks.checkNoRewind("a", 5, 4);
    assertBroken(Promise.P4, Promise.P4);
  }

  @Test
  void detectsUnknownClient() {
    deliver(first, send(new SenderHistory(2, 1, violations)));
    assertBroken(Promise.P4);
  }

  @Test
  void detectsSkippedHeldMessage() {
    holder.recordStored(send(holder).getCounter(), TWO_SERVERS, true);
    checks.checkHeldDelivered(mergeRecords());
    assertBroken(Promise.P5);
  }

  @Test
  void detectsOneSlowIntervalInFastRun() {
    LatencyHistory latency = new LatencyHistory("first", LatencyHistory.PROMISED_LIMIT);
    for (int index = 0; index < 10_000; index++) {
      latency.recordLatency(index * 100_000L, index % 100 == 0 ? 1_000_000 : 999_999);
    }
    latency.checkLatency(violations);
    assertBroken();
    latency.recordLatency(0, Long.MAX_VALUE);
    latency.checkLatency(violations);
    assertBroken(Promise.P6);
  }

  @Test
  void detectsDifferentContentAndSlowConvergence() {
    Stamp hold = send(holder);
    first.recordDelivery(hold, 1);
    second.recordDelivery(hold, 2);
    checks.checkFinalRecord(mergeRecords());
    checks.checkConvergenceTime(Duration.ofMinutes(10));
    checks.checkConvergenceTime(Duration.ofSeconds(601));
    assertBroken(Promise.P7, Promise.P7);
  }

  @Test
  void detectsFalseStability() {
    checks.checkStability("m", TWO_SERVERS, "a"::equals);
    assertBroken(Promise.P8);
  }

  @Test
  void detectsDeliveryOfRefusedMessage() {
    Stamp refused = send(holder);
    holder.recordRefused(1);
    deliver(first, refused);
    checks.checkRefusedNotDelivered(mergeRecords());
    Stamp resumed = send(holder);
    deliver(second, resumed);
    assertBroken(Promise.P9);
    deliver(first, resumed);
    assertBroken(Promise.P9, Promise.P9);
  }

  @Test
  void detectsAcknowledgementBehindRefusal() {
    send(holder);
    send(holder);
    holder.recordRefused(1);
    holder.recordStored(2, TWO_SERVERS, false);
    assertBroken(Promise.P9);
  }

  @Test
  void detectsStalledIsolatedGroupAndMissingRelay() {
    deliver(first, send(holder));
    holder.recordStored(1, TWO_SERVERS, false);
    checks.checkIsolatedProgress(holder, 0, first);
    checks.checkRelay(0, 1, first);
    assertBroken();
    checks.checkIsolatedProgress(holder, 0, second);
    checks.checkRelay(0, 1, second);
    assertBroken(Promise.P10, Promise.P11);
  }

  @Test
  void detectsDifferentSetsOnlyBetweenSameViews() {
    Stamp hold = send(holder);
    deliverInView(first, "v2", hold);
    deliverInView(second, "v3");
    checks.checkVirtualSynchrony(mergeRecords());
    assertBroken();
    second.recordReconnect();
    deliverInView(second, "v2", send(releaser));
    checks.checkVirtualSynchrony(mergeRecords());
    assertBroken(Promise.P12);
  }

  private static Stamp send(SenderHistory sender) {
    Stamp sent = new Stamp();
    sender.recordSend(0, sent);
    Stamp received = new Stamp();
    assertThat(received.parse(sent + " rest of the payload")).isTrue();
    return received;
  }

  private static void deliver(SubscriberHistory subscriber, Stamp... stamps) {
    for (Stamp stamp : stamps) {
      subscriber.recordDelivery(stamp, 0);
    }
  }

  private static void deliverInView(
      SubscriberHistory subscriber, String nextView, Stamp... stamps) {
    subscriber.recordView("v1", false);
    deliver(subscriber, stamps);
    subscriber.recordView(nextView, false);
  }

  private HistoryRecord mergeRecords() {
    return HistoryRecord.merge(
        List.of(holder.toRecord(), releaser.toRecord(), first.toRecord(), second.toRecord()));
  }

  private void assertBroken(Promise... expected) {
    assertThat(violations.getExamples()).map(Violation::promise).containsExactly(expected);
  }
}
