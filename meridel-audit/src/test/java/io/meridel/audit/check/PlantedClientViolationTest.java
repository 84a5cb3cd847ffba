package io.meridel.audit.check;

import static io.meridel.audit.check.SampleRun.CREW;
import static io.meridel.audit.check.SampleRun.HOLD;
import static io.meridel.audit.check.SampleRun.RELEASE;
import static io.meridel.audit.record.Event.ConnectResult.FAILED;
import static io.meridel.audit.record.Event.ConnectResult.SESSION_ABSENT;
import static io.meridel.audit.record.Event.ConnectResult.SESSION_PRESENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.audit.record.Event;
import io.meridel.audit.record.Event.Closed;
import io.meridel.audit.record.Event.ConnectResult;
import io.meridel.audit.record.Event.FilterChanged;
import io.meridel.audit.record.Event.IdleResumed;
import io.meridel.audit.record.Event.MqttClosed;
import io.meridel.audit.record.Event.MqttConnect;
import io.meridel.audit.record.Event.QuietPeriod;
import io.meridel.audit.record.Event.Reattached;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.Subscribed;
import io.meridel.audit.record.Event.WillDelivered;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.PublisherKind;
import io.meridel.audit.record.SubscriberKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants violations of the promises for resends, cursors and persistent MQTT sessions. */
class PlantedClientViolationTest {
  private static final MessageKey FIRST_SEND =
      new MessageKey(PublisherKind.CROWD.getPublisherIndex(0), 1);
  private static final MessageKey SECOND_SEND =
      new MessageKey(PublisherKind.CROWD.getPublisherIndex(2), 1);
  private static final MessageKey MQTT_HOLD =
      new MessageKey(PublisherKind.MOVING_SESSION.getPublisherIndex(0), 1);
  private static final MessageKey MQTT_RELEASE = new MessageKey(MQTT_HOLD.publisher(), 2);

  private final SampleRun run = new SampleRun();

  private void assertFailedChecks(Check... expected) {
    assertThat(run.findFailedChecks()).containsExactly(expected);
  }

  private void addEvents(Event... events) {
    run.extraEvents.addAll(List.of(events));
  }

  private void addResentMessages() {
    run.addSend(FIRST_SEND, 0, null, null);
    run.addSend(SECOND_SEND, 0, null, null);
  }

  private void subscribeSession(MessageKey... order) {
    run.addSend(MQTT_HOLD, 3, null, null);
    run.addSend(MQTT_RELEASE, 3, null, null);
    run.addSubscription(SubscriberKind.MOVING_SESSION, false, order);
    addEvents(new Subscribed(0, "a/MOVING_SESSION"));
  }

  /** Moves a session from a to c at 30 s. */
  private void moveSession(ConnectResult result, int closeTime) {
    addEvents(
        new MqttConnect(0, 100, "board", "board/0", 0, SESSION_ABSENT),
        new MqttConnect(30_000, 30_100, "board", "board/1", 2, result),
        new MqttClosed(closeTime, "board/0"));
  }

  private void trimServerA() {
    addEvents(SampleRun.createLogStatus(25_000, 0, 60, true));
  }

  @Test
  void detectsStoredMessageDroppedAsResend() {
    addResentMessages();
    assertFailedChecks();
    run.orders.put("a/REPLAY", List.of(HOLD, RELEASE, CREW, FIRST_SEND));
    assertFailedChecks(Check.P2, Check.P7);
  }

  @Test
  void detectsResendDeliveredTwice() {
    addResentMessages();
    run.orders.put("a/REPLAY", List.of(HOLD, RELEASE, CREW, FIRST_SEND, SECOND_SEND, SECOND_SEND));
    assertFailedChecks(Check.P4_ONCE);
  }

  @Test
  void detectsDeliveryOfRefusedMessage() {
    run.addSend(SECOND_SEND, 0, null, null);
    run.setOutcome(SECOND_SEND, Result.REFUSED);
    run.orders.put("a/REPLAY", List.of(HOLD, RELEASE, CREW, SECOND_SEND));
    assertFailedChecks(Check.P9_REFUSAL);
  }

  @Test
  void detectsAcceptedFilterChange() {
    addEvents(new FilterChanged(0, "board", false));
    assertFailedChecks();
    addEvents(new FilterChanged(0, "board", true));
    assertFailedChecks(Check.FILTERS);
  }

