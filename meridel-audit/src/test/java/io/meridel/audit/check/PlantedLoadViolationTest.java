package io.meridel.audit.check;

import static io.meridel.audit.check.SampleRun.SEND_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.audit.record.Event.Closed;
import io.meridel.audit.record.Event.Outcome;
import io.meridel.audit.record.Event.Overloaded;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.Sent;
import io.meridel.audit.record.Event.Status;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.PublisherKind;
import io.meridel.audit.record.SubscriberKind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants violations of the promises for held producers, overload, trimming and the roster. */
class PlantedLoadViolationTest {
  private final SampleRun run = new SampleRun();

  private void assertFailedChecks(Check... expected) {
    assertThat(run.findFailedChecks()).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "STORED, held, 5000, true",
    "STORED, held, 5001, false",
    "STORED, '', 10, false",
    "REFUSED, too_many_side_streams, 10, false",
    "REFUSED, budget_full, 10, false"
  })
  void requiresTimelyHeldOutcome(Result result, String reason, int delayMillis, boolean accepted) {
    MessageKey cause = new MessageKey(PublisherKind.CROWD.getPublisherIndex(1), 1);
    MessageKey dependent = new MessageKey(cause.publisher(), 2);
    run.faultLog.add("40 70 cut a,d");
    // A side of one recorded server stores with the temporary one.
    addTemporaryServer();
    run.sends.put(cause, new Sent(49_000, cause, 1, 0, 1, null, null));
    run.outcomes.put(cause, new Outcome(49_010, cause, 1, Result.STORED, "", List.of("a", "d")));
    run.sends.put(dependent, new Sent(50_000, dependent, 1, 0, 2, null, cause));
    run.outcomes.put(
        dependent,
        new Outcome(50_000 + delayMillis, dependent, 1, result, reason, List.of("b", "c")));
    assertThat(run.findFailedChecks()).isEqualTo(accepted ? List.of() : List.of(Check.HELD));
  }

  private void addTemporaryServer() {
    run.temporaryServers.add("d");
    for (int server = 0; server < 3; server++) {
      run.extraEvents.add(SampleRun.createViewStatus(30_000, server, false, "a", "b", "c", "d"));
      run.extraEvents.add(SampleRun.createViewStatus(90_000, server, false, "a", "b", "c"));
    }
  }

  @Test
  void detectsAddedServerThatOneServerNeverSees() {
    addTemporaryServer();
    assertFailedChecks();
    run.extraEvents.removeFirst();
    assertFailedChecks(Check.ROSTER);
  }

  @Test
  void detectsRetiredServerThatStaysInView() {
    addTemporaryServer();
    run.extraEvents.removeLast();
    assertFailedChecks(Check.ROSTER);
  }

  @Test
  void detectsLightProducerThatWaitsForFlood() {
    run.extraEvents.add(new Overloaded(SEND_TIME, SEND_TIME + 15_000));
    run.deliveryTimes[2] = SEND_TIME + 5000;
    assertFailedChecks();
    run.deliveryTimes[2]++;
    assertFailedChecks(Check.OVERLOAD);
  }

  @Test
  void requiresP6AfterOverloadAndDuringDamage() {
    run.extraEvents.add(new Overloaded(0, SEND_TIME - 10_000));
    run.faultLog.add("19 21 damage c");
    run.deliveryTimes[2] = SEND_TIME + 1000;
    assertFailedChecks(Check.P6);
  }

  @ParameterizedTest
  @CsvSource({"5000, 100, true", "5001, 100, false", "5000, 101, false"})
  void requiresLoweredBudgetAfterFiveSeconds(int time, int usedBytes, boolean accepted) {
    List<String> members = SampleRun.SERVER_IDS;
    run.extraEvents.add(
        new Status(
            time, time, 0, 0, 0, 0, usedBytes, 50, 0, List.of(), false, false, members, members));
    assertThat(run.findFailedChecks()).isEqualTo(accepted ? List.of() : List.of(Check.P9_BUDGET));
  }

  @Test
  void detectsTrimmedSubscriberWithoutLag() {
    run.extraEvents.add(SampleRun.createLogStatus(30_000, 0, 80, true));
    run.extraEvents.add(new Closed(30_000, "a/" + SubscriberKind.PINNED, Closed.CURSOR_TRIMMED));
    assertFailedChecks(Check.SESSIONS);
    run.faultLog.add("25 28 wipe a");
    assertFailedChecks();
  }

  @ParameterizedTest
  @CsvSource({
    "FAILOVER, cursor_trimmed",
    "ROAMING, cursor_trimmed",
    "MQTT5, cursor_trimmed",
    "MOVING_SESSION, session_lost"
  })
  void detectsTrimmedMovingSubscriberWithoutLag(SubscriberKind kind, String reason) {
    List<MessageKey> keys = List.copyOf(run.sends.keySet());
    int channel =
        IntStream.range(0, SubscriberKind.CHANNEL_COUNT)
            .filter(kind::matchesChannel)
            .findFirst()
            .orElseThrow();
    keys.forEach(key -> run.addSend(key, channel, null, null));
    run.addSubscription(kind, false, keys.toArray(MessageKey[]::new));
    run.extraEvents.add(SampleRun.createLogStatus(30_000, 1, 80, true));
    run.extraEvents.add(new Closed(30_000, "a/" + kind, reason));
    assertFailedChecks(Check.SESSIONS);
    run.faultLog.add("25 28 wipe b");
    assertFailedChecks();
  }

  @ParameterizedTest
  @CsvSource({"DURABLE", "DETACHED"})
  void detectsTrimmedDurableSubscriberAfterWipeOfOneCopy(SubscriberKind kind) {
    run.addSubscription(kind, false);
    run.extraEvents.add(SampleRun.createLogStatus(30_000, 0, 80, true));
    run.extraEvents.add(SampleRun.createLogStatus(30_000, 1, 80, true));
    run.extraEvents.add(new Closed(30_000, "a/" + kind, Closed.CURSOR_TRIMMED));
    run.faultLog.add("25 28 wipe a");
    assertFailedChecks(Check.SESSIONS);
    run.faultLog.add("1 2 wipe b");
    assertFailedChecks(Check.SESSIONS);
    run.faultLog.add("28 29 wipe b");
    assertFailedChecks();
  }

  @Test
  void acceptsTrimmedSubscriberThatLagsByHalfOfBudget() {
    run.extraEvents.add(SampleRun.createLogStatus(30_000, 0, 80, true));
    run.addSubscription(SubscriberKind.MQTT3, false);
    run.extraEvents.add(new Closed(30_000, "a/" + SubscriberKind.MQTT3, Closed.SESSION_LOST));
    assertFailedChecks();
  }
}
