package io.meridel.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.Event.Retained;
import io.meridel.audit.record.Event.StateRead;
import io.meridel.audit.record.MessageKey;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test accepts a valid retained state, and rejects one that differs in one respect. */
class PlantedStateViolationTest {
  private static final int READ_TIME = 40_000;

  private final SampleRun run = new SampleRun();
  private int time = 30_000;

  private MessageKey addWrite(
      int server, int serial, boolean deletion, Result result, MessageKey... seen) {
    MessageKey key = new MessageKey(server, serial);
    time += 1000;
    run.extraEvents.add(
        new Retained(time, time + 10, key, server, 0, deletion, result, List.of(seen)));
    return key;
  }

  private MessageKey addValue(int server, int serial, MessageKey... seen) {
    return addWrite(server, serial, false, Result.STORED, seen);
  }

  private static StateRead createFinalRead(int server, MessageKey... values) {
    return new StateRead(110_000, server, true, List.of(values), List.of(), "");
  }

  private static StateRead createRead(int readTime, MessageKey value, MessageKey... live) {
    return new StateRead(readTime, 0, false, List.of(value), List.of(live), "");
  }

  private void assertFailedChecks(StateRead read, Check... expected) {
    run.extraEvents.add(read);
    assertThat(run.findFailedChecks()).containsExactly(expected);
    run.extraEvents.removeLast();
  }

  @Test
  void detectsReplacedOrMissingValue() {
    MessageKey first = addValue(0, 1);
    MessageKey second = addValue(0, 2);
    MessageKey third = addValue(1, 1, second);
    assertFailedChecks(createFinalRead(0, third));
    assertFailedChecks(createFinalRead(0, first, third), Check.STATE);
    assertFailedChecks(createFinalRead(0, second, third), Check.STATE);
    assertFailedChecks(createFinalRead(0, third, third), Check.STATE);
    assertFailedChecks(createFinalRead(0), Check.STATE);
  }

  @Test
  void detectsDeletedOrRefusedValue() {
    MessageKey value = addValue(0, 1);
    MessageKey deletion = addWrite(1, 1, true, Result.STORED, value);
    MessageKey refused = addWrite(2, 1, false, Result.REFUSED);
    assertFailedChecks(createFinalRead(0));
    for (MessageKey key : List.of(value, deletion, refused)) {
      assertFailedChecks(createFinalRead(0, key), Check.STATE);
    }
  }

  @Test
  void detectsReplacementAcrossSplit() {
    run.faultLog.add("25 38 cut a");
    MessageKey first = addValue(0, 1);
    MessageKey second = addValue(1, 1);
    assertFailedChecks(createFinalRead(0, first, second));
    assertFailedChecks(createFinalRead(0, second), Check.STATE);
  }

  @Test
  void detectsDifferentFinalStates() {
    MessageKey first = addValue(0, 1);
    MessageKey second = addValue(1, 1);
    assertFailedChecks(createFinalRead(1, first, second));
    run.extraEvents.add(createFinalRead(0, second));
    assertFailedChecks(createFinalRead(1, second));
    assertFailedChecks(createFinalRead(1, first, second), Check.STATE);
  }

  @Test
  void detectsGapOrRepeatAfterState() {
    MessageKey first = addValue(0, 1);
    int readTime = time;
    MessageKey second = addValue(0, 2);
    MessageKey third = addValue(0, 3);
    assertFailedChecks(createRead(readTime, first, second, third));
    assertFailedChecks(createRead(readTime, first, third), Check.STATE);
    assertFailedChecks(createRead(readTime, second, second, third), Check.STATE);
    assertFailedChecks(createRead(readTime, first, second, addValue(0, 4)), Check.STATE);
  }

  @Test
  void detectsStaleOrUnavailableStateAtHealthyServer() {
    StateRead stale = createRead(READ_TIME, addValue(1, 1), addValue(1, 2));
    StateRead unavailable = new StateRead(READ_TIME, 0, false, List.of(), List.of(), "unavailable");
    assertFailedChecks(stale, Check.STATE_AGE);
    assertFailedChecks(unavailable, Check.STATE_AGE);
    run.faultLog.add("30 39 kill a");
    assertFailedChecks(stale);
    assertFailedChecks(unavailable);
  }
}
