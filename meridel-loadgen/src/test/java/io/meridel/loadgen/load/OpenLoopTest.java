package io.meridel.loadgen.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OpenLoopTest {
  private final RunClock clock = RunClock.createStarted();

  @Test
  void stalledSenderMovesNoScheduledTimeAndSkipsNoMessage() throws InterruptedException {
    List<Long> scheduledTimes = new ArrayList<>();
    new OpenLoop(clock, index -> index * 1000, 0)
        .sendMessages(
            2,
            index -> index < 5,
            (index, scheduledMicros, slipMicros) -> {
              assertThat(scheduledMicros + slipMicros)
                  .isBetween(index == 2 ? 2000L : 20_000L, clock.getMicros());
              scheduledTimes.add(scheduledMicros);
              clock.sleepUntil(20_000);
            });
    assertThat(scheduledTimes).containsExactly(2000L, 3000L, 4000L);
  }

  @Test
  void stopWakesTheLoopAndSendsNothingEarly() {
    OpenLoop loop = new OpenLoop(clock, TimeUnit.DAYS::toMicros, 0);
    CompletableFuture<Long> firstIndex = new CompletableFuture<>();
    CompletableFuture<Void> completion =
        loop.startThread(
            "loop", _ -> true, (index, _, _) -> assertThat(firstIndex.complete(index)).isTrue());
    assertThat(firstIndex.join()).isZero();
    loop.stop();
    assertThat(completion).succeedsWithin(Duration.ofMinutes(1));
  }
}
