package io.meridel.server.loop;

import static io.meridel.server.loop.TaskScheduler.BACKLOG_SLICE_MICROS;
import static io.meridel.server.loop.TaskScheduler.MIN_DATA_SLICE_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskSchedulerTest {
  private static final long TASK_MICROS = MIN_DATA_SLICE_MICROS / 2;

  private long nowMicros;
  private final TaskScheduler scheduler = new TaskScheduler(() -> nowMicros);
  private final List<String> executed = new ArrayList<>();

  @Test
  void controlTaskOvertakesAnyBacklogOfData() {
    addDataTasks(100);
    scheduler.addControlTask(() -> executed.add("control"));

    assertThat(runCycle(0)).containsExactly("control", "data", "data");
    assertThat(scheduler.startCycle()).isEqualTo(MIN_DATA_SLICE_MICROS);
  }

  @Test
  void dataGetsHalfOfTheThreadAfterAStepInOtherWork() {
    addDataTasks(1000);

    assertThat(Stream.generate(() -> runCycle(16 * TASK_MICROS).size()).limit(5))
        .containsExactly(2, 4, 8, 16, 16);
    assertThat(Stream.generate(() -> runCycle(0).size()).limit(2)).containsExactly(16, 2);
  }

  @Test
  void backlogGetsOneSliceInEachCycleAfterTheData() {
    for (int index = 0; index < 100; index++) {
      scheduler.addBacklogTask(
          () -> {
            nowMicros += BACKLOG_SLICE_MICROS / 2;
            executed.add("backlog");
          });
    }
    assertThat(runCycle(0)).containsExactly("backlog", "backlog");
    addDataTasks(2);

    assertThat(scheduler.startCycle()).isZero();
    assertThat(scheduler.computeBacklogDelayMicros()).isEqualTo(BACKLOG_SLICE_MICROS);
    assertThat(runCycle(0)).containsExactly("data", "data", "backlog", "backlog");
  }

  private void addDataTasks(int count) {
    for (int index = 0; index < count; index++) {
      scheduler.addDataTask(
          () -> {
            nowMicros += TASK_MICROS;
            executed.add("data");
          });
    }
  }

  private List<String> runCycle(long otherWorkMicros) {
    executed.clear();
    var _ = scheduler.startCycle();
    scheduler.runTasks();
    nowMicros += otherWorkMicros;
    assertThat(scheduler.finishCycle()).as("tasks remain").isTrue();
    return executed;
  }
}
