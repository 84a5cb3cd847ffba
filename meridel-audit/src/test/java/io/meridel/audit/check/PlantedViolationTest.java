package io.meridel.audit.check;

import static io.meridel.audit.check.SampleRun.CREW;
import static io.meridel.audit.check.SampleRun.HOLD;
import static io.meridel.audit.check.SampleRun.RELEASE;
import static io.meridel.audit.check.SampleRun.SEND_TIME;
import static io.meridel.audit.check.SampleRun.SERVER_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.audit.record.Event;
import io.meridel.audit.record.Event.Closed;
import io.meridel.audit.record.Event.Compared;
import io.meridel.audit.record.Event.Delivered;
import io.meridel.audit.record.Event.Finished;
import io.meridel.audit.record.Event.Outcome;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.SampledCopy;
import io.meridel.audit.record.Event.Sent;
import io.meridel.audit.record.Event.Stable;
import io.meridel.audit.record.Event.Status;
import io.meridel.audit.record.Event.Subscribed;
import io.meridel.audit.record.Event.ViewChanged;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.SubscriberKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each test plants a violation in a valid record, and expects exactly the listed checks to fail.
 */
class PlantedViolationTest {
  private final SampleRun run = new SampleRun();

  private void assertFailedChecks(Check... expected) {
    assertThat(run.findFailedChecks()).containsExactly(expected);
  }

  private void replaceViewMembers(boolean transitional, List<String> members) {
    Event original = new ViewChanged(0, "a/VIEWS", transitional, "v2", SERVER_IDS, false);
    run.eventEditor =
        event ->
            event.equals(original)
                ? new ViewChanged(0, "a/VIEWS", transitional, "v2", members, false)
                : event;
  }

  private void isolateServerC() {
    run.faultLog.add("5 40 cut c");
    run.deliveryTimes[2] = 41_000;
    assertFailedChecks();
  }

  private Report checkCoverage() {
    Report report = new Report(100);
    new CoverageChecker(
            new History(run.buildEvents()::forEach, List.of()), run.createTopology(), report)
        .checkClients();
    return report;
  }

  private void mergeFullLogs() {
    isolateServerC();
    run.deliveryTimes[2] = 70_000;
    run.extraEvents.add(SampleRun.createPinnedStatus(40_000, 2, 88, 44));
    assertFailedChecks();
  }

  @Test
  void acceptsValidRecord() {
    assertFailedChecks();
  }

  @Test
  void acceptsConcurrentMessagesInAnyOrder() {
    run.orders.put("c/VIEWS", List.of(CREW, HOLD, RELEASE));
    assertFailedChecks();
  }

  @Test
  void detectsUnfinishedRecord() {
    run.eventEditor = event -> event instanceof Finished ? new Finished(0) : event;
    assertFailedChecks(Check.RECORDS);
  }

  @Test
  void detectsAcknowledgementFromOneServer() {
    run.setOutcome(HOLD, Result.STORED, "a", "a");
    assertFailedChecks(Check.P1);
  }

  @Test
  void detectsAcknowledgementFromUnreachableServer() {
    isolateServerC();
    run.setOutcome(HOLD, Result.STORED, "a", "c");
    assertFailedChecks(Check.P1);
  }

  @Test
  void detectsAcknowledgedMessageMissingFromFinalLog() {
    run.orders.put("c/REPLAY", List.of(HOLD, RELEASE));
    assertFailedChecks(Check.P2, Check.P7);
  }

  @Test
  void detectsReleaseBeforeHold() {
    run.orders.put("c/VIEWS", List.of(RELEASE, HOLD, CREW));
    assertFailedChecks(Check.P3);
  }

  @Test
  void detectsReorderedProducer() {
    MessageKey second = new MessageKey(CREW.publisher(), 2);
    run.addSend(second, 0, null, null);
    run.orders.put("c/VIEWS", List.of(HOLD, RELEASE, second, CREW));
    assertFailedChecks(Check.P3);
  }

  @Test
  void detectsIgnoredTokenThroughFilteredMessage() {
    run.addSend(RELEASE, 1, null, HOLD);
    run.addSend(CREW, 0, null, RELEASE);
    run.addSubscription(SubscriberKind.FAILOVER, true, CREW, HOLD);
    assertFailedChecks(Check.P3);
  }

  @Test
  void detectsDuplicate() {
    run.addSubscription(SubscriberKind.FAILOVER, true, HOLD, RELEASE, RELEASE, CREW);
    assertFailedChecks(Check.P4_ONCE);
  }

