package io.meridel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallbackBatchesTest {
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final List<Runnable> threads = new ArrayList<>();
  private final Executor executor = threads::add;
  private final List<Integer> results = new ArrayList<>();
  private final CallbackBatches batches = new CallbackBatches((delay, task) -> timers.add(task));

  @Test
  void oneThreadRunsAllTasksOfARoundInOrderAlsoAfterAFailure() {
    batches.addTask(executor, () -> results.get(-1));
    addTasks(3);
    batches.startTasks();
    assertThat(threads).hasSize(1);
    threads.get(0).run();
    assertThat(results).containsExactly(0, 1, 2);

    timers.remove().run();
    assertThat(threads).hasSize(1);
    assertThat(timers).isEmpty();
  }

  @Test
  void threadsDoubleUntilEachTaskThatHasNotStartedHasOne() {
    addTasks(7);
    batches.startTasks();
    List<Integer> threadCounts = new ArrayList<>();
    while (!timers.isEmpty()) {
      timers.remove().run();
      threadCounts.add(threads.size());
    }
    assertThat(threadCounts).containsExactly(3, 7, 14);
  }

  @Test
  void eachTaskRunsOnItsOwnExecutor() {
    batches.addTask(Runnable::run, () -> results.add(-1));
    addTasks(1);
    batches.startTasks();
    assertThat(results).containsExactly(-1);
    assertThat(threads).hasSize(1);
  }

  private void addTasks(int count) {
    IntStream.range(0, count).forEach(index -> batches.addTask(executor, () -> results.add(index)));
  }
}