  @Test
  void detectsDurableGapAcrossWipe() {
    run.faultLog.add("50 55 wipe a");
    run.addSubscription(SubscriberKind.DETACHED, true, RELEASE, CREW);
    assertFailedChecks(Check.P5, Check.P7);
  }

  @Test
  void detectsDurableRepeatWithoutFault() {
    run.addSubscription(SubscriberKind.DETACHED, true, HOLD, RELEASE, CREW, CREW);
    assertFailedChecks(Check.P4_ONCE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "3", "2", "32", "123"})
  void detectsWrongSerialsAfterRetirement(String digits) {
    addEvents(new Reattached("first", 1, 3, List.of(2, 3), ""));
    assertFailedChecks();
    addEvents(
        new Reattached("second", 1, 3, digits.chars().mapToObj(digit -> digit - '0').toList(), ""));
    assertFailedChecks(Check.RETIREMENT);
  }

  @Test
  void detectsFilteredCursorWithoutProgress() {
    addEvents(new QuietPeriod(0, 25_000, 30_000, 40_000, false, ""));
    assertFailedChecks();
    addEvents(SampleRun.createStatus(31_000, 1, 0), SampleRun.createStatus(32_000, 2, 0));
    assertFailedChecks(Check.QUIET);
  }

  @Test
  void detectsTrimmedFilteredCursorAtHealthyServer() {
    trimServerA();
    addEvents(new QuietPeriod(0, 25_000, 30_000, 30_100, false, Closed.CURSOR_TRIMMED));
    assertFailedChecks(Check.QUIET);
  }

  @ParameterizedTest
  @CsvSource({"2, ''", "4, ''", "0, cursor_trimmed"})
  void detectsWrongResumptionOfIdleSubscription(int endMarkerCount, String error) {
    trimServerA();
    addEvents(new IdleResumed(0, "idle", endMarkerCount, error));
    assertFailedChecks(Check.QUIET);
  }

  @Test
  void detectsIdleSubscriptionThatPinsLog() {
    addEvents(new IdleResumed(0, "idle", 3, ""));
    assertFailedChecks();
    addEvents(SampleRun.createPinnedStatus(40_000, 0, 60, 50, "durable subscription idle"));
    assertFailedChecks(Check.QUIET);
  }

  @Test
  void detectsSessionThatSkipsHold() {
    subscribeSession(MQTT_RELEASE);
    assertFailedChecks(Check.P5, Check.P7);
  }

  @Test
  void detectsQos2DuplicateAcrossCrash() {
    run.faultLog.add("50 55 kill a");
    subscribeSession(MQTT_HOLD, MQTT_RELEASE, MQTT_RELEASE);
    assertFailedChecks(Check.P4_ONCE);
  }

  @Test
  void detectsSubscriptionLostInCrash() {
    run.faultLog.add("50 55 kill a");
    subscribeSession(MQTT_HOLD, MQTT_RELEASE);
    assertFailedChecks();
    addEvents(new Closed(56_000, "a/MOVING_SESSION", Closed.SESSION_LOST));
    assertFailedChecks(Check.SESSIONS);
  }

  @Test
  void detectsSessionLostInMove() {
    moveSession(SESSION_ABSENT, 30_050);
    assertFailedChecks(Check.MQTT_RESUME);
  }

  @Test
  void detectsRefusedMoveWithoutSplit() {
    moveSession(FAILED, 30_050);
    assertFailedChecks(Check.MQTT_RESUME);
    run.faultLog.add("29 50 cut a");
    assertFailedChecks();
  }

  @Test
  void detectsSecondConnectionWithoutSplit() {
    moveSession(SESSION_PRESENT, 40_000);
    assertFailedChecks(Check.TAKEOVER);
    run.faultLog.add("29 50 cut a");
    assertFailedChecks();
  }

  @Test
  void acceptsUnclosedConnectionOnlyAfterPowerLoss() {
    moveSession(SESSION_PRESENT, 90_000);
    run.faultLog.add("27 29 kill a");
    assertFailedChecks(Check.TAKEOVER);
    run.faultLog.add("27 29 power a");
    assertFailedChecks();
  }

  @Test
  void detectsWillOfMovedClient() {
    moveSession(SESSION_PRESENT, 30_050);
    assertFailedChecks();
    addEvents(new WillDelivered(31_000, "board/0"));
    assertFailedChecks(Check.WILLS);
  }

  @Test
  void acceptsWillOfConnectionThatEndedBeforeMove() {
    moveSession(SESSION_PRESENT, 28_000);
    addEvents(new WillDelivered(28_500, "board/0"));
    assertFailedChecks();
  }
}