  @Test
  void detectsDurableDuplicateUnlessWipeLiesBetween() {
    run.addSend(CREW, 1, null, null);
    run.addSubscription(SubscriberKind.DURABLE, true, CREW);
    run.extraEvents.add(new Delivered(50_000, "a/DURABLE", "", List.of(CREW.publisher(), -1, 1)));
    run.faultLog.add("60 70 wipe a");
    assertFailedChecks(Check.P4_ONCE);
    run.faultLog.add("30 40 wipe a");
    assertFailedChecks();
  }

  @Test
  void detectsChangedDeliveryOrder() {
    run.orders.put("c/REPLAY", List.of(CREW, HOLD, RELEASE));
    assertFailedChecks(Check.P4_ORDER);
  }

  @Test
  void detectsDecreasingDeliveredCountUnlessWiped() {
    run.extraEvents.add(SampleRun.createStatus(30_000, 3, 0));
    run.extraEvents.add(SampleRun.createStatus(50_000, 2, 0));
    run.faultLog.add("35 40 power a");
    assertFailedChecks(Check.P4_COUNT);
    run.faultLog.add("35 40 wipe a");
    assertFailedChecks();
  }

  @Test
  void detectsSkippedPredecessor() {
    run.addSubscription(SubscriberKind.FAILOVER, true, RELEASE, CREW);
    assertFailedChecks(Check.P5, Check.P7);
  }

  @Test
  void detectsGapInSubscriptionThatStartedLate() {
    run.addSend(CREW, 0, null, RELEASE);
    run.addSubscription(SubscriberKind.FAILOVER, false, RELEASE, CREW);
    assertFailedChecks();
    run.extraEvents.clear();
    run.addSubscription(SubscriberKind.FAILOVER, false, HOLD, CREW);
    assertFailedChecks(Check.P5, Check.P7);
  }

  @Test
  void detectsLateDelivery() {
    run.deliveryTimes[2] = SEND_TIME + 1000;
    assertFailedChecks(Check.P6);
  }

  @Test
  void detectsDifferentFinalSets() {
    run.orders.put("c/PINNED", List.of(HOLD, RELEASE));
    assertFailedChecks(Check.P7);
  }

  @Test
  void detectsSlowConvergence() {
    isolateServerC();
    run.deliveryTimes[2] = 641_000;
    assertFailedChecks(Check.P7);
  }

  @Test
  void detectsStalledStability() {
    run.extraEvents.add(SampleRun.createStatus(110_000, 3, 2));
    assertFailedChecks(Check.P7);
    run.extraEvents.add(SampleRun.createStatus(111_000, 3, 3));
    assertFailedChecks();
  }

  @Test
  void detectsStabilityWithoutWipedServer() {
    run.extraEvents.add(new Stable(30_000, RELEASE));
    run.extraEvents.add(
        new Status(
            31_000,
            31_000,
            0,
            1,
            0,
            0,
            10,
            100,
            10,
            List.of(),
            false,
            false,
            List.of("a"),
            List.of("a")));
    run.faultLog.addAll(List.of("5 10 wipe a", "10 40 unknown a"));
    assertFailedChecks(Check.P8);
    run.faultLog.add("25 28 wipe a");
    assertFailedChecks();
  }

  @Test
  void detectsStabilityDuringSplit() {
    isolateServerC();
    run.extraEvents.add(new Stable(30_000, HOLD));
    assertFailedChecks(Check.P8);
  }

  @Test
  void detectsStabilityBeforeDelivery() {
    run.extraEvents.add(new Stable(30_000, RELEASE));
    run.extraEvents.add(SampleRun.createStatus(31_000, 1, 0));
    assertFailedChecks(Check.P8);
  }

  @Test
  void detectsExcessiveStableCount() {
    run.extraEvents.add(SampleRun.createStatus(30_000, 2, 3));
    run.extraEvents.add(SampleRun.createStatus(31_000, 2, 0));
    assertFailedChecks(Check.P8);
  }

  @Test
  void detectsDeliveryOfRefusedMessage() {
    run.setOutcome(CREW, Result.REFUSED);
    assertFailedChecks();
    run.addSubscription(SubscriberKind.FAILOVER, true, HOLD, RELEASE, CREW);
    assertFailedChecks(Check.P9_REFUSAL);
  }

  @Test
  void detectsExceededBudget() {
    run.extraEvents.add(SampleRun.createLogStatus(1, 0, 101, false));
    assertFailedChecks(Check.P9_BUDGET);
  }

