package io.meridel.protocol.admission;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The step responses, against a queue whose delay the controller learns late. */
class RateControllerTest {
  private static final long STEP_MICROS = 20 * MILLISECOND;
  private static final double INITIAL_RATE = 1e6;

  private final RateController controller = new RateController();
  private final List<Long> delaysMicros = new ArrayList<>();
  private double queuedBytes;
  private double admittedRate;

  private record Response(double utilization, long maxDelayMicros) {}

  @ParameterizedTest
  @ValueSource(longs = {0, 150, 550})
  void overloadUsesTheCapacityAtTheTargetDelay(long propagationMillis) {
    runLoad(5, 5e6, 10e6, propagationMillis);
    Response onset = runLoad(15, 100e6, 10e6, propagationMillis);
    assertThat(onset.maxDelayMicros)
        .isLessThan(
            200 * MILLISECOND
                + 2 * propagationMillis * MILLISECOND
                + RateController.TARGET_DELAY_MICROS);
    assertThat(onset.utilization).isGreaterThan(0.9);

    Response steady = runLoad(10, 100e6, 10e6, propagationMillis);
    assertThat(steady.maxDelayMicros).isBetween(100 * MILLISECOND, 225 * MILLISECOND);
    assertThat(steady.utilization).isGreaterThan(0.99);
  }

  @Test
  void limitFollowsTheCapacityDownAndUp() {
    runLoad(10, 100e6, 10e6, 150);
    runLoad(20, 100e6, 2e6, 150);
    assertThat(runLoad(5, 100e6, 2e6, 150).maxDelayMicros).isLessThan(225 * MILLISECOND);
    runLoad(2, 100e6, 20e6, 150);
    assertThat(runLoad(10, 100e6, 20e6, 150).utilization).isGreaterThan(0.9);
  }

  @Test
  void shortStallLeavesTheLimitAboveTheLoad() {
    runLoad(5, 5e6, 50e6, 150);
    runLoad(0.5, 5e6, 1, 150);
    runLoad(1.5, 5e6, 50e6, 150);
    assertThat(controller.getLimit()).isGreaterThan(5e6);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 150})
  void stallAtTheStartDoesNotSlowTheRamp(long propagationMillis) {
    runLoad(0.5, 16e6, 1, propagationMillis);
    runLoad(1.5 + propagationMillis / 100.0, 16e6, 100e6, propagationMillis);

    assertThat(controller.getLimit()).isGreaterThan(16e6);
  }

  private Response runLoad(
      double seconds, double offeredRate, double capacity, long propagationMillis) {
    double servedBytes = 0;
    long maxDelayMicros = 0;
    for (long time = 0; (double) time < seconds * SECOND; time += STEP_MICROS) {
      int reportedIndex =
          (int) (delaysMicros.size() - 1 - propagationMillis * MILLISECOND / STEP_MICROS);
      controller.update(
          new RateController.Sample(
              reportedIndex < 0 ? 0 : delaysMicros.get(reportedIndex),
              propagationMillis * MILLISECOND,
              admittedRate,
              Math.min(admittedRate, capacity),
              INITIAL_RATE),
          STEP_MICROS);
      double rate = Math.min(offeredRate, controller.getLimit());
      admittedRate += (rate - admittedRate) * STEP_MICROS / RateController.TARGET_DELAY_MICROS;
      queuedBytes += rate * STEP_MICROS / SECOND;
      double stepBytes = Math.min(queuedBytes, capacity * STEP_MICROS / SECOND);
      queuedBytes -= stepBytes;
      servedBytes += stepBytes;
      // A server measures the age of the oldest message, which rises no faster than time passes.
      long delayMicros =
          Math.min(
              (long) (queuedBytes / capacity * SECOND),
              (delaysMicros.isEmpty() ? 0 : delaysMicros.getLast()) + STEP_MICROS);
      delaysMicros.add(delayMicros);
      maxDelayMicros = Math.max(maxDelayMicros, delayMicros);
    }

    return new Response(servedBytes / (capacity * seconds), maxDelayMicros);
  }
}