  @Test
  void detectsTrimmingUnlessLogIsFull() {
    run.extraEvents.add(SampleRun.createLogStatus(1, 0, 10, true));
    assertFailedChecks(Check.P9_BUDGET);
    run.extraEvents.add(SampleRun.createLogStatus(1, 1, 80, true));
    assertFailedChecks();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 44, 0, true",
    "43, 43, 43, false", // Trimming can free each log.
    "88, 0, 0, false", // The peer c has space.
    "44, 0, 44, true"
  })
  void acceptsBudgetRefusalOnlyIfServerOrAllPeersArePinned(
      int pinnedPercentA, int pinnedPercentB, int pinnedPercentC, boolean accepted) {
    run.outcomes.put(
        RELEASE, new Outcome(SEND_TIME, RELEASE, 1, Result.REFUSED, "budget_full", List.of()));
    assertFailedChecks(Check.P6);
    run.extraEvents.add(SampleRun.createPinnedStatus(SEND_TIME, 0, 88, pinnedPercentA));
    run.extraEvents.add(SampleRun.createPinnedStatus(SEND_TIME, 1, 88, pinnedPercentB));
    run.extraEvents.add(SampleRun.createPinnedStatus(SEND_TIME, 2, 88, pinnedPercentC));
    assertThat(run.findFailedChecks()).isEqualTo(accepted ? List.of() : List.of(Check.P6));
  }

  @Test
  void detectsLateBudgetRefusal() {
    isolateServerC();
    run.outcomes.put(
        RELEASE,
        new Outcome(SEND_TIME + 6000, RELEASE, 1, Result.REFUSED, "budget_full", List.of()));
    List<String> side = List.of("a", "b");
    run.extraEvents.add(
        new Status(23_000, 23_000, 1, 0, 0, 0, 88, 100, 88, List.of(), false, false, side, side));
    assertFailedChecks(Check.P6, Check.P10);
  }

  @Test
  void detectsLateStoredMessageBesideBudgetRefusals() {
    for (MessageKey stored : List.of(HOLD, RELEASE)) {
      MessageKey refused = new MessageKey(stored.publisher(), 2);
      run.addSend(refused, 0, null, null);
      run.outcomes.put(
          refused, new Outcome(SEND_TIME, refused, 1, Result.REFUSED, "budget_full", List.of()));
    }
    run.extraEvents.add(SampleRun.createPinnedStatus(SEND_TIME, 0, 88, 88));
    run.extraEvents.add(SampleRun.createPinnedStatus(SEND_TIME, 1, 88, 88));
    assertFailedChecks();
    run.deliveryTimes[2] = SEND_TIME + 1000;
    assertFailedChecks(Check.P6);
  }

  @ParameterizedTest
  @CsvSource({
    "2, 94, 66, durable subscription audit, false, true",
    "2, 93, 66, durable subscription audit, false, false",
    "2, 94, 65, durable subscription audit, false, false",
    "2, 94, 94, server a, false, false",
    "1, 94, 66, durable subscription audit, false, false",
    "2, 94, 66, durable subscription audit, true, false"
  })
  void acceptsLateDeliveryOnlyAtLogThatDurableCursorFills(
      int server,
      int usedPercent,
      int pinnedPercent,
      String pinnedBy,
      boolean prompt,
      boolean accepted) {
    run.promptAcknowledgements = prompt;
    run.deliveryTimes[2] = SEND_TIME + 1000;
    run.extraEvents.add(
        SampleRun.createPinnedStatus(SEND_TIME, server, usedPercent, pinnedPercent, pinnedBy));
    assertThat(run.findFailedChecks()).isEqualTo(accepted ? List.of() : List.of(Check.P6));
  }

  @Test
  void detectsRefusalInIsolatedGroup() {
    isolateServerC();
    run.setOutcome(RELEASE, Result.REFUSED);
    assertFailedChecks(Check.P6, Check.P10);
  }

  @Test
  void detectsMissingRelay() {
    run.faultLog.addAll(List.of("5 80 cut a c", "5 30 cut b c", "30 80 cut a b"));
    run.deliveryTimes[2] = 31_000;
    assertFailedChecks();
    run.deliveryTimes[2] = 81_000;
    assertFailedChecks(Check.P11);
  }

  @Test
  void detectsDifferentSetsInOneView() {
    run.orders.put("c/VIEWS", List.of(HOLD, RELEASE));
    run.extraEvents.add(new Delivered(30_000, "c/VIEWS", "v2", List.of(CREW.publisher(), 0, 1)));
    assertFailedChecks(Check.P12);
  }

  @Test
  void detectsLateDeliveryThatIsNotMarkedRecovered() {
    run.extraEvents.add(new SampledCopy(CREW, 1, "v1", false));
    run.extraEvents.add(new SampledCopy(CREW, 1, "v2", true));
    run.extraEvents.add(new SampledCopy(CREW, 2, "v2", false));
    assertFailedChecks();
    run.extraEvents.add(new SampledCopy(CREW, 1, "v2", false));
    assertFailedChecks(Check.SENDING_VIEW);
  }

  @Test
  void detectsMessageMissingAfterSuback() {
    run.addSubscription(SubscriberKind.FAILOVER, false, HOLD, RELEASE);
    assertFailedChecks();
    run.extraEvents.add(new Subscribed(SEND_TIME - 1000, "a/FAILOVER"));
    assertFailedChecks(Check.P7);
  }

  @Test
  void detectsDisagreementOnViewMembers() {
    replaceViewMembers(false, List.of("a", "b", "c", "d"));
    assertFailedChecks(Check.VIEWS);
  }

  @Test
  void detectsWrongTransitionalMembers() {
    replaceViewMembers(true, List.of("a", "b"));
    assertFailedChecks(Check.VIEWS);
  }

  @Test
  void detectsPartialViewWithoutFault() {
    run.extraEvents.add(new ViewChanged(60_000, "a/VIEWS", false, "v3", SERVER_IDS, true));
    run.faultLog.add("50 58 kill b");
    assertFailedChecks(Check.VIEWS);
    run.faultLog.add("50 58 kill a");
    assertFailedChecks();
  }

  @Test
  void detectsMissingConnackWithoutFault() {
    run.addSubscription(SubscriberKind.MQTT3, false);
    run.extraEvents.add(new Closed(60_000, "a/MQTT3", Closed.CONNACK_MISSING));
    assertFailedChecks(Check.SESSIONS);
    run.faultLog.add("50 58 pause a");
    assertFailedChecks();
  }

  @Test
  void detectsIdleClientsAndMissingStatus() {
    run.extraEvents.add(SampleRun.createStatus(10_000, 0, 0));
    run.extraEvents.add(SampleRun.createStatus(30_000, 0, 0));
    run.faultLog.add("12 28 pause a");
    Report report = checkCoverage();
    assertThat(report.getFailedChecks()).containsExactly(Check.COVERAGE);
    assertThat(report.formatText())
        .contains(
            "a has no acknowledgement for the publisher MQTT5",
            "a has no delivery to the subscriber MQTT3",
            "a has no status from 0 to 10000 ms",
            "no awaitStable completed")
        .doesNotContain(
            "c has no acknowledgement for the publisher MQTT5",
            "the subscriber PINNED",
            "no status from 10000");
  }

  @Test
  void detectsEmptyReplayUnlessLogIsTrimmedAndAnotherReplayWorks() {
    String violation = "a has no delivery to the subscriber REPLAY";
    run.orders.put("a/REPLAY", List.of());
    assertThat(checkCoverage().formatText()).contains(violation);
    run.extraEvents.add(SampleRun.createLogStatus(1, 0, 80, true));
    assertThat(checkCoverage().formatText()).doesNotContain(violation);
    SERVER_IDS.forEach(server -> run.orders.put(server + "/REPLAY", List.of()));
    assertThat(checkCoverage().formatText()).contains(violation);
  }

  @Test
  void detectsViewThatOmitsConnectedServer() {
    run.extraEvents.add(SampleRun.createViewStatus(1, 0, false, "a"));
    assertFailedChecks(Check.MEMBERSHIP);
  }

  @ParameterizedTest
  @CsvSource({
    "49 80 cut b c, 1, b, true",
    "46 80 cut b c, 1, b, false", // The cut is 4 s old.
    "49 80 cut a c, 0, b, false", // The leader is of another site.
    "49 80 cut b c, 0, b, false", // Neither end is a leader.
    "49 80 cut b c, 1, c, false" // The leader itself is omitted.
  })
  void acceptsOmittedServerOnlyAfterCutFromItsLeader(
      String fault, int leader, String member, boolean accepted) {
    run.faultLog.add(fault);
    run.extraEvents.add(SampleRun.createViewStatus(40_000, leader, true, "a", "b", "c"));
    run.extraEvents.add(SampleRun.createViewStatus(50_000, 0, false, "a", member));
    assertThat(run.findFailedChecks()).isEqualTo(accepted ? List.of() : List.of(Check.MEMBERSHIP));
  }

  @Test
  void detectsLongAbsenceAfterCutFromLeader() {
    run.faultLog.add("49 80 cut b c");
    run.extraEvents.add(SampleRun.createViewStatus(40_000, 1, true, "a", "b", "c"));
    run.extraEvents.add(SampleRun.createViewStatus(49_500, 0, false, "a", "b"));
    run.extraEvents.add(SampleRun.createViewStatus(50_500, 2, false, "c"));
    assertFailedChecks();
    run.extraEvents.add(SampleRun.createViewStatus(51_100, 1, true, "a", "b"));
    assertFailedChecks(Check.MEMBERSHIP);
  }

  @Test
  void detectsSeparateViewsUnlessBacklogPassesFullLog() {
    isolateServerC();
    run.deliveryTimes[2] = 70_000;
    run.extraEvents.add(SampleRun.createViewStatus(60_000, 0, false, "a", "b"));
    assertFailedChecks(Check.MEMBERSHIP);
    run.extraEvents.add(SampleRun.createPinnedStatus(39_000, 2, 88, 43));
    assertFailedChecks(Check.MEMBERSHIP);
    run.extraEvents.add(SampleRun.createPinnedStatus(40_000, 2, 88, 44));
    assertFailedChecks();
    run.extraEvents.add(SampleRun.createViewStatus(81_000, 0, false, "a", "b"));
    assertFailedChecks(Check.MEMBERSHIP);
  }

  @Test
  void detectsSideThatLosesItsViewDuringMerge() {
    mergeFullLogs();
    run.extraEvents.add(SampleRun.createViewStatus(60_000, 0, false, "a"));
    assertFailedChecks(Check.MEMBERSHIP);
  }

  @ParameterizedTest
  @CsvSource({"60000, 100, true", "60000, 1000, false", "81000, 100, false"})
  void acceptsLateDeliveryOnlyAcrossUnfinishedMerge(
      int sendTime, int sideLatency, boolean accepted) {
    mergeFullLogs();
    MessageKey live = new MessageKey(HOLD.publisher(), 2);
    run.extraEvents.add(new Sent(sendTime, live, 1, 0, 0, null, null));
    run.extraEvents.add(new Outcome(sendTime, live, 1, Result.STORED, "", List.of("a", "b")));
    for (String server : SERVER_IDS) {
      int time = sendTime + (server.equals("c") ? 10_000 : sideLatency);
      for (String kind : List.of("/PINNED", "/REPLAY", "/VIEWS")) {
        run.extraEvents.add(
            new Delivered(time, server + kind, "v2", List.of(live.publisher(), 0, 1)));
      }
    }
    assertThat(run.findFailedChecks()).isEqualTo(accepted ? List.of() : List.of(Check.P6));
  }

  @Test
  void detectsGroupThatOmitsConnectedApp() {
    run.extraEvents.add(
        new Status(
            1, 1, 0, 0, 0, 0, 10, 100, 10, List.of(), false, false, SERVER_IDS, List.of("a")));
    assertFailedChecks(Check.GROUPS);
  }

  @Test
  void detectsDependentTokenThatComparesAsConcurrent() {
    run.extraEvents.add(new Compared(RELEASE, true, "CONCURRENT"));
    assertFailedChecks(Check.TOKENS);
  }

  @Test
  void detectsSessionLostWithOrWithoutRestart() {
    run.addSubscription(SubscriberKind.MQTT3, true);
    run.extraEvents.add(new Subscribed(0, "a/MQTT3"));
    run.extraEvents.add(new Closed(60_000, "a/MQTT3", Closed.SESSION_LOST));
    assertFailedChecks(Check.SESSIONS);
    run.faultLog.add("1800000050 1800000058 kill site-a");
    assertFailedChecks(Check.SESSIONS);
  }

  @Test
  void detectsMessageThatWasNeverSent() {
    run.orders.put("c/PINNED", List.of(HOLD, RELEASE, CREW, new MessageKey(HOLD.publisher(), 2)));
    assertFailedChecks(Check.CONTENT);
  }

  @Test
  void detectsMessageThatMatchesNoFilter() {
    run.addSubscription(SubscriberKind.MQTT5, true, HOLD);
    assertFailedChecks(Check.CONTENT);
  }
}
